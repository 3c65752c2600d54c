package dev.weir.protocol.direct;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A client's estimate of one node's clocks: the node's latest sample, advanced by the client's
 * monotonic clock. Not thread-safe.
 */
public final class NodeClock {
  /** Below the 2.5 s for which every node accepts a horizon that any node has reported. */
  public static final long MAX_SAMPLE_AGE_NANOS = MILLISECONDS.toNanos(1_500);

  /** Keeps the error of an estimate below the 500 ms that a node accepts. */
  public static final long MAX_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(400);

  /** The lag up to which nodes accept each other's stamps. */
  private static final long MAX_STAMP_DIFFERENCE_MS = 2_500;

  /** Covers a drift of 0.1% between the monotonic clocks. */
  private static final long MAX_DRIFT_MS = 2;

  private @Nullable ClockSample sample;
  private long sentNanos;
  private long receivedNanos;
  private long wallOffsetMicros;

  /** Ignores a sample whose round trip, from {@code requestNanos}, was too long. */
  public void recordSample(ClockSample newSample, long requestNanos, long nowNanos) {
    if (nowNanos - requestNanos > MAX_ROUND_TRIP_NANOS) {
      return;
    }
    // Siblings are sorted by wall time, so a slow round trip must not replace a better estimate.
    long wallMicros = MILLISECONDS.toMicros(newSample.time().wallMs());
    long minOffsetMicros = wallMicros - NANOSECONDS.toMicros(nowNanos);
    long maxOffsetMicros = wallMicros + 999 - NANOSECONDS.toMicros(requestNanos);
    if (sample == null
        || wallOffsetMicros < minOffsetMicros
        || wallOffsetMicros > maxOffsetMicros) {
      wallOffsetMicros = maxOffsetMicros;
    }
    sample = newSample;
    sentNanos = requestNanos;
    receivedNanos = nowNanos;
  }

  public void discardSample() {
    sample = null;
  }

  public boolean isCurrent(long nowNanos) {
    return sample != null && nowNanos - sentNanos <= MAX_SAMPLE_AGE_NANOS;
  }

  public boolean isDiskSlow() {
    return Objects.requireNonNull(sample).isDiskSlow();
  }

  /** Returns false without a sample. */
  public boolean isStarved() {
    return sample != null && sample.isStarved();
  }

  public long getNodeHash() {
    return Objects.requireNonNull(sample).nodeHash();
  }

  /**
   * Returns the times for a write to two to four nodes whose {@code clocks} are current. The stamp
   * and the horizon exceed those of no node. The wall time is the median of the nodes' or the later
   * of two, so that one wrong clock shortens no lifetime.
   */
  public static DirectTime computeWriteTime(List<NodeClock> clocks, long nowNanos) {
    long stampMs = Long.MAX_VALUE;
    long horizonMs = Long.MAX_VALUE;
    long[] wallTimesMs = new long[clocks.size()];
    for (int index = 0; index < clocks.size(); index++) {
      NodeClock clock = clocks.get(index);
      DirectTime time = Objects.requireNonNull(clock.sample).time();
      long minElapsedMs = NANOSECONDS.toMillis(nowNanos - clock.receivedNanos) - MAX_DRIFT_MS;
      stampMs = Math.min(stampMs, time.stampMs() + minElapsedMs);
      horizonMs = Math.min(horizonMs, time.horizonMs());
      wallTimesMs[index] = (clock.wallOffsetMicros + NANOSECONDS.toMicros(nowNanos)) / 1_000;
    }
    return new DirectTime(stampMs, horizonMs, findMedian(wallTimesMs));
  }

  /**
   * Returns false if one of the current {@code clocks} lags. Its node may have resumed from a
   * memory snapshot without knowing it, so its vote must not count for a read.
   */
  public static boolean haveEqualStamps(List<NodeClock> clocks) {
    long referenceNanos = clocks.get(0).receivedNanos;
    LongSummaryStatistics stampsMs = new LongSummaryStatistics();
    for (NodeClock clock : clocks) {
      stampsMs.accept(
          Objects.requireNonNull(clock.sample).time().stampMs()
              + NANOSECONDS.toMillis(referenceNanos - clock.receivedNanos));
    }
    return stampsMs.getMax() - stampsMs.getMin() <= MAX_STAMP_DIFFERENCE_MS;
  }

  private static long findMedian(long[] values) {
    Arrays.sort(values);
    return values[values.length / 2];
  }
}
