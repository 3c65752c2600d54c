package dev.weir.core.version;

/**
 * Derives the flags that release 0.4.0 needs. Its quorum reads hide a restarted sequence until the
 * watermark passes the higher one, unless the state covers a tombstone that is derived from the
 * higher marker. This release shows every restart, and writes flags only during an upgrade.
 */
public final class RestartFlags {
  private RestartFlags() {}

  /** Returns the flags that {@code state} lacks, and that {@code watermarkMs} has not passed. */
  public static KeyState createFlags(KeyState state, long watermarkMs) {
    KeyState flags = KeyState.EMPTY;
    for (Version version : state.versions()) {
      Dot dot = version.dot();
      if (version.kind() != Version.Kind.TOMBSTONE
          && dot.actor().origin().isLocal()
          && state.vector().findCoverage(dot.actor()) instanceof WriterCoverage writer) {
        for (Marker marker : writer.markers) {
          if (marker.dot().comparePosition(dot) > 0
              && marker.expiresAtMs() != Marker.NO_EXPIRY_TIME
              && marker.coverBoundMs() >= watermarkMs) {
            flags = flags.merge(createMissingFlag(state, marker));
          }
        }
      }
    }
    return flags;
  }

  private static KeyState createMissingFlag(KeyState state, Marker marker) {
    long boundMs = marker.coverBoundMs();
    Dot flagDot = DotGenerator.deriveDot(Version.ofTombstone(marker.dot(), boundMs));
    Version flag = Version.ofTombstone(flagDot, boundMs);
    return state.vector().covers(flag)
        ? KeyState.EMPTY
        : KeyState.ofWrite(flag, boundMs, VersionVector.EMPTY);
  }
}
