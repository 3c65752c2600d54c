package dev.weir.core.version;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Hides a restarted sequence from quorum reads for as long as the key remembers the higher one.
 *
 * <p>Fallbacks cannot check a sequence, so they store a restart that the replicas would refuse.
 * Until a copy is complete beyond the higher sequence's bound, a write that this sequence covers
 * can still arrive. Its marker would replace the restart and leave no value.
 *
 * <p>Invariant: no merge hides a value that a replica's copy shows, or the write that replaces it.
 * A restart gets {@code OK} from a replica that is complete beyond the bound, which a refilled copy
 * adopts, or from one that lacks the higher sequence. Whoever merges the latter copy with that
 * sequence <em>flags</em> its marker, which then hides nothing. A flag is a tombstone that every
 * node derives from the marker, so it is replicated like a write and collected with the marker.
 */
public final class EarlyRestarts {
  private EarlyRestarts() {}

  /** {@code state} has every write with a horizon below {@code completeTimeMs}. */
  public static boolean hasEarlyRestart(KeyState state, long completeTimeMs, long purgeDelayMs) {
    for (int i = 0; i < state.versions().size(); i++) {
      if (isEarlyRestart(state, state.versions().get(i), completeTimeMs, purgeDelayMs)) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code state} without those values and their markers, which no context may cover. */
  public static KeyState hideValues(KeyState state, long completeTimeMs, long purgeDelayMs) {
    if (!hasEarlyRestart(state, completeTimeMs, purgeDelayMs)) {
      return state;
    }
    Predicate<Version> isEarly =
        version -> isEarlyRestart(state, version, completeTimeMs, purgeDelayMs);
    return new KeyState(
        ReadContext.removeVersions(state, isEarly),
        state.retainVersions(isEarly.negate()).versions());
  }

  /** Returns the flags that {@code merged} needs because it includes a replica's {@code copy}. */
  public static KeyState createFlags(KeyState copy, KeyState merged) {
    return hasRestart(merged)
        ? flagMarkers(
            merged,
            (marker, restart) ->
                showsRestartBelow(copy, marker) || mayReplaceValue(restart, copy, merged))
        : KeyState.EMPTY;
  }

  /** As {@link #createFlags(KeyState, KeyState)}, but empty if {@code watermarkMs} collects all. */
  public static KeyState createFlags(KeyState copy, KeyState merged, long watermarkMs) {
    KeyState flags = createFlags(copy, merged);
    return flags.isEmpty() || flags.collect(watermarkMs).isEmpty() ? KeyState.EMPTY : flags;
  }

  /** Returns {@code merged} with {@link #createFlags}, or that object if there are none. */
  public static KeyState addFlags(KeyState copy, KeyState merged) {
    KeyState flags = createFlags(copy, merged);
    return flags.isEmpty() ? merged : merged.merge(flags);
  }

  /** Merges the copies of two replicas. */
  public static KeyState mergeCopies(KeyState left, KeyState right) {
    return addFlags(left, addFlags(right, left.merge(right)));
  }

  /** Returns the flags for the values that a restore adds, each of which may have got OK. */
  public static KeyState createRestoreFlags(KeyState current, KeyState restored) {
    return flagMarkers(restored, (marker, restart) -> !current.hasVersion(restart.dot()));
  }

  private static boolean hasRestart(KeyState state) {
    return hasEarlyRestart(state, Bounds.NONE, Long.MAX_VALUE);
  }

  private static KeyState flagMarkers(KeyState state, BiPredicate<Marker, Version> needsFlag) {
    KeyState flags = KeyState.EMPTY;
    for (Version version : state.versions()) {
      for (Marker marker : getMarkers(state, version)) {
        if (canHide(state, marker, version) && needsFlag.test(marker, version)) {
          flags =
              flags.merge(
                  KeyState.ofWrite(deriveFlag(marker), marker.coverBoundMs(), VersionVector.EMPTY));
        }
      }
    }
    return flags;
  }

  private static boolean showsRestartBelow(KeyState copy, Marker marker) {
    Marker known = copy.vector().findMarker(marker.dot());
    return (known == null || !isDated(known) || known.coverBoundMs() < marker.coverBoundMs())
        && copy.versions().stream()
            .anyMatch(
                version ->
                    version.kind() != Version.Kind.TOMBSTONE
                        && version.dot().actor().equals(marker.dot().actor())
                        && version.horizonMs() > marker.coverBoundMs());
  }

  /** A state does not record which write's context replaced a value. */
  private static boolean mayReplaceValue(Version restart, KeyState copy, KeyState merged) {
    return !copy.hasVersion(restart.dot())
        && copy.versions().stream()
            .anyMatch(
                version ->
                    version.kind() == Version.Kind.VALUE
                        && !version.dot().actor().equals(restart.dot().actor())
                        && !merged.hasVersion(version.dot()));
  }

  private static boolean isEarlyRestart(
      KeyState state, Version version, long completeTimeMs, long purgeDelayMs) {
    List<Marker> markers = getMarkers(state, version);
    for (int i = 1; i < markers.size(); i++) {
      long boundMs = markers.get(i).coverBoundMs();
      if (boundMs >= completeTimeMs
          && version.timestampMs() - boundMs <= purgeDelayMs
          && canHide(state, markers.get(i), version)) {
        return true;
      }
    }
    return false;
  }

  private static List<Marker> getMarkers(KeyState state, Version version) {
    return state.vector().findCoverage(version.dot().actor()) instanceof WriterCoverage writer
        ? writer.markers
        : List.of();
  }

  private static boolean canHide(KeyState state, Marker marker, Version version) {
    return version.kind() != Version.Kind.TOMBSTONE
        && version.dot().actor().origin().isLocal()
        && marker.dot().comparePosition(version.dot()) > 0
        && isDated(marker)
        && !state.vector().covers(deriveFlag(marker));
  }

  /** A replica of release 0.3.0 may have merged any other marker without a flag. */
  private static boolean isDated(Marker marker) {
    return marker.expiresAtMs() != Marker.NO_EXPIRY_TIME;
  }

  /** No watermark is above its stamp while {@code marker} hides a value, so repair finds it. */
  private static Version deriveFlag(Marker marker) {
    long boundMs = marker.coverBoundMs();
    return Version.ofTombstone(
        DotGenerator.deriveDot(Version.ofTombstone(marker.dot(), boundMs)), boundMs);
  }
}
