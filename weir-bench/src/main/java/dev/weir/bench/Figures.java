package dev.weir.bench;

import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Results of a set of writes, or of read keys. Latency runs from the scheduled send time.
 *
 * @param accepted answered OK, HINTED or SUPERSEDED; every other offered request is a miss
 * @param p99Ms over all offered requests, with misses ranked slowest; null if that rank is a miss.
 *     Likewise {@code p50Ms} and {@code p999Ms}
 * @param acceptedP99Ms over accepted requests only, like {@code maxMs}
 * @param slowestReplyMs from the actual send to a reply of any kind
 */
public record Figures(
    long offered,
    long accepted,
    long ok,
    long hinted,
    long superseded,
    Map<String, Long> errors,
    double acceptedPercent,
    double acceptedPerSecond,
    @Nullable Double p50Ms,
    @Nullable Double p99Ms,
    @Nullable Double p999Ms,
    double acceptedP99Ms,
    double maxMs,
    double slowestReplyMs) {

  /** Formats a percentile in milliseconds, or as "miss". */
  public static String formatLatency(@Nullable Double latencyMs) {
    return latencyMs == null ? "miss" : String.format(Locale.ROOT, "%.2f", latencyMs);
  }
}
