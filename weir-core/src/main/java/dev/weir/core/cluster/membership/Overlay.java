package dev.weir.core.cluster.membership;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The graph along which views and cluster-wide queries travel. A node's neighbours are the members
 * at ring distance ±1, ±4, ±16, ...: 10 of 1,000 nodes, with at most 10 hops between any two. View
 * announcements keep a connection to each of them open.
 */
public final class Overlay {
  private static final int BASE = 4;

  private Overlay() {}

  /** Returns a new, mutable set. */
  public static Set<NodeId> listNeighbours(MemberList memberList, NodeId node) {
    List<Member> members = memberList.getMembers();
    int ownIndex = memberList.getIndex(node);
    Set<NodeId> neighbours = new LinkedHashSet<>();
    for (int distance = 1; distance <= members.size() / 2; distance *= BASE) {
      neighbours.add(members.get(Math.floorMod(ownIndex + distance, members.size())).id());
      neighbours.add(members.get(Math.floorMod(ownIndex - distance, members.size())).id());
    }
    if (members.size() < 2 * BASE) {
      // A plain circle would be cut by any two failures.
      members.forEach(member -> neighbours.add(member.id()));
    }
    neighbours.remove(node);
    return neighbours;
  }
}
