package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Bounds the count and size of incomplete operations across all event loops. Thread-safe. */
final class ClientAdmission {
  private final ClientConfig config;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicLong pendingBytes = new AtomicLong();
  private volatile boolean closed;

  ClientAdmission(ClientConfig config) {
    this.config = config;
  }

  /** Reserves room for one operation and returns null, or returns the reason for refusing it. */
  @Nullable RefusedException reserve(int sizeBytes) {
    int count = pendingCount.incrementAndGet();
    long bytes = pendingBytes.addAndGet(sizeBytes);
    // closed is read after the increment, so closeAndWait sees every operation that passes.
    boolean open = !closed;
    if (open && count <= config.maxPendingRequestCount() && bytes <= config.maxPendingBytes()) {
      return null;
    }
    release(sizeBytes);
    if (!open) {
      return new RefusedException(ErrorCode.ERR, "the client is closed");
    }
    return new RefusedException(
        ErrorCode.OVERLOADED,
        count > config.maxPendingRequestCount()
            ? "the client reached maxPendingRequestCount=" + config.maxPendingRequestCount()
            : "the client reached maxPendingBytes=" + config.maxPendingBytes());
  }

  /** Reserves room for an operation that continues an admitted one, whatever the limits. */
  void reserveContinuation(int sizeBytes) {
    pendingCount.incrementAndGet();
    pendingBytes.addAndGet(sizeBytes);
  }

  /** Counts each free operation as 1 KiB, as a flow's queue does. */
  long estimateFreeBytes() {
    return Math.min(
        config.maxPendingBytes() - pendingBytes.get(),
        ((long) config.maxPendingRequestCount() - pendingCount.get()) << 10);
  }

  void release(int sizeBytes) {
    pendingBytes.addAndGet(-sizeBytes);
    pendingCount.decrementAndGet();
  }

  /** Refuses new operations and waits for the admitted ones, which their deadlines bound. */
  void closeAndWait() {
    closed = true;
    long deadlineNanos = System.nanoTime() + config.timeoutNanos() + TimeUnit.SECONDS.toNanos(1);
    while (pendingCount.get() > 0 && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }
}
