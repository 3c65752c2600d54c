package dev.weir.core.context;

import dev.weir.core.store.ExpiryTime;
import dev.weir.core.version.Version;
import java.util.concurrent.TimeUnit;

/**
 * Tells the store up to which time it may free values. That cannot be undone, so it needs a wall
 * clock that the peers agree with, and follows a forward step only slowly: the stamp clock does not
 * protect a value whose coordinator lagged.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ExpiryClock {
  private static final long INTERVAL_MS = 1_000;
  private static final double MAX_RATE = 1.05;

  private final NodeContext context;

  /** Advances at least with monotonic time, so a corrected backward step delays nothing. */
  private long maxWallMs;

  private long updateNanos;

  public ExpiryClock(NodeContext context) {
    this.context = context;
  }

  public void start() {
    context.loop().scheduleRepeating(INTERVAL_MS, this::updateExpiryTime);
  }

  private void updateExpiryTime() {
    if (!context.clock().isVerified() || context.clock().isSkewed()) {
      return;
    }
    long nowNanos = context.loop().getNanos();
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - updateNanos);
    long wallMs = context.clock().getMillis();
    if (maxWallMs == 0) {
      maxWallMs = wallMs;
    } else {
      wallMs = Math.min(wallMs, maxWallMs + (long) (elapsedMs * MAX_RATE));
      maxWallMs = Math.max(wallMs, maxWallMs + elapsedMs);
    }
    updateNanos = nowNanos;
    context
        .store()
        .setExpiryTime(
            new ExpiryTime(wallMs - Version.MAX_CLOCK_SKEW_MS, context.stamps().getMillis()));
  }
}
