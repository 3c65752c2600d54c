package dev.weir.protocol;

/** The acknowledgement of a write. A constant's name is its wire form. */
public enum WriteOutcome {
  /** Durable on 2 preferred replicas, and visible to every later quorum read. */
  OK,
  /** Durable on 2 distinct nodes, at least one a fallback. Visible once handed off. */
  HINTED
}
