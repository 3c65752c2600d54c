package dev.weir.core.cluster.relay;

import dev.weir.core.cluster.membership.Overlay;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes below one node of a spanning tree, in preorder. */
record RelayTree(List<Hop> hops) {
  /** The next {@code descendantCount} hops are reached through {@code node}. */
  record Hop(NodeId node, int descendantCount) {}

  record Branch(NodeId node, RelayTree descendants) {}

  /** Exceeds the usual number of related nodes, which therefore need no relay. */
  private static final int MAX_CHILD_COUNT = 32;

  /** Returns a tree of at most two levels. */
  static RelayTree ofNodes(List<NodeId> nodes) {
    List<Hop> hops = new ArrayList<>();
    for (List<NodeId> branch : Futures.splitList(nodes, nodes.size() / MAX_CHILD_COUNT + 1)) {
      hops.add(new Hop(branch.get(0), branch.size() - 1));
      branch.stream().skip(1).forEach(node -> hops.add(new Hop(node, 0)));
    }
    return new RelayTree(hops);
  }

  /** Returns a tree in which {@code relay} calls {@code nodes}. */
  static RelayTree ofRelay(NodeId relay, List<NodeId> nodes) {
    List<Hop> hops = new ArrayList<>(List.of(new Hop(relay, nodes.size())));
    hops.addAll(ofNodes(nodes).hops());
    return new RelayTree(hops);
  }

  /** Returns a tree of shortest {@link Overlay} paths to the other members that are not lost. */
  static RelayTree computeFrom(NodeId root, MemberList memberList) {
    Map<NodeId, List<NodeId>> children = new HashMap<>(Map.of(root, new ArrayList<>()));
    addDescendants(root, memberList, children);
    // Lost members can disconnect the overlay.
    for (Member member : memberList.getMembers()) {
      if (addChild(root, member.id(), memberList, children)) {
        addDescendants(member.id(), memberList, children);
      }
    }
    List<Hop> hops = new ArrayList<>();
    appendHops(root, children, hops);
    return new RelayTree(hops);
  }

  private static void addDescendants(
      NodeId start, MemberList memberList, Map<NodeId, List<NodeId>> children) {
    Deque<NodeId> queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()) {
      NodeId parent = queue.removeFirst();
      for (NodeId neighbour : Overlay.listNeighbours(memberList, parent)) {
        if (addChild(parent, neighbour, memberList, children)) {
          queue.addLast(neighbour);
        }
      }
    }
  }

  private static boolean addChild(
      NodeId parent, NodeId node, MemberList memberList, Map<NodeId, List<NodeId>> children) {
    if (memberList.hasState(node, MemberState.LOST) || children.containsKey(node)) {
      return false;
    }
    children.put(node, new ArrayList<>());
    children.computeIfAbsent(parent, unused -> new ArrayList<>()).add(node);
    return true;
  }

  private static void appendHops(
      NodeId parent, Map<NodeId, List<NodeId>> children, List<Hop> hops) {
    for (NodeId child : children.getOrDefault(parent, List.of())) {
      int index = hops.size();
      hops.add(new Hop(child, 0));
      appendHops(child, children, hops);
      hops.set(index, new Hop(child, hops.size() - index - 1));
    }
  }

  /** Returns the direct children, each with its own subtree. */
  List<Branch> listBranches() {
    List<Branch> branches = new ArrayList<>();
    for (int index = 0; index < hops.size(); ) {
      Hop hop = hops.get(index++);
      int endIndex = index + Math.min(hop.descendantCount(), hops.size() - index);
      branches.add(new Branch(hop.node(), new RelayTree(hops.subList(index, endIndex))));
      index = endIndex;
    }
    return branches;
  }
}
