package dev.weir.core.clock.sync;

import dev.weir.core.context.NodeContext;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteRange;

/**
 * Tells the store up to which time it may free values. That cannot be undone, so the stamp clock
 * alone must prove it. A wrong wall clock can only delay it.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ExpiryClock {
  private static final long INTERVAL_MS = 1_000;

  private final NodeContext context;

  /** The latest wall time that the peers agreed with. */
  private long wallMs;

  public ExpiryClock(NodeContext context) {
    this.context = context;
  }

  public void start() {
    context.loop().scheduleRepeating(INTERVAL_MS, this::updateExpiryTime);
    context.stamps().setLagListener(this::updateExpiryTime);
    context.stamps().startPeriodicSaves();
    context.store().setReadTime(context.stamps().getReadTime());
  }

  private void updateExpiryTime() {
    if (context.clock().isVerified() && !context.clock().isSkewed()) {
      wallMs = context.clock().getMillis() - Version.MAX_CLOCK_SKEW_MS;
    }
    context.store().setReadTime(context.stamps().getReadTime());
    context.store().setExpiryTime(computeExpiryTime(context.stamps().getLag()));
  }

  /**
   * Limiting either time protects the lagging writes, so it limits the one that delays the other
   * values less. Under correct wall clocks that delays nothing.
   */
  private ExpiryTime computeExpiryTime(StampLag lag) {
    long stampMs = context.stamps().getMillis();
    if (lag.writes().equals(WriteRange.EMPTY)) {
      return new ExpiryTime(wallMs, stampMs);
    }
    long maxWallMs = stampMs - lag.offsetMs();
    return wallMs - maxWallMs < lag.lagMs()
        ? new ExpiryTime(Math.min(wallMs, maxWallMs), stampMs)
        : new ExpiryTime(wallMs, stampMs - lag.lagMs());
  }
}
