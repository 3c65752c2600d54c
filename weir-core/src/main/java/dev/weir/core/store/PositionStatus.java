package dev.weir.core.store;

/**
 * What a node knows of a {@link LogPosition} that a process with its name once made durable. The
 * constants are in the order of severity.
 */
public enum PositionStatus {
  /** The data directory has every commit up to the position. */
  PRESENT,
  /** The directory lacks it, and a peer remembers it, so the loss detection covers that loss. */
  REPORTED,
  /**
   * The directory lacks it, and no peer that has answered remembers it. The directory began empty
   * after it, or lacks a lower position of that process, which a peer remembers.
   */
  UNKNOWN,
  /** As {@link #UNKNOWN}, but nothing else shows a loss, so the loss detection has missed it. */
  UNDETECTED;

  public boolean isUnreported() {
    return this == UNKNOWN || this == UNDETECTED;
  }

  /** Returns whether two replicas lack their positions, and no {@code DATA_LOSS} can report it. */
  public boolean isUndetectedLossWith(PositionStatus other) {
    return this != PRESENT && other != PRESENT && (this == UNDETECTED || other == UNDETECTED);
  }
}
