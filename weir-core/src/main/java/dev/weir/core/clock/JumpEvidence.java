package dev.weir.core.clock;

import dev.weir.core.net.NodeId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * What peers have said between one jump of the stamp clock and the next. Each had the same clock as
 * this node, so a later jump can show that they lagged too.
 *
 * <p>Thread ownership: the event loop.
 */
final class JumpEvidence {
  static final long UNKNOWN_MS = Long.MAX_VALUE;

  private final Map<NodeId, Long> continuousSinceMsByPeer = new HashMap<>();

  /** {@link Receipts#isFinal} of the peers that have sent receipts. */
  private final Map<NodeId, Boolean> finalityByPeer = new HashMap<>();

  private long[] sortedHashes = {};

  /** The clock of {@code peer} equals this one, and has not jumped since {@code sinceMs}. */
  void recordAnswer(NodeId peer, long sinceMs) {
    continuousSinceMsByPeer.put(peer, sinceMs);
  }

  boolean hasAnswer(NodeId peer) {
    return continuousSinceMsByPeer.containsKey(peer);
  }

  long getContinuousSinceMs(NodeId peer) {
    return continuousSinceMsByPeer.getOrDefault(peer, UNKNOWN_MS);
  }

  /** Ignores the hashes unless they refer to the clock with which {@code peer} has answered. */
  void recordReceipts(NodeId peer, Receipts receipts) {
    finalityByPeer.put(peer, receipts.isFinal());
    if (receipts.continuousSinceMs() == getContinuousSinceMs(peer)) {
      sortedHashes =
          LongStream.concat(
                  Arrays.stream(sortedHashes),
                  receipts.hashes().stream().mapToLong(it -> it).filter(it -> !hasReceipt(it)))
              .sorted()
              .toArray();
    }
  }

  boolean hasReceiptsOf(NodeId peer) {
    return finalityByPeer.containsKey(peer);
  }

  boolean hasFinalReceiptsOf(NodeId peer) {
    return finalityByPeer.getOrDefault(peer, false);
  }

  boolean hasReceipt(long hash) {
    return Arrays.binarySearch(sortedHashes, hash) >= 0;
  }

  long getReceiptBytes() {
    return (long) Long.BYTES * sortedHashes.length;
  }

  void dropReceipts() {
    sortedHashes = new long[0];
  }
}
