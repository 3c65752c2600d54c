package dev.weir.server.http;

import dev.weir.server.loop.EvictingChannelSet;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the HTTP connections so that data clients cannot lock out operators. A connection is
 * classified by its first authorized request, and each class has its own limit. At the limit of
 * clients, a write displaces the least recently used connection that has never written.
 *
 * <p>Thread ownership: the HTTP thread only.
 */
final class ConnectionSlots {
  /** The request line and headers that every connection may buffer before it is authorized. */
  static final int MAX_SMALL_HEAD_BYTES = 80 * 1024;

  private static final int MAX_LARGE_HEAD_COUNT = 16;

  private final EvictingChannelSet largeHeads = new EvictingChannelSet(MAX_LARGE_HEAD_COUNT);
  private final int maxClientCount;
  private final Set<Channel> clients = new HashSet<>();

  /** The clients that have never written, least recently used first. */
  private final Set<Channel> readers = new LinkedHashSet<>();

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

  /** Counts {@code channel} until it closes, or a budget takes over its request's head. */
  void addLargeHead(Channel channel) {
    largeHeads.addChannel(channel);
  }

  void removeLargeHead(Channel channel) {
    largeHeads.removeChannel(channel);
  }

  /** Returns false if {@code channel} may not serve a request with this {@code access}. */
  boolean tryClassify(Channel channel, Access access, boolean isWrite) {
    if (access == Access.PUBLIC) {
      return true;
    }
    if (clients.contains(channel)) {
      if (readers.remove(channel) && !isWrite) {
        readers.add(channel);
      }
    } else if (access == Access.OPERATOR) {
      operators.addChannel(channel);
    } else if (clients.size() < maxClientCount || (isWrite && evictReader())) {
      operators.removeChannel(channel);
      clients.add(channel);
      if (!isWrite) {
        readers.add(channel);
      }
      channel.closeFuture().addListener(closed -> removeClient(channel));
    } else {
      return false;
    }
    unclassified.removeChannel(channel);
    return true;
  }

  private boolean evictReader() {
    if (readers.isEmpty()) {
      return false;
    }
    Channel reader = readers.iterator().next();
    removeClient(reader);
    reader.close();
    return true;
  }

  private void removeClient(Channel channel) {
    clients.remove(channel);
    readers.remove(channel);
  }

  int getMaxClientCount() {
    return maxClientCount;
  }
}
