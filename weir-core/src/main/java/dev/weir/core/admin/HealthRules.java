package dev.weir.core.admin;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.admin.ClusterStatus.NodeRow;
import dev.weir.core.admin.ClusterStatus.NodeState;
import dev.weir.core.cluster.dataloss.DataLossSummary;
import dev.weir.core.cluster.health.DiskCondition;
import dev.weir.core.cluster.membership.QuorumStatus;
import dev.weir.core.cluster.transfer.TransferStatus;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.replication.hint.HandoffStatus;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.HostMap;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.ZoneRedundancy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Derives node states and health checks from the nodes' reports. One instance per evaluation. */
final class HealthRules {
  static final long STALLED_TRANSFER_IDLE_MS = 5_000;
  static final long FAILING_HANDOFF_AGE_MS = 3_000;
  static final long MIN_FREE_DISK_BYTES = 1L << 30;

  private final ClusterView view;
  private final Map<NodeId, NodeReport> reports;
  private final Map<NodeId, Integer> partitionCounts = new HashMap<>();
  private final Map<String, Integer> coolingPeerCounts = new HashMap<>();
  private final Map<NodeId, HandoffStatus.Failure> oldestHandoffFailures = new HashMap<>();
  private final Set<NodeId> failedNodes;

  /** The nodes that share a partition with each member that has no report. */
  private final Map<NodeId, Set<NodeId>> witnesses = new HashMap<>();

  private final Set<NodeId> unknownNodes = new TreeSet<>();
  private final List<HealthCheck> checks = new ArrayList<>();

  /** {@code failedNodes} have no report because a call to them failed. */
  HealthRules(ClusterView view, Map<NodeId, NodeReport> reports, Set<NodeId> failedNodes) {
    this.view = view;
    this.reports = reports;
    this.failedNodes = failedNodes;
    for (Placement placement : view.getPlacements()) {
      for (NodeId replica : placement.replicas()) {
        partitionCounts.merge(replica, 1, Integer::sum);
        if (!reports.containsKey(replica)) {
          witnesses.computeIfAbsent(replica, node -> new HashSet<>()).addAll(placement.replicas());
        }
      }
    }
    for (NodeReport report : reports.values()) {
      report.cooledPeers().forEach(peer -> coolingPeerCounts.merge(peer, 1, Integer::sum));
      for (HandoffStatus.Failure failure : report.handoffFailures()) {
        oldestHandoffFailures.merge(
            failure.node(),
            failure,
            BinaryOperator.maxBy(Comparator.comparingLong(HandoffStatus.Failure::ageMs)));
      }
    }
  }

  static ClusterStatus describeUnjoined(
      NodeDescriptor self, NodeReport report, List<String> unjoinedNodes) {
    String cause = report.problem() != null ? report.problem() : "it has no ring yet";
    HealthCheck check =
        new HealthCheck(
            HealthCode.NOT_JOINED,
            ("%s is not in a cluster: %s. Next: `weir cluster init` forms a new cluster; to join"
                    + " one, start the node with --seeds and run `weir node add %s`")
                .formatted(self.id(), cause, self.id()));
    NodeRow row =
        createRow(self, new HostMap(List.of(self)).getHostId(self), NodeState.UNJOINED, 0, report);
    return new ClusterStatus(
        formatAddress(self),
        0,
        0,
        0,
        List.of(check),
        null,
        List.of(row),
        unjoinedNodes,
        List.of(),
        0,
        /* rebalancing= */ false,
        List.of(),
        List.of(),
        List.of(),
        null,
        null);
  }

  /** {@code startMillis} is a wall time that precedes all reports. */
  ClusterStatus evaluateStatus(
      NodeDescriptor self,
      long startMillis,
      List<TransferStatus> transfers,
      QuorumStatus quorum,
      List<String> unjoinedNodes,
      long stampMs) {
    List<NodeRow> rows = view.getMembers().stream().map(this::evaluateMember).toList();
    boolean hasImpairedNode =
        !unknownNodes.isEmpty()
            || checks.stream()
                .anyMatch(
                    check ->
                        check.code() != HealthCode.CLOCK_SKEW
                            && check.code() != HealthCode.NODE_ABSENT);
    checkPartitions();
    checkTransfers(transfers);
    checkWatermarks();
    checkZones();
    rows.forEach(this::checkHandoff);
    reports.values().forEach(report -> checks.addAll(CredentialChecks.listFailedChecks(report)));
    checks.addAll(RequestChecks.listFailedChecks(reports.values()));

    var copyChecks = new CopyChecks(reports.values());
    checks.addAll(copyChecks.listFailedChecks(view, hasImpairedNode));
    var dataLoss =
        DataLossSummary.mergeRecords(
            reports.values().stream().flatMap(it -> it.dataLosses().stream()));
    if (!dataLoss.losses().isEmpty()) {
      checks.add(new HealthCheck(HealthCode.DATA_LOSS, dataLoss.describeLosses()));
    }
    checkPossibleLosses();
    if (!unknownNodes.isEmpty()) {
      addCheck(
          HealthCode.NODE_UNKNOWN,
          "no report arrived from %s; they may be running. Next: `weir status --host` with one of"
              + " them; if it answers, check the network and the CPU load",
          DataLossSummary.formatList(unknownNodes));
    }
    if (!quorum.available() && !quorum.electing()) {
      addCheck(
          HealthCode.METADATA_QUORUM_LOST,
          "the metadata log has no quorum, so the ring cannot change; reads and writes continue."
              + " Voters: %s. Next: start the unreachable voters",
          quorum.voters().stream().map(voter -> voter.name() + " " + voter.role()).toList());
    } else {
      checkVoters(quorum);
    }
    checks.sort(Comparator.comparing(HealthCheck::code));
    return new ClusterStatus(
        formatAddress(self),
        view.getEpoch(),
        view.getPartitionCount(),
        view.countHosts(),
        List.copyOf(checks),
        copyChecks.findReplicationLagMs(view).map(lagMs -> startMillis - lagMs).orElse(null),
        rows,
        unjoinedNodes,
        dataLoss.losses(),
        transfers.size(),
        quorum.pendingMoveCount() != 0
            || !transfers.isEmpty()
            || view.getMembers().stream().anyMatch(it -> it.state().isRemoved()),
        TaskStatus.listTasks(reports.values(), quorum),
        AbsenceStatus.listAbsences(view, stampMs),
        view.getControl().absence().actions(),
        quorum,
        UpgradeStatus.of(view, reports));
  }

  private NodeRow evaluateMember(Member member) {
    NodeReport report = reports.get(member.id());
    int partitionCount = partitionCounts.getOrDefault(member.id(), 0);
    NodeState state;
    if (member.state() == MemberState.LOST) {
      state = NodeState.LOST;
    } else if (report == null && member.state() == MemberState.ABSENT && partitionCount == 0) {
      state = NodeState.ABSENT;
      addCheck(
          HealthCode.NODE_ABSENT,
          "%1$s (%2$s) does not answer, and its copies have been restored on other nodes. Next:"
              + " start it again, %3$s",
          member.id(),
          formatAddress(member.descriptor()),
          describeForcedRemoval(member.id(), "it will not return"));
    } else if (report == null && !isDown(member.id())) {
      state = NodeState.UNKNOWN;
      unknownNodes.add(member.id());
    } else if (report == null && !view.getControl().protocol().isCurrent()) {
      state = NodeState.DOWN;
      addCheck(
          HealthCode.NODE_DOWN,
          "%s (%s) runs the previous release or is down. Next: start this release on it",
          member.id(),
          formatAddress(member.descriptor()));
    } else if (report == null) {
      state = NodeState.DOWN;
      addCheck(
          HealthCode.NODE_DOWN,
          "%1$s (%2$s) does not answer; it holds copies of %3$d partitions%4$s. Next: start it again,"
              + " %5$s",
          member.id(),
          formatAddress(member.descriptor()),
          partitionCount,
          AbsenceStatus.describeRestoration(view, member.id()),
          describeForcedRemoval(member.id(), "its disk is destroyed"));
    } else {
      state = checkReport(member, report);
      if (state == NodeState.HEALTHY && view.getMemberList().isLeaving(member.id())) {
        state = NodeState.LEAVING;
      } else if (state == NodeState.HEALTHY && member.state() == MemberState.ABSENT) {
        state = NodeState.JOINING;
        addCheck(
            HealthCode.CATCHING_UP,
            "%s has returned after its absence, and is not readmitted yet. Next: wait a few seconds;"
                + " if a full disk caused the absence, give it a quarter more space, or restart"
                + " the node once its data fits",
            member.id());
      } else if (state == NodeState.HEALTHY && isJoining(member.id(), partitionCount)) {
        state = NodeState.JOINING;
      } else if (state == NodeState.HEALTHY && isFinishingRecovery(report)) {
        state = NodeState.CATCHING_UP;
      }
    }
    return createRow(member.descriptor(), view.getHostId(member), state, partitionCount, report);
  }

  private String describeForcedRemoval(NodeId node, String condition) {
    long otherCount =
        view.getMemberList().getMembers(MemberState.ACTIVE).stream()
            .filter(it -> !it.id().equals(node))
            .count();
    String command =
        (otherCount < Placement.REPLICA_COUNT
                ? "start a new node and run `weir node replace %s --with NEW_NAME"
                : "`weir node remove %s --force")
            .formatted(node);
    return view.getControl().absence().findAbsence(node).filter(Absence::unconfirmed).isPresent()
        ? "because it may hold the last copy of a write; only if its disk is destroyed, "
            + command
            + " --accept-data-loss`"
        : "or if " + condition + ", " + command + "`";
  }

  /** A missing report may be a relay's fault, so the peers' heartbeats decide if any reported. */
  private boolean isDown(NodeId node) {
    List<NodeReport> peerReports =
        witnesses.getOrDefault(node, Set.of()).stream()
            .map(reports::get)
            .filter(Objects::nonNull)
            .toList();
    long unreachableCount =
        peerReports.stream().filter(report -> report.unreachablePeers().contains(node)).count();
    return peerReports.isEmpty()
        ? failedNodes.contains(node)
        : 2 * unreachableCount > peerReports.size();
  }

  /**
   * A recovery ends when all members are confirmed, unless an absent member or a transfer delays
   * that. So a script that waits for healthy nodes can then remove a destroyed one.
   */
  private boolean isFinishingRecovery(NodeReport report) {
    return report.copies().unconfirmedNodeCount() > 0
        && view.getTransferringPlacements().isEmpty()
        && reports.size() == view.getMembers().size();
  }

  private boolean isJoining(NodeId node, int partitionCount) {
    return partitionCount == 0
        && view.getTransferringPlacements().stream()
            .anyMatch(placement -> placement.isTransferTarget(node));
  }

  /** Later conditions are more important, and replace the state of earlier ones. */
  private NodeState checkReport(Member member, NodeReport report) {
    NodeState state = NodeState.HEALTHY;
    if (report.clockOffsetMs() != 0) {
      addCheck(
          HealthCode.CLOCK_SKEW,
          "the clock of %s is %d ms from its peers', so it uses theirs. Next: check NTP on %s",
          report.name(),
          report.clockOffsetMs(),
          member.descriptor().host());
    }
    // The store's reserve grows with its index, so it can be full above MIN_FREE_DISK_BYTES.
    if (report.store().hasFullDisk()
        || report.store().diskLow()
        || report.store().freeDiskBytes() < MIN_FREE_DISK_BYTES) {
      addCheck(
          HealthCode.DISK_FULL,
          "%s has %d MiB of disk space left. Next: free some, or `weir node add NAME`",
          report.name(),
          report.store().freeDiskBytes() >> 20);
    }
    if (report.keyError() != null) {
      addCheck(
          HealthCode.KEY_ERROR,
          "%s %s because of a bug, and left that key unchanged. Next: report the exception in its log",
          report.name(),
          report.keyError());
    }
    if (report.store().recentReadError() != null) {
      addCheck(
          HealthCode.DISK_ERROR,
          "%s %s. Next: check the device, and replace the node if the errors continue",
          report.name(),
          report.store().recentReadError());
    } else if (report.store().fault() != null && report.store().error() == null) {
      addCheck(
          HealthCode.DISK_ERROR,
          "%s %s. Next: check the device and the node's log; repair replaces damaged values",
          report.name(),
          report.store().fault());
    }
    if (report.repair().notCaughtUpPartitionCount() > 0) {
      state = NodeState.CATCHING_UP;
      addCheck(
          HealthCode.CATCHING_UP,
          "%s accepts writes, and serves reads of %d partitions only after it has synced them."
              + " Next: `weir repair status` shows the progress",
          report.name(),
          report.repair().notCaughtUpPartitionCount());
    }
    if (report.epoch() != 0 && !report.stampClockStarted()) {
      state = NodeState.FAILING;
      addCheck(
          HealthCode.CLOCK_NOT_STARTED,
          "%s cannot stamp writes, because no peer has confirmed its time. Next: check the peer"
              + " port and NTP on %s",
          report.name(),
          member.descriptor().host());
    }
    if (report.store().error() == null) {
      if (checkSpeed(member, report)) {
        state = NodeState.SLOW;
      }
    } else if (report.store().hasFullDisk()) {
      state = NodeState.FAILING;
    } else {
      state = NodeState.FAILING;
      addCheck(
          HealthCode.DISK_ERROR,
          "%s cannot write: %s. Next: repair the disk and restart the node, or %s",
          report.name(),
          report.store().error(),
          describeRemoval(member));
    }
    if (DiskCondition.of(report.store()) == DiskCondition.UNRELIABLE) {
      state = NodeState.FAILING;
    }
    if (report.epoch() == 0) {
      state = NodeState.UNJOINED;
      addCheck(
          HealthCode.NOT_JOINED,
          "%s is a member, but has no ring: %s. Next: check its --seeds and its log",
          report.name(),
          report.problem() != null ? report.problem() : "no peer has sent it one yet");
    } else if (report.problem() != null) {
      state = NodeState.UNJOINED;
      addCheck(HealthCode.NOT_JOINED, "%s", report.problem());
    }
    return state;
  }

  /** A member leaves only when it has deleted its data, which a failed disk prevents. */
  private String describeRemoval(Member member) {
    boolean hasHandedOver =
        view.getMemberList().isLeaving(member.id()) && !partitionCounts.containsKey(member.id());
    return (hasHandedOver
            ? "finish its removal with `weir node remove %s --force`"
            : "start a new node and run `weir node replace %s --with NEW_NAME`")
        .formatted(member.id());
  }

  /** Returns whether the node is slow. */
  private boolean checkSpeed(Member member, NodeReport report) {
    int coolingCount = coolingPeerCounts.getOrDefault(report.name(), 0);
    if (report.diskSlow() || DiskCondition.of(report.store()) == DiskCondition.STALLED) {
      addCheck(
          HealthCode.DISK_SLOW,
          "the disk of %1$s is slow (oldest pending sync: %2$d ms); %3$d nodes write around it."
              + " Next: check the disk on %4$s; if it stays slow, %5$s",
          report.name(),
          report.store().oldestPendingSyncMs(),
          coolingCount,
          member.descriptor().host(),
          describeRemoval(member));
      return true;
    }
    // One peer's opinion may be that peer's own problem.
    if (coolingCount > 0 && 2 * coolingCount > view.getPeers(member.id()).size()) {
      addCheck(
          HealthCode.NODE_SLOW,
          "%s answers writes late; %d nodes write around it and probe it until it recovers."
              + " Next: check the CPU, disk and network on %s",
          report.name(),
          coolingCount,
          member.descriptor().host());
      return true;
    }
    return false;
  }

  /** Stopping another voter while one recovers can cost the quorum. */
  private void checkVoters(QuorumStatus quorum) {
    for (QuorumStatus.VoterStatus voter : quorum.voters()) {
      var node = new NodeId(voter.name());
      NodeReport report = reports.get(node);
      if (voter.role().equals("recovering")
          && view.getMemberList().hasState(node, MemberState.ACTIVE)
          && report != null
          && report.repair().notCaughtUpPartitionCount() == 0) {
        addCheck(
            HealthCode.CATCHING_UP,
            "%s votes in the metadata log only after it has copied that from the other voters."
                + " Next: start any voter that is down",
            node);
      }
    }
  }

  private void checkPossibleLosses() {
    List<DataLoss> losses =
        reports.values().stream().flatMap(it -> it.possibleLosses().stream()).toList();
    if (!losses.isEmpty()) {
      addCheck(
          HealthCode.POSSIBLE_DATA_LOSS,
          "%s served from a rolled-back directory or beside a clone, and found out only afterwards. Writes are lost if a second node lost its data in that time. Next: if one did, restore or rewrite their keys; then `weir repair acknowledge-loss`",
          DataLossSummary.formatList(DataLoss.listNodes(losses)));
    }
  }

  private void checkWatermarks() {
    List<NodeReport> stalled =
        reports.values().stream().filter(NodeReport::watermarkStalled).toList();
    stalled.stream()
        .mapToLong(report -> report.repair().watermarkLagMillis())
        .max()
        .ifPresent(
            lagMs ->
                addCheck(
                    HealthCode.WATERMARK_STALLED,
                    "the watermark on %s is up to %d minutes old, so keys that are in use keep their old metadata."
                        + " Next: start or remove every member that is down, let the hints drain, and resolve any DATA_LOSS",
                    DataLossSummary.formatList(stalled.stream().map(NodeReport::name).toList()),
                    TimeUnit.MILLISECONDS.toMinutes(lagMs)));
  }

  private void checkPartitions() {
    long count =
        view.getPlacements().stream()
            .filter(each -> each.replicas().stream().filter(this::mayBeReachable).count() < 2)
            .count();
    if (count > 0) {
      addCheck(
          HealthCode.PARTITIONS_UNAVAILABLE,
          "%d of %d partitions have fewer than 2 reachable replicas: their reads need STALE, and"
              + " their writes need fallbacks. Next: start the nodes that are down",
          count,
          view.getPartitionCount());
    }
  }

  /** With fewer than three zones, no placement survives the loss of each. */
  private void checkZones() {
    Map<String, Integer> nodeCounts = ZoneRedundancy.countNodesByZone(view.getMemberList());
    long exposedCount =
        ZoneRedundancy.countExposedPartitions(view.getMemberList(), view.getPlacements());
    if (nodeCounts.size() >= Placement.REPLICA_COUNT && exposedCount > 0) {
      addCheck(
          HealthCode.ZONE_REDUNDANCY_LOST,
          "%d of %d partitions have two replicas in one zone, and would lose their quorum with it. The"
              + " zones have these numbers of nodes: %s. Next: let any rebalance finish, and add nodes to the small zones",
          exposedCount,
          view.getPartitionCount(),
          nodeCounts);
    }
  }

  private boolean mayBeReachable(NodeId node) {
    return reports.containsKey(node) || unknownNodes.contains(node);
  }

  /** Offers to a node that is down or has a bad disk fail, and its own check names the cause. */
  private void checkHandoff(NodeRow target) {
    HandoffStatus.Failure failure = oldestHandoffFailures.get(new NodeId(target.name()));
    NodeReport report = target.report();
    if (failure != null
        && failure.ageMs() >= FAILING_HANDOFF_AGE_MS
        && report != null
        && !report.diskSlow()
        && target.state() != NodeState.FAILING) {
      addCheck(
          HealthCode.HANDOFF_FAILING,
          "the delivery of hints to %1$s has been failing for %2$d s, last with: %3$s. The hints"
              + " are kept and offered again. Next: check the network and the disk of %1$s",
          target.name(),
          failure.ageMs() / 1000,
          failure.lastError());
    }
  }

  private void checkTransfers(List<TransferStatus> transfers) {
    for (TransferStatus transfer : transfers) {
      if (transfer.idleMs() >= STALLED_TRANSFER_IDLE_MS) {
        addCheck(
            HealthCode.TRANSFER_STALLED,
            "transfer %1$d of partition %2$d from %3$s to %4$s has made no progress for %5$d s%6$s;"
                + " writes continue. Next: `weir transfer abort %1$d`, or if %3$s is the cause,"
                + " `weir transfer force %1$d`",
            transfer.id(),
            transfer.partition(),
            transfer.source(),
            transfer.target(),
            transfer.idleMs() / 1000,
            transfer.hung() ? " (injected fault)" : "");
      }
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
  private void addCheck(HealthCode code, String format, @Nullable Object... arguments) {
    checks.add(new HealthCheck(code, format.formatted(arguments)));
  }

  private static NodeRow createRow(
      NodeDescriptor node,
      String hostId,
      NodeState state,
      int partitionCount,
      @Nullable NodeReport report) {
    return new NodeRow(
        node.id().name(),
        state,
        formatAddress(node),
        hostId,
        node.zone(),
        report == null ? null : report.version(),
        partitionCount,
        report);
  }

  private static String formatAddress(NodeDescriptor node) {
    return node.host() + ":" + node.clientPort();
  }
}
