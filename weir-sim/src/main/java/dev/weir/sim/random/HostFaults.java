package dev.weir.sim.random;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Voter;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.MemoryStore;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** The faults of processes, disks and clocks that lose no data. A destroyed node stays down. */
final class HostFaults {
  /** The hosts that have lost power or been suspended in this round. */
  final Set<SimulatedHost> hostsWithoutEvidence = new HashSet<>();

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final UndoSchedule undos;
  private final Counters counters;
  private final Set<NodeId> destroyedNodes = new HashSet<>();

  HostFaults(SimulatedCluster cluster, UndoSchedule undos, Counters counters) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom().split();
    this.undos = undos;
    this.counters = counters;
  }

  boolean isDestroyed(SimulatedHost host) {
    return destroyedNodes.contains(host.getId());
  }

  void destroyHost(SimulatedHost host) {
    destroyedNodes.add(host.getId());
    cutPower(host);
  }

  void cutPower(SimulatedHost host) {
    hostsWithoutEvidence.add(host);
    host.cutPower();
  }

  void stopTemporarily(SimulatedHost host, Runnable stop) {
    stop.run();
    undos.scheduleUndo("start " + host, () -> startUnlessDestroyed(host));
  }

  void startUnlessDestroyed(SimulatedHost host) {
    if (!isDestroyed(host)) {
      host.start();
    }
  }

  /** Has no effect on a host that is stopped or paused already. */
  void pauseHost(SimulatedHost host) {
    if (host.isResponsive()) {
      SimulatedLoop loop = host.getLoop();
      loop.pause();
      undos.scheduleUndo("resume " + host, loop::resume);
    }
  }

  void suspendHost(SimulatedHost host) {
    if (host.isResponsive()) {
      undos.scheduleUndo("resume " + host, startSuspension(host));
    }
  }

  /** Stops the monotonic clock of {@code host} in any way, and returns what ends that. */
  Runnable interruptHost(SimulatedHost host) {
    if (host.isResponsive() && random.nextInt(3) == 0) {
      return startSuspension(host);
    }
    if (random.nextBoolean()) {
      host.crashAndResetMonotonicClock();
    } else {
      cutPower(host);
    }
    return () -> startUnlessDestroyed(host);
  }

  /** Sometimes the wall clock stops too, as in a paused virtual machine, and is corrected later. */
  private Runnable startSuspension(SimulatedHost host) {
    SimulatedLoop loop = host.getLoop();
    long wallClockMs = loop.getWallClockMillis();
    hostsWithoutEvidence.add(host);
    if (random.nextInt(4) == 0) {
      loop.suspendKernel();
      return loop::resume;
    }
    loop.suspend();
    return () -> {
      loop.resume();
      if (random.nextInt(3) == 0) {
        setClockSkew(List.of(host), wallClockMs - simulator.getWallClockMillis());
      }
    };
  }

  void slowDownDisk(SimulatedHost host) {
    SimulatedDisk disk = host.getDisk();
    disk.setSyncLatency(Duration.ofMillis(random.nextLong(5, 200)));
    undos.scheduleUndo(
        "restore disk latency " + host,
        () -> disk.setSyncLatency(SimulatedDisk.HEALTHY_SYNC_LATENCY));
  }

  /** Affects the disks that are healthy now, and returns the action that ends the fault. */
  static Runnable setDiskCondition(List<SimulatedHost> hosts, SimulatedDisk.Condition condition) {
    List<SimulatedDisk> disks =
        hosts.stream()
            .map(SimulatedHost::getDisk)
            .filter(disk -> disk.getCondition() == SimulatedDisk.Condition.HEALTHY)
            .toList();
    disks.forEach(disk -> disk.setCondition(condition));
    return () -> disks.forEach(disk -> disk.setCondition(SimulatedDisk.Condition.HEALTHY));
  }

  void enableAnomaly(List<SimulatedHost> hosts, SimulatedDisk.Anomaly anomaly) {
    hosts.forEach(host -> host.getDisk().enableAnomaly(anomaly));
    undos.scheduleUndo(
        "end " + anomaly + " " + hosts,
        () -> hosts.forEach(host -> host.getDisk().disableAnomaly(anomaly)));
  }

  void stallBlob(List<SimulatedHost> hosts, String prefix) {
    simulator.trace(() -> "blobs " + prefix + "* are stalled on " + hosts);
    hosts.forEach(host -> host.getDisk().setStalledBlobPrefix(prefix));
    undos.scheduleUndo(
        "restore blobs " + hosts,
        random.nextLong(8_000),
        () -> {
          if (random.nextBoolean()) {
            hosts.forEach(this::cutPower);
            undos.scheduleUndo(
                "start " + hosts,
                random.nextLong(4_000),
                () -> hosts.forEach(this::startUnlessDestroyed));
          }
          hosts.forEach(host -> host.getDisk().setStalledBlobPrefix(null));
        });
  }

  void delayCollection(SimulatedHost host) {
    if (host.isRunning()) {
      MemoryStore store = host.getStore();
      store.pauseCollection();
      undos.scheduleUndo(
          "resume collection " + host, random.nextLong(60_000), store::resumeCollection);
    }
  }

  /** Gives {@code hosts} one error of either sign. No clock shows a time before 1970. */
  void skewClocks(List<SimulatedHost> hosts, long maxSkewMs) {
    setClockSkew(
        hosts, Math.max(-simulator.getWallClockMillis(), random.nextLong(-maxSkewMs, maxSkewMs)));
  }

  private void setClockSkew(List<SimulatedHost> hosts, long skewMs) {
    simulator.trace(() -> "clocks of " + hosts + " are off by " + skewMs + " ms");
    hosts.forEach(host -> host.setClockSkewMs(skewMs));
    undos.scheduleUndo(
        "correct clocks " + hosts, () -> hosts.forEach(host -> host.setClockSkewMs(0)));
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
      if (isDestroyed(host) && !host.isRunning()) {
        simulator.trace(() -> "start " + host + " with an empty disk");
        counters.increment("restarted destroyed voter");
        host.replaceDisk(new DiskImage());
        host.start();
      }
    }
  }
}
