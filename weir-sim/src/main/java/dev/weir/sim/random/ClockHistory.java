package dev.weir.sim.random;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.check.HiddenPause;
import dev.weir.sim.check.RequestInterval;
import dev.weir.sim.check.RequestInterval.ClockFault;
import dev.weir.sim.runtime.Simulator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the injected faults, and from no node's clock, what {@code KeyOracle} may assume
 * about the clocks that each request meets.
 */
final class ClockHistory {
  /** A smaller error is within the oracle's tolerance. */
  static final long MIN_ERROR_MS = 1_000;

  /** How long the samples of a wrong wall clock may outlive its correction. */
  private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A starting node counts the writes of this period as older than its start. */
  private static final long DOWNTIME_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long UNCORRECTED = Long.MAX_VALUE;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final HealthHistory health;
  private final boolean countsDowntime;
  private final Map<SimulatedHost, Long> correctionNanos = new LinkedHashMap<>();
  private final Map<RequestInterval, List<SimulatedHost>> openIntervals = new LinkedHashMap<>();

  /** The hosts whose monotonic clocks have run since the cluster was formed. */
  private final Set<SimulatedHost> uninterruptedHosts;

  /** Until when each host's stamp clock may have missed time. An absent host has missed none. */
  private final Map<SimulatedHost, Long> stopEndNanos = new LinkedHashMap<>();

  /** Since when each host that is down or suspended has been so. */
  private final Map<SimulatedHost, Long> stopStartNanos = new LinkedHashMap<>();

  /** The downtime that each host's stamp clock has missed, and that no peer has corrected. */
  private final Map<SimulatedHost, Long> downtimeNanos = new LinkedHashMap<>();

  /** When each wall-clock error, in milliseconds, was corrected. */
  private final Map<Long, Long> errorEndNanos = new LinkedHashMap<>();

  /** Set from a suspension that a wall clock hid until all members have met again. */
  private @Nullable HiddenPause hiddenPause;

  /** When all members last met after an interruption. */
  private long comparisonNanos = -1;

  private final Map<SimulatedHost, Long> previousSkewsMs = new LinkedHashMap<>();

  /**
   * For each new or erased host that has reached no member yet, the largest lag that it may have
   * adopted.
   */
  private final Map<SimulatedHost, Long> adoptedLagNanos = new LinkedHashMap<>();

  private final Set<SimulatedHost> knownHosts;
  private final Map<SimulatedHost, Integer> clockLossCounts = new LinkedHashMap<>();
  private final Set<SimulatedHost> interruptedHosts = new HashSet<>();

  /** The hosts and clones that have started or resumed since the cluster was last healthy. */
  private final Set<SimulatedHost> resumedHosts = new HashSet<>();

  /** A clock stopped again before its comparison with the others, which hides when it lagged. */
  private boolean hadRepeatedInterruption;

  private boolean hadWallClockError;
  private boolean hadWrongWallTime;
  private long suspensionEndNanos = -1;
  private long outageEndNanos = -1;

  /** Since when a monotonic clock may have missed time that it had not saved. */
  private final long formationNanos;

  ClockHistory(SimulatedCluster cluster, HealthHistory health, boolean countsDowntime) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.health = health;
    this.countsDowntime = countsDowntime;
    this.uninterruptedHosts = new HashSet<>(cluster.getHosts());
    this.knownHosts = new HashSet<>(cluster.getHosts());
    this.formationNanos = simulator.getNanos();
  }

  /** Must run whenever a fault begins or ends, after {@link HealthHistory#recordState}. */
  void recordState() {
    List<SimulatedHost> hosts = cluster.getHosts();
    hosts.stream()
        .filter(host -> !knownHosts.contains(host) || hasLostInterruptedClock(host))
        .forEach(host -> adoptedLagNanos.putIfAbsent(host, 0L));
    cluster.getHostsAndClones().stream()
        .filter(host -> host.isRunning() && (knownHosts.add(host) || !hosts.contains(host)))
        .forEach(this::recordResumption);
    errorEndNanos.replaceAll((errorMs, endNanos) -> Math.min(endNanos, simulator.getNanos()));
    for (SimulatedHost host : hosts) {
      recordAmbiguity(host);
      recordInterruption(host);
      if (Math.abs(host.getClockSkewMs()) >= MIN_ERROR_MS) {
        correctionNanos.put(host, UNCORRECTED);
        errorEndNanos.put(host.getClockSkewMs(), UNCORRECTED);
        hadWallClockError = true;
      } else {
        correctionNanos.replace(host, UNCORRECTED, simulator.getNanos());
      }
    }
    hosts.forEach(this::adoptPeerClocks);
    adoptedLagNanos.replaceAll((host, nanos) -> Math.max(nanos, computeMaxPeerLagNanos(host)));
    hadWrongWallTime |= countWrongClocks() > 1;
    suspensionEndNanos =
        updateEnd(
            suspensionEndNanos,
            hosts.stream()
                .anyMatch(
                    host ->
                        host.isRunning()
                            && host.getLoop().isSuspended()
                            && !host.getLoop().isKernelSuspended()));
    outageEndNanos =
        updateEnd(
            outageEndNanos,
            hosts.stream()
                .anyMatch(host -> !host.isRunning() || host.getLoop().isKernelSuspended()));
    openIntervals.forEach(this::recordAllClockFaults);
  }

  /** Such a host takes a peer's stamp clock at its start, however short its own downtime was. */
  private boolean hasLostInterruptedClock(SimulatedHost host) {
    return !host.isRunning()
        && stopEndNanos.getOrDefault(host, -1L) >= 0
        && host.getDisk().getImage().getBlobNames().isEmpty();
  }

  private void recordAmbiguity(SimulatedHost host) {
    boolean hasStepped = host.getClockSkewMs() > previousSkewsMs.getOrDefault(host, 0L);
    previousSkewsMs.put(host, host.getClockSkewMs());
    if (hiddenPause != null
        && resumedHosts.contains(host)
        && (hasStepped || !host.isRunning() || host.getLoop().isSuspended())) {
      hiddenPause.markAmbiguous();
    }
  }

  private void recordResumption(SimulatedHost host) {
    resumedHosts.add(host);
    stopEndNanos.put(host, simulator.getNanos());
  }

  /** A host has the stamp clock of the members that it has reached. */
  private void adoptPeerClocks(SimulatedHost host) {
    if (stopEndNanos.getOrDefault(host, -1L) < 0) {
      return;
    }
    for (SimulatedHost member : health.listConnectedMembers(host)) {
      if (member != host && adoptedLagNanos.remove(host) != null) {
        downtimeNanos.put(host, getDowntimeNanos(member));
      }
      stopEndNanos.merge(host, stopEndNanos.getOrDefault(member, -1L), Math::min);
      downtimeNanos.computeIfPresent(host, (key, nanos) -> Math.min(nanos, getMaxLagNanos(member)));
    }
  }

  private void recordInterruption(SimulatedHost host) {
    boolean isSuspended = host.isRunning() && host.getLoop().isSuspended();
    boolean hasLostClock = clockLossCounts.getOrDefault(host, 0) < host.getClockLossCount();
    clockLossCounts.put(host, host.getClockLossCount());
    if (isSuspended || hasLostClock || (!host.isRunning() && interruptedHosts.contains(host))) {
      uninterruptedHosts.remove(host);
      interruptedHosts.add(host);

      hadRepeatedInterruption |=
          resumedHosts.contains(host) && resumedHosts.stream().anyMatch(other -> other != host);
    }
    if (!host.isRunning() || isSuspended) {
      stopStartNanos.putIfAbsent(host, simulator.getNanos());
      return;
    }
    long startNanos = Objects.requireNonNullElse(stopStartNanos.remove(host), simulator.getNanos());
    if (interruptedHosts.remove(host)) {
      downtimeNanos.merge(host, simulator.getNanos() - startNanos, Long::sum);
      recordResumption(host);
    }
  }

  /** Records time that the stamp clock of {@code host} lacks although the host was not down. */
  void recordMissedTime(SimulatedHost host, long missedNanos) {
    downtimeNanos.merge(host, missedNanos, Long::sum);
  }

  private long getDowntimeNanos(SimulatedHost host) {
    return downtimeNanos.getOrDefault(host, 0L);
  }

  private long getMaxLagNanos(SimulatedHost host) {
    return Math.max(getDowntimeNanos(host), adoptedLagNanos.getOrDefault(host, 0L));
  }

  /** Returns the largest lag of the running peers whose frames can reach {@code host}. */
  private long computeMaxPeerLagNanos(SimulatedHost host) {
    return cluster.getHosts().stream()
        .filter(peer -> peer != host && peer.isRunning())
        .filter(peer -> !cluster.getNetwork().isBlocked(peer.getAddress(), host.getAddress()))
        .mapToLong(this::getMaxLagNanos)
        .max()
        .orElse(0);
  }

  /** Returns the longest uncorrected downtime of both {@code coordinator} and a running peer. */
  private long getPairDowntimeNanos(SimulatedHost coordinator) {
    long ownNanos = getMaxLagNanos(coordinator);
    return cluster.getHosts().stream()
        .filter(peer -> peer != coordinator && peer.isResponsive())
        .mapToLong(peer -> Math.min(ownNanos, getDowntimeNanos(peer)))
        .max()
        .orElse(0);
  }

  /** Records that the wall clock of a host did not step forward at its resumption. */
  void recordHiddenSuspension(long lengthNanos) {
    hiddenPause = Objects.requireNonNullElseGet(hiddenPause, HiddenPause::new);
    hiddenPause.addSuspension(lengthNanos);
    openIntervals.forEach(this::recordAllClockFaults);
  }

  private long updateEnd(long endNanos, boolean isActive) {
    return isActive ? Long.MAX_VALUE : Math.min(endNanos, simulator.getNanos());
  }

  private int countWrongClocks() {
    correctionNanos.values().removeIf(this::haveSamplesExpired);
    return correctionNanos.size();
  }

  private boolean haveSamplesExpired(long endNanos) {
    return simulator.getNanos() - endNanos > SAMPLE_LIFETIME_NANOS;
  }

  RequestInterval openInterval(SimulatedHost coordinator) {
    var interval =
        new RequestInterval(
            simulator.getNanos(),
            HealthHistory.isMember(coordinator, cluster.getView())
                ? health.getClusterHealthySinceNanos()
                : Long.MAX_VALUE);
    if (simulator.getNanos() - health.getClusterHealthySinceNanos() > SAMPLE_LIFETIME_NANOS
        && !resumedHosts.isEmpty()) {
      comparisonNanos = simulator.getNanos();
      hiddenPause = null;
      resumedHosts.clear();
      downtimeNanos.clear();
    }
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
    long interruptionEndNanos = Math.max(suspensionEndNanos, outageEndNanos);
    if (!hadWallClockError && interruptionEndNanos < 0) {
      return;
    }
    List<SimulatedHost> members = health.listConnectedMembers(coordinator);
    if (countWrongClocks() > 1
        || (correctionNanos.containsKey(coordinator) && members.size() < 3)) {
      hadWrongWallTime = true;
      interval.recordClockFault(ClockFault.WRONG_WALL_TIME);
    }
    if (hadWrongWallTime) {
      interval.recordClockFault(ClockFault.EARLIER_WRONG_WALL_TIME);
      errorEndNanos.values().removeIf(this::haveSamplesExpired);
      errorEndNanos
          .keySet()
          .forEach(errorMs -> interval.recordWallError(TimeUnit.MILLISECONDS.toNanos(errorMs)));
    }
    int interruptedCount = cluster.getHosts().size() - uninterruptedHosts.size();
    // A node takes a forward step of its wall clock for a suspension.
    if (interruptedCount > (hadRepeatedInterruption || hadWrongWallTime ? 0 : 1)) {
      interval.recordLag(
          Math.min(interruptionEndNanos, simulator.getNanos()) - formationNanos,
          resumedHosts.isEmpty() ? comparisonNanos : Long.MAX_VALUE);
    }
    if (hadRepeatedInterruption) {
      interval.recordClockFault(ClockFault.REPEATED_INTERRUPTION);
    }
    if (hiddenPause != null && interruptedCount > 1 && resumedHosts.size() > 1) {
      interval.recordHiddenPause(hiddenPause);
    }
    // Only a peer that kept running can tell how long the coordinator's clock has stopped.
    adoptPeerClocks(coordinator);
    interval.recordPairDowntime(getPairDowntimeNanos(coordinator));
    long endNanos = stopEndNanos.getOrDefault(coordinator, -1L);
    if (endNanos >= 0) {
      boolean isOutageMeasured = countsDowntime && !hadWrongWallTime;
      interval.recordStandstill(
          Math.min(endNanos, isOutageMeasured ? suspensionEndNanos : interruptionEndNanos));
      if (countsDowntime && outageEndNanos >= 0) {
        interval.recordDowntime(
            Math.min(outageEndNanos, simulator.getNanos()) + DOWNTIME_MARGIN_NANOS);
      }
    }
  }
}
