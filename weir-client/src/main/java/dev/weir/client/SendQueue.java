package dev.weir.client;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The operations that wait for one connection's handshake or {@link SendWindow}. The queue is long
 * enough for a burst, a pause or a cold node. Once it has overflowed, the overload is taken to be
 * sustained, and it holds only one window: more would add latency and no throughput.
 *
 * <p>Event loop only.
 */
final class SendQueue {
  static final long MAX_BURST_BYTES = 16 << 20;

  /** The queue is long again after this time without an overflow. */
  static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ArrayDeque<ClientOperation<?>> operations = new ArrayDeque<>();
  private final SendWindow window;
  private long queuedBytes;
  private long overflowNanos;

  SendQueue(SendWindow window, long nowNanos) {
    this.window = window;
    overflowNanos = nowNanos - RECOVERY_NANOS;
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos - overflowNanos < RECOVERY_NANOS;
  }

  boolean isFull(long nowNanos) {
    return queuedBytes >= (isOverloaded(nowNanos) ? window.getLimitBytes() : MAX_BURST_BYTES);
  }

  boolean isEmpty() {
    return operations.isEmpty();
  }

  int getCount() {
    return operations.size();
  }

  void add(ClientOperation<?> operation, long nowNanos) {
    operations.add(operation);
    queuedBytes += operation.weightBytes;
    if (isFull(nowNanos)) {
      overflowNanos = nowNanos;
    }
  }

  @Nullable ClientOperation<?> peek() {
    return operations.peek();
  }

  @Nullable ClientOperation<?> poll() {
    ClientOperation<?> operation = operations.poll();
    if (operation != null) {
      queuedBytes -= operation.weightBytes;
    }
    return operation;
  }

  /**
   * Removes the first operation if it is done, or is unsent and started {@code maxAgeNanos} ago or
   * earlier. A resend stays until its deadline: it has spent that time waiting for another node,
   * which shows no overload of this one, and it can no longer be refused.
   */
  @Nullable ClientOperation<?> pollExpired(long maxAgeNanos, long nowNanos) {
    ClientOperation<?> first = operations.peek();
    if (first == null
        || (!first.done
            && (first.getSendCount() > 0 || nowNanos - first.startNanos < maxAgeNanos))) {
      return null;
    }
    if (!first.done) {
      overflowNanos = nowNanos;
    }
    return poll();
  }
}
