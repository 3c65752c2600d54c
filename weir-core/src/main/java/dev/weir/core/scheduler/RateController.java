package dev.weir.core.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Sets the rate limit of each {@link Urgency} from foreground write latency and event loop lag. The
 * constants are explained in journal/background-scheduler.md.
 *
 * <p>Routine work yields to any rise in either signal. More urgent work yields only to a lasting
 * rise, and keeps a multiple of the foreground rate: the latency may have another cause, and its
 * backlog grew at that rate. Only the absolute limit reduces it further.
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

  /** What the node did in one interval. {@code isDiskStalled}: a sync is overdue. */
  record Interval(double usedBytesPerSecond, double clientBytesPerSecond, boolean isDiskStalled) {}

  /** A limit that yields to a lasting rise in the sum of both signals. */
  private final class UrgentLimit {
    final RateLimit limit = new RateLimit();
    private final double toleratedRatio;
    private final double toleratedNanos;
    private final double clientRateMultiple;
    private int slowIntervalCount;

    /**
     * Creates a limit that tolerates the greater of both latencies.
     *
     * @param toleratedRatio a multiple of the baseline
     * @param clientRateMultiple the least rate under the absolute limit, per foreground byte
     */
    UrgentLimit(double toleratedRatio, double toleratedNanos, double clientRateMultiple) {
      this.toleratedRatio = toleratedRatio;
      this.toleratedNanos = toleratedNanos;
      this.clientRateMultiple = clientRateMultiple;
    }

    void adjust(boolean isIdle) {
      double delayNanos = writeLatency.getMeanNanos() + loopLag.getMeanNanos();
      double baselineNanos = writeLatency.getBaselineNanos() + loopLag.getBaselineNanos();
      boolean isSlow =
          overLimitIntervalCount > 0
              || delayNanos > Math.max(toleratedNanos, toleratedRatio * baselineNanos);
      slowIntervalCount = countInterval(slowIntervalCount, isSlow);
      double minBytesPerSecond =
          Math.max(floorBytesPerSecond, clientRateMultiple * meanClientBytesPerSecond);
      if (overLimitIntervalCount == LASTING_INTERVAL_COUNT) {
        limit.decreaseRate(meanUsedBytesPerSecond, DECREASE_FACTOR, floorBytesPerSecond);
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
  private final UrgentLimit recovery;
  private final UrgentLimit transfer;
  private final RateLimit routine = new RateLimit();
  private double meanUsedBytesPerSecond;
  private double meanClientBytesPerSecond;
  private long backoffCount;
  private int overLimitIntervalCount;

  RateController(long floorBytesPerSecond, long latencyLimitMs) {
    long limitNanos = TimeUnit.MILLISECONDS.toNanos(latencyLimitMs);
    this.floorBytesPerSecond = (double) floorBytesPerSecond;
    this.writeLatency = new LatencySignal(500_000, limitNanos);
    this.loopLag = new LatencySignal(1_000_000, limitNanos);
    this.recovery = new UrgentLimit(2, limitNanos * 0.5, 3);
    this.transfer = new UrgentLimit(1.5, limitNanos * 0.35, 1);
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
    if (isWriteSlow || isLoopSlow || interval.isDiskStalled()) {
      routine.decreaseRate(usedBytesPerSecond, DECREASE_FACTOR, floorBytesPerSecond);
      backoffCount += wasNearFloor ? 0 : 1;
    } else {
      routine.increaseRate(meanUsedBytesPerSecond, INCREASE_BYTES_PER_SECOND, isIdle);
    }
    overLimitIntervalCount =
        countInterval(
            overLimitIntervalCount,
            writeLatency.wasOverLimit() || loopLag.wasOverLimit() || interval.isDiskStalled());
    recovery.adjust(isIdle);
    transfer.adjust(isIdle);
  }

  /** Counts consecutive matching intervals, up to {@link #LASTING_INTERVAL_COUNT}. */
  private static int countInterval(int count, boolean isMatch) {
    return isMatch ? Math.min(LASTING_INTERVAL_COUNT, count + 1) : 0;
  }

  long getBackoffCount() {
    return backoffCount;
  }
}
