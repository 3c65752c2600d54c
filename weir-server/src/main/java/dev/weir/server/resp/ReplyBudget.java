package dev.weir.server.resp;

import io.netty.util.internal.PlatformDependent;

/** Counts the reply bytes that all connections hold. Thread ownership: the event loop only. */
final class ReplyBudget {
  /** Each connection may always hold this much, so clients that do not read starve no other. */
  private static final long GUARANTEED_BYTES = 16 * 1024;

  /** Holds one key with the maximum number of maximum-size siblings. */
  private static final long MAX_CONNECTION_BYTES = 66L << 20;

  private final long maxBytes;
  private long usedBytes;

  ReplyBudget(long maxBytes) {
    this.maxBytes = Math.min(maxBytes, PlatformDependent.maxDirectMemory() / 4);
  }

  /** Returns whether a connection that holds {@code heldBytes} may add {@code replyBytes}. */
  boolean hasRoom(long heldBytes, long replyBytes) {
    return heldBytes + replyBytes <= GUARANTEED_BYTES
        || (heldBytes < MAX_CONNECTION_BYTES && usedBytes + replyBytes <= maxBytes);
  }

  void addBytes(long delta) {
    usedBytes += delta;
  }

  long getUsedBytes() {
    return usedBytes;
  }
}
