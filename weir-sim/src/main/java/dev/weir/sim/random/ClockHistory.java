package dev.weir.sim.random;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.check.RequestInterval;
import dev.weir.sim.runtime.Simulator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Derives from the injected faults, and from no node's clock, what {@code KeyOracle} may assume
 * about the clocks that each request meets.
 */
final class ClockHistory {
  /** A smaller error is within the oracle's tolerance. */
  static final long MIN_ERROR_MS = 1_000;

  /** How long the samples of a wrong wall clock may outlive its correction. */
  private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long UNCORRECTED = Long.MAX_VALUE;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final HealthHistory health;
  private final Map<SimulatedHost, Long> correctionNanos = new LinkedHashMap<>();
  private final Map<RequestInterval, List<SimulatedHost>> openIntervals = new LinkedHashMap<>();

  /** The hosts whose monotonic clocks have run since the cluster was formed. */
  private final Set<SimulatedHost> uninterruptedHosts;

  private boolean hadWallClockError;
  private long suspensionEndNanos = -1;

  ClockHistory(SimulatedCluster cluster, HealthHistory health) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.health = health;
    this.uninterruptedHosts = new HashSet<>(cluster.getHosts());
  }

  /** Must run whenever a fault begins or ends, after {@link HealthHistory#recordState}. */
  void recordState() {
    uninterruptedHosts.removeIf(host -> !host.isRunning() || host.getLoop().isSuspended());
    for (SimulatedHost host : cluster.getHosts()) {
      if (Math.abs(host.getClockSkewMs()) >= MIN_ERROR_MS) {
        correctionNanos.put(host, UNCORRECTED);
        hadWallClockError = true;
      } else {
        correctionNanos.replace(host, UNCORRECTED, simulator.getNanos());
      }
    }
    boolean hasSuspendedHost =
        cluster.getHosts().stream()
            .anyMatch(host -> host.isRunning() && host.getLoop().isSuspended());
    suspensionEndNanos =
        hasSuspendedHost ? Long.MAX_VALUE : Math.min(suspensionEndNanos, simulator.getNanos());
    openIntervals.forEach(this::recordAllClockFaults);
  }

  RequestInterval openInterval(SimulatedHost coordinator) {
    var interval =
        new RequestInterval(
            simulator.getNanos(),
            HealthHistory.isMember(coordinator, cluster.getView())
                ? health.getClusterHealthySinceNanos()
                : Long.MAX_VALUE);
    setClockHosts(interval, List.of(coordinator));
    return interval;
  }

  /** Names the hosts whose clocks the request uses. */
  void setClockHosts(RequestInterval interval, List<SimulatedHost> hosts) {
    openIntervals.put(interval, hosts);
    recordAllClockFaults(interval, hosts);
  }

  private void recordAllClockFaults(RequestInterval interval, List<SimulatedHost> hosts) {
    hosts.forEach(host -> recordClockFaults(interval, host));
  }

  void closeInterval(RequestInterval interval) {
    openIntervals.remove(interval);
    interval.recordEnd(simulator.getNanos());
  }

  /** A single wrong clock must affect only its own host, and not while two peers overrule it. */
  private void recordClockFaults(RequestInterval interval, SimulatedHost coordinator) {
    correctionNanos
        .values()
        .removeIf(nanos -> simulator.getNanos() - nanos > SAMPLE_LIFETIME_NANOS);
    if (!hadWallClockError && suspensionEndNanos < 0) {
      return;
    }
    List<SimulatedHost> members = health.listConnectedMembers(coordinator);
    boolean lacksTwoPeers = members.size() < 3;
    boolean wasInterrupted = !uninterruptedHosts.contains(coordinator);
    if (correctionNanos.size() > 1 || (correctionNanos.containsKey(coordinator) && lacksTwoPeers)) {
      interval.recordWallClockError();
    }
    if (hadWallClockError && (wasInterrupted || lacksTwoPeers)) {
      interval.recordUnverifiedClock();
    }
    // Only a peer that kept running can tell a suspension from a forward step of the wall clocks.
    if (wasInterrupted && members.stream().noneMatch(uninterruptedHosts::contains)) {
      interval.recordStandstill(suspensionEndNanos);
    }
  }
}
