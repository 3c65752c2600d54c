package dev.weir.core.store;

/** Where a delta comes from, which selects its append queue and the checks of {@link WriteRule}. */
public enum Origin {
  /** One client write, on a replica or a transfer target. */
  CLIENT,
  /** One client write, on a node that holds it as a hint. */
  HINT,
  /** Another node's state, from repair, handoff or transfer. Never delays a client write. */
  REPAIR
}
