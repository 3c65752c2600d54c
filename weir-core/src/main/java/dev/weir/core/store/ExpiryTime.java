package dev.weir.core.store;

import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;

/** The present on both clocks. A value is freed only when both have passed its expiry. */
public record ExpiryTime(long wallMs, long stampMs) {
  public static final ExpiryTime NONE = new ExpiryTime(0, 0);

  public boolean hasPassed(long expiresAtMs, long expiryStampMs) {
    return expiresAtMs <= wallMs && expiryStampMs <= stampMs;
  }

  public boolean hasExpired(Version version) {
    return hasPassed(version.expiresAtMs(), version.getExpiryStampMs());
  }

  /** Returns {@code state} with kind {@code EXPIRED} for each value that may be freed. */
  public KeyState dropExpiredValues(KeyState state) {
    return state.hasExpiringVersion()
        ? state.mapVersions(version -> hasExpired(version) ? version.toExpired() : version)
        : state;
  }
}
