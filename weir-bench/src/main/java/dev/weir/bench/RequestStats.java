package dev.weir.bench;

import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Outcomes and latencies of a set of requests; mergeable. Not thread-safe. */
final class RequestStats {
  /** Microseconds from the scheduled time to the reply, for accepted requests only. */
  private final Histogram latencyMicros = new Histogram(2);

  private final Map<String, Long> errorCounts = new TreeMap<>();
  private long okCount;
  private long hintedCount;
  private long supersededCount;

  /** From the actual send to a reply of any kind. */
  private long slowestReplyMicros;

  void addResult(String code, long scheduledNanos, long sendNanos, long replyNanos) {
    slowestReplyMicros = Math.max(slowestReplyMicros, (replyNanos - sendNanos) / 1000);
    switch (code) {
      case BenchmarkTarget.OK -> okCount++;
      case BenchmarkTarget.HINTED -> hintedCount++;
      case BenchmarkTarget.SUPERSEDED -> supersededCount++;
      default -> {
        errorCounts.merge(code, 1L, Long::sum);
        return;
      }
    }
    latencyMicros.recordValue(Math.max(0, replyNanos - scheduledNanos) / 1000);
  }

  void add(RequestStats other) {
    latencyMicros.add(other.latencyMicros);
    other.errorCounts.forEach((code, count) -> errorCounts.merge(code, count, Long::sum));
    okCount += other.okCount;
    hintedCount += other.hintedCount;
    supersededCount += other.supersededCount;
    slowestReplyMicros = Math.max(slowestReplyMicros, other.slowestReplyMicros);
  }

  Figures toFigures(double seconds) {
    long accepted = okCount + hintedCount + supersededCount;
    long offered = accepted + errorCounts.values().stream().mapToLong(Long::longValue).sum();
    return new Figures(
        offered,
        accepted,
        okCount,
        hintedCount,
        supersededCount,
        new TreeMap<>(errorCounts),
        offered == 0 ? 100 : 100.0 * accepted / offered,
        seconds > 0 ? accepted / seconds : 0,
        getPercentileMs(50, offered),
        getPercentileMs(99, offered),
        getPercentileMs(99.9, offered),
        latencyMicros.getValueAtPercentile(99) / 1e3,
        latencyMicros.getMaxValue() / 1e3,
        slowestReplyMicros / 1e3);
  }

  /** Misses rank above every latency, so the result is null if the percentile is a miss. */
  private @Nullable Double getPercentileMs(double percentile, long offered) {
    long accepted = latencyMicros.getTotalCount();
    double acceptedPercentile = offered == 0 ? percentile : percentile * offered / accepted;
    return acceptedPercentile > 100
        ? null
        : latencyMicros.getValueAtPercentile(acceptedPercentile) / 1e3;
  }
}
