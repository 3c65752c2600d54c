package dev.weir.server.http;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the sum of the bytes that open channels hold. A channel's charge is the largest one
 * requested for it, and ends when it closes. Thread ownership: the channels' thread.
 */
final class ChannelByteBudget {
  private final long maxBytes;
  private final Map<Channel, Long> bytesByChannel = new LinkedHashMap<>();
  private long usedBytes;

  ChannelByteBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Charges {@code channel} unless that would exceed the limit. */
  boolean tryCharge(Channel channel, long byteCount) {
    Long previousBytes = bytesByChannel.get(channel);
    long addedBytes = byteCount - (previousBytes == null ? 0 : previousBytes);
    if (addedBytes <= 0) {
      return true;
    }
    if (usedBytes + addedBytes > maxBytes) {
      return false;
    }
    usedBytes += addedBytes;
    bytesByChannel.put(channel, byteCount);
    if (previousBytes == null) {
      channel.closeFuture().addListener(closed -> release(channel));
    }
    return true;
  }

  /**
   * Closes the channels that were charged first, until the charge fits or {@code channel} closes.
   */
  void chargeWithEviction(Channel channel, long byteCount) {
    while (!tryCharge(channel, byteCount)) {
      Channel oldest = bytesByChannel.keySet().stream().findFirst().orElse(channel);
      release(oldest);
      oldest.close();
      if (oldest == channel) {
        return;
      }
    }
  }

  void release(Channel channel) {
    Long byteCount = bytesByChannel.remove(channel);
    usedBytes -= byteCount == null ? 0 : byteCount;
  }
}
