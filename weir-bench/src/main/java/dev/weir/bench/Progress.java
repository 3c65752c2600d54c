package dev.weir.bench;

import java.util.Locale;

/** The replies that arrived in the last second of a run. */
public record Progress(long elapsedSeconds, String phase, Figures writes, Figures reads) {
  public String format() {
    return String.format(
        Locale.ROOT,
        "%4d s  %-10s %8.0f writes/s  p99 %7s ms  %6d hinted  %6d missed | %7.0f reads/s  p99 %7s"
            + " ms  %5d missed",
        elapsedSeconds,
        phase,
        writes.acceptedPerSecond(),
        Figures.formatLatency(writes.p99Ms()),
        writes.hinted(),
        writes.offered() - writes.accepted(),
        reads.acceptedPerSecond(),
        Figures.formatLatency(reads.p99Ms()),
        reads.offered() - reads.accepted());
  }
}
