package dev.weir.core.version;

/**
 * Says that wall time had reached {@code wallMs} by {@code stampMs}, and was then set back. What
 * had expired on both clocks by then stays expired.
 */
public record BackwardStep(long wallMs, long stampMs) {
  public static final BackwardStep NONE = new BackwardStep(0, 0);

  public BackwardStep merge(BackwardStep other) {
    return new BackwardStep(Math.max(wallMs, other.wallMs), Math.max(stampMs, other.stampMs));
  }

  /** The jump of {@code lagMs} does not count towards the TTL. */
  boolean hasPassed(Version version, long lagMs) {
    return version.expiresAtMs() <= wallMs && version.getExpiryStampMs() <= stampMs - lagMs;
  }
}
