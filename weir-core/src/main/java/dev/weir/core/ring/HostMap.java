package dev.weir.core.ring;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Assigns nodes to physical hosts. Immutable.
 *
 * <p>A node with {@code --host-id} is on that host. Nodes that are linked by equal addresses or
 * boot ids form a group, whose other nodes take its least {@code --host-id}, or else its least
 * address. So a reboot changes no host id.
 *
 * <p>If only one boot id is known, it links nothing. A cluster on one machine cannot survive the
 * loss of that machine, and its addresses then stand for hosts.
 */
public final class HostMap {
  private final Map<NodeId, String> hostIdsByNode = new HashMap<>();

  public HostMap(Collection<NodeDescriptor> nodes) {
    Map<String, List<NodeDescriptor>> byAddress = groupNodes(nodes, NodeDescriptor::host);
    Map<String, List<NodeDescriptor>> byBootId = groupNodes(nodes, HostMap::getBootId);
    byBootId.remove("");
    if (byBootId.size() == 1) {
      byBootId.clear();
    }
    for (NodeDescriptor node : nodes) {
      List<NodeDescriptor> group = new ArrayList<>(removeGroup(byAddress, node.host()));
      for (int index = 0; index < group.size(); index++) {
        group.addAll(removeGroup(byAddress, group.get(index).host()));
        group.addAll(removeGroup(byBootId, getBootId(group.get(index))));
      }
      if (!group.isEmpty()) {
        assignHostIds(group);
      }
    }
  }

  /** {@code node} must have the name of one of the constructor's nodes. */
  public String getHostId(NodeDescriptor node) {
    return Objects.requireNonNull(hostIdsByNode.get(node.id()));
  }

  /** Returns false if either is not one of the constructor's nodes. */
  public boolean sharesHost(NodeId left, NodeId right) {
    String hostId = hostIdsByNode.get(left);
    return hostId != null && hostId.equals(hostIdsByNode.get(right));
  }

  public int countHosts(List<Member> members) {
    return (int) members.stream().map(it -> getHostId(it.descriptor())).distinct().count();
  }

  private void assignHostIds(List<NodeDescriptor> group) {
    String defaultId =
        group.stream()
            .map(node -> node.hostIdentity().hostId())
            .filter(hostId -> !hostId.isEmpty())
            .min(Comparator.naturalOrder())
            .or(() -> group.stream().map(NodeDescriptor::host).min(Comparator.naturalOrder()))
            .orElseThrow();
    for (NodeDescriptor node : group) {
      String hostId = node.hostIdentity().hostId();
      hostIdsByNode.put(node.id(), hostId.isEmpty() ? defaultId : hostId);
    }
  }

  private static String getBootId(NodeDescriptor node) {
    return node.hostIdentity().bootId();
  }

  private static Map<String, List<NodeDescriptor>> groupNodes(
      Collection<NodeDescriptor> nodes, Function<NodeDescriptor, String> getKey) {
    return nodes.stream().collect(Collectors.groupingBy(getKey, HashMap::new, Collectors.toList()));
  }

  private static List<NodeDescriptor> removeGroup(
      Map<String, List<NodeDescriptor>> groups, String key) {
    return Objects.requireNonNullElse(groups.remove(key), List.of());
  }
}
