package dev.weir.server.http;

import dev.weir.server.loop.EvictingChannelSet;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the HTTP connections so that data clients cannot lock out operators. A connection is
 * classified by its first authorized request, and each class has its own limit.
 *
 * <p>Thread ownership: the HTTP thread only.
 */
final class ConnectionSlots {
  private final int maxClientCount;
  private final Set<Channel> clients = new HashSet<>();
  private final EvictingChannelSet unclassified;
  private final EvictingChannelSet operators;

  ConnectionSlots(int maxClientCount, int reserveCount) {
    this.maxClientCount = maxClientCount;
    unclassified = new EvictingChannelSet(Math.max(maxClientCount, reserveCount));
    operators = new EvictingChannelSet(reserveCount);
  }

  void addChannel(Channel channel) {
    unclassified.addChannel(channel);
  }

  /** Returns false if {@code channel} may not serve a request with this {@code access}. */
  boolean tryClassify(Channel channel, Access access) {
    if (access == Access.PUBLIC || clients.contains(channel)) {
      return true;
    }
    if (access == Access.OPERATOR) {
      operators.addChannel(channel);
    } else if (clients.size() < maxClientCount) {
      operators.removeChannel(channel);
      clients.add(channel);
      channel.closeFuture().addListener(closed -> clients.remove(channel));
    } else {
      return false;
    }
    unclassified.removeChannel(channel);
    return true;
  }

  int getMaxClientCount() {
    return maxClientCount;
  }
}
