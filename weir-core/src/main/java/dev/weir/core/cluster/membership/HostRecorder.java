package dev.weir.core.cluster.membership;

import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.Rpc;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.ViewEditor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Records the new {@link HostIdentity} of a member that has kept its address, on the metadata
 * leader.
 *
 * <p>Invariant: a reboot never splits a host. All members with the previous boot id get the new one
 * in one update, also those that have not started yet.
 */
final class HostRecorder {
  private static final long CALL_TIMEOUT_MS = 500;

  private final Rpc rpc;
  private final MetadataLeader leader;

  HostRecorder(Rpc rpc, MetadataLeader leader) {
    this.rpc = rpc;
    this.leader = leader;
  }

  /** Returns whether {@code view} lacks the identity of {@code process}. */
  static boolean hasNewIdentity(ClusterView view, NodeDescriptor process) {
    Member member = view.getMember(process.id());
    return member != null
        && member.descriptor().hasSameNameAndAddress(process)
        && !member.descriptor().hostIdentity().equals(process.hostIdentity());
  }

  /** Requires {@link #hasNewIdentity}. */
  CompletableFuture<OperationResult> recordIdentity(NodeDescriptor process) {
    ClusterView view = leader.getView();
    String oldBootId = getBootId(Objects.requireNonNull(view.getMember(process.id())));
    List<Member> neighbors =
        view.getMembers().stream()
            .filter(member -> !oldBootId.isEmpty() && getBootId(member).equals(oldBootId))
            .filter(member -> !member.id().equals(process.id()))
            .toList();
    List<NodeId> neighborIds = neighbors.stream().map(Member::id).toList();
    return rpc.callAll(neighborIds, Discovery.LIST_KNOWN_NODES, true, CALL_TIMEOUT_MS)
        .thenCompose(
            replies -> {
              Map<NodeId, HostIdentity> identities = new HashMap<>();
              identities.put(process.id(), process.hostIdentity());
              replies.values().stream()
                  .map(Discovery.KnownNodes::self)
                  .filter(node -> !view.hasAddressConflict(node))
                  .forEach(node -> identities.put(node.id(), node.hostIdentity()));
              if (identities.values().stream().noneMatch(it -> it.bootId().equals(oldBootId))) {
                for (Member member : neighbors) {
                  String hostId = member.descriptor().hostIdentity().hostId();
                  identities.putIfAbsent(
                      member.id(), new HostIdentity(hostId, process.hostIdentity().bootId()));
                }
              }
              return leader.submitEdit(editor -> applyIdentities(editor, view, identities));
            });
  }

  /** Skips the members that have changed since {@code view}. They repeat their request. */
  private static OperationResult applyIdentities(
      ViewEditor editor, ClusterView view, Map<NodeId, HostIdentity> identities) {
    MemberList current = editor.getMemberList();
    List<Member> members =
        current.getMembers().stream()
            .map(
                member -> {
                  HostIdentity identity = identities.get(member.id());
                  return identity == null || !member.equals(view.getMember(member.id()))
                      ? member
                      : new Member(member.descriptor().withHostIdentity(identity), member.state());
                })
            .toList();
    boolean isChanged = !members.equals(current.getMembers());
    if (isChanged) {
      editor.setMemberList(new MemberList(members, current.getBannedIds()));
    }
    return OperationResult.of(isChanged, "recorded the host of nodeCount=" + identities.size());
  }

  private static String getBootId(Member member) {
    return member.descriptor().hostIdentity().bootId();
  }
}
