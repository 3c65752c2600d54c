package dev.weir.bench;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Attributes this process's and the nodes' CPU time to phases. Each sample adds the difference from
 * the previous one, so a restarted node loses at most one sampling interval. Thread-safe.
 */
final class ResourceMonitor {
  private final BenchmarkTarget store;
  private final boolean samplesNodes;
  private final Map<String, PhaseMeasurements> phases = new LinkedHashMap<>();
  private final Map<PhaseMeasurements, Map<String, Long>> residentBytesByPhase = new HashMap<>();
  private final Map<String, NodeSample> lastNodeSamples = new HashMap<>();

  /** Before the first phase and after the last, a phase that is not reported. */
  private PhaseMeasurements currentPhase = new PhaseMeasurements();

  private long phaseStartNanos;
  private long sampleCount;
  private double lastCpuSeconds;
  private long lastGcMs;
  private BenchmarkTarget.Traffic lastTraffic = BenchmarkTarget.Traffic.NONE;

  private record NodeSample(long sampleIndex, double cpuSeconds) {}

  ResourceMonitor(BenchmarkTarget store, boolean samplesNodes) {
    this.store = store;
    this.samplesNodes = samplesNodes;
  }

  synchronized void beginPhase(String name, long startNanos) {
    if (phases.containsKey(name)) {
      throw new IllegalArgumentException("phase name '%s' is used twice".formatted(name));
    }
    endPhase(startNanos);
    currentPhase.startEpochMs =
        System.currentTimeMillis() + (startNanos - System.nanoTime()) / 1_000_000;
    phases.put(name, currentPhase);
  }

  synchronized CompletableFuture<Void> endPhase(long endNanos) {
    CompletableFuture<Void> sampled = takeSample(endNanos);
    currentPhase = new PhaseMeasurements();
    phaseStartNanos = endNanos;
    return sampled;
  }

  /** The future completes when every node has answered or failed. */
  synchronized CompletableFuture<Void> takeSample(long nowNanos) {
    PhaseMeasurements phase = currentPhase;
    double cpuSeconds =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    long gcMs =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    phase.seconds = (nowNanos - phaseStartNanos) / 1e9;
    phase.clientCpuSeconds += cpuSeconds - lastCpuSeconds;
    phase.clientGcMs += gcMs - lastGcMs;
    lastCpuSeconds = cpuSeconds;
    lastGcMs = gcMs;
    BenchmarkTarget.Traffic traffic = store.getTraffic();
    phase.traffic = phase.traffic.add(traffic.subtract(lastTraffic));
    lastTraffic = traffic;
    if (!samplesNodes) {
      return CompletableFuture.completedFuture(null);
    }
    long sampleIndex = sampleCount++;
    return CompletableFuture.allOf(
            store.getNodeInfos().stream()
                .map(future -> future.thenAccept(info -> addNodeSample(phase, sampleIndex, info)))
                .toArray(CompletableFuture<?>[]::new))
        // An unreachable node's CPU time is added by its next successful sample.
        .exceptionally(unused -> null);
  }

  private synchronized void addNodeSample(
      PhaseMeasurements phase, long sampleIndex, BenchmarkTarget.NodeInfo info) {
    NodeSample last = lastNodeSamples.get(info.name());
    if (last != null) {
      if (sampleIndex < last.sampleIndex) {
        return;
      }
      boolean restarted = info.cpuSeconds() < last.cpuSeconds;
      phase.serverCpuSeconds += info.cpuSeconds() - (restarted ? 0 : last.cpuSeconds);
    }
    lastNodeSamples.put(info.name(), new NodeSample(sampleIndex, info.cpuSeconds()));
    Map<String, Long> residentBytes =
        residentBytesByPhase.computeIfAbsent(phase, unused -> new HashMap<>());
    Long previousBytes = residentBytes.put(info.name(), info.residentBytes());
    phase.serverResidentBytes += info.residentBytes() - (previousBytes == null ? 0 : previousBytes);
    phase.serverNodeCount = residentBytes.size();
  }

  synchronized void addTo(RunResults results) {
    phases.forEach((name, phase) -> results.getPhase(name).add(phase));
  }
}
