package dev.weir.core.cluster.absence;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.InSyncChange;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.ViewEditor;
import dev.weir.core.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Excludes, on the metadata leader, a member that fails its polls from the in-sync replica sets. A
 * wrong decision costs only the member's vote, until it asks for its readmission. See
 * journal/in-sync-replicas.md.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ExclusionPlanner implements MemberPoll {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExclusionPlanner.class);

  /** Longer than the restart of a process, which therefore changes no view. */
  private static final long EXCLUSION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final MemberPoll poll;
  private final Map<NodeId, Long> firstFailureTimesNanos = new TreeMap<>();
  private long lastPollNanos;

  public ExclusionPlanner(EventLoop loop, MemberPoll poll) {
    this.loop = loop;
    this.poll = poll;
  }

  @Override
  public CompletableFuture<Result> pollMembers(ClusterView view) {
    return poll.pollMembers(view).thenApply(this::recordPoll);
  }

  private Result recordPoll(Result result) {
    lastPollNanos = loop.getNanos();
    Set<NodeId> failedNodes = new HashSet<>(result.failedNodes());
    result
        .reports()
        .forEach(
            (node, report) -> {
              if (!report.working()) {
                failedNodes.add(node);
              }
            });
    firstFailureTimesNanos.keySet().retainAll(failedNodes);
    failedNodes.forEach(node -> firstFailureTimesNanos.putIfAbsent(node, lastPollNanos));
    return result;
  }

  /** Returns whether {@code node} has failed its polls for long enough to be excluded. */
  public boolean isFailing(NodeId node) {
    return lastPollNanos - firstFailureTimesNanos.getOrDefault(node, lastPollNanos)
        >= EXCLUSION_DELAY_NANOS;
  }

  /**
   * A complete exclusion tells operators that another replica may reboot. That replica must then
   * commit a claim, so an exclusion completes only if {@code hasSpareVoter}.
   */
  public void applyChanges(
      ViewEditor editor, NodeId replica, List<InSyncChange> changes, boolean hasSpareVoter) {
    firstFailureTimesNanos.remove(replica);
    changes.stream()
        .filter(change -> hasSpareVoter || change.kind() != InSyncChange.Kind.REPORT_SYNC)
        .forEach(change -> change.applyTo(editor, replica));
  }

  public void planExclusions(ViewEditor editor) {
    MemberList members = editor.getMemberList();
    // One dead and one rebooted voter of three could not commit a claim.
    if (members.getSortedUnbannedIds().size() <= Placement.REPLICA_COUNT) {
      return;
    }
    firstFailureTimesNanos.keySet().stream()
        .filter(this::isFailing)
        .forEach(node -> excludeMember(editor, node));
  }

  /** An exclusion could not complete without both other replicas. */
  private void excludeMember(ViewEditor editor, NodeId node) {
    int partitionCount = 0;
    for (int partitionIndex : editor.getBase().getOwnedPartitions(node)) {
      Placement placement = editor.getPlacement(partitionIndex);
      if (placement.isReplica(node)
          && placement.inSync().excluded() == null
          && !placement.isFenced()
          && placement.replicas().stream().noneMatch(editor.getMemberList()::isBanned)
          && placement.replicas().stream().filter(firstFailureTimesNanos::containsKey).count()
              == 1) {
        editor.setInSyncState(partitionIndex, placement.inSync().withExcluded(node));
        partitionCount++;
      }
    }
    if (partitionCount > 0) {
      LOGGER.info("excluding node {} from the quorums of {} partitions", node, partitionCount);
    }
  }
}
