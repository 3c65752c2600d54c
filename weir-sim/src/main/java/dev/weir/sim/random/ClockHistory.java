package dev.weir.sim.random;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.check.ClockBounds;
import dev.weir.sim.check.RequestInterval;
import dev.weir.sim.runtime.Simulator;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * Derives the {@link ClockBounds} of each request from the injected faults and docs/time.md. It
 * reads no node's clock.
 *
 * <p>A host's cluster clock misses the time of a hypervisor's pause. After a reboot it adopts a
 * peer's value, or two starting hosts estimate their downtime by wall time. Connected hosts have
 * the highest of their clocks.
 */
final class ClockHistory {
  /** The most that a healthy disk's saved clock and uptime are behind. */
  private static final long SAVE_INTERVAL_NANOS = SECONDS.toNanos(4);

  /** A node accepts a stamp, or a delayed clock sample, that is this far behind its clock. */
  private static final long MAX_ACCEPTED_LAG_NANOS = MILLISECONDS.toNanos(2_500);

  /** Above this, wall time with an error of measurement may be 2 s behind the cluster clock. */
  private static final long MAX_CONFIRMED_LEAD_NANOS = SECONDS.toNanos(1);

  /** While it is ahead of wall time, the cluster clock misses one part in this many. */
  private static final int SLEW_DIVISOR = 64;

  /** A total that stands for any larger one, so that sums of totals do not overflow. */
  private static final long MAX_JUMP_STEP_NANOS = SECONDS.toNanos(1_000_000);

  /** In a larger cluster no node samples all others, and the saved floors confirm the clocks. */
  private static final int MAX_SAMPLED_HOST_COUNT = 9;

  private static final long CONFIRMATION_NANOS = SECONDS.toNanos(8);

  private static final class HostClock {
    long lagNanos;

    /** While starting: the lag of the clock that the host had saved. */
    long savedLagNanos;

    /** While starting: the real time at which it may have saved that clock. */
    long startingSinceNanos;

    /** The real time up to which the disk certainly has the clock. */
    long savedNanos;

    long savingSinceNanos;
    int clockLossCount;
    boolean isStopped;
    boolean isPausedByHypervisor;
    boolean isSuspendedByKernel;

    /** It has lost its monotonic clock, and has not yet met a host that kept one. */
    boolean isStarting;

    boolean isUnconfirmed = true;
  }

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final HealthHistory health;
  private final DataLossLog dataLosses;
  private final boolean countsDowntime;
  private final WallClockHistory wallClocks = new WallClockHistory();
  private final Map<SimulatedHost, HostClock> hostClocks = new LinkedHashMap<>();
  private final Map<RequestInterval, List<SimulatedHost>> openIntervals = new LinkedHashMap<>();

  private long updateNanos;
  private long missedNanos;
  private long jumpNanos;
  private long sharedJumpNanos;
  private long unmeasuredNanos;

  /** The most that the cluster clock can be ahead of real time. */
  private long leadNanos;

  /** The total of the hypervisor's pauses since all hosts last agreed. */
  private long pausedNanos;

  ClockHistory(
      SimulatedCluster cluster,
      HealthHistory health,
      DataLossLog dataLosses,
      boolean countsDowntime) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.health = health;
    this.dataLosses = dataLosses;
    this.countsDowntime = countsDowntime;
    this.updateNanos = simulator.getNanos();
    cluster.getHosts().forEach(host -> hostClocks.put(host, new HostClock()));
  }

  /** Must run whenever a fault begins or ends, after {@link HealthHistory#recordState}. */
  void recordState() {
    updateHosts();
    openIntervals.forEach((interval, hosts) -> interval.recordClocks(computeBounds(hosts)));
  }

  /** Records that {@code host} will start from a disk image of {@code imageNanos}. */
  void recordOldDisk(SimulatedHost host, long imageNanos) {
    updateHosts();
    HostClock clock = getClock(host);
    clock.savedNanos = Math.min(clock.savedNanos, Math.max(0, imageNanos - SAVE_INTERVAL_NANOS));
    loseClock(clock);
  }

  RequestInterval openInterval(SimulatedHost coordinator) {
    updateHosts();
    List<SimulatedHost> hosts = List.of(coordinator);
    var interval =
        new RequestInterval(
            simulator.getNanos(),
            HealthHistory.isMember(coordinator, cluster.getView())
                ? health.getClusterHealthySinceNanos()
                : Long.MAX_VALUE,
            Math.max(health.getPlacementsUnchangedSinceNanos(), dataLosses.getLastLossNanos()),
            computeBounds(hosts));
    openIntervals.put(interval, hosts);
    return interval;
  }

  /** Names the hosts whose clocks the request uses. */
  void setClockHosts(RequestInterval interval, List<SimulatedHost> hosts) {
    openIntervals.put(interval, hosts);
    interval.recordClocks(computeBounds(hosts));
  }

  void closeInterval(RequestInterval interval) {
    List<SimulatedHost> hosts = openIntervals.remove(interval);
    if (hosts != null) {
      updateHosts();
      interval.recordClocks(computeBounds(hosts));
    }
    interval.recordEnd(simulator.getNanos());
  }

  private void updateHosts() {
    long elapsedNanos = simulator.getNanos() - updateNanos;
    updateNanos = simulator.getNanos();
    if (hostClocks.values().stream().anyMatch(clock -> clock.isStopped)) {
      unmeasuredNanos += elapsedNanos;
    }
    if (hostClocks.values().stream().anyMatch(clock -> clock.isPausedByHypervisor)) {
      pausedNanos += elapsedNanos;
    }
    boolean maySlew = leadNanos > 0 || wallClocks.summarizeErrors(updateNanos).getMin() < 0;
    for (SimulatedHost host : cluster.getHostsAndClones()) {
      HostClock clock = hostClocks.computeIfAbsent(host, this::createClock);
      long lostNanos =
          clock.isPausedByHypervisor ? elapsedNanos : maySlew ? elapsedNanos / SLEW_DIVISOR : 0;
      clock.lagNanos += lostNanos;
      clock.savedLagNanos += lostNanos;
      updateHost(host, clock);
    }
    hostClocks.forEach(this::adoptPeerClocks);
    hostClocks.forEach(this::estimateDowntime);
    shareClock();
  }

  /** A new host or a clone takes its clock from a peer. */
  private HostClock createClock(SimulatedHost host) {
    var clock = new HostClock();
    clock.savedNanos = Math.max(0, updateNanos - SAVE_INTERVAL_NANOS);
    clock.savingSinceNanos = updateNanos;
    clock.clockLossCount = host.getClockLossCount();
    loseClock(clock);
    clock.savedLagNanos = updateNanos;
    return clock;
  }

  private void updateHost(SimulatedHost host, HostClock clock) {
    if (!clock.isStopped && updateNanos - clock.savingSinceNanos >= SAVE_INTERVAL_NANOS) {
      clock.savedNanos = updateNanos - SAVE_INTERVAL_NANOS;
    }
    boolean isSuspended = host.isRunning() && host.getLoop().isSuspended();
    boolean isStopped = isSuspended || !host.isRunning();
    if (!clock.isStopped && (isStopped || clock.clockLossCount != host.getClockLossCount())) {
      unmeasuredNanos += updateNanos - clock.savedNanos;
    }
    if (clock.clockLossCount != host.getClockLossCount() || clock.isSuspendedByKernel) {
      loseClock(clock);
    } else if (clock.isStarting && clock.isStopped) {
      clock.savedLagNanos = Math.max(clock.savedLagNanos, computeSavedLagNanos(clock));
    }
    clock.clockLossCount = host.getClockLossCount();
    clock.isStopped = isStopped;
    clock.isSuspendedByKernel = isSuspended && host.getLoop().isKernelSuspended();
    clock.isPausedByHypervisor = isSuspended && !clock.isSuspendedByKernel;
    // A node cannot tell a forward step of its wall clock, or a long pause, from a suspension.
    clock.isUnconfirmed |= wallClocks.recordClock(host, updateNanos) || isStopped;
    if (!host.isResponsive() || !host.getDisk().isHealthy()) {
      clock.savingSinceNanos = Long.MAX_VALUE;
    } else {
      clock.savingSinceNanos = Math.min(clock.savingSinceNanos, updateNanos);
    }
  }

  private void loseClock(HostClock clock) {
    clock.startingSinceNanos =
        clock.isStarting ? Math.min(clock.startingSinceNanos, clock.savedNanos) : clock.savedNanos;
    clock.savedLagNanos =
        Math.max(clock.isStarting ? clock.savedLagNanos : 0, computeSavedLagNanos(clock));
    clock.isStarting = true;
    clock.isUnconfirmed = true;
  }

  private long computeSavedLagNanos(HostClock clock) {
    return clock.lagNanos + updateNanos - clock.savedNanos;
  }

  private void adoptPeerClocks(SimulatedHost host, HostClock clock) {
    if (!clock.isUnconfirmed && clock.lagNanos == 0) {
      return;
    }
    for (SimulatedHost member : health.listConnectedMembers(host)) {
      HostClock peer = getClock(member);
      if (!peer.isStarting) {
        clock.lagNanos =
            Math.min(clock.isStarting ? clock.savedLagNanos : clock.lagNanos, peer.lagNanos);
        clock.isStarting = false;
      }
      clock.isUnconfirmed &= peer.isUnconfirmed;
    }
  }

  /** A starting host may take any peer's clock, or an estimate with the wall clocks' errors. */
  private void estimateDowntime(SimulatedHost host, HostClock clock) {
    if (!clock.isStarting || clock.isStopped) {
      return;
    }
    LongSummaryStatistics errors = wallClocks.summarizeErrors(clock.startingSinceNanos);
    long maxLagNanos =
        countsDowntime
            ? Math.max(errors.getMax(), leadNanos) - errors.getMin() + MAX_ACCEPTED_LAG_NANOS
            : clock.savedLagNanos;
    long peerFastNanos = -1;
    for (Map.Entry<SimulatedHost, HostClock> peer : hostClocks.entrySet()) {
      if (!peer.getValue().isStopped
          && !cluster.getNetwork().isBlocked(peer.getKey().getAddress(), host.getAddress())) {
        maxLagNanos = Math.max(maxLagNanos, peer.getValue().lagNanos);
        if (peer.getValue().isStarting && peer.getKey() != host) {
          peerFastNanos = Math.max(peerFastNanos, getFastWallNanos(peer.getKey()));
        }
      }
    }
    clock.lagNanos = Math.max(clock.lagNanos, Math.min(clock.savedLagNanos, maxLagNanos));
    if (countsDowntime && peerFastNanos >= 0 && wallClocks.hasHadError()) {
      // An estimate is never ahead of wall time, and the lower of two counts.
      long fastNanos = Math.min(getFastWallNanos(host), peerFastNanos);
      leadNanos = Math.max(leadNanos, fastNanos);
      jumpNanos = Math.max(jumpNanos, sharedJumpNanos + fastNanos + missedNanos);
    }
  }

  private long getFastWallNanos(SimulatedHost host) {
    return Math.min(
        wallClocks.summarizeUsedErrors(host, /* hasTwoPeers= */ false, updateNanos).getMax(),
        MAX_JUMP_STEP_NANOS);
  }

  /** Once all running hosts are connected members, their clock becomes the reference clock. */
  private void shareClock() {
    if (!health.areAllHostsConnected()) {
      return;
    }
    List<HostClock> clocks = hostClocks.values().stream().filter(it -> !it.isStopped).toList();
    missedNanos += clocks.stream().mapToLong(clock -> clock.lagNanos).min().orElse(0);
    sharedJumpNanos = jumpNanos;
    pausedNanos = 0;
    boolean isConfirmed =
        clocks.size() <= MAX_SAMPLED_HOST_COUNT
            || updateNanos - health.getClusterHealthySinceNanos() >= CONFIRMATION_NANOS;
    for (HostClock clock : clocks) {
      clock.lagNanos = 0;
      clock.isStarting = false;
      clock.isUnconfirmed &= !isConfirmed;
    }
  }

  private ClockBounds computeBounds(List<SimulatedHost> hosts) {
    long lagNanos = findMaximum(hosts, host -> getClock(host).lagNanos);
    long secondLagNanos =
        lagNanos == 0
            ? 0
            : hostClocks.values().stream()
                .map(clock -> clock.lagNanos)
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(1);
    // Hosts confirm a lagging clock only if they have not noticed a pause, or all have started.
    boolean hasContinuousClock =
        hostClocks.entrySet().stream()
            .anyMatch(
                it ->
                    !it.getValue().isStarting
                        && HealthHistory.isMember(it.getKey(), cluster.getView()));
    var errors = new LongSummaryStatistics();
    errors.accept(0);
    if (wallClocks.hasHadError()) {
      for (SimulatedHost host : hosts) {
        boolean hasTwoPeers = health.listConnectedMembers(host).size() > 2;
        errors.combine(wallClocks.summarizeUsedErrors(host, hasTwoPeers, updateNanos));
      }
    }
    return new ClockBounds(
        lagNanos,
        Math.min(lagNanos, secondLagNanos + MAX_ACCEPTED_LAG_NANOS),
        hasContinuousClock ? Math.min(lagNanos, pausedNanos) : lagNanos,
        missedNanos,
        jumpNanos,
        sharedJumpNanos,
        unmeasuredNanos,
        -errors.getMin(),
        errors.getMax(),
        leadNanos - errors.getMin() > MAX_CONFIRMED_LEAD_NANOS
            || hosts.stream().anyMatch(host -> getClock(host).isUnconfirmed));
  }

  private HostClock getClock(SimulatedHost host) {
    return Objects.requireNonNull(hostClocks.get(host));
  }

  private static long findMaximum(List<SimulatedHost> hosts, ToLongFunction<SimulatedHost> value) {
    return hosts.stream().mapToLong(value).max().orElseThrow();
  }
}
