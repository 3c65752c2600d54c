package dev.weir.core.request.coordinator;

import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.ErrorCode;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/**
 * Outcomes and latencies of one kind of request.
 *
 * <p>Thread ownership: the event loop.
 */
public final class RequestMetrics {
  /**
   * A snapshot. Counts run from the start of the process; the rest covers the last second.
   *
   * @param outcomeCounts by acknowledgement, read source or error code; {@code REPLACED} for a
   *     replaced write whose error is not {@code SUPERSEDED}
   */
  public record Status(
      Map<String, Long> outcomeCounts,
      int inFlightCount,
      double perSecond,
      double p50Ms,
      double p99Ms,
      double maxMs) {}

  /**
   * The latencies of all successful requests since the process started.
   *
   * @param bucketCounts one count for each of {@link #BUCKET_BOUNDS_SECONDS}, not cumulative
   */
  public record Durations(List<Long> bucketCounts, double sumSeconds) {}

  /** Inclusive upper bounds. */
  public static final List<Double> BUCKET_BOUNDS_SECONDS =
      List.of(
          0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, Double.POSITIVE_INFINITY);

  private static final long MAX_LATENCY_MICROS = TimeUnit.SECONDS.toMicros(10);

  private final EventLoop loop;
  private final Map<Enum<?>, long[]> outcomeCounts = new LinkedHashMap<>();
  private Histogram currentLatencies = new Histogram(MAX_LATENCY_MICROS, 2);
  private Histogram lastLatencies = new Histogram(MAX_LATENCY_MICROS, 2);
  private final long[] bucketCounts = new long[BUCKET_BOUNDS_SECONDS.size()];
  private double sumSeconds;
  private int unansweredCount;
  private long intervalStartNanos;
  private double perSecond;

  public RequestMetrics(EventLoop loop) {
    this.loop = loop;
    this.intervalStartNanos = loop.getNanos();
  }

  /** Returns a callback that records the result and then passes it to {@code callback}. */
  public <T> ResultCallback<T> wrapCallback(
      ResultCallback<T> callback, long receivedNanos, Function<T, Enum<?>> getOutcome) {
    return wrapCallback(callback, receivedNanos, getOutcome, code -> true);
  }

  private <T> ResultCallback<T> wrapCallback(
      ResultCallback<T> callback,
      long receivedNanos,
      Function<T, Enum<?>> getOutcome,
      Predicate<ErrorCode> isCounted) {
    unansweredCount++;
    return new ResultCallback<>() {
      @Override
      public void onSuccess(T result) {
        unansweredCount--;
        countOutcome(getOutcome.apply(result), 1);
        recordLatency(loop.getNanos() - receivedNanos, 1);
        callback.onSuccess(result);
      }

      @Override
      public void onFailure(ErrorCode code, String message) {
        countFailure(code, code);
        callback.onFailure(code, message);
      }

      @Override
      public void onRefusal(ErrorCode code, RefusalCause cause, String message) {
        // The replicas answered, so an unknown outcome of a replaced write shows no fault.
        countFailure(
            code, cause == RefusalCause.REPLACED && code != ErrorCode.SUPERSEDED ? cause : code);
        callback.onRefusal(code, cause, message);
      }

      private void countFailure(ErrorCode code, Enum<?> outcome) {
        unansweredCount--;
        if (isCounted.test(code)) {
          countOutcome(outcome, 1);
        }
      }

      @Override
      public void onStalled() {
        callback.onStalled();
      }

      @Override
      public boolean isAbandoned() {
        return callback.isAbandoned();
      }
    };
  }

  /** After any other error of a direct request, the node that takes it over counts it. */
  <T> ResultCallback<T> wrapDirectCallback(
      ResultCallback<T> callback, long receivedNanos, Enum<?> outcome) {
    return wrapCallback(
        callback, receivedNanos, result -> outcome, code -> code == ErrorCode.SUPERSEDED);
  }

  void recordLatency(long elapsedNanos, int requestCount) {
    if (requestCount == 0) {
      return;
    }
    long latencyNanos = Math.max(0, elapsedNanos);
    currentLatencies.recordValueWithCount(
        Math.min(MAX_LATENCY_MICROS, TimeUnit.NANOSECONDS.toMicros(latencyNanos)), requestCount);
    double latencySeconds = latencyNanos / 1e9;
    int bucketIndex = 0;
    while (latencySeconds > BUCKET_BOUNDS_SECONDS.get(bucketIndex)) {
      bucketIndex++;
    }
    bucketCounts[bucketIndex] += requestCount;
    sumSeconds += requestCount * latencySeconds;
  }

  public int getUnansweredCount() {
    return unansweredCount;
  }

  public Durations getDurations() {
    return new Durations(Arrays.stream(bucketCounts).boxed().toList(), sumSeconds);
  }

  void closeInterval() {
    long nowNanos = loop.getNanos();
    Histogram finished = currentLatencies;
    currentLatencies = lastLatencies;
    currentLatencies.reset();
    lastLatencies = finished;
    perSecond = finished.getTotalCount() * 1e9 / (nowNanos - intervalStartNanos);
    intervalStartNanos = nowNanos;
  }

  public Status getStatus(int inFlightCount) {
    Map<String, Long> counts = new LinkedHashMap<>();
    outcomeCounts.forEach((outcome, count) -> counts.put(outcome.name(), count[0]));
    return new Status(
        counts,
        inFlightCount,
        perSecond,
        lastLatencies.getValueAtPercentile(50) / 1e3,
        lastLatencies.getValueAtPercentile(99) / 1e3,
        lastLatencies.getMaxValue() / 1e3);
  }

  void countOutcome(Enum<?> outcome, int requestCount) {
    if (requestCount > 0) {
      outcomeCounts.computeIfAbsent(outcome, unused -> new long[1])[0] += requestCount;
    }
  }
}
