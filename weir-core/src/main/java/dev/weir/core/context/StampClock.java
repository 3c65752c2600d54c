package dev.weir.core.context;

import dev.weir.core.runtime.Setting;
import dev.weir.core.version.WriteTime;

/** Stamps writes. Thread ownership: the event loop. */
public final class StampClock {
  /** How long a deleted or expired write still replaces its writer's lower sequences. */
  public static final Setting<Long> GRACE =
      Setting.ofLong("tombstone.grace_ms", 600_000, 5_000, 365L * 24 * 3_600_000);

  private final ClusterClock wallClock;

  StampClock(ClusterClock wallClock) {
    this.wallClock = wallClock;
  }

  public long getMillis() {
    return wallClock.getMillis();
  }

  public WriteTime getWriteTime() {
    long nowMs = getMillis();
    return new WriteTime(nowMs, nowMs, nowMs, nowMs);
  }
}
