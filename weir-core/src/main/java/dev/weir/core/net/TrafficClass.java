package dev.weir.core.net;

/** Each class has its own connection to a peer, so that it never queues behind another class. */
public enum TrafficClass {
  /** Client reads and writes, and the heartbeats that share their packets. */
  FOREGROUND,
  /** Membership, ring views and operator commands. */
  CONTROL,
  /** Repair, handoff and transfer. */
  BACKGROUND,
  /** Range reads and other large read replies, which must not delay a write. */
  RANGE
}
