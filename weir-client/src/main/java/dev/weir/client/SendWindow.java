package dev.weir.client;

import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Limits the requests that a node has not read yet to what it serves in {@link
 * #TARGET_DELAY_NANOS}. The excess of an overload then stays in the client, where a refusal is
 * certain and costs the node nothing (journal/overload.md).
 *
 * <p>A node reads in order, so any reply releases all earlier requests. Requests that wait for a
 * disk or a quorum therefore take no room. Event loop only.
 */
final class SendWindow {
  static final long MIN_LIMIT_BYTES = 256 << 10;
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final InFlightTable inFlight;
  private long limitBytes = MIN_LIMIT_BYTES;
  private long firstUnreadIndex;
  private long unreadBytes;
  private long unreadCopyBytes;
  private long intervalStartNanos;
  private long servedBytes;

  /** Counts as unread until the interval ends, so that quick refusals do not raise the rate. */
  private long refusedBytes;

  SendWindow(InFlightTable inFlight, long nowNanos) {
    this.inFlight = inFlight;
    intervalStartNanos = nowNanos;
  }

  boolean isOpen() {
    return unreadBytes + refusedBytes < limitBytes;
  }

  /** Copies do not count here: they pass a closed window, and would keep it closed. */
  boolean hasRoomForOperation() {
    return unreadBytes - unreadCopyBytes + refusedBytes < limitBytes;
  }

  /** A direct write takes room in the windows of three nodes instead of one. */
  boolean hasRoomForCopy() {
    return unreadBytes + refusedBytes < 3 * limitBytes;
  }

  /** Returns the age of the oldest unread request, or 0 while the window is open. */
  long getLagNanos(long nowNanos) {
    return isOpen() ? 0 : getUnreadAgeNanos(nowNanos);
  }

  long getUnreadAgeNanos(long nowNanos) {
    return unreadBytes == 0 ? 0 : nowNanos - inFlight.getSendNanos(firstUnreadIndex);
  }

  /** Returns whether a reply to one more request, such as a PING, would open the window. */
  boolean needsReply() {
    return !isOpen() && refusedBytes < limitBytes;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  void recordSend(OutboundRequest request) {
    addUnreadBytes(request, request.getWeightBytes());
  }

  private void addUnreadBytes(OutboundRequest request, int deltaBytes) {
    unreadBytes += deltaBytes;
    unreadCopyBytes +=
        request instanceof DirectAttempt.Copy || request instanceof PendingFrame ? deltaBytes : 0;
  }

  /** Call before {@code index} is removed from the in-flight table. */
  void recordReply(long index, OutboundRequest request, boolean isOverloaded) {
    for (; firstUnreadIndex <= index; firstUnreadIndex++) {
      OutboundRequest unread = Objects.requireNonNull(inFlight.get(firstUnreadIndex));
      addUnreadBytes(unread, -unread.getWeightBytes());
    }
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
