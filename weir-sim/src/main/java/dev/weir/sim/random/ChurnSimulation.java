package dev.weir.sim.random;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.AutomaticAction;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.protocol.Slots;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A large cluster under load, in which 1% of the hosts are always without power. Two unrelated ones
 * also lose it together and for good. With no operator, both must be fenced and all watermarks must
 * pass that moment. Their forced removal must then pass the data loss check.
 */
public final class ChurnSimulation {
  /** The least for which some hosts are related to neither lost one. */
  static final int MIN_NODE_COUNT = 48;

  private static final long ABSENCE_TIMEOUT_MS = 10_000;
  private static final long GRACE_MS = 20_000;
  private static final long MIN_OUTAGE_MS = 5_000;
  private static final long MAX_OUTAGE_MS = 4 * ABSENCE_TIMEOUT_MS;
  private static final int STEP_TIMEOUT_SECONDS = 900;
  private static final int PROGRESS_INTERVAL_SECONDS = 20;

  private final Counters counters = new Counters();
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final Consumer<String> output;

  /** A lost host cannot be fenced if a related one fails first. */
  private final Set<NodeId> protectedNodes = new HashSet<>();

  private final Set<SimulatedHost> stoppedHosts = new LinkedHashSet<>();
  private final Set<AutomaticAction> seenActions = new HashSet<>();

  private ChurnSimulation(long seed, int nodeCount, Consumer<String> output) {
    this.output = output;
    cluster =
        SimulatedCluster.builder()
            .seed(seed)
            .nodeCount(nodeCount)
            .seedNodeCount(3)
            .zoneCount(3)
            .partitionCount(Integer.highestOneBit(Math.min(Slots.SLOT_COUNT, 5 * nodeCount)))
            .setting("node.absence_timeout_ms", String.valueOf(ABSENCE_TIMEOUT_MS))
            .setting("tombstone.grace_ms", String.valueOf(GRACE_MS))
            .build();
    simulator = cluster.getSimulator();
    cluster
        .getHosts()
        .forEach(host -> host.getDisk().enableAnomaly(SimulatedDisk.Anomaly.RUN_FAULT));
    random = simulator.getRandom().split();
    cluster.addViewListener(
        view ->
            view.getControl().absence().actions().stream()
                .filter(seenActions::add)
                .forEach(action -> counters.increment(action.kind().getLabel())));
  }

  /** Throws {@link AssertionError} if a promise is broken. {@code output} gets each step. */
  public static Counters runSeed(long seed, int nodeCount, Consumer<String> output) {
    return new ChurnSimulation(seed, nodeCount, output).runSteps();
  }

  private Counters runSteps() {
    var workload = new ChurnWorkload(cluster, counters);
    long startNanos = simulator.getNanos();
    runStep("healthy", () -> simulator.getNanos() - startNanos >= TimeUnit.SECONDS.toNanos(10));
    List<NodeId> lostNodes = List.of(loseUnrelatedHost(), loseUnrelatedHost());
    long lossTimeMs = simulator.getWallClockMillis();
    for (int count = 0; count * 100 < cluster.getHosts().size(); count++) {
      startOutage();
    }
    runStep(
        "fenced " + lostNodes,
        () -> cluster.getView().getFences().fencedNodes().containsAll(lostNodes));
    protectedNodes.clear();
    List<Placement> pending = new ArrayList<>(cluster.getView().getPlacements());
    runStep(
        "all watermarks passed the loss",
        () -> {
          pending.removeIf(placement -> getWatermarkMs(placement.partitionIndex()) > lossTimeMs);
          return pending.isEmpty();
        });
    for (NodeId node : lostNodes) {
      SimulatedHost host = pickHost();
      protectedNodes.add(host.getId());
      cluster.callNode(host, it -> it.getOperations().removeNode(node, true, false));
    }
    runStep(
        "removed " + lostNodes,
        () -> lostNodes.stream().allMatch(node -> cluster.getView().getMember(node) == null));
    stoppedHosts.forEach(SimulatedHost::start);
    stoppedHosts.clear();
    workload.stop();
    output.accept("converged in " + cluster.waitUntilConverged().toSeconds() + " s");
    workload.checkConvergedState();
    cluster.runFor(Duration.ZERO);
    return counters;
  }

  private void runStep(String name, BooleanSupplier isFinished) {
    long startBytes = countSentBytes();
    long startEventCount = simulator.getEventCount();
    long startEpoch = cluster.getView().getEpoch();
    int seconds = 0;
    do {
      if (++seconds > STEP_TIMEOUT_SECONDS) {
        throw new AssertionError("step=" + name + " took over " + STEP_TIMEOUT_SECONDS + " s");
      }
      cluster.runFor(Duration.ofSeconds(1));
      if (seconds % PROGRESS_INTERVAL_SECONDS == 0) {
        output.accept("  after " + seconds + " s: " + describeView(cluster.getView()));
      }
    } while (!isFinished.getAsBoolean());
    long nodeSeconds = (long) seconds * cluster.getHosts().size();
    output.accept(
        "%s: %d s, %d views; per node and second %d bytes, %d events"
            .formatted(
                name,
                seconds,
                cluster.getView().getEpoch() - startEpoch,
                (countSentBytes() - startBytes) / nodeSeconds,
                (simulator.getEventCount() - startEventCount) / nodeSeconds));
  }

  private long countSentBytes() {
    return Stream.of(TrafficClass.values()).mapToLong(cluster.getNetwork()::getSentBytes).sum();
  }

  private long getWatermarkMs(int partitionIndex) {
    SimulatedHost host =
        cluster.getHost(cluster.getView().getPlacement(partitionIndex).replicas().get(0));
    return host.isRunning() ? host.getStore().getWatermarkMs(partitionIndex) : 0;
  }

  private NodeId loseUnrelatedHost() {
    SimulatedHost host = pickHost();
    protectedNodes.addAll(cluster.getView().getHolders().findRelatedNodes(host.getId()));
    host.cutPower();
    return host.getId();
  }

  private void startOutage() {
    SimulatedHost host = pickHost();
    host.cutPower();
    stoppedHosts.add(host);
    counters.increment("outage");
    simulator.scheduleMillis(
        random.nextLong(MIN_OUTAGE_MS, MAX_OUTAGE_MS),
        () -> {
          if (stoppedHosts.remove(host)) {
            startOutage();
            host.start();
          }
        });
  }

  private SimulatedHost pickHost() {
    return RandomChoices.pickRandom(
        random,
        cluster.getHosts().stream()
            .filter(host -> host.isRunning() && !protectedNodes.contains(host.getId()))
            .toList());
  }

  private static String describeView(ClusterView view) {
    return "%d transfers, %d partitions with former holders, absent: %s"
        .formatted(
            view.getTransferringPlacements().size(),
            view.getPlacements().stream()
                .filter(it -> !it.formerHolders().nodes().isEmpty())
                .count(),
            view.getControl().absence().absences().stream()
                .map(it -> it.node() + " " + it.phase())
                .toList());
  }
}
