package dev.weir.core.replication.scheduler;

/** How much foreground latency a {@link WorkClass} may cost. Each value has its own rate limit. */
enum Priority {
  /** Restores missing copies, which has a deadline. */
  RECOVERY,
  /** Moves partitions, which an operator waits for. */
  TRANSFER,
  /** Reclaims space, and must keep up with the clients' writes. */
  MAINTENANCE,
  /** Has no deadline. */
  ROUTINE
}
