package dev.weir.sim.random;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run. The seed picks the cluster, the load and a subset of the faults. Each round
 * injects faults under load, heals them, and requires convergence while other keys stay under load.
 */
public final class RandomSimulation {
  /** Two runs of one seed have the same {@code traceHash}. */
  public record Result(long traceHash, Counters counters) {}

  /** Faults that interact. Each seed draws those of one group more often than the others. */
  private static final List<List<Fault>> EMPHASES =
      List.of(
          List.of(Fault.CRASH),
          List.of(Fault.BLOCKED_REPAIR, Fault.PARTIAL_PARTITION, Fault.ISOLATION, Fault.EMPTY_DISK),
          List.of(Fault.ADD_NODE, Fault.REMOVE_NODE, Fault.LATE_COMMIT, Fault.BLOCKED_REPAIR),
          List.of(Fault.ADD_NODE, Fault.REMOVE_NODE, Fault.STALE_VIEW, Fault.PARTIAL_PARTITION),
          List.of(Fault.ADD_NODE, Fault.STALE_VIEW, Fault.PARTIAL_PARTITION, Fault.EMPTY_DISK),
          List.of(Fault.REMOVE_NODE, Fault.HANG_TRANSFER, Fault.FORCE_TRANSFER, Fault.ISOLATION),
          List.of(Fault.MESSAGE_TYPE_LOSS, Fault.POWER_LOSS, Fault.ROLLED_BACK_DISK),
          List.of(Fault.RESTORED_UNIQUE_WRITES, Fault.DELAYED_COLLECTION),
          List.of(Fault.PARTIAL_PARTITION, Fault.STALLED_DISK, Fault.FORCE_REMOVE_NODE));

  private RandomSimulation() {}

  /** Throws {@link AssertionError}, with the replay command, if a promise is broken. */
  public static Result runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    try {
      return runRounds(seed, traceOutput);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed %d: %s%n  replay: bin/weir-sim --trace %d".formatted(seed, e.getMessage(), seed),
          e);
    }
  }

  private static Result runRounds(long seed, @Nullable Consumer<String> traceOutput) {
    SplittableRandom random = new SplittableRandom(seed).split();
    SimulatedCluster cluster =
        SimulatedCluster.builder()
            .seed(random.nextLong())
            .nodeCount(random.nextInt(3, 7))
            .partitionCount(1 << random.nextInt(1, 4))
            .setting("transfer.stall_timeout_ms", random.nextBoolean() ? "3000" : "10000")
            .setting("tombstone.grace_ms", random.nextInt(4) == 0 ? "600000" : "5000")
            .setting("hint.spare_copy", String.valueOf(seed % 2 == 0))
            .traceOutput(traceOutput)
            .build();
    Simulator simulator = cluster.getSimulator();
    var counters = new Counters();
    var dataLosses = new DataLossLog();
    var workload = new Workload(cluster, counters, dataLosses, "key");
    var healingWorkload = new Workload(cluster, counters, dataLosses, "load");
    List<Fault> faults = selectFaults(random);
    simulator.trace(() -> "faults " + faults + " on " + cluster.getView().getPlacements());
    var injector =
        new FaultInjector(cluster, counters, dataLosses, faults, workload::readRecentKeys);
    var restartedWriters = new RestartedWriters(cluster, counters, dataLosses);
    if (seed % 3 == 0) {
      restartedWriters.removeValues();
    }
    for (int round = random.nextInt(1, 3); round > 0; round--) {
      workload.start(random.nextLong(5, 40));
      restartedWriters.start();
      injector.runRound(Duration.ofSeconds(random.nextLong(2, 16)), random.nextLong(100, 1_500));
      workload.stop();
      restartedWriters.stop();
      healingWorkload.start(100);
      // Requests and delayed frames from before the healing may still change the keys.
      cluster.runFor(Duration.ofMillis(4_500));
      cluster.waitUntilConverged(workload::usesKey);
      healingWorkload.stop();
      injector.stopRemovedNodes();
      cluster.runFor(Duration.ofMillis(200));
      cluster.waitUntilConverged();
      dataLosses.hasUndetectableLoss = false;
      workload.checkConvergedState();
      healingWorkload.checkConvergedState();
    }
    cluster.runFor(Duration.ZERO);
    counters.add("events", simulator.getEventCount());
    counters.add("simulated seconds", simulator.getNanos() / 1_000_000_000);
    return new Result(simulator.getTraceHash(), counters);
  }

  /** With all faults at once the cluster is mostly down, and deep interleavings never occur. */
  private static List<Fault> selectFaults(SplittableRandom random) {
    double share = random.nextDouble(0.05, 0.6);
    List<Fault> faults =
        Arrays.stream(Fault.values())
            .filter(
                fault ->
                    random.nextDouble() < (fault == Fault.CLUSTER_POWER_LOSS ? share / 3 : share))
            .toList();
    List<Fault> emphasized = RandomChoices.pickRandom(random, EMPHASES);
    return Stream.of(faults, emphasized, emphasized).flatMap(List::stream).toList();
  }
}
