package dev.weir.core.migration;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import java.util.OptionalLong;

/** The one fact that the migration needs and a directory of format 1 does not record. */
public final class Format1Settings {
  /** The {@code tombstone.grace_ms} with which release 0.1.0 last ran. */
  public static final Setting<OptionalLong> PREVIOUS_GRACE =
      Setting.ofLongOrOff("upgrade.previous_grace_ms", "off", 5_000, 365L * 24 * 3_600_000);

  /** A directory of format 1 was opened without {@link #PREVIOUS_GRACE}. */
  public static final class MissingGraceException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    MissingGraceException() {
      super(
          ("the data directory is from release 0.1.0; set %s to the tombstone.grace_ms of that"
                  + " release, whose default was 600000")
              .formatted(PREVIOUS_GRACE.name()));
    }
  }

  private Format1Settings() {}

  /**
   * Returns the grace period of migrated writes. A longer one than release 0.1.0 had would let a
   * marker replace a sequence that restarted after the other replicas had forgotten that marker.
   */
  public static long getGraceMs(Settings settings) {
    return Math.min(
        settings.get(ClusterMonotonicClock.GRACE),
        settings.get(PREVIOUS_GRACE).orElseThrow(MissingGraceException::new));
  }
}
