package dev.weir.core.replication.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Sets the rates of background work by four rules (journal/background-slices.md).
 *
 * <ol>
 *   <li>One limit follows the foreground's delay, with additive increase and multiplicative
 *       decrease.
 *   <li>Recovery has a second such limit, which falls only while the delay exceeds the latency
 *       limit. Transfers share it up to a cap, and a slow disk suspends it. A node that is filling
 *       has neither limit nor cap, also on a slow disk, because no quorum waits for it.
 *   <li>Routine work gets a share of the limit that falls as the clients' rate rises, which leaves
 *       CPU time for a burst.
 *   <li>While quorums require this node, the first limit also follows its slowest writes, and
 *       transfers get no more than that limit (journal/fault-latency.md).
 * </ol>
 */
final class RateController {
  private static final double INITIAL_BYTES_PER_SECOND = 16 << 20;
  private static final double INCREASE_BYTES_PER_SECOND = 4 << 20;

  /** Under rule 4, a pause that repeats every second leaves about 10 MiB/s. */
  private static final double REQUIRED_INCREASE_BYTES_PER_SECOND = 1 << 20;

  /** A limit that is far above the rate in use would admit the next burst unthrottled. */
  private static final double MAX_UNUSED_RATIO = 1.5;

  /**
   * The least rate of recovery. By default it takes a source about a fifth of a core, and is over
   * twice the rate at which a node of the fleet misses writes (journal/catch-up-breakdown.md).
   */
  private static final double RECOVERY_FLOOR_FACTOR = 64;

  /** By default, 6 sources at this rate fill a node at 140 MB/s. */
  private static final double TRANSFER_CAP_FLOOR_FACTOR = 48;

  /** More than any node stores, so that the running steps and the windows set the rate. */
  private static final double FILL_BYTES_PER_SECOND = 8L << 30;

  /** The clients' rate at which routine work gets half of the limit. */
  private static final double HALF_SHARE_BYTES_PER_SECOND = 2 << 20;

  /** Smooths over about 4 intervals, so that one pause does not look like a low rate. */
  private static final double MEAN_WEIGHT = 0.25;

  /**
   * What the node did in one interval.
   *
   * @param writeNanos the mean time until a write was durable, or the age of an overdue sync
   * @param maxWriteNanos the longest time until a write was durable
   * @param lagNanos the mean delay of the event loop's timers
   */
  record Interval(
      double usedBytesPerSecond,
      double clientBytesPerSecond,
      double writeNanos,
      double maxWriteNanos,
      double lagNanos) {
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
  private Interval last = new Interval(0, 0, 0, 0, 0);
  private double limitBytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double recoveryBytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double transferCapBytesPerSecond;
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
      case RECOVERY -> Math.max(limitBytesPerSecond, isDiskSlow ? 0 : recoveryBytesPerSecond);
      case TRANSFER ->
          Math.max(
              limitBytesPerSecond, Math.min(transferCapBytesPerSecond, recoveryBytesPerSecond));
      case MAINTENANCE -> limitBytesPerSecond;
      case ROUTINE ->
          limitBytesPerSecond / (1 + meanClientBytesPerSecond / HALF_SHARE_BYTES_PER_SECOND);
    };
  }

  double getMinRecoveryBytesPerSecond() {
    return isDiskSlow ? 0 : RECOVERY_FLOOR_FACTOR * floorBytesPerSecond;
  }

  /**
   * A mean delay counts only if two intervals in a row have it, so a short pause does not. A disk
   * is slow only above {@code slowLatencyNanos} too, which follows the disks of its peers.
   */
  void closeInterval(Interval interval, QuorumRole role, long slowLatencyNanos) {
    meanUsedBytesPerSecond += MEAN_WEIGHT * (interval.usedBytesPerSecond - meanUsedBytesPerSecond);
    meanClientBytesPerSecond +=
        MEAN_WEIGHT * (interval.clientBytesPerSecond - meanClientBytesPerSecond);
    double delayNanos = Math.min(interval.getDelayNanos(), last.getDelayNanos());
    isDiskSlow =
        role != QuorumRole.FILLING
            && Math.min(interval.getDiskNanos(), last.getDiskNanos())
                > Math.max(limitNanos, (double) slowLatencyNanos);
    last = interval;
    boolean isIdle = interval.clientBytesPerSecond == 0;
    boolean isOverLimit = delayNanos > limitNanos;
    boolean isRequired = role == QuorumRole.REQUIRED && !isIdle;
    if (role == QuorumRole.FILLING) {
      recoveryBytesPerSecond = FILL_BYTES_PER_SECOND;
      transferCapBytesPerSecond = FILL_BYTES_PER_SECOND;
    } else if (isOverLimit) {
      recoveryBytesPerSecond =
          Math.max(
              RECOVERY_FLOOR_FACTOR * floorBytesPerSecond, decreaseRate(recoveryBytesPerSecond));
      transferCapBytesPerSecond = 0;
    } else {
      recoveryBytesPerSecond = increaseRate(recoveryBytesPerSecond, isIdle);
      transferCapBytesPerSecond = isRequired ? 0 : TRANSFER_CAP_FLOOR_FACTOR * floorBytesPerSecond;
    }

    boolean isNearFloor =
        interval.usedBytesPerSecond <= floorBytesPerSecond * WorkClass.values().length;
    boolean isSlow = !isIdle && delayNanos > Math.max(limitNanos / 4, 1.5 * baselineNanos);
    boolean hasPaused = interval.maxWriteNanos > Math.max(limitNanos / 2, 3 * baselineNanos);
    if (isOverLimit || isSlow || (isRequired && hasPaused)) {
      limitBytesPerSecond = Math.max(floorBytesPerSecond, decreaseRate(limitBytesPerSecond));
      backoffCount += isNearFloor ? 0 : 1;
    } else if (isRequired) {
      limitBytesPerSecond =
          Math.min(
              limitBytesPerSecond + REQUIRED_INCREASE_BYTES_PER_SECOND,
              increaseRate(limitBytesPerSecond, isIdle));
    } else {
      limitBytesPerSecond = increaseRate(limitBytesPerSecond, isIdle);
    }
    // At higher rates the baseline would follow the delay that background work causes.
    boolean hasYielded =
        limitBytesPerSecond <= floorBytesPerSecond
            && interval.usedBytesPerSecond
                <= floorBytesPerSecond * (TRANSFER_CAP_FLOOR_FACTOR + WorkClass.values().length);
    if (isNearFloor || hasYielded || delayNanos < baselineNanos / 2) {
      baselineNanos +=
          MEAN_WEIGHT * (Math.min(interval.getDelayNanos(), limitNanos) - baselineNanos);
    }
  }

  /** Halving a limit that was not reached would have no effect. */
  private double decreaseRate(double bytesPerSecond) {
    return Math.min(bytesPerSecond, meanUsedBytesPerSecond) / 2;
  }

  private double increaseRate(double bytesPerSecond, boolean isIdle) {
    double factor = isIdle ? 2 : 1;
    return Math.min(
        factor * bytesPerSecond + INCREASE_BYTES_PER_SECOND,
        INITIAL_BYTES_PER_SECOND + factor * MAX_UNUSED_RATIO * meanUsedBytesPerSecond);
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
