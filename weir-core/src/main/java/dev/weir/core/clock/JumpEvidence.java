package dev.weir.core.clock;

import dev.weir.core.net.NodeId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What peers have said between one jump of the stamp clock and the next. Each had the same clock as
 * this node, so a later jump can show that they lagged too.
 *
 * <p>Thread ownership: the event loop.
 */
final class JumpEvidence {
  static final long UNKNOWN_MS = Long.MAX_VALUE;

  private static final long RECEIPT_HEAP_BYTES = 56;

  private final Map<NodeId, Long> continuousSinceMsByPeer = new HashMap<>();

  /** {@link Receipts#isFinal} of the peers that have sent receipts. */
  private final Map<NodeId, Boolean> finalityByPeer = new HashMap<>();

  private final LongOpenHashSet hashes = new LongOpenHashSet();
  private final Map<Integer, List<StampedWrite>> writesByTag = new HashMap<>();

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
      hashes.addAll(receipts.nonces());
      receipts.writes().forEach(this::addReceipt);
    }
  }

  void addReceipt(Receipts.Write receipt) {
    if (hashes.add(receipt.write().fingerprint())) {
      writesByTag
          .computeIfAbsent(receipt.timelineTag(), tag -> new ArrayList<>())
          .add(receipt.write());
    }
  }

  boolean hasReceiptsOf(NodeId peer) {
    return finalityByPeer.containsKey(peer);
  }

  boolean hasFinalReceiptsOf(NodeId peer) {
    return finalityByPeer.getOrDefault(peer, false);
  }

  boolean hasReceipt(long hash) {
    return hashes.contains(hash);
  }

  List<StampedWrite> listWrites(int timelineTag) {
    return writesByTag.getOrDefault(timelineTag, List.of());
  }

  long getReceiptBytes() {
    return RECEIPT_HEAP_BYTES * hashes.size();
  }

  void dropReceipts() {
    hashes.clear();
    hashes.trim();
    writesByTag.clear();
  }
}
