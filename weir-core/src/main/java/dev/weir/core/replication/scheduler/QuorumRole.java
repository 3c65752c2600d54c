package dev.weir.core.replication.scheduler;

/** How much clients depend on this node's latency, which decides what background work may cost. */
public enum QuorumRole {
  /** The node pulls data in bulk, and no quorum waits for it. */
  FILLING,

  /** Any two replicas form a quorum, which hides a short pause of this node. */
  REDUNDANT,

  /** Another replica is cooled down, so each pause of this node reaches clients. */
  REQUIRED
}
