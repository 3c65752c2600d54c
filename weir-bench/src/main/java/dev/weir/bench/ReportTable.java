package dev.weir.bench;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The text form of a report's phases. */
final class ReportTable {
  private static final String ROW_FORMAT =
      "  %-12s %11s %9s %10s %11s %9s %10s %8s %8s %8s %8s %8s";

  private final StringBuilder text = new StringBuilder();

  private ReportTable() {}

  static String formatPhases(List<PhaseReport> phases) {
    ReportTable table = new ReportTable();
    phases.forEach(table::addPhase);
    return table.text.toString();
  }

  private void addPhase(PhaseReport phase) {
    addLine(String.format(Locale.ROOT, "phase %s (%.1f s)", phase.name(), phase.seconds()));
    addLine(
        ROW_FORMAT.formatted(
            "",
            "offered",
            "accepted",
            "accepted/s",
            "OK",
            "HINTED",
            "SUPERSEDED",
            "p50 ms",
            "p99 ms",
            "p99.9 ms",
            "max ms",
            "slowest"));
    addRow("writes", phase.writes());
    addRow("reads", phase.reads());
    PhaseReport.WatchedNode node = phase.watchedNode();
    if (node != null) {
      addRow(node.name() + " writes", node.writes());
      addRow(node.name() + " reads", node.reads());
      addWorst("second of " + node.name(), node.worstSecond());
    }
    addWorst("second", phase.worstSecond());
    addWorst("partition", phase.worstPartition());
    addLine(
        String.format(
            Locale.ROOT,
            "  client: %.2f cores, %d ms of GC, sends up to %.1f ms late",
            phase.client().cpuSeconds() / phase.seconds(),
            phase.client().gcMs(),
            phase.client().maxSendLagMs()));
    BenchmarkTarget.Traffic traffic = phase.client().traffic();
    if (traffic.sentBytes() > 0) {
      addLine(
          String.format(
              Locale.ROOT,
              "  client output: %.1f MB/s in %.0f socket writes/s; %d requests needed no coordinator",
              traffic.sentBytes() / 1e6 / phase.seconds(),
              traffic.socketWriteCount() / phase.seconds(),
              traffic.directCount()));
    }
    PhaseReport.Server server = phase.server();
    if (server != null && server.cpuMicrosPerWrite() != null) {
      addLine(
          String.format(
              Locale.ROOT,
              "  server: %.1f us of CPU per acknowledged write, %.2f cores and %d MiB on %d nodes",
              server.cpuMicrosPerWrite(),
              server.cpuSeconds() / phase.seconds(),
              server.residentBytes() >> 20,
              server.nodeCount()));
    }
    PhaseReport.Feed feed = phase.feed();
    if (feed != null) {
      addLine(
          "  change feed: %d values, %d other entries; lag p50 %d ms, p99 %d ms, max %d ms"
              .formatted(
                  feed.valueCount(),
                  feed.repeatedCount(),
                  feed.lagP50Ms(),
                  feed.lagP99Ms(),
                  feed.maxLagMs()));
    }
    addLine("");
  }

  private void addRow(String label, Figures figures) {
    if (figures.offered() == 0) {
      return;
    }
    addLine(
        ROW_FORMAT.formatted(
            label,
            figures.offered(),
            formatPercent(figures.acceptedPercent()),
            Math.round(figures.acceptedPerSecond()),
            figures.ok(),
            figures.hinted(),
            figures.superseded(),
            Figures.formatLatency(figures.p50Ms()),
            Figures.formatLatency(figures.p99Ms()),
            Figures.formatLatency(figures.p999Ms()),
            Figures.formatLatency(figures.maxMs()),
            Figures.formatLatency(figures.slowestReplyMs())));
    if (!figures.errors().isEmpty()) {
      addLine("    errors: " + figures.errors());
    }
  }

  private void addWorst(String unit, PhaseReport.@Nullable Worst worst) {
    if (worst != null) {
      addLine(
          "  worst %s: %s accepted (#%d), p99 ms %s (#%d)"
              .formatted(
                  unit,
                  formatPercent(worst.acceptedPercent()),
                  worst.acceptedIndex(),
                  Figures.formatLatency(worst.p99Ms()),
                  worst.p99Index()));
    }
  }

  /** Rounds down, so that 100% means no miss. */
  private static String formatPercent(double percent) {
    return String.format(Locale.ROOT, "%.3f%%", Math.floor(percent * 1000) / 1000);
  }

  private void addLine(String line) {
    text.append(line).append('\n');
  }
}
