package dev.weir.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a member's name to a process at another address, on an operator's command.
 *
 * <p>The metadata log may need that very process for its quorum. The command then <i>appoints</i>
 * it: it counts as the member in a {@link VoterRecovery}, takes the view if it has none, and
 * records its address as soon as the log has a leader.
 */
final class SuccessorAdmission {
  private static final long CALL_TIMEOUT_MS = 1_500;

  /** Any other node forwards it, because only the voters may be connected to the successor. */
  private static final RpcMethod<NodeDescriptor, Boolean> APPOINT =
      RpcMethod.ofJson(
          38,
          "appoint successor",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          NodeDescriptor.class,
          Boolean.class);

  private final NodeContext context;
  private final Membership membership;
  private final CommandClient client;
  private final DataLossCheck lossCheck;

  SuccessorAdmission(
      NodeContext context, Membership membership, CommandClient client, DataLossCheck lossCheck) {
    this.context = context;
    this.membership = membership;
    this.client = client;
    this.lossCheck = lossCheck;
    context.rpc().register(APPOINT, (sender, successor) -> handleAppointment(successor));
  }

  private CompletableFuture<Boolean> handleAppointment(NodeDescriptor successor) {
    if (!successor.id().equals(context.selfId())) {
      return context.rpc().call(successor.id(), APPOINT, successor, CALL_TIMEOUT_MS);
    }
    ClusterView view = membership.getView();
    boolean isSuccessor = successor.hasSameNameAndAddress(context.self());
    membership.getViewStore().isAppointed |=
        isSuccessor && (view == null || view.hasAddressConflict(successor));
    return completedFuture(isSuccessor);
  }

  /** {@code discoveredIds} names the processes that have not joined. */
  CompletableFuture<OperationResult> admitSuccessor(
      MetadataCommand.ReplaceNode command, QuorumStatus quorum, Set<NodeId> discoveredIds) {
    List<NodeId> voters = membership.listVoters();
    if (command.dryRun()
        || quorum.available()
        || quorum.electing()
        || !voters.contains(command.node())) {
      return client.sendCommand(command);
    }
    List<NodeId> unjoinedVoters =
        voters.stream()
            .filter(voter -> discoveredIds.contains(voter) && !voter.equals(command.node()))
            .toList();
    return checkAppointment(command)
        .thenCompose(
            isAllowed ->
                isAllowed ? appointSuccessor(command.replacement()) : completedFuture(false))
        .thenCompose(isAppointed -> listUnappointed(isAppointed ? unjoinedVoters : List.of()))
        .thenCompose(
            unappointed ->
                unappointed.isEmpty()
                    ? client.sendCommand(command)
                    : completedFuture(describeAppointment(command.node(), unappointed)));
  }

  /** Returns false if this node cannot run the data loss check, and fails if that check does. */
  private CompletableFuture<Boolean> checkAppointment(MetadataCommand.ReplaceNode command) {
    ClusterView view = membership.getView();
    if (command.acceptDataLoss() || view == null) {
      return completedFuture(command.acceptDataLoss());
    }
    return lossCheck
        .listMoveRisks(view, command.replacement())
        .thenAccept(risks -> MembershipCommands.refuseRisks(command.node(), risks))
        .thenApply(unused -> true);
  }

  private CompletableFuture<Boolean> appointSuccessor(NodeDescriptor successor) {
    Set<NodeId> relays = new TreeSet<>(membership.listVoters());
    relays.add(context.selfId());
    return context
        .rpc()
        .callAll(relays, APPOINT, successor, CALL_TIMEOUT_MS)
        .thenApply(replies -> replies.containsValue(true));
  }

  private CompletableFuture<List<NodeId>> listUnappointed(List<NodeId> voters) {
    return context
        .rpc()
        .callAll(voters, LocalVoter.GET_STATUS, true, CALL_TIMEOUT_MS)
        .thenApply(
            statuses -> {
              statuses.values().removeIf(status -> !status.appointed());
              return voters.stream().filter(voter -> !statuses.containsKey(voter)).toList();
            });
  }

  private OperationResult describeAppointment(NodeId node, List<NodeId> unappointed) {
    return OperationResult.of(
            true,
            ("appointed the new process of %s, whose address is recorded once the metadata log has a"
                    + " quorum; now replace the other moved voters %s")
                .formatted(node, unappointed))
        .withEpoch(membership.getViewStore().getEpoch());
  }
}
