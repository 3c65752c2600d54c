package dev.weir.storage.log;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Tracks one unreadable block per segment, and decides when such blocks count as lost.
 *
 * <p>Invariant: a failed read proves nothing about the bytes. A running store gives them up only
 * after the timeout, and while the other nodes are known to hold all of its writes. Thread-safe.
 */
public final class BadSectors {
  private record Block(long address, long firstFailureNanos) {}

  private final long timeoutNanos;
  private final Map<Integer, Block> blocksBySegmentId = new ConcurrentHashMap<>();
  private volatile long redundantUntilNanos = System.nanoTime();

  BadSectors(long timeoutMs) {
    timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
  }

  void recordFailure(long address) {
    blocksBySegmentId.putIfAbsent(
        Addresses.getSegmentId(address), new Block(address, System.nanoTime()));
  }

  /** Called when the segment's tracked block is readable again, or the segment is removed. */
  void forgetSegment(int segmentId) {
    blocksBySegmentId.remove(segmentId);
  }

  /** Records that other nodes hold every write of this store, which is valid until the deadline. */
  public void confirmRedundancy(long deadlineNanos) {
    if (deadlineNanos - redundantUntilNanos > 0) {
      redundantUntilNanos = deadlineNanos;
    }
  }

  public List<Long> listAddresses() {
    return blocksBySegmentId.values().stream().map(Block::address).toList();
  }

  boolean isTracked(int segmentId) {
    return blocksBySegmentId.containsKey(segmentId);
  }

  public boolean hasTimedOut(int segmentId) {
    Block block = blocksBySegmentId.get(segmentId);
    return block != null && System.nanoTime() - block.firstFailureNanos() >= timeoutNanos;
  }

  /** Returns whether the unreadable blocks of the segment count as corrupt now. */
  public boolean isLost(int segmentId) {
    return hasTimedOut(segmentId) && System.nanoTime() - redundantUntilNanos < 0;
  }
}
