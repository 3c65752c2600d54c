package dev.weir.core.cluster.absence;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks every member for its {@link MemberReport}. */
@FunctionalInterface
public interface MemberPoll {
  /** A member in neither collection may not have been called. */
  record Result(Map<NodeId, MemberReport> reports, Set<NodeId> failedNodes) {}

  CompletableFuture<Result> pollMembers(ClusterView view);
}
