package dev.weir.core.cluster.time;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.clock.CopyAges;
import dev.weir.core.context.NodeContext;
import dev.weir.core.version.Version;

/**
 * Tells the store which values it may free. That cannot be undone, so {@link CopyAges} must prove
 * it.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ExpiryClock {
  private static final long INTERVAL_MS = 1_000;

  private final NodeContext context;

  /** The latest confirmed wall time. One agreeing peer suffices, so a member may be down. */
  private long wallMs;

  public ExpiryClock(NodeContext context) {
    this.context = context;
  }

  public void start() {
    context.loop().scheduleRepeating(INTERVAL_MS, this::updateExpiryTime);
    context.stamps().startPeriodicSaves();
    updateExpiryTime();
  }

  private void updateExpiryTime() {
    if (context.clock().isConfirmed()) {
      wallMs = context.clock().getMillis() - Version.MAX_CLOCK_SKEW_MS;
    }
    ClusterMonotonicClock stamps = context.stamps();
    stamps.compareWithWallTime();
    CopyAges ages = stamps.getAges();
    ages.recordHorizon(stamps.getState().horizonMs());
    context.store().setReadTime(stamps.getReadTime());
    context.store().setExpiryTime(ages.createExpiryTime(wallMs, stamps.getMillis()));
  }
}
