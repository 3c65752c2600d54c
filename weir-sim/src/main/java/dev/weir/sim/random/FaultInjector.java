package dev.weir.sim.random;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.TransferState;
import dev.weir.core.ring.Voter;
import dev.weir.core.version.Key;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Injects overlapping faults, and undoes each after a random time. It stays within the promises'
 * assumptions: between two convergences, one node at most loses data, and one has a far-off clock.
 */
final class FaultInjector {
  private static final int MAX_HOST_COUNT = 8;

  /** Peers learn a position within 1 s, and save it within 5 s more. */
  private static final Duration POSITION_SAVE_DELAY = Duration.ofMillis(6_100);

  private static final Duration VOTER_REPLACEMENT_DELAY = Duration.ofSeconds(15);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final NetworkFaults networkFaults;
  private final SplittableRandom random;
  private final Counters counters;
  private final DataLossLog dataLosses;
  private final Operator operator;
  private final List<Fault> enabledFaults;
  private final int minDurationBits;

  /** Runs when a fault ends and when the view changes. */
  private final Runnable onChange;

  private final Set<Runnable> pendingUndos = new LinkedHashSet<>();
  private final Set<Transfer> seenTransferSteps = new HashSet<>();
  private final Map<NodeId, DiskImage> backups = new HashMap<>();
  private final Map<NodeId, DiskImage> witnessedBackups = new HashMap<>();
  private final Set<NodeId> destroyedNodes = new HashSet<>();
  private boolean isActive;
  private boolean hasDestroyedData;
  private boolean hasRemovedNode;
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
    this.dataLosses = dataLosses;
    this.operator = new Operator(cluster, counters);
    this.enabledFaults = faults;
    this.onChange = onChange;
    this.minDurationBits = random.nextInt(5, 13);
    cluster.addViewListener(this::injectTransferFaults);
  }

  /** Runs one round of faults, at the end of which all are undone. */
  void runRound(Duration duration, long meanIntervalMs) {
    if (enabledFaults.contains(Fault.ROLLED_BACK_DISK) && witnessedBackups.isEmpty()) {
      takeWitnessedBackups();
    }
    isActive = true;
    hasDestroyedData = false;
    hasRemovedNode = false;
    hasSkewedClock = false;
    long endNanos = simulator.getNanos() + duration.toNanos();
    while (simulator.getNanos() < endNanos) {
      cluster.runFor(Duration.ofNanos(random.nextLong(2 * meanIntervalMs * 1_000_000)));
      SimulatedHost host = pickRandom(cluster.getHosts());
      if (!backups.containsKey(host.getId()) || random.nextInt(4) == 0) {
        backups.put(host.getId(), host.getDisk().getImage().copy());
      }
      injectFault(pickRandom(enabledFaults), pickRandom(cluster.getHosts()));
    }
    isActive = false;
    simulator.trace(() -> "heal all");
    while (!pendingUndos.isEmpty()) {
      runUndo(pendingUndos.iterator().next());
    }
    cluster.getNetwork().heal();
    simulator.schedule(VOTER_REPLACEMENT_DELAY.toNanos(), this::restartDestroyedVoters);
    operator.finishOperations();
  }

  /**
   * With 3 voters, one that restarted waits for both others. If one of those is destroyed, the
   * operator has to start an empty node under its name.
   */
  private void restartDestroyedVoters() {
    for (Voter voter : cluster.getView().getControl().voters()) {
      SimulatedHost host = cluster.getHost(voter.node());
      if (!isActive && destroyedNodes.contains(voter.node()) && !host.isRunning()) {
        simulator.trace(() -> "start " + host + " with an empty disk");
        counters.increment("restarted destroyed voter");
        host.replaceDisk(new DiskImage());
        host.start();
      }
    }
  }

  /**
   * Keeps the backups of the disks that then advance, and waits until the peers have saved that.
   */
  private void takeWitnessedBackups() {
    Map<SimulatedHost, DiskImage> images = new LinkedHashMap<>();
    cluster.getHosts().forEach(host -> images.put(host, host.getDisk().getImage().copy()));
    cluster.runFor(Duration.ofMillis(500));
    images.forEach(
        (host, image) -> {
          if (!host.getDisk().getImage().getPosition().equals(image.getPosition())) {
            witnessedBackups.put(host.getId(), image);
          }
        });
    cluster.runFor(POSITION_SAVE_DELAY);
  }

  /** Stops the nodes that are no longer members, as an operator does after a removal. */
  void stopRemovedNodes() {
    for (SimulatedHost host : cluster.getHosts()) {
      if (cluster.getView().isBanned(host.getId())) {
        destroyedNodes.add(host.getId());
        host.crash();
      }
    }
  }

  /** Transfers take milliseconds here, so faults at random times would miss most of their steps. */
  private void injectTransferFaults(ClusterView view) {
    if (isActive) {
      onChange.run();
    }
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
        NodeId node = random.nextInt(3) == 0 ? transfer.target() : pickRandom(placement.replicas());
        Fault fault = random.nextInt(4) > 0 ? pickRandom(enabledFaults) : Fault.ABORT_TRANSFER;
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

  private void injectFault(Fault fault, SimulatedHost host) {
    if (isActive
        && enabledFaults.contains(fault)
        && !destroyedNodes.contains(host.getId())
        && applyFault(fault, host)) {
      simulator.trace(() -> "fault " + fault + " " + host);
      counters.increment("fault " + fault);
    }
  }

  /** Returns false if the fault is not possible now. */
  private boolean applyFault(Fault fault, SimulatedHost host) {
    switch (fault) {
      case CRASH -> stopTemporarily(host, host::crash);
      case POWER_LOSS -> stopTemporarily(host, host::cutPower);
      case CLUSTER_POWER_LOSS ->
          cluster.getHosts().forEach(each -> stopTemporarily(each, each::cutPower));
      case PAUSE -> {
        if (!host.isResponsive()) {
          return false;
        }
        SimulatedLoop loop = host.getLoop();
        loop.pause();
        scheduleUndo("resume " + host, loop::resume);
      }
      case ISOLATION -> scheduleUndo("end " + fault, networkFaults.isolateNode(host.getId()));
      case TWO_WAY_PARTITION -> scheduleUndo("end " + fault, networkFaults.splitCluster(true));
      case ONE_WAY_PARTITION -> scheduleUndo("end " + fault, networkFaults.splitCluster(false));
      case PARTIAL_PARTITION -> scheduleUndo("end " + fault, networkFaults.blockRandomLinks());
      case STALE_VIEW -> scheduleUndo("end " + fault, networkFaults.blockViews(host.getId()));
      case MESSAGE_TYPE_LOSS ->
          scheduleUndo("end " + fault, networkFaults.dropRandomMessageTypes());
      case BLOCKED_REPAIR -> scheduleUndo("end " + fault, networkFaults.blockRepair());
      case UNRELIABLE_NETWORK -> scheduleUndo("end " + fault, networkFaults.degradeLinks());
      case SLOW_DISK -> {
        host.getDisk().setSyncLatency(Duration.ofMillis(random.nextLong(5, 200)));
        scheduleUndo(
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
        if (!tryReserveRemoval(host)) {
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
        operator.endTransfer(pickRandom(transfers).id(), fault == Fault.FORCE_TRANSFER);
      }
      case EMPTY_DISK,
          ROLLED_BACK_DISK,
          RECENTLY_ROLLED_BACK_DISK,
          RESTORED_UNIQUE_WRITES,
          CORRUPT_KEY,
          FORCE_REMOVE_NODE -> {
        if (hasDestroyedData || !destroyData(fault, host)) {
          return false;
        }
        hasDestroyedData = true;
        dataLosses.recordLoss(host, simulator.getNanos());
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

  private boolean destroyData(Fault fault, SimulatedHost host) {
    if (fault == Fault.CORRUPT_KEY) {
      return corruptRandomKey(host);
    }
    if (fault == Fault.RESTORED_UNIQUE_WRITES) {
      restoreUniqueWrites(host);
      return true;
    }
    if (fault == Fault.FORCE_REMOVE_NODE) {
      if (!tryReserveRemoval(host)) {
        return false;
      }
      if (random.nextBoolean()) {
        destroyedNodes.add(host.getId());
        host.cutPower();
      } else {
        scheduleUndo("end isolation", networkFaults.isolateNode(host.getId()));
      }
      operator.removeNode(host.getId(), true);
      return true;
    }
    DiskImage image =
        switch (fault) {
          case ROLLED_BACK_DISK -> witnessedBackups.remove(host.getId());
          case RECENTLY_ROLLED_BACK_DISK -> backups.remove(host.getId());
          default -> new DiskImage();
        };
    if (image != null) {
      dataLosses.hasUndetectableLoss = fault == Fault.RECENTLY_ROLLED_BACK_DISK;
      stopTemporarily(host, () -> host.replaceDisk(image));
    }
    return image != null;
  }

  private void restoreUniqueWrites(SimulatedHost host) {
    Runnable endIsolation = networkFaults.isolateNode(host.getId());
    Runnable emptyDisk =
        () -> {
          DiskImage backup = host.getDisk().getImage().copy();
          restartOnImage(host, new DiskImage());
          endIsolation.run();
          scheduleUndo(
              "restore backup " + host,
              random.nextLong(4_000, 12_000),
              () -> {
                dataLosses.hasUndetectableLoss = true;
                restartOnImage(host, backup);
              });
        };
    scheduleUndo("empty disk " + host, random.nextLong(500, 3_000), emptyDisk);
  }

  private void restartOnImage(SimulatedHost host, DiskImage image) {
    dataLosses.recordLoss(host, simulator.getNanos());
    host.replaceDisk(image);
    startUnlessDestroyed(host);
  }

  private boolean corruptRandomKey(SimulatedHost host) {
    if (!host.isResponsive() || host.getStore().getPartitionsWithData().isEmpty()) {
      return false;
    }
    int partitionIndex = pickRandom(host.getStore().getPartitionsWithData());
    Key key = pickRandom(List.copyOf(host.getStore().getStates(partitionIndex).keySet()));
    host.getStore().corruptKey(partitionIndex, key);
    return true;
  }

  private boolean tryReserveRemoval(SimulatedHost host) {
    ClusterView view = cluster.getView();
    if (hasRemovedNode
        || view.getMember(host.getId()) == null
        || view.getMembers().size() <= Placement.REPLICA_COUNT) {
      return false;
    }
    hasRemovedNode = true;
    return true;
  }

  private void stopTemporarily(SimulatedHost host, Runnable stop) {
    stop.run();
    scheduleUndo("start " + host, () -> startUnlessDestroyed(host));
  }

  private void startUnlessDestroyed(SimulatedHost host) {
    if (!destroyedNodes.contains(host.getId())) {
      host.start();
    }
  }

  private void setDiskCondition(SimulatedHost host, SimulatedDisk.Condition condition) {
    host.getDisk().setCondition(condition);
    scheduleUndo(
        "restore disk " + host, () -> host.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY));
  }

  private void skewClock(SimulatedHost host, long maxSkewMs) {
    long skewMs = random.nextLong(-maxSkewMs, maxSkewMs);
    simulator.trace(() -> "clock of " + host + " is off by " + skewMs + " ms");
    host.setClockSkewMs(skewMs);
    scheduleUndo("restore clock " + host, () -> host.setClockSkewMs(0));
  }

  /** Durations are log-uniform, from one that ends within a request to one that lasts the round. */
  private void scheduleUndo(String description, Runnable action) {
    scheduleUndo(description, random.nextLong(1L << random.nextInt(minDurationBits, 16)), action);
  }

  private void scheduleUndo(String description, long delayMs, Runnable action) {
    Runnable undo =
        () -> {
          simulator.trace(() -> description);
          action.run();
        };
    pendingUndos.add(undo);
    simulator.scheduleMillis(delayMs, () -> runUndo(undo));
  }

  private void runUndo(Runnable undo) {
    if (pendingUndos.remove(undo)) {
      undo.run();
      if (isActive) {
        onChange.run();
      }
    }
  }

  private <T> T pickRandom(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
