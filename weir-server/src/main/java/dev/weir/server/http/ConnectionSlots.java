package dev.weir.server.http;

import dev.weir.server.loop.EvictingChannelSet;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the HTTP connections so that data clients cannot lock out operators. A connection is
 * classified by its first authorized request, and each class has its own limit. At the limit of
 * clients, a write displaces the least recently used connection that has never written. If there is
 * none, its connection serves only that write.
 *
 * <p>Thread ownership: the HTTP thread only.
 */
final class ConnectionSlots {
  /** What a connection may serve. */
  enum Admission {
    PERSISTENT,
    SINGLE_REQUEST,
    REFUSED
  }

  /**
   * The heads and trailers that no {@link BodyBudget} counts, because they are unfinished or not
   * authorized.
   */
  private final ChannelByteBudget undecodedInput;

  /** The line buffers of authorized persistent connections, which the codec never shrinks. */
  private final ChannelByteBudget lineBuffers;

  private final int maxClientCount;
  private final Set<Channel> clients = new HashSet<>();

  /** The clients that have never written, least recently used first. */
  private final Set<Channel> readers = new LinkedHashSet<>();

  /**
   * They stay in {@link #unclassified}, so they need no further file descriptors. They take at most
   * half of it, so that they do not evict each other.
   */
  private final Set<Channel> excessWriters = new HashSet<>();

  private final int maxExcessWriterCount;
  private final EvictingChannelSet unclassified;
  private final EvictingChannelSet operators;

  /**
   * @param maxCodecBytes limits the undecoded input, and separately the line buffers, of all
   *     connections that have more than {@link BodyBudget#GUARANTEED_BYTES}
   */
  ConnectionSlots(int maxClientCount, int reserveCount, long maxCodecBytes) {
    undecodedInput = new ChannelByteBudget(maxCodecBytes);
    lineBuffers = new ChannelByteBudget(maxCodecBytes);
    this.maxClientCount = maxClientCount;
    int maxUnclassifiedCount = Math.max(maxClientCount, reserveCount);
    maxExcessWriterCount = maxUnclassifiedCount / 2;
    unclassified = new EvictingChannelSet(maxUnclassifiedCount);
    operators = new EvictingChannelSet(reserveCount);
  }

  void addChannel(Channel channel) {
    unclassified.addChannel(channel);
  }

  /** Counts the input until {@code channel} closes, or a budget takes over its request's head. */
  void chargeUndecodedInput(Channel channel, int byteCount) {
    if (byteCount > BodyBudget.GUARANTEED_BYTES) {
      undecodedInput.chargeWithEviction(channel, byteCount);
    }
  }

  void releaseUndecodedInput(Channel channel) {
    undecodedInput.release(channel);
  }

  /** Returns whether {@code channel} may stay open with a line buffer of {@code byteCount}. */
  boolean tryRetainLineBuffer(Channel channel, int byteCount) {
    return byteCount <= BodyBudget.GUARANTEED_BYTES || lineBuffers.tryCharge(channel, byteCount);
  }

  /** Decides whether {@code channel} may serve a request with this {@code access}. */
  Admission tryClassify(Channel channel, Access access, boolean isWrite) {
    if (access == Access.PUBLIC) {
      return Admission.PERSISTENT;
    }
    if (clients.contains(channel)) {
      if (readers.remove(channel) && !isWrite) {
        readers.add(channel);
      }
    } else if (access.isAdministrative()) {
      operators.addChannel(channel);
    } else if (clients.size() < maxClientCount || (isWrite && evictReader())) {
      operators.removeChannel(channel);
      clients.add(channel);
      if (!isWrite) {
        readers.add(channel);
      }
      channel.closeFuture().addListener(closed -> removeClient(channel));
    } else if (isWrite && excessWriters.size() < maxExcessWriterCount) {
      excessWriters.add(channel);
      channel.closeFuture().addListener(closed -> excessWriters.remove(channel));
      return Admission.SINGLE_REQUEST;
    } else {
      return Admission.REFUSED;
    }
    unclassified.removeChannel(channel);
    return Admission.PERSISTENT;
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
