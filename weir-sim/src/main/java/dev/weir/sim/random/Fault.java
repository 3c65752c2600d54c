package dev.weir.sim.random;

/** What the random simulation injects. */
public enum Fault {
  CRASH,
  POWER_LOSS,
  /** Every node loses power at the same instant. */
  CLUSTER_POWER_LOSS,
  PAUSE,
  /** A pause of one or more hosts in which their monotonic clocks stop too. */
  SUSPENSION,
  /** Two hosts stop, and resume cut off from the others, often with wrong wall clocks. */
  LAGGING_PAIR,
  /** All replicas of a partition are cut off or have full disks, so that its writes are hints. */
  REPLICA_SET_OUTAGE,
  /** A few hosts are cut off together, and may stop, for longer than the absence timeout. */
  LONG_ABSENCE,
  /**
   * One replica misses writes, a second becomes unreachable, and the third then reboots or is
   * rolled back, before or after the second is excluded.
   */
  REBOOT_DURING_OUTAGE,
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
  /** One blob or all do not become durable on some nodes, which may then lose power. */
  STALLED_BLOB,
  /** This and the next fault are a {@code SimulatedDisk.Anomaly} on some nodes. */
  READ_ERROR,
  SHORT_SCAN_PAGE,
  /** Under 1 s, on any number of nodes. */
  SMALL_CLOCK_SKEW,
  /** From seconds to 70 years, on one node each time. */
  LARGE_CLOCK_SKEW,
  /** The same large error on several nodes or all, as from a wrong time server. */
  SHARED_CLOCK_SKEW,
  /** A node collects nothing for up to a minute, as a large store that scans slowly. */
  DELAYED_COLLECTION,
  FULL_REPAIR,
  /** Exports a page of each partition, and restores earlier pages into the same cluster. */
  RESTORED_BACKUP,
  ADD_NODE,
  REMOVE_NODE,
  HANG_TRANSFER,
  ABORT_TRANSFER,
  /** A fenced transfer is aborted while its target's commit is delayed in the network. */
  LATE_COMMIT,
  FORCE_TRANSFER,
  /** Removes a node by force, which is destroyed or merely unreachable. */
  FORCE_REMOVE_NODE,
  /** Two hosts lose power together, and are removed by force once the data loss check allows it. */
  LOST_PAIR,
  /** Replaces a node that is healthy, unreachable or destroyed. */
  REPLACE_NODE,
  /** This and the next five faults destroy data, on one host in a round. */
  EMPTY_DISK,
  /** Restores a backup of any age. */
  ROLLED_BACK_DISK,
  /**
   * Backs up an isolated node, and restores the backup one to three grace periods later. The backup
   * holds unacknowledged writes that no other node has.
   */
  RESTORED_UNIQUE_WRITES,
  /**
   * Two nodes are cut off together, so that they alone hold some acknowledged writes. Then one
   * loses its disk or is rolled back, and rejoins while the other stays unreachable.
   */
  ISOLATED_PAIR_LOSS,
  /** A copy of a running node's disk starts at another address, and a partition separates them. */
  CLONED_DISK,
  CORRUPT_KEY,
  /** This and the following faults are the clients'. A write is sent again after any time. */
  LATE_RETRY,
  /** Some retries have a longer or shorter TTL, or none. */
  RETRY_WITH_OTHER_TTL,
  /** A new key gets one value and its delete, in either order, and is then mostly left alone. */
  SHORT_LIVED_KEY,
  /** A write carries the context of any earlier read. */
  OLD_CONTEXT,
  /** A writer continues from a lower sequence. */
  FALLING_SEQUENCE,
  /** A writer restarts its sequence in the next epoch. */
  NEW_EPOCH,
  /** Values and bursts of reads are so large that replicas omit the values from their replies. */
  LARGE_VALUE
}
