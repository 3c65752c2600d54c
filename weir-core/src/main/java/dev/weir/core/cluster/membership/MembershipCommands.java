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
    return changeMemberList(view, memberList, "add " + formatNames(added), command.flags());
  }

  CompletableFuture<OperationResult> removeNodes(MetadataCommand.RemoveNodes command) {
    ClusterView view = leader.getView();
    List<NodeId> nodes = listStayingNodes(view, command.nodes(), command.flags());
    if (nodes.isEmpty()) {
      boolean areBanned = command.nodes().stream().allMatch(view::isBanned);
      return confirmUnchanged(
          "node "
              + formatIds(command.nodes())
              + (areBanned ? " is removed" : " is leaving")
              + " already");
    }
    return startRemoval(nodes, formatIds(nodes), command.respondingNodes(), command.flags());
  }

  CompletableFuture<OperationResult> removeHosts(MetadataCommand.RemoveHosts command) {
    ClusterView view = leader.getView();
    String subject = "host " + String.join(", ", command.hostIds());
    List<NodeId> nodes =
        listStayingNodes(view, Hosts.requireMemberIds(view, command.hostIds()), command.flags());
    if (nodes.isEmpty()) {
      return confirmUnchanged(subject + " is leaving already");
    }
    long remainingHostCount =
        view.getMemberList().getMembers(MemberState.ACTIVE).stream()
            .map(view::getHostId)
            .filter(hostId -> !command.hostIds().contains(hostId))
            .distinct()
            .count();
    if (remainingHostCount < Placement.REPLICA_COUNT) {
      throw new ClusterOperationException(
          REFUSED,
          "without "
              + subject
              + " fewer than 3 hosts would remain; add a host first, or use host replace");
    }
    return startRemoval(nodes, subject, command.respondingNodes(), command.flags());
  }

  /** Omits the nodes whose removal has started already, unless this one is forced. */
  private static List<NodeId> listStayingNodes(
      ClusterView view, List<NodeId> nodes, ChangeFlags flags) {
    return nodes.stream()
        .distinct()
        .filter(
            node ->
                !view.isBanned(node) && (flags.force() || !view.getMemberList().isLeaving(node)))
        .toList();
  }

  /** All nodes leave in one update, so that none hands its data to another of them. */
  private CompletableFuture<OperationResult> startRemoval(
      List<NodeId> nodes, String subject, List<NodeId> respondingNodes, ChangeFlags flags) {
    ClusterView view = leader.getView();
    MemberList memberList =
        markDeparting(view, view.getMemberList(), nodes, flags.force() ? nodes : List.of());
    if (flags.force()) {
      checkSurvivors(memberList, view.getPlacements());
    }
    CompletableFuture<String> check =
        flags.force()
            ? checkDataLoss(view, nodes, flags.acceptDataLoss())
                .thenApply(note -> " by force" + note)
            : listSilentNodes(nodes, respondingNodes)
                .thenApply(MembershipCommands::refuseSilentNodes);
    return check.thenCompose(
        note -> changeMemberList(view, memberList, "remove " + subject + note, flags));
  }

  private static String refuseSilentNodes(List<NodeId> silentNodes) {
    if (!silentNodes.isEmpty()) {
      throw new ClusterOperationException(
          REFUSED,
          "node "
              + formatIds(silentNodes)
              + " does not answer, so it cannot hand over its data; it may be busy or down. Repeat the command"
              + " once `weir status` shows it as healthy. Use --force only after you have confirmed that its disk is destroyed");
    }
    return "";
  }

  CompletableFuture<OperationResult> replaceNode(MetadataCommand.ReplaceNode command) {
    NodeId node = command.node();
    if (leader.getView().isBanned(node)) {
      return confirmUnchanged(
          "node "
              + node
              + " is removed already; stop its process once `weir status` no longer lists it");
    }
    return moveNode(
        command.replacement(),
        command.acceptDataLoss(),
        command.dryRun(),
        editor -> editor.recordReplacement(command.replacement(), command.acceptDataLoss()));
  }

  CompletableFuture<OperationResult> replaceNodes(MetadataCommand.ReplaceNodes command) {
    ClusterView view = leader.getView();
    List<NodeId> nodes = command.nodes();
    List<NodeDescriptor> replacements = command.replacements();
    replacements.forEach(it -> checkNotBanned(view, it.id()));
    List<NodeDescriptor> joined =
        replacements.stream().filter(it -> view.getMember(it.id()) != null).toList();
    if (!joined.isEmpty()) {
      if (joined.size() == replacements.size()
          && nodes.stream()
              .allMatch(node -> view.isBanned(node) || view.getMemberList().isLeaving(node))) {
        return continueReplacement(view, command);
      }
      throw new ClusterOperationException(
          INVALID,
          "node "
              + formatNames(joined)
              + " is a member already; use node remove "
              + formatIds(nodes));
    }
    var extended =
        new MemberList(insertReplacements(view, nodes, replacements), view.getBannedIds());
    return listSilentNodes(nodes, command.respondingNodes())
        .thenCompose(
            silentNodes -> {
              List<NodeId> lost =
                  nodes.stream()
                      .filter(it -> silentNodes.contains(it) || view.isBanned(it))
                      .toList();
              MemberList memberList = markDeparting(view, extended, nodes, lost);
              checkSurvivors(memberList, view.getPlacements());
              String action =
                  "replace %s by %s"
                      .formatted(
                          nodes.stream()
                              .map(
                                  it ->
                                      it
                                          + (lost.contains(it)
                                              ? " (unreachable, so removed by force)"
                                              : ""))
                              .collect(Collectors.joining(", ")),
                          formatNames(replacements));
              List<NodeId> newlyLost = lost.stream().filter(it -> !view.isBanned(it)).toList();
              return checkDataLoss(view, newlyLost, command.flags().acceptDataLoss())
                  .thenCompose(
                      note -> changeMemberList(view, memberList, action + note, command.flags()));
            });
  }

  /** A replacement takes the ring position of a node, and so about the same partitions. */
  private static List<Member> insertReplacements(
      ClusterView view, List<NodeId> nodes, List<NodeDescriptor> replacements) {
    int pairCount = Math.min(nodes.size(), replacements.size());
    List<Member> members =
        new ArrayList<>(
            RingOrder.insertNodes(view, replacements.subList(pairCount, replacements.size())));
    for (int index = 0; index < pairCount; index++) {
      members.add(
          members.indexOf(getMember(view, nodes.get(index))),
          new Member(replacements.get(index), MemberState.ACTIVE));
    }
    return members;
  }

  /** A leaving node that no longer answers can never report that it has handed over its data. */
  private CompletableFuture<OperationResult> continueReplacement(
      ClusterView view, MetadataCommand.ReplaceNodes command) {
    List<NodeId> leaving = command.nodes().stream().filter(node -> !view.isBanned(node)).toList();
    return listSilentNodes(leaving, command.respondingNodes())
        .thenCompose(
            silentNodes ->
                silentNodes.isEmpty()
                    ? confirmUnchanged(
                        "node " + formatIds(command.nodes()) + " is replaced already")
                    : removeNodes(
                        new MetadataCommand.RemoveNodes(
                            silentNodes, List.of(), command.flags().withForce())));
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
        .thenCompose(unused -> PlacementGoal.solve(loop, memberList, view))
        .thenCompose(
            goal ->
                submitGoal(
                    view,
                    memberList,
                    goal,
                    "move node " + node.id() + " to " + address,
                    dryRun,
                    extraEdit));
  }

  /** Every command that bans a member by force passes here. Returns a note for its message. */
  private CompletableFuture<String> checkDataLoss(
      ClusterView view, List<NodeId> nodes, boolean acceptDataLoss) {
    if (acceptDataLoss && !nodes.isEmpty()) {
      return CompletableFuture.completedFuture(", accepting data loss");
    }
    return nodes.stream()
        .map(node -> lossCheck.listRisks(view, node).thenAccept(risks -> refuseRisks(node, risks)))
        .reduce(
            CompletableFuture.completedFuture(null),
            (first, second) -> first.thenCompose(unused -> second))
        .thenApply(unused -> "");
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

  /** {@code lostNodes} are those of {@code nodes} that are banned at once. */
  private static MemberList markDeparting(
      ClusterView view, MemberList memberList, List<NodeId> nodes, List<NodeId> lostNodes) {
    MemberList updated = memberList;
    for (NodeId node : nodes) {
      MemberState state = lostNodes.contains(node) ? MemberState.LOST : MemberState.LEAVING;
      updated = updated.withMember(new Member(getMember(view, node).descriptor(), state));
    }
    if (updated.getMembers(MemberState.ACTIVE).size() < Placement.REPLICA_COUNT) {
      throw new ClusterOperationException(
          REFUSED,
          "without node "
              + formatIds(nodes)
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
    return formatIds(nodes.stream().map(NodeDescriptor::id).toList());
  }

  private static String formatIds(List<NodeId> nodes) {
    return nodes.stream().map(NodeId::name).collect(Collectors.joining(", "));
  }

  /** Returns the nodes that have answered neither the command's sender nor this node. */
  private CompletableFuture<List<NodeId>> listSilentNodes(
      List<NodeId> nodes, List<NodeId> respondingNodes) {
    List<NodeId> unconfirmed =
        nodes.stream().filter(node -> !respondingNodes.contains(node)).toList();
    return monitor
        .collectReports(unconfirmed)
        .thenApply(
            reports -> unconfirmed.stream().filter(node -> !reports.containsKey(node)).toList());
  }

  private CompletableFuture<OperationResult> confirmUnchanged(String message) {
    return leader.submitEdit(editor -> OperationResult.of(false, message));
  }

  /** Every command that adds or removes members passes here. */
  private CompletableFuture<OperationResult> changeMemberList(
      ClusterView view, MemberList memberList, String action, ChangeFlags flags) {
    return PlacementGoal.solve(loop, memberList, view)
        .thenCompose(
            goal ->
                checkRisks(new ChangeRisks(view, memberList, goal), action, flags)
                    .thenCompose(
                        warnings ->
                            submitGoal(view, memberList, goal, action, flags.dryRun(), editor -> {})
                                .thenApply(result -> result.withWarnings(warnings))));
  }

  /** Returns the warnings, or fails with the refusal. */
  private CompletableFuture<List<String>> checkRisks(
      ChangeRisks check, String action, ChangeFlags flags) {
    return monitor
        .collectReports(check.listAffectedNodes())
        .thenApply(
            reports -> {
              List<String> risks = new ArrayList<>(check.listRisks(reports));
              if (!risks.isEmpty() && !flags.force() && !flags.acceptRisk()) {
                throw new ClusterOperationException(
                    REFUSED,
                    "will not %s: %s. Change the nodes or their disks, or pass --accept-risk"
                        .formatted(action, String.join("; and ", risks)));
              }
              List<NodeId> unchecked = check.listUncheckedNodes(reports);
              if (!unchecked.isEmpty()) {
                risks.add(
                    "the disk space of "
                        + formatIds(unchecked)
                        + " is unknown, because no report arrived");
              }
              return risks;
            });
  }

  /** {@code extraEdit} commits together with {@code memberList}. */
  private CompletableFuture<OperationResult> submitGoal(
      ClusterView view,
      MemberList memberList,
      PlacementGoal goal,
      String action,
      boolean dryRun,
      Consumer<ViewEditor> extraEdit) {
    return leader.submitEdit(
        editor -> {
          if (!editor.getMemberList().getMembers().equals(view.getMembers())) {
            // Not a refusal, so the sender retries.
            throw new OperationException("the membership changed while planning to " + action);
          }
          if (!dryRun) {
            extraEdit.accept(editor);
          }
          return applyMemberList(editor, memberList, goal, action, dryRun);
        });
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
