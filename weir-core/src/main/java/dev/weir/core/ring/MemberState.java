package dev.weir.core.ring;

/** The membership state of a node. It says nothing about reachability. */
public enum MemberState {
  /** Owns its share of the partitions, or is receiving it. */
  ACTIVE,
  /** Is handing over its partitions and hints. It may still count as a third host. */
  LEAVING,
  /** Was removed by force and is banned. It is listed until no placement names it any more. */
  LOST,
  /** Follows {@link #LEAVING}. It takes no hints, and is banned once it holds no data. */
  DRAINING,
  /**
   * Has been absent for too long, and gives up its partitions. It is not banned, and may return.
   */
  ABSENT;

  /** Returns whether an operator has removed the member. */
  public boolean isRemoved() {
    return this != ACTIVE && this != ABSENT;
  }
}
