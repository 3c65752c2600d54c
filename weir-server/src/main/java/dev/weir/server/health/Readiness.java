package dev.weir.server.health;

/** Whether a write through this node can succeed. Every health answer derives from this. */
public enum Readiness {
  READY("this node is ready"),
  NOT_JOINED("this node is not a member of a cluster"),
  DEPARTED("this node is no longer a member of the cluster"),
  DRAINING("this node is shutting down"),
  REFUSED("other nodes refuse this one, and it reaches no peer; their logs have the cause"),
  NO_WRITE_QUORUM("this node reaches no two nodes that can store a write");

  private final String description;

  Readiness(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns whether this process refuses every data command, and will never serve one again. */
  public boolean isTerminal() {
    return this == DEPARTED || this == DRAINING;
  }
}
