package dev.weir.sim.random;

import static dev.weir.sim.random.RandomChoices.pickRandom;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.InSyncState;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Injects {@link Fault#REBOOT_DURING_OUTAGE}, and counts the claims of all faults. */
final class ExclusionFaults {
  private final SimulatedCluster cluster;
  private final UndoSchedule undos;
  private final HostFaults hostFaults;
  private final NetworkFaults networkFaults;
  private final DataLossFaults dataLossFaults;
  private final SplittableRandom random;
  private final Counters counters;
  private final Set<InSyncState.Claim> seenClaims = new HashSet<>();
  private long outageEndNanos;

  ExclusionFaults(
      SimulatedCluster cluster,
      UndoSchedule undos,
      HostFaults hostFaults,
      NetworkFaults networkFaults,
      DataLossFaults dataLossFaults,
      EnabledFaults faults) {
    this.cluster = cluster;
    this.undos = undos;
    this.hostFaults = hostFaults;
    this.networkFaults = networkFaults;
    this.dataLossFaults = dataLossFaults;
    this.random = faults.random();
    this.counters = faults.counters();
    cluster.addViewListener(this::countClaims);
  }

  /** A second outage would leave the metadata log without a quorum. */
  boolean tryRebootDuringOutage() {
    long nowNanos = cluster.getSimulator().getNanos();
    if (nowNanos < outageEndNanos) {
      return false;
    }
    List<NodeId> replicas =
        new ArrayList<>(pickRandom(random, cluster.getView().getPlacements()).replicas());
    NodeId lagging = replicas.remove(random.nextInt(replicas.size()));
    NodeId absent = replicas.remove(random.nextInt(replicas.size()));
    SimulatedHost rebooted = cluster.getHost(replicas.get(0));
    long lagMs = random.nextLong(500, 3_000);
    long rebootDelayMs = lagMs + random.nextLong(22_000);
    long outageMs = rebootDelayMs + random.nextLong(5_000, 20_000);
    outageEndNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(lagMs + outageMs);
    Runnable endLag = networkFaults.isolateNodes(List.of(lagging));
    if (random.nextInt(3) == 0 || !dataLossFaults.tryScheduleRollback(rebooted, rebootDelayMs)) {
      undos.scheduleUndo(
          "reboot " + rebooted,
          rebootDelayMs,
          () -> {
            hostFaults.cutPower(rebooted);
            undos.scheduleUndo(
                "start " + rebooted,
                random.nextLong(3_000),
                () -> hostFaults.startUnlessDestroyed(rebooted));
          });
    }
    if (random.nextInt(3) == 0) {
      undos.scheduleUndo("unblock repair", rebootDelayMs, networkFaults.blockRepair());
    }
    undos.scheduleUndo(
        "reconnect " + lagging + " and isolate " + absent,
        lagMs,
        () -> {
          endLag.run();
          undos.scheduleUndo(
              "reconnect " + absent, outageMs, networkFaults.isolateNodes(List.of(absent)));
        });
    return true;
  }

  private void countClaims(ClusterView view) {
    view.getPlacements().stream()
        .flatMap(placement -> placement.inSync().claims().stream())
        .filter(seenClaims::add)
        .forEach(claim -> counters.increment("catch-up claim"));
  }
}
