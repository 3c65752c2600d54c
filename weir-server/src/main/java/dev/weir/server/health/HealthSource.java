package dev.weir.server.health;

import dev.weir.core.net.NodeId;

/** What a node tells clients and load balancers. Thread ownership: the event loop only. */
public interface HealthSource {
  Readiness getReadiness();

  /** Returns whether this node has left the cluster. */
  boolean hasDeparted();

  /** Returns whether this node is shutting down. */
  boolean isDraining();

  /** Returns whether cluster clients should be steered to the node {@code id}. */
  boolean isUsable(NodeId id);

  /** Returns whether the node {@code id} has recently reported a sync, however slow it was. */
  boolean isResponding(NodeId id);

  /**
   * Returns whether neither the node {@code id} nor its host answers. Clients may still reach it.
   */
  boolean mayBePartitioned(NodeId id);
}
