package dev.weir.client;

import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Limits the requests that a node has not read yet to what it serves in {@link
 * #TARGET_DELAY_NANOS}. The excess of an overload then stays in the client, where a refusal is
 * certain and costs the node nothing (journal/overload.md).
 *
 * <p>A node reads in order, so any reply releases all earlier requests. Requests that wait for a
 * commit or a quorum therefore take no room. A direct read takes room until its own reply, because
 * it waits only for this node, which queues reads without a limit. Event loop only.
 */
final class SendWindow {
  static final long MIN_LIMIT_BYTES = 256 << 10;
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final InFlightTable inFlight;
  private long limitBytes = MIN_LIMIT_BYTES;
  private long firstUnreadIndex;
  private long unreadBytes;
  private long unreadFrameBytes;
  private long pendingReadBytes;
  private long intervalStartNanos;
  private long servedBytes;

  /** Counts as unread until the interval ends, so that quick refusals do not raise the rate. */
  private long refusedBytes;

  SendWindow(InFlightTable inFlight, long nowNanos) {
    this.inFlight = inFlight;
    intervalStartNanos = nowNanos;
  }

  boolean isOpen() {
    return unreadBytes + pendingReadBytes + refusedBytes < limitBytes;
  }

  // Direct and coordinated requests each have the whole limit, so that neither excludes the other.
  boolean hasRoomForCopy() {
    return unreadFrameBytes + pendingReadBytes + refusedBytes < limitBytes;
  }

  boolean hasRoomForOperation() {
    return unreadBytes - unreadFrameBytes + refusedBytes < limitBytes;
  }

  long getUnreadAgeNanos(long nowNanos) {
    return firstUnreadIndex == inFlight.getNextIndex()
        ? 0
        : nowNanos - inFlight.getSendNanos(firstUnreadIndex);
  }

  /** Returns whether a reply to one more request, such as a PING, would open the window. */
  boolean needsReply() {
    return unreadBytes + refusedBytes >= limitBytes && refusedBytes < limitBytes;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  void recordSend(OutboundRequest request) {
    pendingReadBytes += isDirectRead(request) ? request.getWeightBytes() : 0;
    addUnreadBytes(request, request.getWeightBytes());
  }

  private static boolean isDirectRead(OutboundRequest request) {
    return request instanceof DirectAttempt.Copy copy && copy.isRead;
  }

  private void addUnreadBytes(OutboundRequest request, int deltaBytes) {
    if (!isDirectRead(request)) {
      unreadBytes += deltaBytes;
      unreadFrameBytes +=
          request instanceof DirectAttempt.Copy || request instanceof PendingFrame ? deltaBytes : 0;
    }
  }

  /** Call before {@code index} is removed from the in-flight table. */
  void recordReply(long index, OutboundRequest request, boolean isOverloaded) {
    for (; firstUnreadIndex <= index; firstUnreadIndex++) {
      OutboundRequest unread = Objects.requireNonNull(inFlight.get(firstUnreadIndex));
      addUnreadBytes(unread, -unread.getWeightBytes());
    }
    pendingReadBytes -= isDirectRead(request) ? request.getWeightBytes() : 0;
    if (isOverloaded) {
      refusedBytes += request.getWeightBytes();
    } else {
      servedBytes += request.getWeightBytes();
    }
  }

  /** The limit falls by an eighth per interval at most, so that it outlasts a node's pause. */
  void recordTick(long roundTripNanos, long nowNanos) {
    long intervalNanos = TARGET_DELAY_NANOS + 2 * roundTripNanos;
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= intervalNanos) {
      long measuredBytes = (long) ((double) servedBytes * intervalNanos / elapsedNanos);
      limitBytes = Math.max(MIN_LIMIT_BYTES, Math.max(measuredBytes, limitBytes - limitBytes / 8));
      intervalStartNanos = nowNanos;
      servedBytes = 0;
      refusedBytes = 0;
    }
  }
}
