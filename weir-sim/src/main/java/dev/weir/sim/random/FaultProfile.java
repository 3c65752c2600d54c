package dev.weir.sim.random;

import java.util.List;

/** Faults that interact. Each seed draws those of one profile more often than the others. */
public enum FaultProfile {
  RESTARTS(false, Fault.CRASH),
  DIVERGENCE(
      false, Fault.BLOCKED_REPAIR, Fault.PARTIAL_PARTITION, Fault.ISOLATION, Fault.EMPTY_DISK),
  LATE_COMMITS(false, Fault.ADD_NODE, Fault.REMOVE_NODE, Fault.LATE_COMMIT, Fault.BLOCKED_REPAIR),
  STALE_VIEWS(false, Fault.ADD_NODE, Fault.REMOVE_NODE, Fault.STALE_VIEW, Fault.PARTIAL_PARTITION),
  LOST_FENCES(false, Fault.ADD_NODE, Fault.STALE_VIEW, Fault.PARTIAL_PARTITION, Fault.EMPTY_DISK),
  FORCED_TRANSFERS(
      false, Fault.REMOVE_NODE, Fault.HANG_TRANSFER, Fault.FORCE_TRANSFER, Fault.ISOLATION),
  FORCED_REMOVALS(false, Fault.PARTIAL_PARTITION, Fault.STALLED_DISK, Fault.FORCE_REMOVE_NODE),
  LAST_COPIES(
      false,
      Fault.ISOLATED_PAIR_LOSS,
      Fault.BLOCKED_REPAIR,
      Fault.REPLACE_NODE,
      Fault.FORCE_REMOVE_NODE),
  ROLLBACKS(false, Fault.MESSAGE_TYPE_LOSS, Fault.POWER_LOSS, Fault.ROLLED_BACK_DISK),
  PARTITIONED_ROLLBACKS(false, Fault.TWO_WAY_PARTITION, Fault.CRASH, Fault.ISOLATED_PAIR_LOSS),
  CLONES(false, Fault.CLONED_DISK, Fault.TWO_WAY_PARTITION, Fault.PAUSE, Fault.FORCE_REMOVE_NODE),
  WALL_CLOCKS(false, Fault.LARGE_CLOCK_SKEW, Fault.SHARED_CLOCK_SKEW, Fault.CRASH),
  SUSPENSIONS(true, Fault.SUSPENSION, Fault.TWO_WAY_PARTITION, Fault.POWER_LOSS),
  LAGGING_CLOCKS(true, Fault.LAGGING_PAIR, Fault.SHARED_CLOCK_SKEW),
  DOWNTIMES(true, Fault.CLUSTER_POWER_LOSS, Fault.LARGE_CLOCK_SKEW, Fault.LATE_RETRY),
  WRONG_DOWNTIMES(true, Fault.CLUSTER_POWER_LOSS, Fault.SHARED_CLOCK_SKEW, Fault.CRASH),
  UNSAVED_BLOBS(true, Fault.STALLED_BLOB, Fault.BLOCKED_REPAIR),
  LONG_OUTAGES(true, Fault.REPLICA_SET_OUTAGE, Fault.BLOCKED_REPAIR, Fault.FALLING_SEQUENCE),
  LATE_WRITES(
      true,
      Fault.LATE_RETRY,
      Fault.RETRY_WITH_OTHER_TTL,
      Fault.OLD_CONTEXT,
      Fault.DELAYED_COLLECTION),
  DIVERGENT_RETRIES(
      true,
      Fault.LATE_RETRY,
      Fault.RETRY_WITH_OTHER_TTL,
      Fault.FALLING_SEQUENCE,
      Fault.PARTIAL_PARTITION,
      Fault.BLOCKED_REPAIR),
  RESTARTED_WRITERS(true, Fault.FALLING_SEQUENCE, Fault.DELAYED_COLLECTION),
  LATE_CONTEXTS(
      false, Fault.FALLING_SEQUENCE, Fault.OLD_CONTEXT, Fault.ISOLATION, Fault.BLOCKED_REPAIR),
  RESTORED_WRITES(
      true,
      Fault.RESTORED_UNIQUE_WRITES,
      Fault.LATE_RETRY,
      Fault.RETRY_WITH_OTHER_TTL,
      Fault.SHORT_LIVED_KEY,
      Fault.DELAYED_COLLECTION),
  RESTORED_BACKUPS(
      true,
      Fault.RESTORED_BACKUP,
      Fault.LATE_RETRY,
      Fault.FALLING_SEQUENCE,
      Fault.PARTIAL_PARTITION),
  ABSENCES(true, Fault.LONG_ABSENCE, Fault.CRASH, Fault.STALE_VIEW, Fault.ISOLATED_PAIR_LOSS),
  EXCLUSIONS(true, Fault.REBOOT_DURING_OUTAGE, Fault.SHORT_LIVED_KEY),
  PURGES(
      true,
      Fault.LONG_ABSENCE,
      Fault.FALLING_SEQUENCE,
      Fault.LATE_RETRY,
      Fault.SHORT_LIVED_KEY,
      Fault.OLD_CONTEXT),
  /** Has enough nodes that only some are holders of a partition. */
  BOUNDED_HOLDERS(
      true,
      Fault.LOST_PAIR,
      Fault.LONG_ABSENCE,
      Fault.STALE_VIEW,
      Fault.ISOLATED_PAIR_LOSS,
      Fault.ADD_NODE),
  LARGE_VALUES(true, Fault.LARGE_VALUE, Fault.DELAYED_COLLECTION),
  /** Has rounds that outlast a restoration and its fence. It runs only on request. */
  FENCES(true, Fault.LONG_ABSENCE);

  /** Whether rounds and faults must outlast the short grace period several times. */
  final boolean needsLongRounds;

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  final List<Fault> faults;

  FaultProfile(boolean needsLongRounds, Fault... faults) {
    this.needsLongRounds = needsLongRounds;
    this.faults = List.of(faults);
  }
}
