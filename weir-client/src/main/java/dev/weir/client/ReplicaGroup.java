package dev.weir.client;

import org.jspecify.annotations.Nullable;

/** One dispatcher's state for consecutive slots that have the same nodes. Event loop only. */
final class ReplicaGroup {
  /** In order of preference. Before the first topology, these are the seeds. */
  final ServerNode[] replicas;

  final ServerNode[] fallbacks;

  /** Null while no operation waits. */
  Backlog.@Nullable Queue queue;

  /** Until then, the replicas are expected to give no votes. */
  long suspensionEndNanos;

  ReplicaGroup(ServerNode[] replicas, ServerNode[] fallbacks, long nowNanos) {
    this.replicas = replicas;
    this.fallbacks = fallbacks;
    suspensionEndNanos = nowNanos;
  }

  boolean hasReplica(ServerNode node) {
    for (ServerNode replica : replicas) {
      if (replica == node) {
        return true;
      }
    }
    return false;
  }
}
