package dev.weir.sim.random;

import static dev.weir.sim.random.RandomChoices.pickRandom;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Voter;
import dev.weir.core.version.Key;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The faults that stop a node or destroy its data. In one round, one node at most loses data and
 * one is removed. A destroyed node stays down.
 */
final class HostFaults {
  /** Peers learn a position within 1 s, and save it within 5 s more. */
  private static final Duration POSITION_SAVE_DELAY = Duration.ofMillis(6_100);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final UndoSchedule undos;
  private final NetworkFaults networkFaults;
  private final Operator operator;
  private final Counters counters;
  private final DataLossLog dataLosses;
  private final Map<NodeId, DiskImage> backups = new HashMap<>();
  private final Map<NodeId, DiskImage> witnessedBackups = new HashMap<>();
  private final Set<NodeId> destroyedNodes = new HashSet<>();
  private boolean hasDestroyedData;
  private boolean hasRemovedNode;

  HostFaults(
      SimulatedCluster cluster,
      SplittableRandom random,
      UndoSchedule undos,
      NetworkFaults networkFaults,
      Operator operator,
      Counters counters,
      DataLossLog dataLosses) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = random;
    this.undos = undos;
    this.networkFaults = networkFaults;
    this.operator = operator;
    this.counters = counters;
    this.dataLosses = dataLosses;
  }

  void startRound(boolean needsWitnessedBackups) {
    if (needsWitnessedBackups && witnessedBackups.isEmpty()) {
      takeWitnessedBackups();
    }
    hasDestroyedData = false;
    hasRemovedNode = false;
  }

  /** Copies the disk if it has no backup, and otherwise on one call in four. */
  void refreshBackup(SimulatedHost host) {
    if (!backups.containsKey(host.getId()) || random.nextInt(4) == 0) {
      backups.put(host.getId(), host.getDisk().getImage().copy());
    }
  }

  boolean isDestroyed(SimulatedHost host) {
    return destroyedNodes.contains(host.getId());
  }

  /** Returns false if the fault is not possible now. */
  boolean tryDestroyData(Fault fault, SimulatedHost host) {
    if (hasDestroyedData || !destroyData(fault, host)) {
      return false;
    }
    hasDestroyedData = true;
    dataLosses.recordLoss(host, simulator.getNanos());
    return true;
  }

  boolean tryReserveRemoval(SimulatedHost host) {
    ClusterView view = cluster.getView();
    if (hasRemovedNode
        || view.getMember(host.getId()) == null
        || view.getMembers().size() <= Placement.REPLICA_COUNT) {
      return false;
    }
    hasRemovedNode = true;
    return true;
  }

  void stopTemporarily(SimulatedHost host, Runnable stop) {
    stop.run();
    undos.scheduleUndo("start " + host, () -> startUnlessDestroyed(host));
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

  /**
   * With 3 voters, one that restarted waits for both others. If one of those is destroyed, the
   * operator has to start an empty node under its name.
   */
  void restartDestroyedVoters() {
    for (Voter voter : cluster.getView().getControl().voters()) {
      SimulatedHost host = cluster.getHost(voter.node());
      if (destroyedNodes.contains(voter.node()) && !host.isRunning()) {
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
        undos.scheduleUndo("end isolation", networkFaults.isolateNode(host.getId()));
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
          undos.scheduleUndo(
              "restore backup " + host,
              random.nextLong(4_000, 12_000),
              () -> {
                dataLosses.hasUndetectableLoss = true;
                restartOnImage(host, backup);
              });
        };
    undos.scheduleUndo("empty disk " + host, random.nextLong(500, 3_000), emptyDisk);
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
    int partitionIndex = pickRandom(random, host.getStore().getPartitionsWithData());
    Key key = pickRandom(random, List.copyOf(host.getStore().getStates(partitionIndex).keySet()));
    host.getStore().corruptKey(partitionIndex, key);
    return true;
  }

  private void startUnlessDestroyed(SimulatedHost host) {
    if (!destroyedNodes.contains(host.getId())) {
      host.start();
    }
  }
}
