package dev.weir.sim.random;

import static dev.weir.sim.random.FaultInjector.MAX_HOST_COUNT;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.version.Key;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk.Anomaly;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Since when each process, disk and link has been free of injected faults. */
final class HealthHistory {
  /** How long after a fault the nodes may take to notice its end. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long UNHEALTHY = Long.MAX_VALUE;

  /** No watermark advances while a replica catches up after a corruption. */
  private static final long CORRUPTION_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(12);

  private final SimulatedCluster cluster;
  private final NetworkFaults networkFaults;
  private final long[] diskHealthySinceNanos = new long[MAX_HOST_COUNT];

  /** By the indexes of two hosts: both processes run, and exchange every foreground message. */
  private final long[][] connectedSinceNanos = new long[MAX_HOST_COUNT][MAX_HOST_COUNT];

  private final List<SimulatedHost> initialHosts;
  private List<SimulatedHost> hosts = List.of();

  private long clusterHealthySinceNanos;

  private long corruptionNanos;
  private long placementsUnchangedSinceNanos;

  HealthHistory(SimulatedCluster cluster, NetworkFaults networkFaults) {
    this.cluster = cluster;
    this.networkFaults = networkFaults;
    this.initialHosts = List.copyOf(cluster.getHosts());
    for (long[] row : connectedSinceNanos) {
      Arrays.fill(row, UNHEALTHY);
    }
    recordState();
  }

  /** Must run whenever a fault begins or ends. */
  void recordState() {
    hosts = cluster.getHosts();
    for (int i = 0; i < hosts.size(); i++) {
      SimulatedHost host = hosts.get(i);
      diskHealthySinceNanos[i] = updateSince(diskHealthySinceNanos[i], host.getDisk().isHealthy());
      for (int j = 0; j < hosts.size(); j++) {
        SimulatedHost peer = hosts.get(j);
        connectedSinceNanos[i][j] =
            updateSince(
                connectedSinceNanos[i][j],
                isSoleProcess(host)
                    && isSoleProcess(peer)
                    && (i == j || networkFaults.isLinkHealthy(host.getId(), peer.getId())));
      }
    }
    clusterHealthySinceNanos = updateSince(clusterHealthySinceNanos, isClusterHealthy());
  }

  void recordCorruption() {
    corruptionNanos = cluster.getSimulator().getNanos();
  }

  void recordViewChange() {
    placementsUnchangedSinceNanos =
        updateSince(
            placementsUnchangedSinceNanos, cluster.getView().getTransferringPlacements().isEmpty());
    clusterHealthySinceNanos = updateSince(UNHEALTHY, isClusterHealthy());
  }

  /** Returns since when the view is unchanged and all members are healthy, or a future time. */
  long getClusterHealthySinceNanos() {
    return cluster.getSimulator().getNanos() - corruptionNanos < CORRUPTION_RECOVERY_NANOS
        ? Math.max(clusterHealthySinceNanos, corruptionNanos)
        : clusterHealthySinceNanos;
  }

  /** Returns since when no partition has been transferred, or a future time. */
  long getPlacementsUnchangedSinceNanos() {
    return placementsUnchangedSinceNanos;
  }

  /** Returns whether all members, and no other hosts, run and have been connected for a while. */
  boolean areAllHostsConnected() {
    ClusterView view = cluster.getView();
    List<SimulatedHost> running =
        cluster.getHostsAndClones().stream().filter(SimulatedHost::isRunning).toList();
    return running.size() == view.getMembers().size()
        && running.stream()
            .allMatch(
                host ->
                    isMember(host, view) && listConnectedMembers(host).size() == running.size());
  }

  private boolean isClusterHealthy() {
    return isFaultFree() && cluster.getView().getTransferringPlacements().isEmpty();
  }

  private boolean isFaultFree() {
    int[] indexes =
        IntStream.range(0, hosts.size())
            .filter(i -> cluster.getView().getMember(hosts.get(i).getId()) != null)
            .toArray();
    for (int i : indexes) {
      if (diskHealthySinceNanos[i] == UNHEALTHY
          || hosts.get(i).getDisk().hasAnomaly(Anomaly.READ_ERROR)
          || !isMember(hosts.get(i), cluster.getView())
          || Arrays.stream(indexes).anyMatch(j -> connectedSinceNanos[i][j] == UNHEALTHY)) {
        return false;
      }
    }
    return !networkFaults.dropsMessages();
  }

  /** Returns the members that have been connected to {@code host} for the recovery time. */
  List<SimulatedHost> listConnectedMembers(SimulatedHost host) {
    int hostIndex = hosts.indexOf(host);
    List<SimulatedHost> members = new ArrayList<>();
    for (int i = 0; hostIndex >= 0 && i < hosts.size(); i++) {
      SimulatedHost peer = hosts.get(i);
      if (hasRecovered(connectedSinceNanos[hostIndex][i])
          && isMember(peer, host.getView())
          && isMember(host, peer.getView())) {
        members.add(peer);
      }
    }
    return members;
  }

  /** Returns the healthy nodes on which {@code coordinator} can store a write of {@code key}. */
  List<SimulatedHost> listWriteTargets(SimulatedHost coordinator, Key key) {
    ClusterView view = coordinator.getView();
    List<SimulatedHost> members = listConnectedMembers(coordinator);
    // Nodes that all started empty have not joined until one of them has the cluster's clock.
    if (view == null
        || !isMember(coordinator, cluster.getView())
        || members.stream().noneMatch(this::mustHaveStampClock)) {
      return List.of();
    }
    Placement placement = view.getPlacement(view.getPartitionIndex(key.getSlot()));
    // A reply names the holders of its sender's view, which may lack a readmission.
    ClusterView newestView =
        Stream.concat(
                Stream.of(view),
                members.stream().map(SimulatedHost::getView).filter(Objects::nonNull))
            .max(Comparator.comparingLong(ClusterView::getEpoch))
            .orElseThrow();
    List<SimulatedHost> targets = new ArrayList<>();
    for (SimulatedHost host : members) {
      if (isHolder(host.getId(), placement.partitionIndex(), view)
          && isHolder(host.getId(), placement.partitionIndex(), newestView)
          && isHolder(host.getId(), placement.partitionIndex(), cluster.getView())
          && hasRecovered(diskHealthySinceNanos[hosts.indexOf(host)])
          && isActiveMember(host, host.getView())
          && isActiveMember(host, cluster.getView())) {
        targets.add(host);
      }
    }
    return targets;
  }

  /**
   * Applies docs/membership.md#holders to an active member without calling {@code Holders}, which
   * is under test.
   */
  private boolean isHolder(NodeId node, int partitionIndex, ClusterView view) {
    Placement placement = view.getPlacement(partitionIndex);
    return placement.replicas().contains(node)
        || placement.fallbacks().contains(node)
        || (placement.transfer() != null && placement.requireTransfer().target().equals(node));
  }

  /** A node that formed the cluster and kept its disk is not excused by its own report. */
  private boolean mustHaveStampClock(SimulatedHost host) {
    return (initialHosts.contains(host) && host.hasOriginalDisk())
        || host.getNode().getContext().stamps().isStarted();
  }

  /** Returns the healthy nodes that count for a read of {@code key} by {@code coordinator}. */
  List<SimulatedHost> listReadTargets(SimulatedHost coordinator, Key key) {
    ClusterView view = coordinator.getView();
    if (view == null) {
      return List.of();
    }
    Placement placement = view.getPlacement(view.getPartitionIndex(key.getSlot()));
    return listWriteTargets(coordinator, key).stream()
        .filter(host -> !host.getDisk().hasAnomaly(Anomaly.READ_ERROR))
        .filter(
            host ->
                host.getNode().getReplica().getQuorumEpoch(placement.partitionIndex())
                    == placement.epoch())
        .toList();
  }

  /** Returns whether those of {@code initialTargets} that still count for a read form a quorum. */
  boolean hasReadQuorum(SimulatedHost coordinator, Key key, List<SimulatedHost> initialTargets) {
    ClusterView view = coordinator.getView();
    if (view == null) {
      return false;
    }
    Placement placement = view.getPlacement(view.getPartitionIndex(key.getSlot()));
    return placement.isQuorum(
        listReadTargets(coordinator, key).stream()
            .filter(initialTargets::contains)
            .mapToInt(host -> placement.getOwnerBit(host.getId()))
            .reduce(0, (left, right) -> left | right));
  }

  static boolean isMember(SimulatedHost host, @Nullable ClusterView view) {
    Member member =
        view == null || view.isBanned(host.getId()) ? null : view.getMember(host.getId());
    return member != null && member.descriptor().hasSameNameAndAddress(host.getDescriptor());
  }

  /** A node that is leaving, by its own view, takes no hints. */
  private static boolean isActiveMember(SimulatedHost host, @Nullable ClusterView view) {
    return view != null
        && isMember(host, view)
        && view.getMemberList().hasState(host.getId(), MemberState.ACTIVE);
  }

  /** Peers may be connected to a running clone instead of its original. */
  private boolean isSoleProcess(SimulatedHost host) {
    for (SimulatedHost other : cluster.getHostsAndClones()) {
      if (other != host && other.isRunning() && other.getId().equals(host.getId())) {
        return false;
      }
    }
    return host.isResponsive();
  }

  private long updateSince(long sinceNanos, boolean isHealthy) {
    return isHealthy ? Math.min(sinceNanos, cluster.getSimulator().getNanos()) : UNHEALTHY;
  }

  private boolean hasRecovered(long sinceNanos) {
    return cluster.getSimulator().getNanos() - sinceNanos >= RECOVERY_NANOS;
  }
}
