package dev.weir.sim.random;

import static dev.weir.sim.random.RandomChoices.pickRandom;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.TransferState;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Injects overlapping faults, and undoes each after a random time. It stays within the promises'
 * assumptions: between two convergences, one node at most loses data, and one has a far-off clock.
 */
final class FaultInjector {
  private static final int MAX_HOST_COUNT = 8;

  private static final Duration VOTER_REPLACEMENT_DELAY = Duration.ofSeconds(15);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final NetworkFaults networkFaults;
  private final SplittableRandom random;
  private final Counters counters;
  private final Operator operator;
  private final List<Fault> enabledFaults;
  private final UndoSchedule undos;

  /** Runs when a fault ends and when the view changes. */
  private final Runnable onChange;

  private final Set<Transfer> seenTransferSteps = new HashSet<>();
  private final HostFaults hostFaults;
  private boolean isActive;
  private boolean hasSkewedClock;

  FaultInjector(
      SimulatedCluster cluster,
      Counters counters,
      DataLossLog dataLosses,
      List<Fault> faults,
      Runnable onChange) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.networkFaults = new NetworkFaults(cluster);
    this.random = simulator.getRandom().split();
    this.counters = counters;
    this.operator = new Operator(cluster, counters);
    this.enabledFaults = faults;
    this.onChange = onChange;
    this.undos = new UndoSchedule(simulator, random, this::reportChange);
    this.hostFaults =
        new HostFaults(cluster, random, undos, networkFaults, operator, counters, dataLosses);
    cluster.addViewListener(this::injectTransferFaults);
  }

  /** Runs one round of faults, at the end of which all are undone. */
  void runRound(Duration duration, long meanIntervalMs) {
    hostFaults.startRound(enabledFaults.contains(Fault.ROLLED_BACK_DISK));
    isActive = true;
    hasSkewedClock = false;
    long endNanos = simulator.getNanos() + duration.toNanos();
    while (simulator.getNanos() < endNanos) {
      cluster.runFor(Duration.ofNanos(random.nextLong(2 * meanIntervalMs * 1_000_000)));
      hostFaults.refreshBackup(pickRandom(random, cluster.getHosts()));
      injectFault(pickRandom(random, enabledFaults), pickRandom(random, cluster.getHosts()));
    }
    isActive = false;
    simulator.trace(() -> "heal all");
    undos.runPendingUndos();
    cluster.getNetwork().heal();
    simulator.schedule(
        VOTER_REPLACEMENT_DELAY.toNanos(),
        () -> {
          if (!isActive) {
            hostFaults.restartDestroyedVoters();
          }
        });
    operator.finishOperations();
  }

  void stopRemovedNodes() {
    hostFaults.stopRemovedNodes();
  }

  /** Transfers take milliseconds here, so faults at random times would miss most of their steps. */
  private void injectTransferFaults(ClusterView view) {
    reportChange();
    for (Placement placement : view.getPlacements()) {
      Transfer transfer = placement.transfer();
      if (transfer == null || !seenTransferSteps.add(transfer)) {
        continue;
      }
      simulator.trace(() -> "view " + view.getEpoch() + ": " + placement);
      counters.increment("transfer " + transfer.state());
      if (isActive
          && transfer.state() == TransferState.FENCED
          && enabledFaults.contains(Fault.LATE_COMMIT)
          && random.nextInt(4) == 0) {
        abortBeforeCommit(transfer);
      } else if (isActive && random.nextInt(2) == 0) {
        NodeId node =
            random.nextInt(3) == 0 ? transfer.target() : pickRandom(random, placement.replicas());
        Fault fault =
            random.nextInt(4) > 0 ? pickRandom(random, enabledFaults) : Fault.ABORT_TRANSFER;
        simulator.schedule(
            random.nextLong(1L << random.nextInt(16, 27)),
            () -> {
              if (isActive && fault == Fault.ABORT_TRANSFER) {
                operator.endTransfer(transfer.id(), false);
              } else {
                injectFault(fault, cluster.getHost(node));
              }
            });
      }
    }
  }

  private void reportChange() {
    if (isActive) {
      onChange.run();
    }
  }

  private void injectFault(Fault fault, SimulatedHost host) {
    if (isActive
        && enabledFaults.contains(fault)
        && !hostFaults.isDestroyed(host)
        && applyFault(fault, host)) {
      simulator.trace(() -> "fault " + fault + " " + host);
      counters.increment("fault " + fault);
    }
  }

  /** Returns false if the fault is not possible now. */
  private boolean applyFault(Fault fault, SimulatedHost host) {
    switch (fault) {
      case CRASH -> hostFaults.stopTemporarily(host, host::crash);
      case POWER_LOSS -> hostFaults.stopTemporarily(host, host::cutPower);
      case CLUSTER_POWER_LOSS ->
          cluster.getHosts().forEach(each -> hostFaults.stopTemporarily(each, each::cutPower));
      case PAUSE -> {
        if (!host.isResponsive()) {
          return false;
        }
        SimulatedLoop loop = host.getLoop();
        loop.pause();
        undos.scheduleUndo("resume " + host, loop::resume);
      }
      case ISOLATION -> undos.scheduleUndo("end " + fault, networkFaults.isolateNode(host.getId()));
      case TWO_WAY_PARTITION ->
          undos.scheduleUndo("end " + fault, networkFaults.splitCluster(true));
      case ONE_WAY_PARTITION ->
          undos.scheduleUndo("end " + fault, networkFaults.splitCluster(false));
      case PARTIAL_PARTITION ->
          undos.scheduleUndo("end " + fault, networkFaults.blockRandomLinks());
      case STALE_VIEW -> undos.scheduleUndo("end " + fault, networkFaults.blockViews(host.getId()));
      case MESSAGE_TYPE_LOSS ->
          undos.scheduleUndo("end " + fault, networkFaults.dropRandomMessageTypes());
      case BLOCKED_REPAIR -> undos.scheduleUndo("end " + fault, networkFaults.blockRepair());
      case UNRELIABLE_NETWORK -> undos.scheduleUndo("end " + fault, networkFaults.degradeLinks());
      case SLOW_DISK -> {
        host.getDisk().setSyncLatency(Duration.ofMillis(random.nextLong(5, 200)));
        undos.scheduleUndo(
            "restore disk latency " + host,
            () -> host.getDisk().setSyncLatency(SimulatedDisk.HEALTHY_SYNC_LATENCY));
      }
      case STALLED_DISK -> setDiskCondition(host, SimulatedDisk.Condition.STALLED);
      case FULL_DISK -> setDiskCondition(host, SimulatedDisk.Condition.FULL);
      case FAILING_DISK -> setDiskCondition(host, SimulatedDisk.Condition.FAILING);
      case SMALL_CLOCK_SKEW -> skewClock(host, 900);
      case LARGE_CLOCK_SKEW -> {
        if (hasSkewedClock) {
          return false;
        }
        hasSkewedClock = true;
        skewClock(host, 1L << random.nextInt(12, 23));
      }
      case DELAYED_COLLECTION -> {
        if (!host.isRunning()) {
          return false;
        }
        host.getStore().pauseCollection();
      }
      case FULL_REPAIR -> operator.startFullRepair();
      case ADD_NODE -> {
        if (cluster.getHosts().size() == MAX_HOST_COUNT) {
          return false;
        }
        operator.addNode(cluster.addHost().getId());
      }
      case REMOVE_NODE -> {
        if (!hostFaults.tryReserveRemoval(host)) {
          return false;
        }
        operator.removeNode(host.getId(), false);
      }
      case HANG_TRANSFER -> operator.hangTransfers(random.nextInt(1, 4));
      case LATE_COMMIT -> {
        // It needs the instant of a fence, so only injectTransferFaults injects it.
        return false;
      }
      case ABORT_TRANSFER, FORCE_TRANSFER -> {
        List<Transfer> transfers = new ArrayList<>();
        for (Placement placement : cluster.getView().getPlacements()) {
          if (placement.transfer() != null) {
            transfers.add(placement.transfer());
          }
        }
        if (transfers.isEmpty()) {
          return false;
        }
        operator.endTransfer(pickRandom(random, transfers).id(), fault == Fault.FORCE_TRANSFER);
      }
      case EMPTY_DISK,
          ROLLED_BACK_DISK,
          RECENTLY_ROLLED_BACK_DISK,
          RESTORED_UNIQUE_WRITES,
          CORRUPT_KEY,
          FORCE_REMOVE_NODE -> {
        return hostFaults.tryDestroyData(fault, host);
      }
    }
    return true;
  }

  private void abortBeforeCommit(Transfer transfer) {
    simulator.trace(() -> "fault " + Fault.LATE_COMMIT + " " + transfer);
    counters.increment("fault " + Fault.LATE_COMMIT);
    simulator.scheduleMillis(100, networkFaults.delayRingCommands(transfer.target(), 300));
    simulator.scheduleMillis(100, () -> operator.endTransfer(transfer.id(), false));
  }

  private void setDiskCondition(SimulatedHost host, SimulatedDisk.Condition condition) {
    host.getDisk().setCondition(condition);
    undos.scheduleUndo(
        "restore disk " + host, () -> host.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY));
  }

  private void skewClock(SimulatedHost host, long maxSkewMs) {
    long skewMs = random.nextLong(-maxSkewMs, maxSkewMs);
    simulator.trace(() -> "clock of " + host + " is off by " + skewMs + " ms");
    host.setClockSkewMs(skewMs);
    undos.scheduleUndo("restore clock " + host, () -> host.setClockSkewMs(0));
  }
}
