package dev.weir.core.cluster.membership;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.HostMap;
import dev.weir.core.ring.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Resolves the host id of an operator's command. */
public final class Hosts {
  private Hosts() {}

  /** Throws {@link ClusterOperationException} if no member is on the host. */
  public static List<NodeDescriptor> requireMembers(ClusterView view, String hostId) {
    List<NodeDescriptor> nodes =
        view.getMembers().stream()
            .filter(member -> view.getHostId(member).equals(hostId))
            .map(Member::descriptor)
            .sorted(Comparator.comparing(NodeDescriptor::id))
            .toList();
    if (nodes.isEmpty()) {
      throw new ClusterOperationException(
          ClusterOperationException.Code.INVALID,
          "the cluster has no host '" + hostId + "'; `weir status` lists each node's host_id");
    }
    return nodes;
  }

  public static List<NodeId> requireMemberIds(ClusterView view, String hostId) {
    return requireMembers(view, hostId).stream().map(NodeDescriptor::id).toList();
  }

  static List<NodeId> requireMemberIds(ClusterView view, List<String> hostIds) {
    return hostIds.stream().distinct().flatMap(id -> requireMemberIds(view, id).stream()).toList();
  }

  /** Returns those of {@code nodes} that would be on the host if all were members. */
  static List<NodeDescriptor> selectNodes(Collection<NodeDescriptor> nodes, String hostId) {
    var hosts = new HostMap(nodes);
    return nodes.stream().filter(node -> hosts.getHostId(node).equals(hostId)).toList();
  }
}
