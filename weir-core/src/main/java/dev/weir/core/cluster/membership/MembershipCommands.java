package dev.weir.core.cluster.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.INVALID;
import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;

import dev.weir.core.cluster.transfer.PlacementGoal;
import dev.weir.core.cluster.transfer.TransferMonitor;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.RingOrder;
import dev.weir.core.ring.ViewEditor;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks and applies the commands that change the member list, on the metadata leader. */
final class MembershipCommands {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipCommands.class);

  private final EventLoop loop;
  private final MetadataLeader leader;
  private final TransferMonitor monitor;
  private final DataLossCheck lossCheck;

  MembershipCommands(
      EventLoop loop, MetadataLeader leader, TransferMonitor monitor, DataLossCheck lossCheck) {
    this.loop = loop;
    this.leader = leader;
    this.monitor = monitor;
    this.lossCheck = lossCheck;
  }

  /** Adding a leaving member cancels its removal. */
  CompletableFuture<OperationResult> addNodes(MetadataCommand.AddNodes command) {
    ClusterView view = leader.getView();
    command.nodes().forEach(node -> checkNotBanned(view, node.id()));
    List<NodeDescriptor> added =
        command.nodes().stream()
            .filter(node -> !view.getMemberList().hasState(node.id(), MemberState.ACTIVE))
            .filter(node -> !view.getMemberList().hasState(node.id(), MemberState.ABSENT))
            .distinct()
            .toList();
    if (added.isEmpty()) {
      return confirmUnchanged(formatNames(command.nodes()) + ": already in the cluster");
    }
    List<NodeDescriptor> unknown =
        added.stream().filter(node -> view.getMember(node.id()) == null).toList();
    var memberList = new MemberList(RingOrder.insertNodes(view, unknown), view.getBannedIds());
    for (NodeDescriptor node : added) {
      if (!unknown.contains(node)) {
        memberList = memberList.withMember(new Member(node, MemberState.ACTIVE));
      }
    }
    return changeMemberList(view, memberList, "add " + formatNames(added), command.dryRun());
  }

  CompletableFuture<OperationResult> removeNode(MetadataCommand.RemoveNode command) {
    ClusterView view = leader.getView();
    NodeId node = command.node();
    if (view.isBanned(node) || (!command.force() && view.getMemberList().isLeaving(node))) {
      return confirmUnchanged(
          "node " + node + (view.isBanned(node) ? " is removed" : " is leaving") + " already");
    }
    return removeNodes(
        List.of(node), node.name(), command.force(), command.acceptDataLoss(), command.dryRun());
  }

  /** All nodes leave in one update, so that none hands its data to another of the host. */
  CompletableFuture<OperationResult> removeHost(MetadataCommand.RemoveHost command) {
    ClusterView view = leader.getView();
    String subject = "host " + command.hostId();
    List<NodeId> nodes =
        Hosts.requireMemberIds(view, command.hostId()).stream()
            .filter(node -> !view.isBanned(node))
            .filter(node -> command.force() || !view.getMemberList().isLeaving(node))
            .toList();
    if (nodes.isEmpty()) {
      return confirmUnchanged(subject + " is leaving already");
    }
    long remainingHostCount =
        view.getMemberList().getMembers(MemberState.ACTIVE).stream()
            .map(view::getHostId)
            .filter(hostId -> !hostId.equals(command.hostId()))
            .distinct()
            .count();
    if (remainingHostCount < Placement.REPLICA_COUNT) {
      throw new ClusterOperationException(
          REFUSED, "without " + subject + " fewer than 3 hosts would remain; add a host first");
    }
    return removeNodes(nodes, subject, command.force(), command.acceptDataLoss(), command.dryRun());
  }

  private CompletableFuture<OperationResult> removeNodes(
      List<NodeId> nodes, String subject, boolean force, boolean acceptDataLoss, boolean dryRun) {
    ClusterView view = leader.getView();
    MemberList updated = view.getMemberList();
    for (NodeId node : nodes) {
      updated = markDeparting(view, updated, node, force);
    }
    MemberList memberList = updated;
    if (force) {
      checkSurvivors(memberList, view.getPlacements());
    }
    return nodes.stream()
        .map(
            node ->
                force
                    ? checkDataLoss(view, node, acceptDataLoss)
                        .thenApply(note -> " by force" + note)
                    : requireReachable(node).thenApply(unused -> ""))
        .reduce((first, second) -> first.thenCompose(unused -> second))
        .orElseThrow()
        .thenCompose(
            note -> changeMemberList(view, memberList, "remove " + subject + note, dryRun));
  }

  private CompletableFuture<Void> requireReachable(NodeId node) {
    return checkReachable(node)
        .thenAccept(
            reachable -> {
              if (!reachable) {
                throw new ClusterOperationException(
                    REFUSED,
                    "node "
                        + node
                        + " does not answer, so it cannot hand over its data; start it, or use --force if it is destroyed");
              }
            });
  }

  /** The replacement takes the ring position of the node, and so about the same partitions. */
  CompletableFuture<OperationResult> replaceNode(MetadataCommand.ReplaceNode command) {
    ClusterView view = leader.getView();
    NodeId node = command.node();
    NodeId replacement = command.replacement().id();
    if (replacement.equals(node) && view.isBanned(node)) {
      return confirmUnchanged(
          "node "
              + node
              + " is removed already; stop its process once `weir status` no longer lists it");
    }
    checkNotBanned(view, replacement);
    if (replacement.equals(node)) {

      return moveNode(
          command.replacement(),
          command.acceptDataLoss(),
          command.dryRun(),
          editor -> editor.recordReplacement(command.replacement(), command.acceptDataLoss()));
    }
    if (view.getMember(replacement) != null) {
      if (view.isBanned(node) || view.getMemberList().isLeaving(node)) {
        return continueReplacement(view, command);
      }
      throw new ClusterOperationException(
          INVALID, "node " + replacement + " is a member already; use node remove " + node);
    }
    getMember(view, node);
    List<Member> members = new ArrayList<>(view.getMembers());
    members.add(
        view.getMemberList().getIndex(node), new Member(command.replacement(), MemberState.ACTIVE));
    return checkReachable(node)
        .thenCompose(
            reachable -> {
              boolean lost = !reachable || view.isBanned(node);
              MemberList memberList =
                  markDeparting(view, new MemberList(members, view.getBannedIds()), node, lost);
              String action =
                  "replace %s%s by %s"
                      .formatted(
                          node, lost ? " (unreachable, so removed by force)" : "", replacement);
              checkSurvivors(memberList, view.getPlacements());
              return lost && !view.isBanned(node)
                  ? checkDataLoss(view, node, command.acceptDataLoss())
                      .thenCompose(
                          note ->
                              changeMemberList(view, memberList, action + note, command.dryRun()))
                  : changeMemberList(view, memberList, action, command.dryRun());
            });
  }

  /** A leaving node that no longer answers can never report that it has handed over its data. */
  private CompletableFuture<OperationResult> continueReplacement(
      ClusterView view, MetadataCommand.ReplaceNode command) {
    NodeId node = command.node();
    String message = "node " + node + " is replaced already";
    if (view.isBanned(node)) {
      return confirmUnchanged(message);
    }
    var removal =
        new MetadataCommand.RemoveNode(node, true, command.acceptDataLoss(), command.dryRun());
    return checkReachable(node)
        .thenCompose(reachable -> reachable ? confirmUnchanged(message) : removeNode(removal));
  }

  CompletableFuture<OperationResult> updateNode(MetadataCommand.UpdateNode command) {
    return moveNode(command.node(), false, command.dryRun(), editor -> {});
  }

  private CompletableFuture<OperationResult> moveNode(
      NodeDescriptor node, boolean acceptDataLoss, boolean dryRun, Consumer<ViewEditor> extraEdit) {
    ClusterView view = leader.getView();
    checkNotBanned(view, node.id());
    Member member = getMember(view, node.id());
    String address = "%s:%d, zone '%s'".formatted(node.host(), node.clientPort(), node.zone());
    if (member.descriptor().equals(node)) {
      return confirmUnchanged("node " + node.id() + " is at " + address + " already");
    }
    MemberList memberList = view.getMemberList().withMember(new Member(node, member.state()));
    CompletableFuture<List<String>> risks =
        acceptDataLoss || !view.hasAddressConflict(node)
            ? CompletableFuture.completedFuture(List.of())
            : lossCheck.listMoveRisks(view, node);
    return risks
        .thenAccept(found -> refuseRisks(node.id(), found))
        .thenCompose(
            unused ->
                changeMemberList(
                    view,
                    memberList,
                    "move node " + node.id() + " to " + address,
                    dryRun,
                    extraEdit));
  }

  /** Every command that bans a member by force passes here. Returns a note for its message. */
  private CompletableFuture<String> checkDataLoss(
      ClusterView view, NodeId node, boolean acceptDataLoss) {
    if (acceptDataLoss) {
      return CompletableFuture.completedFuture(", accepting data loss");
    }
    return lossCheck
        .listRisks(view, node)
        .thenApply(
            risks -> {
              refuseRisks(node, risks);
              return "";
            });
  }

  static void refuseRisks(NodeId node, List<String> risks) {
    if (!risks.isEmpty()) {
      throw new ClusterOperationException(
          REFUSED,
          ("acknowledged writes could be lost, because node %1$s may hold their last copy: %2$s."
                  + " Bring back every node that still has its disk, and retry. If the disk of %1$s is"
                  + " destroyed, add --accept-data-loss. For a member that has moved with its current directory"
                  + " and no longer runs at its former address, `weir node replace NAME --accept-data-loss` loses nothing")
              .formatted(node, String.join("; ", risks)));
    }
  }

  private static MemberList markDeparting(
      ClusterView view, MemberList memberList, NodeId node, boolean lost) {
    MemberList updated =
        memberList.withMember(
            new Member(
                getMember(view, node).descriptor(), lost ? MemberState.LOST : MemberState.LEAVING));
    if (updated.getMembers(MemberState.ACTIVE).size() < Placement.REPLICA_COUNT) {
      throw new ClusterOperationException(
          REFUSED,
          "without node "
              + node
              + " fewer than 3 nodes would remain; add a node first, or use node replace");
    }
    return updated;
  }

  /**
   * Two banned replicas of one partition may both be alive behind a network partition. They would
   * form a quorum that the survivor cannot fence.
   */
  private static void checkSurvivors(MemberList memberList, List<Placement> placements) {
    if (memberList.getMembers(MemberState.LOST).size() < 2) {
      return;
    }
    placements.forEach(
        placement -> {
          List<NodeId> banned = placement.replicas().stream().filter(memberList::isBanned).toList();
          if (banned.size() > 1) {
            throw new ClusterOperationException(
                REFUSED,
                ("partition %d would lose its replicas %s together; wait for the earlier removal to finish or,"
                        + " if both are destroyed, start one of them with an empty directory")
                    .formatted(placement.partitionIndex(), banned));
          }
        });
  }

  private static Member getMember(ClusterView view, NodeId node) {
    Member member = view.getMember(node);
    if (member == null) {
      throw new ClusterOperationException(INVALID, "the cluster has no node named " + node);
    }
    return member;
  }

  static void checkNotBanned(ClusterView view, NodeId node) {
    if (view.isBanned(node)) {
      throw new ClusterOperationException(
          REFUSED, "node " + node + " was removed for good; use a new name and an empty directory");
    }
  }

  private static String formatNames(List<NodeDescriptor> nodes) {
    return nodes.stream().map(node -> node.id().name()).collect(Collectors.joining(", "));
  }

  private CompletableFuture<Boolean> checkReachable(NodeId node) {
    return monitor.collectReports(List.of(node)).thenApply(reports -> !reports.isEmpty());
  }

  private CompletableFuture<OperationResult> confirmUnchanged(String message) {
    return leader.submitEdit(editor -> OperationResult.of(false, message));
  }

  private CompletableFuture<OperationResult> changeMemberList(
      ClusterView view, MemberList memberList, String action, boolean dryRun) {
    return changeMemberList(view, memberList, action, dryRun, editor -> {});
  }

  /** {@code extraEdit} commits together with {@code memberList}. */
  private CompletableFuture<OperationResult> changeMemberList(
      ClusterView view,
      MemberList memberList,
      String action,
      boolean dryRun,
      Consumer<ViewEditor> extraEdit) {
    return PlacementGoal.solve(loop, memberList, view)
        .thenCompose(
            goal ->
                leader.submitEdit(
                    editor -> {
                      if (!editor.getMemberList().getMembers().equals(view.getMembers())) {
                        // Not a refusal, so the sender retries.
                        throw new OperationException(
                            "the membership changed while planning to " + action);
                      }
                      if (!dryRun) {
                        extraEdit.accept(editor);
                      }
                      return applyMemberList(editor, memberList, goal, action, dryRun);
                    }));
  }

  private OperationResult applyMemberList(
      ViewEditor editor, MemberList memberList, PlacementGoal goal, String action, boolean dryRun) {
    List<Placement> placements = editor.buildView().getPlacements();
    checkSurvivors(memberList, placements);
    List<OperationResult.Move> moves = new ArrayList<>();
    for (Placement placement : placements) {
      for (PlacementGoal.Step step : goal.listSteps(placement, memberList)) {
        moves.add(
            new OperationResult.Move(
                placement.partitionIndex(), step.source().name(), step.target().name()));
      }
    }
    String message =
        "%s %s: %d replicas to move"
            .formatted(dryRun ? "would" : "started to", action, moves.size());
    if (!dryRun) {
      LOGGER.info("{}", message);
      editor.setMemberList(memberList);
      leader.getPlanner().setGoal(goal, editor);
    }
    return new OperationResult(!dryRun, 0, message, moves);
  }
}
