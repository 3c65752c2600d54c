package dev.weir.core.cluster.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.INVALID;
import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;

import dev.weir.core.cluster.transfer.TransferMonitor;
import dev.weir.core.cluster.transfer.TransferReport;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.HangFault;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.ViewEditor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks and applies the commands on one transfer, on the metadata leader. */
final class TransferCommands {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransferCommands.class);

  private final MetadataLeader leader;
  private final TransferMonitor monitor;

  TransferCommands(MetadataLeader leader, TransferMonitor monitor) {
    this.leader = leader;
    this.monitor = monitor;
  }

  CompletableFuture<OperationResult> advanceTransfer(MetadataCommand.AdvanceTransfer command) {
    return leader.submitEdit(
        editor -> {
          Placement placement = editor.findTransfer(command.transferId());
          // The planner aborts a transfer whose target has just been removed.
          boolean advanced =
              placement != null
                  && editor
                      .getMemberList()
                      .hasState(placement.requireTransfer().target(), MemberState.ACTIVE)
                  && !editor.awaitsAbsentReplica(placement)
                  && editor.advanceTransfer(command.transferId(), command.finished());
          return OperationResult.of(advanced, "");
        });
  }

  CompletableFuture<OperationResult> setHangFault(MetadataCommand.SetHangFault command) {
    return leader.submitEdit(
        editor -> {
          editor.setHangFault(command.fault());
          String message =
              command.fault().equals(HangFault.NONE)
                  ? "transfers no longer hang"
                  : "transfers will hang halfway";
          LOGGER.warn("fault injection: {}", message);
          return OperationResult.of(true, message);
        });
  }

  CompletableFuture<OperationResult> abortTransfer(MetadataCommand.AbortTransfer command) {
    return leader.submitEdit(
        editor -> {
          Placement placement = editor.findTransfer(command.transferId());
          if (placement == null) {
            return describeFinished(editor, command.transferId());
          }
          if (!command.dryRun()) {
            leader.getPlanner().abortTransfer(editor, placement, "operator command");
          }
          return OperationResult.of(
              !command.dryRun(),
              "%s transfer %d: partition %d stays on %s, and its move is planned again under a new id"
                  .formatted(
                      command.dryRun() ? "would abort" : "aborted",
                      command.transferId(),
                      placement.partitionIndex(),
                      placement.replicas()));
        });
  }

  CompletableFuture<OperationResult> forceTransfer(MetadataCommand.ForceTransfer command) {
    Placement placement = new ViewEditor(leader.getView()).findTransfer(command.transferId());
    if (placement == null) {
      return leader.submitEdit(editor -> describeFinished(editor, command.transferId()));
    }
    return monitor
        .collectReports(placement.getNextReplicas(), placement.partitionIndex())
        .thenCompose(reports -> leader.submitEdit(editor -> applyForce(editor, command, reports)));
  }

  private static OperationResult applyForce(
      ViewEditor editor,
      MetadataCommand.ForceTransfer command,
      Map<NodeId, TransferReport> reports) {
    Placement placement = editor.findTransfer(command.transferId());
    if (placement == null) {
      return describeFinished(editor, command.transferId());
    }
    Transfer transfer = placement.requireTransfer();
    List<NodeId> others =
        placement.replicas().stream().filter(node -> !node.equals(transfer.source())).toList();
    String refusal = "cannot force transfer " + transfer.id() + ": ";
    if (!reports.containsKey(transfer.target())) {
      throw new ClusterOperationException(
          REFUSED,
          refusal
              + "its target "
              + transfer.target()
              + " does not answer and may lack acknowledged writes; abort it instead");
    }
    for (NodeId other : others) {
      TransferReport report = reports.get(other);
      if (report == null || !report.caughtUp() || editor.getMemberList().isBanned(other)) {
        throw new ClusterOperationException(
            REFUSED,
            refusal
                + "replica %s %s, so a write that only it and %s acknowledged could be lost"
                    .formatted(
                        other,
                        report == null ? "does not answer" : "has not caught up",
                        transfer.source()));
      }
    }
    boolean changed = !command.dryRun() && editor.forceTransfer(transfer.id());
    String message =
        "%s transfer %d: %s copies partition %d from %s, without %s"
            .formatted(
                command.dryRun() ? "would force" : "forced",
                transfer.id(),
                transfer.target(),
                placement.partitionIndex(),
                others,
                transfer.source());
    if (changed) {
      LOGGER.warn("{}", message);
    }
    return OperationResult.of(changed, message);
  }

  private static OperationResult describeFinished(ViewEditor editor, long transferId) {
    if (transferId < 1 || transferId >= editor.getBase().getControl().nextTransferId()) {
      throw new ClusterOperationException(INVALID, "no transfer has ever had the id " + transferId);
    }
    return OperationResult.of(
        false, "transfer " + transferId + " has already been committed or aborted");
  }
}
