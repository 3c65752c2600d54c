package dev.weir.core.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Sets the rate limit of each {@link Urgency} from foreground write latency and event loop lag. The
 * constants are explained in journal/background-scheduler.md.
 *
 * <p>Routine work yields to any rise in either signal. More urgent work yields only to a lasting
 * rise, and keeps a multiple of the foreground rate: the latency may have another cause, and its
 * backlog grew at that rate. Only the absolute limit reduces it further: to the floor if the disk
 * is the cause. A shortage of CPU time outlasts any backoff, so recovery then keeps a higher rate.
 */
final class RateController {
  /** Routine work is mostly metadata, which takes more CPU time per byte than values do. */
  private static final double INCREASE_BYTES_PER_SECOND = 1 << 20;

  private static final double URGENT_INCREASE_BYTES_PER_SECOND = 4 << 20;
  private static final double DECREASE_FACTOR = 0.5;
  private static final double URGENT_DECREASE_FACTOR = 0.8;

  /** One garbage collection pause or slow sync spoils at most two consecutive intervals. */
  private static final int LASTING_INTERVAL_COUNT = 3;

  /** Smooths the rates over about 4 intervals, so that one pause does not look like a low rate. */
  private static final double RATE_WEIGHT = 0.25;

  /** The least rate of recovery on a healthy disk, as a multiple of the floor. */
  private static final double RECOVERY_FLOOR_FACTOR = 16;

  /** A longer gap between two dispatches is a pause, and earns no larger burst. */
  private static final double MAX_PASS_SECONDS = 0.1;

  /** The least rate of recovery on a node that is far behind, per foreground byte. */
  private static final double FAR_BEHIND_RATE_MULTIPLE = 5;

  /** A write waits for the event loop before its commit starts, and again after its sync. */
  private static final int LOOP_WAITS_PER_WRITE = 2;

  /** What the node did in one interval, and the age of its oldest pending sync at the end. */
  record Interval(double usedBytesPerSecond, double clientBytesPerSecond, long pendingSyncNanos) {}

  /** A limit that yields to a lasting rise in the sum of both signals. */
  private final class UrgentLimit {
    final RateLimit limit = new RateLimit();
    private final double toleratedRatio;
    private final double toleratedNanos;
    private final double clientRateMultiple;
    private final double floorFactor;
    private int slowIntervalCount;

    /** The least rate unless the disk is slow, per foreground byte. */
    double guaranteedRateMultiple;

    /**
     * Creates a limit that tolerates the greater of both latencies.
     *
     * @param toleratedRatio a multiple of the baseline
     * @param clientRateMultiple the least rate under the absolute limit, per foreground byte
     * @param floorFactor the least rate unless the disk is slow, as a multiple of the floor
     */
    UrgentLimit(
        double toleratedRatio,
        double toleratedNanos,
        double clientRateMultiple,
        double floorFactor) {
      this.toleratedRatio = toleratedRatio;
      this.toleratedNanos = toleratedNanos;
      this.clientRateMultiple = clientRateMultiple;
      this.floorFactor = floorFactor;
    }

    void adjust(boolean isIdle) {
      double delayNanos = writeLatency.getMeanNanos() + loopLag.getMeanNanos();
      double baselineNanos = writeLatency.getBaselineNanos() + loopLag.getBaselineNanos();
      boolean isSlow =
          overLimitIntervalCount > 0
              || delayNanos > Math.max(toleratedNanos, toleratedRatio * baselineNanos);
      slowIntervalCount = countInterval(slowIntervalCount, isSlow);
      double lowestBytesPerSecond =
          isDiskSlow()
              ? floorBytesPerSecond
              : Math.max(
                  floorBytesPerSecond * floorFactor,
                  guaranteedRateMultiple * meanClientBytesPerSecond);
      double minBytesPerSecond =
          Math.max(lowestBytesPerSecond, clientRateMultiple * meanClientBytesPerSecond);
      // The lowest rate keeps its tokens for one pass of the loop, which is twice the mean lag.
      double passSeconds = Math.min(MAX_PASS_SECONDS, 2 * loopLag.getMeanNanos() / 1e9);
      limit.bucket.setMinBurstBytes(lowestBytesPerSecond * passSeconds);
      if (overLimitIntervalCount == LASTING_INTERVAL_COUNT) {
        limit.decreaseRate(meanUsedBytesPerSecond, DECREASE_FACTOR, lowestBytesPerSecond);
      } else if (!isSlow
          || (overLimitIntervalCount == 0 && limit.getBytesPerSecond() < minBytesPerSecond)) {
        limit.increaseRate(
            Math.max(meanUsedBytesPerSecond, minBytesPerSecond),
            URGENT_INCREASE_BYTES_PER_SECOND,
            isIdle);
      } else if (slowIntervalCount == LASTING_INTERVAL_COUNT) {
        limit.decreaseRate(
            meanUsedBytesPerSecond,
            URGENT_DECREASE_FACTOR,
            Math.min(minBytesPerSecond, limit.getBytesPerSecond()));
      }
    }
  }

  final LatencySignal writeLatency;
  final LatencySignal loopLag;
  private final double floorBytesPerSecond;
  private final long limitNanos;
  private final UrgentLimit recovery;
  private final UrgentLimit transfer;
  private final RateLimit routine = new RateLimit();
  private double meanUsedBytesPerSecond;
  private double meanClientBytesPerSecond;
  private long backoffCount;
  private int overLimitIntervalCount;
  private int slowDiskIntervalCount;

  RateController(long floorBytesPerSecond, long latencyLimitMs) {
    this.limitNanos = TimeUnit.MILLISECONDS.toNanos(latencyLimitMs);
    this.floorBytesPerSecond = (double) floorBytesPerSecond;
    this.writeLatency = new LatencySignal(500_000, limitNanos);
    this.loopLag = new LatencySignal(1_000_000, limitNanos);
    this.recovery = new UrgentLimit(2, limitNanos * 0.5, 3, RECOVERY_FLOOR_FACTOR);
    this.transfer = new UrgentLimit(1.5, limitNanos * 0.35, 1, 1);
  }

  boolean isFarBehind() {
    return recovery.guaranteedRateMultiple > 0;
  }

  void setFarBehind(boolean isFarBehind) {
    recovery.guaranteedRateMultiple = isFarBehind ? FAR_BEHIND_RATE_MULTIPLE : 0;
  }

  RateLimit getLimit(Urgency urgency) {
    return switch (urgency) {
      case RECOVERY -> recovery.limit;
      case TRANSFER -> transfer.limit;
      case ROUTINE -> routine;
    };
  }

  void closeInterval(Interval interval) {
    double usedBytesPerSecond = interval.usedBytesPerSecond();
    meanUsedBytesPerSecond += RATE_WEIGHT * (usedBytesPerSecond - meanUsedBytesPerSecond);
    meanClientBytesPerSecond +=
        RATE_WEIGHT * (interval.clientBytesPerSecond() - meanClientBytesPerSecond);
    boolean isIdle = !writeLatency.hasSamples();
    boolean wasNearFloor = usedBytesPerSecond <= floorBytesPerSecond * WorkClass.values().length;
    boolean isWriteSlow = writeLatency.closeInterval(wasNearFloor);
    boolean isLoopSlow = loopLag.closeInterval(wasNearFloor);
    boolean isSyncOverdue = interval.pendingSyncNanos() > limitNanos;
    if (isWriteSlow || isLoopSlow || isSyncOverdue) {
      routine.decreaseRate(usedBytesPerSecond, DECREASE_FACTOR, floorBytesPerSecond);
      backoffCount += wasNearFloor ? 0 : 1;
    } else {
      routine.increaseRate(meanUsedBytesPerSecond, INCREASE_BYTES_PER_SECOND, isIdle);
    }
    overLimitIntervalCount =
        countInterval(
            overLimitIntervalCount,
            writeLatency.wasOverLimit() || loopLag.wasOverLimit() || isSyncOverdue);
    double diskNanos =
        Math.max(writeLatency.getMeanNanos(), (double) interval.pendingSyncNanos())
            - LOOP_WAITS_PER_WRITE * loopLag.getMeanNanos();
    slowDiskIntervalCount = countInterval(slowDiskIntervalCount, diskNanos > (double) limitNanos);
    recovery.adjust(isIdle);
    transfer.adjust(isIdle);
  }

  /** Returns whether writes stay over the absolute limit by more than loop lag explains. */
  private boolean isDiskSlow() {
    return slowDiskIntervalCount == LASTING_INTERVAL_COUNT;
  }

  /** Counts consecutive matching intervals, up to {@link #LASTING_INTERVAL_COUNT}. */
  private static int countInterval(int count, boolean isMatch) {
    return isMatch ? Math.min(LASTING_INTERVAL_COUNT, count + 1) : 0;
  }

  long getBackoffCount() {
    return backoffCount;
  }
}
