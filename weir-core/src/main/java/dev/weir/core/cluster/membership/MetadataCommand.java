package dev.weir.core.cluster.membership;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.HangFault;
import dev.weir.core.ring.InSyncChange;
import dev.weir.core.ring.TransferState;
import dev.weir.core.user.User;
import dev.weir.core.user.UserChange;
import java.util.List;

/** A request to the metadata leader. Every command is idempotent. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(MetadataCommand.AddNodes.class),
  @JsonSubTypes.Type(MetadataCommand.RemoveNodes.class),
  @JsonSubTypes.Type(MetadataCommand.RemoveHosts.class),
  @JsonSubTypes.Type(MetadataCommand.ReplaceNodes.class),
  @JsonSubTypes.Type(MetadataCommand.ReplaceNode.class),
  @JsonSubTypes.Type(MetadataCommand.UpdateNode.class),
  @JsonSubTypes.Type(MetadataCommand.AbortTransfer.class),
  @JsonSubTypes.Type(MetadataCommand.ForceTransfer.class),
  @JsonSubTypes.Type(MetadataCommand.AdvanceTransfer.class),
  @JsonSubTypes.Type(MetadataCommand.ChangeInSyncReplicas.class),
  @JsonSubTypes.Type(MetadataCommand.RaiseLossEpoch.class),
  @JsonSubTypes.Type(MetadataCommand.AddUser.class),
  @JsonSubTypes.Type(MetadataCommand.UpdateUser.class),
  @JsonSubTypes.Type(MetadataCommand.RemoveUser.class),
  @JsonSubTypes.Type(MetadataCommand.SetHangFault.class)
})
sealed interface MetadataCommand {
  record AddNodes(List<NodeDescriptor> nodes, ChangeFlags flags) implements MetadataCommand {}

  /** {@code respondingNodes} have answered the sender, which can wait longer than the leader. */
  record RemoveNodes(List<NodeId> nodes, List<NodeId> respondingNodes, ChangeFlags flags)
      implements MetadataCommand {}

  record RemoveHosts(List<String> hostIds, List<NodeId> respondingNodes, ChangeFlags flags)
      implements MetadataCommand {}

  /** The replacements have other names, and their number may differ. */
  record ReplaceNodes(
      List<NodeId> nodes,
      List<NodeDescriptor> replacements,
      List<NodeId> respondingNodes,
      ChangeFlags flags)
      implements MetadataCommand {}

  /** Gives a member's name to the process {@code replacement}, which has that name. */
  record ReplaceNode(
      NodeId node, NodeDescriptor replacement, boolean acceptDataLoss, boolean dryRun)
      implements MetadataCommand {}

  /** Records the new address or zone of a member. */
  record UpdateNode(NodeDescriptor node, boolean dryRun) implements MetadataCommand {}

  record AbortTransfer(long transferId, boolean dryRun) implements MetadataCommand {}

  record ForceTransfer(long transferId, boolean dryRun) implements MetadataCommand {}

  record AdvanceTransfer(long transferId, TransferState finished) implements MetadataCommand {}

  record ChangeInSyncReplicas(NodeId replica, List<InSyncChange> changes)
      implements MetadataCommand {}

  record RaiseLossEpoch(long minLossEpoch) implements MetadataCommand {}

  record AddUser(User user) implements MetadataCommand {}

  record UpdateUser(String name, UserChange change) implements MetadataCommand {}

  record RemoveUser(String name) implements MetadataCommand {}

  record SetHangFault(HangFault fault) implements MetadataCommand {}
}
