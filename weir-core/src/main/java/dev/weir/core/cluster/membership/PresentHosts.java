package dev.weir.core.cluster.membership;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.HostMap;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Assigns members to hosts as the ring will, once it has recorded the host identities in their
 * handshakes. That needs a metadata quorum, for which no write waits.
 *
 * <p>Invariant: a handshake precedes each reply of a process, so its identity is known when its
 * copy is counted.
 *
 * <p>Invariant: handshakes never raise a cluster to three hosts. That of a stopped node can precede
 * its machine's reboot, so one machine can appear under several boot ids.
 *
 * <p>Thread ownership: the event loop.
 */
final class PresentHosts {
  private final Map<NodeId, NodeDescriptor> processes = new HashMap<>();
  private @Nullable MemberList cachedMemberList;

  /** Null below three hosts, where no two copies count as one. */
  private @Nullable HostMap hosts;

  void recordProcess(NodeDescriptor process) {
    Member member = cachedMemberList == null ? null : cachedMemberList.getMember(process.id());
    if (member != null && !applyPresentIdentity(member.descriptor()).equals(process)) {
      cachedMemberList = null;
    }
    processes.put(process.id(), process);
  }

  @SuppressWarnings("ReferenceEquality") // Member lists are immutable.
  boolean sharesHost(ClusterView view, NodeId left, NodeId right) {
    if (!view.spansThreeHosts()) {
      return false;
    }
    if (view.getMemberList() != cachedMemberList) {
      cachedMemberList = view.getMemberList();
      hosts = computeHosts(view);
    }
    return hosts != null && hosts.sharesHost(left, right);
  }

  private @Nullable HostMap computeHosts(ClusterView view) {
    if (processes.keySet().stream()
        .map(view::getMember)
        .filter(Objects::nonNull)
        .map(Member::descriptor)
        .allMatch(it -> applyPresentIdentity(it).equals(it))) {
      return view.getMemberList().getHosts();
    }
    var presentHosts =
        new HostMap(
            view.getMembers().stream()
                .map(Member::descriptor)
                .map(this::applyPresentIdentity)
                .toList());
    List<Member> holders =
        view.getMembers().stream().filter(member -> view.acceptsHints(member.id())).toList();
    return presentHosts.countHosts(holders) >= Placement.REPLICA_COUNT ? presentHosts : null;
  }

  private NodeDescriptor applyPresentIdentity(NodeDescriptor member) {
    NodeDescriptor process = processes.get(member.id());
    return process != null && process.hasSameNameAndAddress(member)
        ? member.withHostIdentity(process.hostIdentity())
        : member;
  }
}
