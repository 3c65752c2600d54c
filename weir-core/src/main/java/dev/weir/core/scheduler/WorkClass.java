package dev.weir.core.scheduler;

/** The kinds of background work, from the highest risk of data loss to the lowest. */
public enum WorkClass {
  /** Delivery of hints, whose writes may have fewer than 2 copies on replicas. */
  HANDOFF,
  /** Finding and fetching the writes that a replica missed, by exchange or after a restart. */
  CATCH_UP,
  TRANSFER,
  READ_REPAIR,
  /** Hash tree comparison with no deadline: for the watermark, operator repair and verify. */
  EXCHANGE,
  /** Hash tree rebuild from the stored data. */
  REBUILD,
  /** The reads of a backup and the writes of a restore. */
  BACKUP,
  /** Garbage collection and compaction. Its guaranteed rate rises with its backlog. */
  MAINTENANCE;

  /** Returns whether the work restores missing copies, and so must finish soon after a fault. */
  public boolean isRecovery() {
    return this == HANDOFF || this == CATCH_UP;
  }
}
