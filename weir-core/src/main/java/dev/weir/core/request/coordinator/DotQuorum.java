package dev.weir.core.request.coordinator;

import dev.weir.core.net.NodeId;
import java.util.List;

/**
 * The nodes that confirm a generated dot, and whose copies alone can acknowledge its write.
 *
 * @param nodes includes the coordinator, if it is a member
 * @param sessions those of the other nodes
 * @param actorScope differs between any two sets of session ids
 */
record DotQuorum(List<NodeId> nodes, List<TokenSession> sessions, long actorScope) {
  DotQuorum(List<NodeId> nodes, List<TokenSession> sessions) {
    this(nodes, sessions, sessions.stream().mapToLong(TokenSession::getId).sum());
  }
}
