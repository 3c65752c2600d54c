package dev.weir.core.version;

/**
 * Decides which values a read shows. A value expires when both clocks agree, so a step of the wall
 * clocks hides none early.
 *
 * @param continuousSinceMs the stamp clock understates the age of a version with a lower stamp
 * @param projectedWallMs the wall time of that discontinuity, plus the stamp clock's advance since
 */
public record ReadTime(long wallMs, long stampMs, long continuousSinceMs, long projectedWallMs) {
  public static ReadTime ofWallTime(long wallMs) {
    return new ReadTime(wallMs, 0, Long.MAX_VALUE, wallMs);
  }

  public boolean isLive(Version version) {
    return version.isLive(wallMs)
        || (version.kind() == Version.Kind.VALUE
            && (version.timestampMs() >= continuousSinceMs
                || version.expiresAtMs() - Version.MAX_CLOCK_SKEW_MS > projectedWallMs)
            && version.getExpiryStampMs() > stampMs + Version.MAX_CLOCK_SKEW_MS);
  }

  public boolean hasLiveVersion(KeyState state) {
    return state.versions().stream().anyMatch(this::isLive);
  }
}
