package dev.weir.core.request.replica;

/**
 * What a replica that refuses a write for a higher sequence knows about the effect of that write's
 * other copies. The ordinal is part of the peer format.
 */
public enum PriorAttemptOutcome {
  /** Each recent read of this replica had the higher sequence. */
  NONE,
  /** A recent read of this replica lacked it, and may have returned another replica's copy. */
  CONCURRENT_READ,
  /** This replica may have given the write's value to a recent read. */
  VALUE_READ,
  /** A copy leaves an entry with a later bound than that of the higher sequence. */
  LATER_BOUND
}
