package dev.weir.core.replication.scheduler;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides whether this node is <em>starved</em>: it lacks writes, and its event loop lacks the CPU
 * time to fetch them beside its other work (journal/starved-node.md).
 *
 * <p>A starved node puts recovery first. It pulls without a rate limit and with most of its loop,
 * and slows its tree rebuilds. Clients leave it out of the requests that two other replicas can
 * serve. Those writes then reach it in pages, at a fraction of their live cost, so it gains.
 *
 * <p>Thread ownership: the event loop.
 */
final class StarvationDetector {
  /** Over twice the interval at which a loop with spare time batches its work. */
  private static final double MAX_LAG_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(5);

  /** One pause of the collector then does not count. */
  private static final double SMOOTHING_SECONDS = 2;

  private double meanLagNanos;
  private boolean isStarved;

  /** {@code lagNanos} is the mean delay of the loop's timers in the last {@code elapsedSeconds}. */
  void closeInterval(double lagNanos, double elapsedSeconds, BooleanSupplier isBehind) {
    meanLagNanos += Math.min(1, elapsedSeconds / SMOOTHING_SECONDS) * (lagNanos - meanLagNanos);
    // Shedding lowers the lag.
    isStarved = meanLagNanos > MAX_LAG_NANOS / (isStarved ? 2 : 1) && isBehind.getAsBoolean();
  }

  boolean isStarved() {
    return isStarved;
  }
}
