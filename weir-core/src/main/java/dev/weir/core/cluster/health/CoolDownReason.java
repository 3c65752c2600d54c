package dev.weir.core.cluster.health;

/** Why a peer was cooled down. */
public enum CoolDownReason {
  /** Its durable writes take much longer than those of the other peers. */
  SLOW,
  /** It sends heartbeats, but a request or a sync has been pending for too long. */
  STALLED,
  /** It reports that its appends fail. */
  DISK_ERROR,
  /** Its connection failed or it has gone silent. */
  UNREACHABLE;

  /** Returns whether only a third of the peers may be cooled down for such reasons. */
  boolean isCapped() {
    return this != UNREACHABLE;
  }
}
