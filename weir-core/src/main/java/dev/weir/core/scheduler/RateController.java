package dev.weir.core.scheduler;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Sets the rates of background work by three rules (journal/background-slices.md).
 *
 * <ol>
 *   <li>One limit follows the foreground's delay, with additive increase and multiplicative
 *       decrease.
 *   <li>Recovery has a guaranteed rate, which falls only while the delay exceeds the latency limit.
 *       It does not fall on a node that is catching up, whose cold JVM always exceeds that limit. A
 *       slow disk ends it.
 *   <li>Routine work gets a share of the limit that falls as the clients' rate rises, which leaves
 *       CPU time for a burst.
 * </ol>
 */
final class RateController {
  private static final double INITIAL_BYTES_PER_SECOND = 16 << 20;
  private static final double INCREASE_BYTES_PER_SECOND = 4 << 20;

  /** A limit that is far above the rate in use would admit the next burst unthrottled. */
  private static final double MAX_UNUSED_RATIO = 1.5;

  /** The range of the guaranteed rate; by default about 6,000 to 70,000 keys of 1 KB per second. */
  private static final double MIN_RECOVERY_FLOOR_FACTOR = 16;

  private static final double MAX_RECOVERY_FLOOR_FACTOR = 192;

  /** The clients' rate at which routine work gets half of the limit. */
  private static final double HALF_SHARE_BYTES_PER_SECOND = 2 << 20;

  /** Smooths over about 4 intervals, so that one pause does not look like a low rate. */
  private static final double MEAN_WEIGHT = 0.25;

  /**
   * What the node did in one interval.
   *
   * @param writeNanos the mean time until a write was durable, or the age of an overdue sync
   * @param lagNanos the mean delay of the event loop's timers
   */
  record Interval(
      double usedBytesPerSecond, double clientBytesPerSecond, double writeNanos, double lagNanos) {
    double getDelayNanos() {
      return writeNanos + lagNanos;
    }

    /** A write waits for the event loop before its commit starts, and again after its sync. */
    double getDiskNanos() {
      return writeNanos - 2 * lagNanos;
    }
  }

  private final double floorBytesPerSecond;
  private final double limitNanos;
  private Interval last = new Interval(0, 0, 0, 0);
  private double limitBytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double guaranteedBytesPerSecond;
  private double meanUsedBytesPerSecond;
  private double meanClientBytesPerSecond;
  private double baselineNanos;
  private boolean isDiskSlow;
  private long backoffCount;

  RateController(long floorBytesPerSecond, long latencyLimitMs) {
    this.floorBytesPerSecond = (double) floorBytesPerSecond;
    this.limitNanos = (double) TimeUnit.MILLISECONDS.toNanos(latencyLimitMs);
  }

  double getBytesPerSecond(Priority priority) {
    return switch (priority) {
      case RECOVERY -> Math.max(limitBytesPerSecond, isDiskSlow ? 0 : guaranteedBytesPerSecond);
      case TRANSFER -> limitBytesPerSecond;
      case MAINTENANCE -> limitBytesPerSecond;
      case ROUTINE ->
          limitBytesPerSecond / (1 + meanClientBytesPerSecond / HALF_SHARE_BYTES_PER_SECOND);
    };
  }

  /** A delay counts only if two intervals in a row have it, so a short pause changes no rate. */
  void closeInterval(Interval interval, BooleanSupplier isCatchingUp) {
    meanUsedBytesPerSecond += MEAN_WEIGHT * (interval.usedBytesPerSecond - meanUsedBytesPerSecond);
    meanClientBytesPerSecond +=
        MEAN_WEIGHT * (interval.clientBytesPerSecond - meanClientBytesPerSecond);
    double delayNanos = Math.min(interval.getDelayNanos(), last.getDelayNanos());
    isDiskSlow = Math.min(interval.getDiskNanos(), last.getDiskNanos()) > limitNanos;
    last = interval;
    guaranteedBytesPerSecond =
        Math.max(
            MIN_RECOVERY_FLOOR_FACTOR * floorBytesPerSecond,
            delayNanos > limitNanos && !isCatchingUp.getAsBoolean()
                ? Math.min(guaranteedBytesPerSecond, meanUsedBytesPerSecond) / 2
                : Math.min(
                    guaranteedBytesPerSecond + INCREASE_BYTES_PER_SECOND,
                    MAX_RECOVERY_FLOOR_FACTOR * floorBytesPerSecond));

    boolean isNearFloor =
        interval.usedBytesPerSecond <= floorBytesPerSecond * WorkClass.values().length;
    boolean isIdle = interval.clientBytesPerSecond == 0;
    if (delayNanos > limitNanos
        || (!isIdle && delayNanos > Math.max(limitNanos / 4, 1.5 * baselineNanos))) {
      // Halving a limit that was not reached would have no effect.
      limitBytesPerSecond =
          Math.max(floorBytesPerSecond, Math.min(limitBytesPerSecond, meanUsedBytesPerSecond) / 2);
      backoffCount += isNearFloor ? 0 : 1;
    } else {
      double factor = isIdle ? 2 : 1;
      limitBytesPerSecond =
          Math.min(
              factor * limitBytesPerSecond + INCREASE_BYTES_PER_SECOND,
              INITIAL_BYTES_PER_SECOND + factor * MAX_UNUSED_RATIO * meanUsedBytesPerSecond);
    }
    // At higher rates the baseline would follow the delay that background work causes.
    if (isNearFloor || delayNanos < baselineNanos / 2) {
      baselineNanos +=
          MEAN_WEIGHT * (Math.min(interval.getDelayNanos(), limitNanos) - baselineNanos);
    }
  }

  Interval getLastInterval() {
    return last;
  }

  double getBaselineNanos() {
    return baselineNanos;
  }

  long getBackoffCount() {
    return backoffCount;
  }
}
