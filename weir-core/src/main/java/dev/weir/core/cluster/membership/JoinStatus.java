package dev.weir.core.cluster.membership;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;

/** What a cluster makes of a node that has an empty data directory. */
enum JoinStatus {
  /** The name is new, so the node waits for {@code weir node add}. */
  UNKNOWN,
  MEMBER,
  /** The name is a member's, at another address: possibly a second process with the same name. */
  ADDRESS_CONFLICT,
  BANNED;

  boolean allowsJoining(boolean isAppointed) {
    return this == MEMBER || (this == ADDRESS_CONFLICT && isAppointed);
  }

  static JoinStatus of(ClusterView view, NodeDescriptor node) {
    Member member = view.getMember(node.id());
    if (view.isBanned(node.id())) {
      return BANNED;
    }
    if (member == null) {
      return UNKNOWN;
    }
    return view.hasAddressConflict(node) ? ADDRESS_CONFLICT : MEMBER;
  }
}
