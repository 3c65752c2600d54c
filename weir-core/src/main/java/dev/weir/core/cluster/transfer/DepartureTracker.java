package dev.weir.core.cluster.transfer;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.ViewEditor;
import dev.weir.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes departing members on the metadata leader: a lost one when no placement names it, a
 * leaving one when, in addition, it has handed off all its data.
 *
 * <p>Invariant: a member is banned only after it has reported itself empty in a view in which it
 * takes no hints. One that counts as a third host stays {@link MemberState#LEAVING} until it is
 * empty, so only that check remains once it stops counting.
 */
public final class DepartureTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(DepartureTracker.class);

  /**
   * Longer than a write's deadline, so that no write routed by an older view is still on its way.
   */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;

  /**
   * {@code sinceEpoch} is the first one seen in which no placement names the member in {@code
   * state}.
   */
  private record Departure(MemberState state, long sinceEpoch) {}

  private final Map<NodeId, Departure> departures = new TreeMap<>();

  private final Map<NodeId, Long> emptySinceNanos = new HashMap<>();
  private final Map<NodeId, MemberState> finishedStates = new TreeMap<>();

  public DepartureTracker(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the nodes whose reports {@link #recordReports} needs. */
  public Set<NodeId> listWatchedNodes(ClusterView view) {
    Set<NodeId> unnamed = findUnnamedMembers(view);
    departures.keySet().retainAll(unnamed);
    emptySinceNanos.keySet().retainAll(unnamed);
    for (NodeId node : unnamed) {
      MemberState state = Objects.requireNonNull(view.getMember(node)).state();
      Departure departure = departures.get(node);
      if (departure == null || departure.state() != state) {
        departures.put(node, new Departure(state, view.getEpoch()));
        emptySinceNanos.remove(node);
      }
    }
    return unnamed;
  }

  private static Set<NodeId> findUnnamedMembers(ClusterView view) {
    Set<NodeId> unnamed =
        view.getMembers().stream()
            .filter(member -> member.state().isRemoved())
            .map(Member::id)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    view.getControl().voters().forEach(voter -> unnamed.remove(voter.node()));
    for (int index = 0; index < view.getPartitionCount() && !unnamed.isEmpty(); index++) {
      Placement placement = view.getPlacement(index);
      placement.replicas().forEach(unnamed::remove);
      placement.getNextReplicas().forEach(unnamed::remove);
      placement.fallbacks().forEach(unnamed::remove);
    }
    unnamed.removeIf(node -> view.isBanned(node) && needsHostForRelease(view, node));
    return unnamed;
  }

  /** Only the member list shows that a release may omit {@code node} with the rest of its host. */
  private static boolean needsHostForRelease(ClusterView view, NodeId node) {
    return view.getHolders().findRelatedNodes(node).stream()
        .anyMatch(other -> !view.isBanned(other) && view.getHolders().areOnOneHost(node, other));
  }

  public void recordReports(ClusterView view, Map<NodeId, TransferReport> reports) {
    long now = loop.getNanos();
    departures.forEach(
        (node, departure) -> {
          TransferReport report = reports.get(node);
          if (report == null
              || report.holdsData()
              || report.durableEpoch() < departure.sinceEpoch()) {
            emptySinceNanos.remove(node);
          } else {
            emptySinceNanos.putIfAbsent(node, now);
          }
          Long emptyNanos = emptySinceNanos.get(node);
          if (view.isBanned(node)
              || (emptyNanos != null
                  && (departure.state() == MemberState.LEAVING
                      || now - emptyNanos >= QUIET_NANOS))) {
            finishedStates.put(node, departure.state());
          }
        });
  }

  /** Adds the next step of each departure to {@code editor}. */
  public void advanceDepartures(ViewEditor editor) {
    if (finishedStates.isEmpty()) {
      return;
    }
    // A node may have been added again since its report.
    finishedStates.keySet().retainAll(findUnnamedMembers(editor.buildView()));
    finishedStates.forEach(
        (node, state) -> {
          MemberList members = editor.getMemberList();
          Member member = Objects.requireNonNull(members.getMember(node));
          if (member.state() != state) {
            return;
          }
          if (state == MemberState.LEAVING) {
            editor.setMemberList(
                members.withMember(new Member(member.descriptor(), MemberState.DRAINING)));
          } else {
            LOGGER.info("node {} has left the cluster and is banned", node);
            editor.setMemberList(members.withoutMember(node));
          }
        });
    finishedStates.clear();
  }
}
