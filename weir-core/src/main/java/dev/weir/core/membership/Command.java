package dev.weir.core.membership;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.HangFault;
import dev.weir.core.ring.InSyncChange;
import dev.weir.core.ring.TransferState;
import java.util.List;

/** A request to the metadata leader. Every command is idempotent. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(Command.AddNodes.class),
  @JsonSubTypes.Type(Command.RemoveNode.class),
  @JsonSubTypes.Type(Command.RemoveHost.class),
  @JsonSubTypes.Type(Command.ReplaceNode.class),
  @JsonSubTypes.Type(Command.UpdateNode.class),
  @JsonSubTypes.Type(Command.AbortTransfer.class),
  @JsonSubTypes.Type(Command.ForceTransfer.class),
  @JsonSubTypes.Type(Command.AdvanceTransfer.class),
  @JsonSubTypes.Type(Command.ChangeInSyncReplicas.class),
  @JsonSubTypes.Type(Command.RaiseLossEpoch.class),
  @JsonSubTypes.Type(Command.SetHangFault.class)
})
sealed interface Command {
  record AddNodes(List<NodeDescriptor> nodes, boolean dryRun) implements Command {}

  record RemoveNode(NodeId node, boolean force, boolean acceptDataLoss, boolean dryRun)
      implements Command {}

  record RemoveHost(String hostId, boolean force, boolean acceptDataLoss, boolean dryRun)
      implements Command {}

  record ReplaceNode(
      NodeId node, NodeDescriptor replacement, boolean acceptDataLoss, boolean dryRun)
      implements Command {}

  /** Records the new address or zone of a member. */
  record UpdateNode(NodeDescriptor node, boolean dryRun) implements Command {}

  record AbortTransfer(long transferId, boolean dryRun) implements Command {}

  record ForceTransfer(long transferId, boolean dryRun) implements Command {}

  record AdvanceTransfer(long transferId, TransferState finished) implements Command {}

  record ChangeInSyncReplicas(NodeId replica, List<InSyncChange> changes) implements Command {}

  record RaiseLossEpoch(long minLossEpoch) implements Command {}

  record SetHangFault(HangFault fault) implements Command {}
}
