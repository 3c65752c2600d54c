package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.absence.MemberPoll;
import dev.weir.core.cluster.metadata.MetadataLog;
import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.cluster.transfer.TransferMonitor;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.WorkProgress;
import io.microraft.RaftRole;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a {@link MetadataLeader} whenever this node leads the log, and passes commands to it. */
final class CommandServer {
  private static final long ROLE_POLL_INTERVAL_MS = 100;

  /** With a {@code refusal}, {@code result} holds only the reason. */
  record Reply(OperationResult result, ClusterOperationException.@Nullable Code refusal) {}

  /** A failed call, unlike a refusal, may be retried on any voter. */
  static final RpcMethod<MetadataCommand, Reply> RUN_COMMAND =
      RpcMethod.ofJson(
          28,
          "change ring",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          MetadataCommand.class,
          Reply.class);

  record Backlog(long epoch, int pendingMoveCount, @Nullable WorkProgress rebalance) {}

  /** Only a working leader answers. */
  static final RpcMethod<Boolean, Backlog> GET_BACKLOG =
      RpcMethod.ofJson(
          30,
          "get pending moves",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          Boolean.class,
          Backlog.class);

  private final NodeContext context;
  private final ViewStore views;
  private final LocalVoter voter;
  private final TransferMonitor monitor;
  private final DataLossCheck lossCheck;
  private final MemberPoll poll;
  private @Nullable MetadataLeader leader;

  CommandServer(
      NodeContext context,
      ViewStore views,
      TransferMonitor monitor,
      DataLossCheck lossCheck,
      MemberPoll poll) {
    this.context = context;
    this.views = views;
    this.voter = new LocalVoter(context, views);
    this.monitor = monitor;
    this.lossCheck = lossCheck;
    this.poll = poll;
    context.rpc().register(RUN_COMMAND, (sender, command) -> runCommand(command));
    context
        .rpc()
        .register(
            GET_BACKLOG,
            (sender, unused) -> {
              MetadataLeader current = requireLeader();
              return CompletableFuture.completedFuture(
                  new Backlog(
                      current.getView().getEpoch(),
                      current.getPlanner().countPendingMoves(current.getView()),
                      current.getPlanner().getProgress(current.getView())));
            });
  }

  void start() {
    views.addListener(voter::followView);
    context.loop().scheduleRepeating(ROLE_POLL_INTERVAL_MS, this::followRole);
  }

  private void followRole() {
    voter.followView();
    MetadataLog log = voter.getLog();
    if (leader != null && !leader.isLeading(log)) {
      leader.stop();
      leader = null;
    }
    if (leader == null && log != null && log.getRole() == RaftRole.LEADER) {
      leader = new MetadataLeader(context, views, log, monitor, poll);
      leader.start();
    }
  }

  private MetadataLeader requireLeader() {
    if (leader == null || !leader.isReady()) {
      throw new OperationException("node " + context.selfId() + " does not lead the metadata log");
    }
    return leader;
  }

  private CompletableFuture<Reply> runCommand(MetadataCommand command) {
    return CompletableFuture.completedFuture(requireLeader())
        .thenCompose(current -> dispatchCommand(current, command))
        .thenApply(result -> new Reply(result, null))
        .exceptionallyCompose(
            failure ->
                OperationException.unwrap(failure) instanceof ClusterOperationException refusal
                    ? CompletableFuture.completedFuture(
                        new Reply(
                            OperationResult.of(false, String.valueOf(refusal.getMessage())),
                            refusal.getCode()))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<OperationResult> dispatchCommand(
      MetadataLeader current, MetadataCommand command) {
    var membership = new MembershipCommands(context.loop(), current, monitor, lossCheck);
    var transfers = new TransferCommands(current, monitor);
    if (command instanceof MetadataCommand.AddNodes add) {
      return membership.addNodes(add);
    } else if (command instanceof MetadataCommand.RemoveNodes remove) {
      return membership.removeNodes(remove);
    } else if (command instanceof MetadataCommand.RemoveHosts remove) {
      return membership.removeHosts(remove);
    } else if (command instanceof MetadataCommand.ReplaceNodes replace) {
      return membership.replaceNodes(replace);
    } else if (command instanceof MetadataCommand.ReplaceNode replace) {
      return membership.replaceNode(replace);
    } else if (command instanceof MetadataCommand.UpdateNode update) {
      return HostRecorder.hasNewIdentity(current.getView(), update.node())
          ? new HostRecorder(context.rpc(), current).recordIdentity(update.node())
          : membership.updateNode(update);
    } else if (command instanceof MetadataCommand.AbortTransfer abort) {
      return transfers.abortTransfer(abort);
    } else if (command instanceof MetadataCommand.ForceTransfer force) {
      return transfers.forceTransfer(force);
    } else if (command instanceof MetadataCommand.AdvanceTransfer advance) {
      return transfers.advanceTransfer(advance);
    } else if (command instanceof MetadataCommand.ChangeInSyncReplicas change) {
      return current.changeInSyncReplicas(change);
    } else if (command instanceof MetadataCommand.AddUser add) {
      return current.submitEdit(editor -> UserEdits.addUser(editor, add.user()));
    } else if (command instanceof MetadataCommand.UpdateUser update) {
      return current.submitEdit(
          editor -> UserEdits.updateUser(editor, update.name(), update.change()));
    } else if (command instanceof MetadataCommand.RemoveUser remove) {
      return current.submitEdit(editor -> UserEdits.removeUser(editor, remove.name()));
    } else if (command instanceof MetadataCommand.RaiseLossEpoch raise) {
      return current.submitEdit(
          editor ->
              OperationResult.of(
                  editor.raiseLossEpoch(raise.minLossEpoch(), context.stamps().getMillis()),
                  "the loss epoch is at least " + raise.minLossEpoch()));
    }
    return transfers.setHangFault((MetadataCommand.SetHangFault) command);
  }
}
