package dev.weir.server.peer;

import dev.weir.core.net.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one peer for one traffic class, and the state of dialling it.
 *
 * <p>Invariant: frames are queued only while a dial is running and no connection exists.
 *
 * <p>Thread ownership: the event loop only.
 */
final class Link {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A failed dial says nothing about the peer after this long. */
  private static final long FAILURE_EXPIRY_NANOS = 2 * MAX_BACKOFF_NANOS;

  /**
   * Only a reply with all values of a large key exceeds this. No node can hold one for each peer.
   */
  private static final int MAX_ORDINARY_FRAME_BYTES = 8 << 20;

  /** The first one carries this node's frames. The others only receive, until they are idle. */
  private final List<PeerConnection> connections = new ArrayList<>(2);

  private final PeerCounters counters;

  /** Counts towards the same limit of direct memory as the output of a connection. */
  private @Nullable ByteBuf queuedFrames;

  private long largeFrameBytes;
  private long bytesAfterLargeFrame;
  private boolean isDialling;
  private long failureNanos;
  private long backoffNanos;

  Link(PeerCounters counters) {
    this.counters = counters;
  }

  /** Returns whether the caller must dial, and then report the outcome. */
  boolean startDialIfDue(long nowNanos) {
    if (isDialling || (backoffNanos > 0 && nowNanos - failureNanos < backoffNanos)) {
      return false;
    }
    isDialling = true;
    // After a recent failure the peer counts as unreachable, so that senders divert at once.
    if (backoffNanos == 0 || nowNanos - failureNanos > FAILURE_EXPIRY_NANOS) {
      queuedFrames = PooledByteBufAllocator.DEFAULT.directBuffer();
    }
    return true;
  }

  void finishDial() {
    isDialling = false;
    releaseQueuedFrames();
  }

  private void releaseQueuedFrames() {
    if (queuedFrames != null) {
      counters.pendingBytes -= queuedFrames.writerIndex();
      queuedFrames.release();
      queuedFrames = null;
    }
  }

  void recordDialFailure(long nowNanos) {
    failureNanos = nowNanos;
    backoffNanos = Math.min(MAX_BACKOFF_NANOS, Math.max(MIN_BACKOFF_NANOS, 2 * backoffNanos));
  }

  /** Ends the backoff, because the peer has proved reachable. */
  void resetBackoff() {
    backoffNanos = 0;
    if (isDialling && !isConnected() && queuedFrames == null) {
      queuedFrames = PooledByteBufAllocator.DEFAULT.directBuffer();
    }
  }

  /**
   * Returns false if the frame was dropped. One frame may exceed {@code maxPendingBytes}. The last
   * large frame counts only against another large one, so it makes no ordinary frame drop.
   */
  boolean sendFrame(Consumer<ByteBuf> frameWriter, long maxPendingBytes, boolean allowsLargeFrame) {
    long pendingBytes = getPendingBytes();
    int maxFrameBytes =
        allowsLargeFrame && pendingBytes < maxPendingBytes
            ? Network.MAX_FRAME_BYTES
            : MAX_ORDINARY_FRAME_BYTES;
    if (pendingBytes - getPendingLargeBytes() >= maxPendingBytes
        || !appendFrame(frameWriter, maxFrameBytes)) {
      return false;
    }
    long frameBytes = Math.max(0, getPendingBytes() - pendingBytes);
    bytesAfterLargeFrame += frameBytes;
    if (frameBytes > MAX_ORDINARY_FRAME_BYTES) {
      largeFrameBytes = frameBytes;
      bytesAfterLargeFrame = 0;
    }
    return true;
  }

  /** Returns the unsent bytes of the last large frame. */
  long getPendingLargeBytes() {
    return Math.max(0, Math.min(largeFrameBytes, getPendingBytes() - bytesAfterLargeFrame));
  }

  private long getPendingBytes() {
    if (isConnected()) {
      return connections.get(0).getPendingBytes();
    }
    return queuedFrames == null ? 0 : queuedFrames.writerIndex();
  }

  private boolean appendFrame(Consumer<ByteBuf> frameWriter, int maxFrameBytes) {
    if (isConnected()) {
      return connections.get(0).sendFrame(frameWriter, maxFrameBytes);
    }
    if (queuedFrames == null) {
      return false;
    }
    int previousBytes = queuedFrames.writerIndex();
    boolean isQueued = PeerConnection.appendFrame(queuedFrames, frameWriter, maxFrameBytes);
    counters.pendingBytes += queuedFrames.writerIndex() - previousBytes;
    return isQueued;
  }

  void addConnection(PeerConnection connection) {
    boolean keepsFirst = isConnected() && connections.get(0).takesPrecedenceOver(connection);
    connections.add(keepsFirst ? 1 : 0, connection);
    if (queuedFrames != null) {
      connection.sendFrames(queuedFrames);
      releaseQueuedFrames();
    }
  }

  void removeConnection(PeerConnection connection) {
    connections.remove(connection);
  }

  boolean isConnected() {
    return !connections.isEmpty();
  }

  /** Returns a copy, because closing a connection removes it. */
  List<PeerConnection> getConnections() {
    return List.copyOf(connections);
  }

  void runTick(long timeoutMs) {
    for (PeerConnection connection : getConnections()) {
      if (!connection.runTick(timeoutMs)) {
        // An older connection on the same path would only cost another timeout.
        List<PeerConnection> all = getConnections();
        all.subList(Math.max(0, all.indexOf(connection)), all.size())
            .forEach(dead -> dead.close("no answer within timeoutMs=" + timeoutMs));
        return;
      }
    }
  }
}
