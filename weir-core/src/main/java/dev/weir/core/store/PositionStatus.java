package dev.weir.core.store;

/** What a node knows of a {@link LogPosition} that a process with its name once made durable. */
public enum PositionStatus {
  /** The data directory has every commit up to the position. */
  PRESENT,
  /** The directory lacks it, and a peer remembers it, so the loss detection covers that loss. */
  REPORTED,
  /** The directory lacks it, and no peer that has answered remembers it. */
  UNKNOWN
}
