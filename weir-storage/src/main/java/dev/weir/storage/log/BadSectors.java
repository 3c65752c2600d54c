package dev.weir.storage.log;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Tracks one unreadable block per segment, and decides when such blocks count as lost.
 *
 * <p>Invariant: a failed read proves nothing about the bytes. A running store gives them up only
 * after the timeout, and while the other nodes are known to hold all writes of their segment.
 * Thread-safe.
 */
public final class BadSectors {
  private record Block(long address, long firstFailureNanos) {}

  /** Other disks hold all that this store had at {@code syncedNanos}. */
  private record Copies(long syncedNanos, long deadlineNanos) {}

  /** A sync finds a write only once the store has applied it, which follows its commit. */
  private static final long APPLY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final long timeoutNanos;
  private final Map<Integer, Block> blocksBySegmentId = new ConcurrentHashMap<>();
  private final long startNanos = System.nanoTime();

  /** By segment that this process has written: when its last write counts as applied. */
  private final Map<Integer, Long> appliedNanosBySegmentId = new ConcurrentHashMap<>();

  private volatile long redundantUntilNanos = startNanos;
  private volatile Copies copies = new Copies(startNanos, startNanos);

  BadSectors(long timeoutMs) {
    timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
  }

  void recordFailure(long address) {
    blocksBySegmentId.putIfAbsent(
        Addresses.getSegmentId(address), new Block(address, System.nanoTime()));
  }

  void recordWrite(int segmentId) {
    appliedNanosBySegmentId.put(segmentId, System.nanoTime() + APPLY_DELAY_NANOS);
  }

  void removeSegment(int segmentId) {
    forgetSegment(segmentId);
    appliedNanosBySegmentId.remove(segmentId);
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

  /**
   * Records that other nodes hold all that this store had at {@code syncedNanos}, which is valid
   * until the deadline.
   */
  public void confirmCopies(long syncedNanos, long deadlineNanos) {
    copies = new Copies(syncedNanos, deadlineNanos);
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
    return hasTimedOut(segmentId)
        && (System.nanoTime() - redundantUntilNanos < 0 || hasCopies(segmentId));
  }

  private boolean hasCopies(int segmentId) {
    Copies confirmed = copies;
    long appliedNanos = appliedNanosBySegmentId.getOrDefault(segmentId, startNanos);
    return System.nanoTime() - confirmed.deadlineNanos() < 0
        && confirmed.syncedNanos() - appliedNanos > 0;
  }
}
