package dev.weir.sim.random;

/** What the random simulation injects. */
public enum Fault {
  CRASH,
  POWER_LOSS,
  /** Every node loses power at the same instant. */
  CLUSTER_POWER_LOSS,
  PAUSE,
  ISOLATION,
  TWO_WAY_PARTITION,
  ONE_WAY_PARTITION,
  /** Random links are cut, so that reachability is not transitive. */
  PARTIAL_PARTITION,
  /** Some nodes serve requests but learn of no ring change. */
  STALE_VIEW,
  /** Some message types are lost on the way to some nodes, which stops single protocols. */
  MESSAGE_TYPE_LOSS,
  /** Repair and handoff make no progress, so replicas stay divergent while other faults occur. */
  BLOCKED_REPAIR,
  /** Frames are lost, duplicated, delayed and reordered. */
  UNRELIABLE_NETWORK,
  SLOW_DISK,
  STALLED_DISK,
  FULL_DISK,
  FAILING_DISK,
  /** Under 1 s, on any number of nodes. */
  SMALL_CLOCK_SKEW,
  /** Up to an hour, on one node per round. */
  LARGE_CLOCK_SKEW,
  /** A node collects no tombstones until it restarts, as a large store that scans slowly. */
  DELAYED_COLLECTION,
  FULL_REPAIR,
  ADD_NODE,
  REMOVE_NODE,
  HANG_TRANSFER,
  ABORT_TRANSFER,
  /** A fenced transfer is aborted while its target's commit is delayed in the network. */
  LATE_COMMIT,
  FORCE_TRANSFER,
  /** This and the following faults destroy data. A round has at most one of them. */
  EMPTY_DISK,
  /** Restores a backup that is old enough for the peers to remember a later log position. */
  ROLLED_BACK_DISK,
  /**
   * Restores any backup. No peer may have seen the lost positions, and the node then cannot tell
   * this from a crash: a quorum read may be stale until convergence, but no write may be lost.
   */
  RECENTLY_ROLLED_BACK_DISK,
  /**
   * Backs up an isolated node, empties its disk, and restores the backup about one grace period
   * later. The backup holds unacknowledged writes that no other node has.
   */
  RESTORED_UNIQUE_WRITES,
  CORRUPT_KEY,
  /** Removes a node by force, which is either dead or merely cut off. */
  FORCE_REMOVE_NODE
}
