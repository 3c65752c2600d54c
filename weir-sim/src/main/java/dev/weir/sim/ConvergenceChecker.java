package dev.weir.sim;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriterCoverage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Inspects every member's store directly, so that the check triggers no read repair. */
public final class ConvergenceChecker {
  private record EntryTimes(Dot dot, long boundMs, long removedUntilMs) {}

  private ConvergenceChecker() {}

  /**
   * Returns a reason why the cluster has not converged, if there is one. In a converged cluster all
   * members run and are caught up, no ring change is unfinished, no hint is left, and the replicas
   * of each selected key hold the same live versions and entries.
   */
  public static Optional<String> findDivergence(
      SimulatedCluster cluster, Predicate<Key> isSelected) {
    ClusterView view = cluster.getView();
    return view.getMembers().stream()
        .flatMap(
            member ->
                checkMember(cluster.getHost(member.id()), member, view)
                    .or(() -> findHint(cluster.getHost(member.id()), view, isSelected))
                    .stream())
        .findFirst()
        .or(
            () ->
                view.getPlacements().stream()
                    .flatMap(placement -> checkPartition(cluster, placement, isSelected).stream())
                    .findFirst());
  }

  private static Optional<String> checkMember(SimulatedHost host, Member member, ClusterView view) {
    if (member.state() != MemberState.ACTIVE) {
      return Optional.of("node " + host + " is " + member.state());
    }
    if (view.getControl()
        .absence()
        .findAbsence(member.id())
        .filter(it -> it.phase() != Absence.Phase.WAITING)
        .isPresent()) {
      return Optional.of("node " + host + " is recorded as absent");
    }
    ClusterView durableView =
        host.isRunning() ? host.getNode().getTopology().getDurableView() : null;
    if (durableView == null || durableView.getEpoch() != view.getEpoch()) {
      return Optional.of("node " + host + " lacks the view with epoch=" + view.getEpoch());
    }
    if (host.getNode().getRepair().getStatus().notCaughtUpPartitionCount() > 0) {
      return Optional.of("node " + host + " has not caught up");
    }
    return Optional.empty();
  }

  private static Optional<String> findHint(
      SimulatedHost host, ClusterView view, Predicate<Key> isSelected) {
    return host.getStore().getPartitionsWithData().stream()
        .filter(index -> !view.getPlacement(index).isOwner(host.getId()))
        .flatMap(index -> host.getStore().getStates(index).keySet().stream())
        .filter(isSelected)
        .findFirst()
        .map(key -> "node " + host + " holds a hint for key " + key);
  }

  private static Optional<String> checkPartition(
      SimulatedCluster cluster, Placement placement, Predicate<Key> isSelected) {
    if (placement.transfer() != null) {
      return Optional.of("unfinished transfer in " + placement);
    }
    int partitionIndex = placement.partitionIndex();
    Set<Key> keys = new TreeSet<>();
    for (NodeId replica : placement.replicas()) {
      cluster.getHost(replica).getStore().getStates(partitionIndex).keySet().stream()
          .filter(isSelected)
          .forEach(keys::add);
    }
    long nowMs = cluster.getSimulator().getWallClockMillis();
    ReadTime time = getReadTime(cluster.getHost(placement.replicas().get(0)));
    long watermarkMs =
        placement.replicas().stream()
            .mapToLong(
                replica -> cluster.getHost(replica).getStore().getWatermarkMs(partitionIndex))
            .max()
            .orElseThrow();
    for (Key key : keys) {
      List<List<Version>> copies =
          placement.replicas().stream()
              .map(replica -> cluster.getHost(replica).getStore().getState(partitionIndex, key))
              .map(state -> listUnexpiredPuts(state.dropPassedVersions(watermarkMs), nowMs, time))
              .toList();
      if (!copies.stream().allMatch(copies.get(0)::equals)) {
        return Optional.of("key " + key + " differs on " + placement.replicas() + ": " + copies);
      }
      List<List<EntryTimes>> entries =
          placement.replicas().stream()
              .map(replica -> cluster.getHost(replica).getStore().getState(partitionIndex, key))
              .map(state -> listUnendedEntries(state, time.stampMs()))
              .toList();
      if (!entries.stream().allMatch(entries.get(0)::equals)) {
        return Optional.of(
            "the entries of key " + key + " differ on " + placement.replicas() + ": " + entries);
      }
    }
    return Optional.empty();
  }

  /** Returns the dots and times that decide the answer to a new write. */
  private static List<EntryTimes> listUnendedEntries(KeyState state, long stampMs) {
    return state.vector().getCoverages().stream()
        .flatMap(
            it ->
                it instanceof WriterCoverage writer ? writer.getEntries().stream() : Stream.empty())
        .filter(it -> it.localBoundMs() >= stampMs && it.coverBoundMs() >= stampMs)
        .map(it -> new EntryTimes(it.dot(), it.coverBoundMs(), it.removedUntilMs()))
        .toList();
  }

  /** Includes a value that was written under fast or slow clocks. */
  private static List<Version> listUnexpiredPuts(KeyState state, long nowMs, ReadTime time) {
    return state.versions().stream()
        .filter(
            it ->
                it.kind() != Version.Kind.TOMBSTONE
                    && (it.expiresAtMs() > nowMs || time.isLive(it)))
        .toList();
  }

  /** Replicas collect tombstones and expired versions at different times, so those may differ. */
  public static List<Version> getLiveVersions(SimulatedHost host, KeyState state) {
    return state.versions().stream().filter(getReadTime(host)::isLive).toList();
  }

  private static ReadTime getReadTime(SimulatedHost host) {
    return host.getNode().getContext().stamps().getReadTime();
  }
}
