package dev.weir.core.absence;

import java.util.Set;
import dev.weir.core.net.NodeId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import dev.weir.core.ring.ClusterView;
/** Asks every member for its {@link MemberReport}. */
@FunctionalInterface
public interface MemberPoll {
  /** A member in neither collection may not have been called. */
  record Result(Map<NodeId, MemberReport> reports, Set<NodeId> failedNodes) {}

  CompletableFuture<Result> pollMembers(ClusterView view);
}
