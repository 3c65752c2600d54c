package dev.weir.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The requests scheduled in one phase, and the resources used in it; mergeable. */
final class PhaseMeasurements {
  /** One window per second since the start of the phase. */
  final List<Window> windows = new ArrayList<>();

  final Map<Integer, RequestStats> writesByPartition = new HashMap<>();
  final FeedMeasurements feed = new FeedMeasurements();
  long startEpochMs = Long.MAX_VALUE;
  double seconds;
  double clientCpuSeconds;
  long clientGcMs;
  BenchmarkTarget.Traffic traffic = BenchmarkTarget.Traffic.NONE;

  /** The longest delay of a send past its scheduled time. */
  long maxSendLagMicros;

  double serverCpuSeconds;
  long serverResidentBytes;
  int serverNodeCount;

  Window getWindow(int second) {
    while (windows.size() <= second) {
      windows.add(Window.createEmpty());
    }
    return windows.get(second);
  }

  RequestStats getPartitionStats(int partition) {
    return writesByPartition.computeIfAbsent(partition, unused -> new RequestStats());
  }

  void add(PhaseMeasurements other) {
    for (int second = 0; second < other.windows.size(); second++) {
      getWindow(second).add(other.windows.get(second));
    }
    other.writesByPartition.forEach((partition, stats) -> getPartitionStats(partition).add(stats));
    feed.add(other.feed);
    startEpochMs = Math.min(startEpochMs, other.startEpochMs);
    seconds = Math.max(seconds, other.seconds);
    clientCpuSeconds += other.clientCpuSeconds;
    clientGcMs += other.clientGcMs;
    traffic = traffic.add(other.traffic);
    maxSendLagMicros = Math.max(maxSendLagMicros, other.maxSendLagMicros);
    serverCpuSeconds += other.serverCpuSeconds;
    serverResidentBytes += other.serverResidentBytes;
    serverNodeCount += other.serverNodeCount;
  }

  /** The windows, with a short last one merged into its predecessor. */
  List<Window> getFullWindows() {
    int windowCount = (int) Math.max(1, Math.round(seconds));
    if (windows.size() <= windowCount) {
      return windows;
    }
    Window last = Window.createEmpty();
    windows.subList(windowCount - 1, windows.size()).forEach(last::add);
    List<Window> fullWindows = new ArrayList<>(windows.subList(0, windowCount - 1));
    fullWindows.add(last);
    return fullWindows;
  }
}
