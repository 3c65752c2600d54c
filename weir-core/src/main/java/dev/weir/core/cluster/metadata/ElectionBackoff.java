package dev.weir.core.cluster.metadata;

import dev.weir.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Gives each election more time than the last one that failed. An election needs three syncs in a
 * row, so with MicroRaft's fixed timeout, slow disks would let each term end before its leader is
 * known.
 *
 * <p>Thread ownership: the event loop.
 */
final class ElectionBackoff {
  static final long MIN_TIMEOUT_MS = 500;

  /** Slower disks than this timeout allows cannot answer a leader's heartbeats in time either. */
  private static final long MAX_TIMEOUT_MS = 2_000;

  private final EventLoop loop;
  private long timeoutMs = MIN_TIMEOUT_MS;
  private int term;
  private long termStartNanos;
  private long deadlineNanos;

  ElectionBackoff(EventLoop loop, int term) {
    this.loop = loop;
    this.term = term;
    this.termStartNanos = loop.getNanos();
    this.deadlineNanos = termStartNanos;
  }

  /** Starts an election's timeout if {@code currentTerm} is new, and ends it with a leader. */
  void recordTerm(int currentTerm, boolean hasLeader) {
    if (currentTerm != term) {
      term = currentTerm;
      long randomizedMs = timeoutMs + loop.getRandom().nextLong(timeoutMs);
      termStartNanos = loop.getNanos();
      deadlineNanos = termStartNanos + TimeUnit.MILLISECONDS.toNanos(randomizedMs);
      timeoutMs = Math.min(MAX_TIMEOUT_MS, 2 * timeoutMs);
    }
    if (hasLeader) {
      deadlineNanos = loop.getNanos();
      if (deadlineNanos - termStartNanos >= LeaderTracker.STABLE_NANOS) {
        timeoutMs = MIN_TIMEOUT_MS;
      }
    }
  }

  /** Returns for how long this voter neither starts nor supports another election. */
  long getRemainingNanos() {
    return Math.max(0, deadlineNanos - loop.getNanos());
  }
}
