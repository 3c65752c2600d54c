package dev.weir.core.replication.scheduler;

/** The kinds of background work, from the highest risk of data loss to the lowest. */
public enum WorkClass {
  /**
   * Finding and fetching the writes that a replica lacks: by exchange, after a restart, or in a
   * transfer that restores a missing copy.
   */
  CATCH_UP(Priority.RECOVERY),
  /**
   * Delivery of hints. Their writes have 2 copies already, and a delay makes the batches larger.
   */
  HANDOFF(Priority.RECOVERY),
  /** The move of a partition that has all its copies. */
  TRANSFER(Priority.TRANSFER),
  /** Garbage collection and compaction. Its guaranteed rate rises with its backlog. */
  MAINTENANCE(Priority.MAINTENANCE),
  READ_REPAIR(Priority.ROUTINE),
  /** The short syncs that advance the watermark. */
  WATERMARK(Priority.ROUTINE),
  /** Hash tree comparison with no deadline: for operator repair and verify. */
  COMPARISON(Priority.ROUTINE),
  /** Hash tree rebuild from the stored data. */
  REBUILD(Priority.ROUTINE),
  /** The reads of a backup and the writes of a restore. */
  BACKUP(Priority.ROUTINE);

  final Priority priority;

  WorkClass(Priority priority) {
    this.priority = priority;
  }

  /** Returns whether the work restores missing copies, and so must finish soon after a fault. */
  public boolean isRecovery() {
    return priority == Priority.RECOVERY;
  }
}
