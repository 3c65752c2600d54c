package dev.weir.core.coordinator;

import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.ErrorCode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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
   * @param outcomeCounts by acknowledgement, read source or error code
   */
  public record Status(
      Map<String, Long> outcomeCounts,
      int inFlightCount,
      double perSecond,
      double p50Ms,
      double p99Ms,
      double maxMs) {}

  private static final long MAX_LATENCY_MICROS = TimeUnit.SECONDS.toMicros(10);

  private final EventLoop loop;
  private final Map<Enum<?>, long[]> outcomeCounts = new LinkedHashMap<>();
  private Histogram currentLatencies = new Histogram(MAX_LATENCY_MICROS, 2);
  private Histogram lastLatencies = new Histogram(MAX_LATENCY_MICROS, 2);
  private long intervalStartNanos;
  private double perSecond;

  RequestMetrics(EventLoop loop) {
    this.loop = loop;
    this.intervalStartNanos = loop.getNanos();
  }

  /** Returns a callback that records the result and then passes it to {@code callback}. */
  <T> ResultCallback<T> wrapCallback(
      ResultCallback<T> callback, long receivedNanos, Function<T, Enum<?>> getOutcome) {
    return new ResultCallback<>() {
      @Override
      public void onSuccess(T result) {
        countOutcome(getOutcome.apply(result));
        long latencyMicros = TimeUnit.NANOSECONDS.toMicros(loop.getNanos() - receivedNanos);
        currentLatencies.recordValue(Math.max(0, Math.min(MAX_LATENCY_MICROS, latencyMicros)));
        callback.onSuccess(result);
      }

      @Override
      public void onFailure(ErrorCode code, String message) {
        countOutcome(code);
        callback.onFailure(code, message);
      }
    };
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

  Status getStatus(int inFlightCount) {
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

  private void countOutcome(Enum<?> outcome) {
    outcomeCounts.computeIfAbsent(outcome, unused -> new long[1])[0]++;
  }
}
