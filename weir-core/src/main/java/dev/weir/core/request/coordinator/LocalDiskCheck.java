package dev.weir.core.request.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.context.NodeContext;
import dev.weir.core.store.StoreStatus;

/**
 * Tells whether this node's disk takes writes, or is full, failing or stalled.
 *
 * <p>Thread ownership: the event loop.
 */
final class LocalDiskCheck {
  /** The store's status is too costly to read for each write. */
  private static final long RESULT_TTL_NANOS = MILLISECONDS.toNanos(10);

  private final NodeContext context;
  private long checkNanos;
  private boolean canStore = true;

  LocalDiskCheck(NodeContext context) {
    this.context = context;
    checkNanos = context.loop().getNanos();
  }

  boolean canStore() {
    long nowNanos = context.loop().getNanos();
    if (nowNanos - checkNanos >= RESULT_TTL_NANOS) {
      checkNanos = nowNanos;
      StoreStatus status = context.store().getStatus();
      canStore =
          status.error() == null
              && MILLISECONDS.toNanos(status.oldestPendingSyncMs())
                  < Dispatcher.MAX_HEDGE_DELAY_NANOS;
    }
    return canStore;
  }
}
