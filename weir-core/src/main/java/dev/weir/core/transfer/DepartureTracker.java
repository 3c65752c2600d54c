package dev.weir.core.transfer;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.ViewEditor;
import dev.weir.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes departing members on the metadata leader: a lost one when no placement names it, a
 * leaving one when, in addition, it has handed off all its data.
 */
public final class DepartureTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(DepartureTracker.class);

  /**
   * Longer than a write's deadline, so that no write routed by an older view is still on its way.
   */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;

  /** For each departing member that no placement names, the first epoch seen to show that. */
  private final Map<NodeId, Long> unnamedSinceEpoch = new TreeMap<>();

  private final Map<NodeId, Long> emptySinceNanos = new HashMap<>();
  private final Set<NodeId> drainedNodes = new TreeSet<>();

  public DepartureTracker(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the nodes whose reports {@link #recordReports} needs. */
  public Set<NodeId> listWatchedNodes(ClusterView view) {
    Set<NodeId> unnamed = findUnnamedMembers(view);
    unnamedSinceEpoch.keySet().retainAll(unnamed);
    emptySinceNanos.keySet().retainAll(unnamed);
    unnamed.forEach(node -> unnamedSinceEpoch.putIfAbsent(node, view.getEpoch()));
    return unnamed;
  }

  private static Set<NodeId> findUnnamedMembers(ClusterView view) {
    Set<NodeId> unnamed =
        view.getMembers().stream()
            .filter(member -> member.state() != MemberState.ACTIVE)
            .map(Member::id)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    view.getControl().voters().forEach(voter -> unnamed.remove(voter.node()));
    for (int index = 0; index < view.getPartitionCount() && !unnamed.isEmpty(); index++) {
      Placement placement = view.getPlacement(index);
      placement.replicas().forEach(unnamed::remove);
      placement.getNextReplicas().forEach(unnamed::remove);
      placement.fallbacks().forEach(unnamed::remove);
    }
    return unnamed;
  }

  public void recordReports(ClusterView view, Map<NodeId, TransferReport> reports) {
    long now = loop.getNanos();
    unnamedSinceEpoch.forEach(
        (node, epoch) -> {
          TransferReport report = reports.get(node);
          if (report == null || report.holdsData() || report.durableEpoch() < epoch) {
            emptySinceNanos.remove(node);
          } else {
            emptySinceNanos.putIfAbsent(node, now);
          }
          if (view.isBanned(node) || now - emptySinceNanos.getOrDefault(node, now) >= QUIET_NANOS) {
            drainedNodes.add(node);
          }
        });
  }

  /** Adds the finished departures to {@code editor}. */
  public void deleteDepartedMembers(ViewEditor editor) {
    if (drainedNodes.isEmpty()) {
      return;
    }
    // A node may have been added again since its report.
    drainedNodes.retainAll(findUnnamedMembers(editor.buildView()));
    for (NodeId node : drainedNodes) {
      LOGGER.info("node {} has left the cluster and is banned", node);
      editor.setMemberList(editor.getMemberList().withoutMember(node));
    }
    drainedNodes.clear();
  }
}
