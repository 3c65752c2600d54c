package dev.weir.bench;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one phase. A worst case is null if the phase had no writes.
 *
 * @param worstSecond among the 1 s windows of writes, indexed from the start of the phase
 * @param watchedNode the keys that the watched node replicated at the start of the run
 */
public record PhaseReport(
    String name,
    double seconds,
    Figures writes,
    Figures reads,
    @Nullable Worst worstSecond,
    @Nullable Worst worstPartition,
    @Nullable WatchedNode watchedNode,
    Client client,
    @Nullable Server server,
    @Nullable Feed feed) {
  /** The lag runs from the timestamp of each of {@code valueCount} values to its first delivery. */
  public record Feed(
      long valueCount, long repeatedCount, long lagP50Ms, long lagP99Ms, long maxLagMs) {}

  /** The lowest acceptance and the highest p99 (null for a miss), each with its own index. */
  public record Worst(
      double acceptedPercent, int acceptedIndex, @Nullable Double p99Ms, int p99Index) {}

  public record WatchedNode(
      String name, Figures writes, Figures reads, @Nullable Worst worstSecond) {}

  /** The generator processes. A high {@code maxSendLagMs} means that they added to latency. */
  public record Client(
      double cpuSeconds, long gcMs, double maxSendLagMs, BenchmarkTarget.Traffic traffic) {}

  /**
   * Sums over the {@code nodeCount} nodes that answered. {@code cpuMicrosPerWrite} is null unless
   * the report covers every generator.
   */
  public record Server(
      int nodeCount, double cpuSeconds, @Nullable Double cpuMicrosPerWrite, long residentBytes) {}

  static PhaseReport from(String name, PhaseMeasurements phase, RunResults results) {
    String watchedNode = results.config().watchedNode;
    List<Window> windows = phase.getFullWindows();
    Window total = Window.createEmpty();
    windows.forEach(total::add);
    Figures writes = total.writes().toFigures(phase.seconds);
    long acknowledgedCount = writes.ok() + writes.hinted();
    return new PhaseReport(
        name,
        phase.seconds,
        writes,
        total.reads().toFigures(phase.seconds),
        findWorstSecond(windows, Window::writes),
        findWorst(phase.writesByPartition),
        watchedNode == null
            ? null
            : new WatchedNode(
                watchedNode,
                total.watchedWrites().toFigures(phase.seconds),
                total.watchedReads().toFigures(phase.seconds),
                findWorstSecond(windows, Window::watchedWrites)),
        new Client(
            phase.clientCpuSeconds, phase.clientGcMs, phase.maxSendLagMicros / 1e3, phase.traffic),
        phase.serverNodeCount == 0
            ? null
            : new Server(
                phase.serverNodeCount,
                phase.serverCpuSeconds,
                acknowledgedCount == 0 || !results.hasAllGenerators()
                    ? null
                    : phase.serverCpuSeconds * 1e6 / acknowledgedCount,
                phase.serverResidentBytes),
        phase.feed.toFigures());
  }

  private static @Nullable Worst findWorstSecond(
      List<Window> windows, Function<Window, RequestStats> selector) {
    return findWorst(
        IntStream.range(0, windows.size())
            .boxed()
            .collect(
                Collectors.toMap(second -> second, second -> selector.apply(windows.get(second)))));
  }

  private static @Nullable Worst findWorst(Map<Integer, RequestStats> tallies) {
    Map<Integer, Figures> figures = new TreeMap<>();
    tallies.forEach((index, stats) -> figures.put(index, stats.toFigures(1)));
    figures.values().removeIf(candidate -> candidate.offered() == 0);
    if (figures.isEmpty()) {
      return null;
    }
    Map.Entry<Integer, Figures> lowestAcceptance =
        findMaximum(figures, Comparator.comparingDouble(Figures::acceptedPercent).reversed());
    Map.Entry<Integer, Figures> highestP99 =
        findMaximum(
            figures,
            Comparator.comparingDouble(
                each -> each.p99Ms() == null ? Double.POSITIVE_INFINITY : each.p99Ms()));
    return new Worst(
        lowestAcceptance.getValue().acceptedPercent(),
        lowestAcceptance.getKey(),
        highestP99.getValue().p99Ms(),
        highestP99.getKey());
  }

  private static Map.Entry<Integer, Figures> findMaximum(
      Map<Integer, Figures> figures, Comparator<Figures> order) {
    return figures.entrySet().stream().max(Map.Entry.comparingByValue(order)).orElseThrow();
  }
}
