package dev.weir.client;

import java.util.concurrent.TimeUnit;

/** What one node can do for a direct request now. Event loop only. */
enum ReplicaState {
  READY,
  /** Its {@link SendWindow} is closed. It gets a copy of a write that two others have room for. */
  FULL,
  /** It works, but is {@link #MAX_LAG_NANOS} behind. It fetches the writes that it misses. */
  LAGGING,
  /** The client waits for its handshake, a clock sample or the reply to a PING. */
  CONNECTING,
  /** It has been silent for {@link #MAX_LAG_NANOS}, or refuses writes because its disk is slow. */
  STALLED,
  /** It is disconnected or has been silent for a second. The fault can be the client's. */
  UNREACHABLE,
  /** It gives no usable clock samples, or has refused a request for another reason than load. */
  UNSUPPORTED;

  /**
   * A node's socket holds its copies through a shorter pause, so that it misses none. It refuses
   * those that are twice as old.
   */
  static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Also asks {@code node} for a clock sample if one is due. */
  static ReplicaState assessNode(ServerNode node, boolean isWrite, long nowNanos) {
    boolean isSilent = node.isSilent();
    Connection connection = node.getConnection();
    if (connection == null) {
      if (isSilent || !node.canAccept(nowNanos)) {
        return UNREACHABLE;
      }
      connection = node.ensureConnection(nowNanos);
    }
    if (!connection.isEstablished()) {
      return isSilent ? UNREACHABLE : CONNECTING;
    }
    if (isSilent && !node.health.mayBePaused()) {
      return UNREACHABLE;
    }
    boolean hasClock = connection.refreshClock(nowNanos);
    if (!hasClock && connection.clockPoller.isRefused()) {
      return UNSUPPORTED;
    }
    boolean hasRoom = connection.hasRoomForCopy();
    boolean isLagging =
        (isSilent || !hasRoom) && node.exceedsMaxLag(connection.getUnreadAgeNanos(nowNanos));
    if ((isLagging && isSilent)
        || (hasClock && isWrite && connection.clockPoller.clock.isDiskSlow())) {
      return STALLED;
    }
    if (!hasClock) {
      return CONNECTING;
    }
    if (isLagging) {
      return LAGGING;
    }
    return hasRoom ? READY : FULL;
  }

  /** Returns whether waiting is likely to make the node {@link #READY}. */
  boolean isDelayed() {
    return this == FULL || this == LAGGING || this == CONNECTING;
  }
}
