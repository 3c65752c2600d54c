package dev.weir.core.net;

import dev.weir.core.codec.Wire;
import dev.weir.core.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends typed messages and dispatches received ones to their handlers.
 *
 * <p>Frame layout: type id (1 byte), cluster id (8 bytes, 0 before the sender has joined), {@link
 * FrameClock}, body, CRC-32C of all that (4 bytes). The TCP checksum misses some damage, and
 * handlers trust what they receive.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Messenger {
  /** Decides which frames from other nodes reach their handlers. */
  @FunctionalInterface
  public interface ReceiveFilter {
    boolean acceptsFrame(NodeId sender, AddressRule rule);
  }

  private record Route<M>(
      MessageType<M> type, BiConsumer<NodeId, M> handler, BiConsumer<NodeId, M> dropHandler) {}

  private static final Logger LOG = LoggerFactory.getLogger(Messenger.class);

  private final NodeId selfId;
  private final EventLoop loop;
  private final Network network;
  private final @Nullable Route<?>[] routes = new Route<?>[256];
  private final List<Consumer<NodeDescriptor>> identifiedListeners = new ArrayList<>();
  private final List<Consumer<NodeId>> unreachableListeners = new ArrayList<>();
  private final List<BiConsumer<NodeId, Long>> foreignFrameListeners = new ArrayList<>();

  private final CRC32C checksum = new CRC32C();
  private final ByteBuf smallFrame = Wire.createBuffer(4096);
  private Predicate<AddressRule> sendFilter = rule -> true;
  private ReceiveFilter receiveFilter = (sender, rule) -> true;
  private FrameClock clock = FrameClock.NONE;
  private long clusterId;
  private long foreignFrameCount;
  private long malformedFrameCount;

  public Messenger(NodeId selfId, EventLoop loop, Network network) {
    this.selfId = selfId;
    this.loop = loop;
    this.network = network;
  }

  /** From now on, frames of any other cluster are dropped. */
  public void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  /** Returns 0 until this node has joined a cluster. */
  public long getClusterId() {
    return clusterId;
  }

  /** From now on, drops the frames to and from other nodes whose rule a filter rejects. */
  public void setFilters(Predicate<AddressRule> sendFilter, ReceiveFilter receiveFilter) {
    this.sendFilter = sendFilter;
    this.receiveFilter = receiveFilter;
  }

  public void setClock(FrameClock clock) {
    this.clock = clock;
  }

  public <M> void register(MessageType<M> type, BiConsumer<NodeId, M> handler) {
    register(type, handler, (sender, message) -> {});
  }

  /**
   * {@code dropHandler} gets the messages that the {@link FrameClock} keeps from {@code handler}.
   */
  public <M> void register(
      MessageType<M> type, BiConsumer<NodeId, M> handler, BiConsumer<NodeId, M> dropHandler) {
    if (routes[type.id()] != null) {
      throw new IllegalStateException("message id=" + type.id() + " is already registered");
    }
    routes[type.id()] = new Route<>(type, handler, dropHandler);
  }

  /**
   * Sends {@code message}, which must be immutable, with no delivery guarantee. A message to this
   * node skips the codec and is handled in a later task.
   *
   * @return false if the message was dropped at once
   */
  @SuppressWarnings("unchecked") // register pairs each id with a route of the same message class.
  public <M> boolean send(NodeId destination, MessageType<M> type, M message) {
    if (destination.equals(selfId)) {
      var route = (Route<M>) routes[type.id()];
      if (route == null) {
        return false;
      }
      loop.execute(() -> route.handler().accept(selfId, message));
      return true;
    }
    return sendFilter.test(type.safety().address())
        && network.send(
            destination,
            type.trafficClass(),
            output -> {
              int startIndex = output.writerIndex();
              clock.writeTime(output.writeByte(type.id()).writeLong(clusterId));
              type.codec().encode(message, output);
              output.writeInt(computeChecksum(output, startIndex, output.writerIndex()));
            });
  }

  private int computeChecksum(ByteBuf buffer, int startIndex, int endIndex) {
    checksum.reset();
    checksum.update(buffer.internalNioBuffer(startIndex, endIndex - startIndex));
    return (int) checksum.getValue();
  }

  /** Removes the checksum from {@code frame}, and returns whether it matches. */
  private boolean stripChecksum(ByteBuf frame) {
    if (!frame.isReadable(1 + Long.BYTES + Integer.BYTES)) {
      return false;
    }
    int endIndex = frame.writerIndex() - Integer.BYTES;
    int expectedChecksum = frame.getInt(endIndex);
    frame.writerIndex(endIndex);
    return computeChecksum(frame, frame.readerIndex(), endIndex) == expectedChecksum;
  }

  /**
   * Handles one frame, of which it keeps no reference. A malformed frame is counted and dropped. An
   * unknown message type comes from a newer release, and is ignored.
   */
  public void receive(NodeId sender, ByteBuf received) {
    // One copy costs less than reading each field through a slice of a pooled buffer.
    ByteBuf frame =
        received.readableBytes() <= smallFrame.capacity()
            ? smallFrame.clear().writeBytes(received)
            : received;
    if (!stripChecksum(frame)) {
      recordMalformedFrame(sender, "wrong checksum");
      return;
    }
    int typeId = frame.readUnsignedByte();
    Route<?> route = routes[typeId];
    if (route == null) {
      LOG.debug("ignored unknown message id={} from node {}", typeId, sender);
      return;
    }
    if (!reportIfForeign(sender, frame.readLong())
        && receiveFilter.acceptsFrame(sender, route.type().safety().address())) {
      dispatchFrame(route, sender, frame);
    }
  }

  /** Returns true, and notifies the listeners, if an authenticated sender is in another cluster. */
  public boolean reportIfForeign(NodeId sender, long senderClusterId) {
    if (senderClusterId == clusterId || senderClusterId == 0 || clusterId == 0) {
      return false;
    }
    foreignFrameCount++;
    foreignFrameListeners.forEach(listener -> listener.accept(sender, senderClusterId));
    return true;
  }

  private <M> void dispatchFrame(Route<M> route, NodeId sender, ByteBuf body) {
    M message;
    boolean isAccepted;
    try {
      isAccepted = clock.handleTime(sender, route.type().safety().stamps(), body);
      message = route.type().codec().decode(body);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      recordMalformedFrame(sender, "message id=" + route.type().id() + ": " + e.getClass());
      return;
    } catch (RuntimeException e) {
      loop.reportRequestFailure("decoding of message id=" + route.type().id(), e);
      return;
    }
    (isAccepted ? route.handler() : route.dropHandler()).accept(sender, message);
  }

  /** Logs at each power of two, so that a bad link cannot flood the log. */
  private void recordMalformedFrame(NodeId sender, String reason) {
    if (Long.bitCount(++malformedFrameCount) == 1) {
      LOG.warn(
          "dropped a corrupt frame from node {} (totalCount={}): {}",
          sender,
          malformedFrameCount,
          reason);
    }
  }

  public void addPeerIdentifiedListener(Consumer<NodeDescriptor> listener) {
    identifiedListeners.add(listener);
  }

  public void addPeerUnreachableListener(Consumer<NodeId> listener) {
    unreachableListeners.add(listener);
  }

  /** Registers a callback for the sender and cluster id of each frame from another cluster. */
  public void addForeignFrameListener(BiConsumer<NodeId, Long> listener) {
    foreignFrameListeners.add(listener);
  }

  /** Reports a completed handshake, in either direction, with a seed or any other node. */
  public void onPeerIdentified(NodeDescriptor peer) {
    identifiedListeners.forEach(listener -> listener.accept(peer));
  }

  /** Reports that a connection to {@code peer} failed or closed, so frames may have been lost. */
  public void onPeerUnreachable(NodeId peer) {

    unreachableListeners.forEach(listener -> listener.accept(peer));
  }

  /** Returns the types that have a handler, RPC requests and responses included. */
  public List<MessageType<?>> getRegisteredTypes() {
    return Arrays.stream(routes).filter(Objects::nonNull).<MessageType<?>>map(Route::type).toList();
  }

  public long getForeignFrameCount() {
    return foreignFrameCount;
  }

  public long getMalformedFrameCount() {
    return malformedFrameCount;
  }
}
