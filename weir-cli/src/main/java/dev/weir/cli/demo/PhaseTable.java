package dev.weir.cli.demo;

import dev.weir.bench.Figures;
import dev.weir.bench.PhaseReport;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/** The demo's result table: one row per phase. {@code --json} has every figure. */
final class PhaseTable {
  private static final String ROW = "%-10s %7s %9s %9s %7s %7s %8s %16s %9s %12s%n";

  private PhaseTable() {}

  static void printPhases(PrintWriter out, List<PhaseReport> phases) {
    out.printf(
        ROW,
        "phase",
        "seconds",
        "writes/s",
        "accepted",
        "p50 ms",
        "p99 ms",
        "p99.9 ms",
        "degraded p99 ms",
        "read p99",
        "CPU us/write");
    for (PhaseReport phase : phases) {
      Figures writes = phase.writes();
      PhaseReport.WatchedNode faultyHost = phase.watchedNode();
      Double cpuMicros = phase.server() == null ? null : phase.server().cpuMicrosPerWrite();
      out.printf(
          ROW,
          phase.name(),
          Math.round(phase.seconds()),
          Math.round(writes.acceptedPerSecond()),
          String.format(Locale.ROOT, "%.3f%%", writes.acceptedPercent()),
          Figures.formatLatency(writes.p50Ms()),
          Figures.formatLatency(writes.p99Ms()),
          Figures.formatLatency(writes.p999Ms()),
          faultyHost == null ? "-" : Figures.formatLatency(faultyHost.writes().p99Ms()),
          phase.reads().offered() == 0 ? "-" : Figures.formatLatency(phase.reads().p99Ms()),
          cpuMicros == null ? "-" : Math.round(cpuMicros));
    }
    out.println(
        "Latency runs from the scheduled send time. \"degraded\": the degraded host's keys only.");
  }
}
