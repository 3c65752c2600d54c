package dev.weir.core.replication.watermark;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tree along which the members report their floors. A fenced member keeps its index, and its
 * children report to the nearest unfenced ancestor.
 *
 * <p>Invariant: a fence or a readmission outdates only the reports of that member's ancestors. The
 * last report of a member that is down therefore stays valid, and some member always is.
 */
final class HorizonTree {
  private static final int FAN_OUT = 8;

  private final List<NodeId> members;
  private final Set<NodeId> fencedNodes;
  private final long membershipHash;

  /** The first unfenced member. It is also the parent of those without an unfenced ancestor. */
  private final NodeId root;

  HorizonTree(ClusterView view) {
    members = view.getMemberList().getSortedUnbannedIds();
    fencedNodes = view.getFences().fencedNodes();
    root = members.stream().filter(node -> !fencedNodes.contains(node)).findFirst().orElseThrow();
    HashStream64 stream = Hashing.xxh3_64().hashStream();
    members.forEach(member -> stream.putString(member.name()));
    membershipHash = stream.getAsLong();
  }

  boolean matchesView(ClusterView view) {
    return members.equals(view.getMemberList().getSortedUnbannedIds())
        && fencedNodes.equals(view.getFences().fencedNodes());
  }

  boolean containsNode(NodeId node) {
    return getIndex(node) >= 0 && !fencedNodes.contains(node);
  }

  /** Returns null for the root. */
  @Nullable NodeId findParent(NodeId node) {
    return node.equals(root)
        ? null
        : streamAncestors(node).filter(it -> !fencedNodes.contains(it)).findFirst().orElse(root);
  }

  List<NodeId> listChildren(NodeId node) {
    List<NodeId> children = new ArrayList<>();
    addChildren(getIndex(node), children);
    if (node.equals(root) && getIndex(node) > 0) {
      addChildren(0, children);
      children.remove(node);
    }
    return children;
  }

  /** Returns a hash of the members that a report of {@code node} covers. */
  long computeSubtreeHash(NodeId node) {
    long hash = membershipHash;
    for (NodeId fenced : fencedNodes) {
      if (streamAncestors(fenced).anyMatch(node::equals)) {
        hash = Hashing.xxh3_64().hashLongLongToLong(hash, getIndex(fenced));
      }
    }
    return hash;
  }

  private void addChildren(int parentIndex, List<NodeId> children) {
    int firstIndex = parentIndex * FAN_OUT + 1;
    for (int index = firstIndex; index < Math.min(members.size(), firstIndex + FAN_OUT); index++) {
      if (fencedNodes.contains(members.get(index))) {
        addChildren(index, children);
      } else {
        children.add(members.get(index));
      }
    }
  }

  private Stream<NodeId> streamAncestors(NodeId node) {
    return IntStream.iterate(
            getIndex(node), index -> index >= 0, index -> Math.floorDiv(index - 1, FAN_OUT))
        .skip(1)
        .mapToObj(members::get);
  }

  private int getIndex(NodeId node) {
    return Collections.binarySearch(members, node);
  }
}
