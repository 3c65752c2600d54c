package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps old writes from replacing a sequence that restarted before they arrived.
 *
 * <p>A marker is <em>late</em> for a version that a copy holds if it was stamped before that
 * version's horizon, and the copy had reason to accept the version without it:
 *
 * <ul>
 *   <li>The copy, or another replica without the marker, is complete beyond the marker's stamp.
 *       Only a disk that was out of service, or a fenced node, can bring such a marker.
 *   <li>Only one node has the marker, and the copy has a higher sequence that replaces the marker's
 *       write, and whose period ended before the version was written. The write of a marker on two
 *       nodes may have been acknowledged, and the version may be a retry of its predecessor.
 * </ul>
 *
 * <p>Invariant: late markers remove no version. The merge is unchanged: whoever merges them writes
 * the version again, under its writer and position in one of the {@link WriterBranches}. Every node
 * derives the same write, and each higher sequence that was stamped later replaces it.
 *
 * <p>A copy also lacks the markers that it has purged. A value that such a marker covers arrives
 * below the copy's purge time, which proves that it never got {@code OK}. The copy flags it, and no
 * marker whose bound has passed is late for a flagged value.
 */
public final class LateMarkers {
  private static final ClusterOrigin BRANCH = ClusterOrigin.LOCAL.withBranch(1);

  /** What is known about the node that supplies the markers. */
  public enum Source {
    ANY_HOLDER,
    /** All other holders of the key lack them, so their writes were never acknowledged. */
    ONLY_HOLDER
  }

  private LateMarkers() {}

  /** Returns false if no marker of {@code state} is late for a horizon up to {@code horizonMs}. */
  public static boolean hasMarkerBefore(KeyState state, long horizonMs) {
    for (Coverage coverage : state.vector().coverages) {
      if (coverage instanceof WriterCoverage writer && writer.actor().origin().isLocal()) {
        for (WriterEntry marker : writer.markers) {
          if (marker.timestampMs() < horizonMs) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Returns the writes that keep the versions of {@code copy}, which is complete to {@code
   * completeMs}, from the late markers of {@code other}. They are loaded where {@code copy} is.
   *
   * @param keepsWriter false while a member runs 0.4.0 or 0.3.0, which derive a write without a
   *     writer
   */
  public static KeyState preserveValues(
      KeyState copy, long completeMs, long nowMs, KeyState other, boolean keepsWriter) {
    return preserveValues(copy, completeMs, nowMs, other, Source.ANY_HOLDER, keepsWriter);
  }

  /** As the other overload, with {@code other} from {@code source}. */
  public static KeyState preserveValues(
      KeyState copy,
      long completeMs,
      long nowMs,
      KeyState other,
      Source source,
      boolean keepsWriter) {
    KeyState writes = KeyState.EMPTY;
    List<Version> versions = copy.versions();
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      if ((keepsWriter || version.kind() == Version.Kind.VALUE)
          && isCoveredOnlyByLateMarkers(copy, version, completeMs, nowMs, other, source)) {
        writes =
            writes.merge(keepsWriter ? moveToBranch(copy, version) : removeWriter(copy, version));
      }
    }
    return writes;
  }

  /** Returns whether {@link #preserveValues} has a write to return. */
  public static boolean coversValue(KeyState copy, long completeMs, long nowMs, KeyState other) {
    return coversValue(copy, completeMs, nowMs, other, Source.ANY_HOLDER);
  }

  /** As the other overload, with {@code other} from {@code source}. */
  public static boolean coversValue(
      KeyState copy, long completeMs, long nowMs, KeyState other, Source source) {
    for (int i = 0; i < copy.versions().size(); i++) {
      if (isCoveredOnlyByLateMarkers(
          copy, copy.versions().get(i), completeMs, nowMs, other, source)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the part of {@code copy} that {@link #preserveValues} writes again. */
  public static KeyState selectCoveredValues(
      KeyState copy, long completeMs, long nowMs, KeyState other, Source source) {
    return copy.retainVersions(
        version -> isCoveredOnlyByLateMarkers(copy, version, completeMs, nowMs, other, source));
  }

  /**
   * Returns the versions of {@code copy} that only the answers of the other holders can preserve.
   *
   * @param maxCompleteMs no replica is complete beyond this time
   */
  public static List<Version> listUndecidedVersions(
      KeyState copy, long completeMs, long maxCompleteMs, long nowMs, KeyState other) {
    long maxMs = Math.max(completeMs, maxCompleteMs);
    if (!coversValue(copy, maxMs, nowMs, other, Source.ONLY_HOLDER)) {
      return List.of();
    }
    return selectCoveredValues(copy, maxMs, nowMs, other, Source.ONLY_HOLDER).versions().stream()
        .filter(
            it ->
                !isCoveredOnlyByLateMarkers(copy, it, completeMs, nowMs, other, Source.ANY_HOLDER))
        .toList();
  }

  /**
   * Returns whether {@code other} would remove {@code version} from {@code copy}, and has not
   * preserved it.
   */
  public static boolean removesVersion(KeyState copy, Version version, KeyState other) {
    return !hasMovedMarker(other, version) && !copy.merge(other).hasVersion(version.dot());
  }

  /** Returns whether {@code state} has the marker of a preserved copy of {@code version}. */
  public static boolean hasMovedMarker(KeyState state, Version version) {
    return state.vector().findEntry(moveDot(version.dot())) != null;
  }

  /** Returns the stamps of the markers of {@code state} that cover {@code version}. */
  public static LongStream streamCoveringStampsMs(KeyState state, Version version) {
    return state.vector().findCoverage(version.dot().actor()) instanceof WriterCoverage writer
        ? writer.markers.stream()
            .filter(it -> it.dot().comparePosition(version.dot()) >= 0)
            .filter(it -> it.coverBoundMs() >= version.horizonMs())
            .mapToLong(it -> getStampMs(state, it))
        : LongStream.empty();
  }

  /** Returns whether {@code state} holds a preserved copy of {@code write} that nothing hides. */
  public static boolean hasPreservedCopy(KeyState state, Version write, long watermarkMs) {
    return state.vector().hasSharedActorId()
        && write.dot().actor().isWriter()
        && write.dot().actor().origin().isLocal()
        && state.selectVisibleVersions(watermarkMs).hasVersion(moveDot(write.dot()));
  }

  private static boolean isCoveredOnlyByLateMarkers(
      KeyState copy, Version version, long completeMs, long nowMs, KeyState other, Source source) {
    Dot dot = version.dot();
    if (!dot.actor().origin().isLocal()
        || !(other.vector().findCoverage(dot.actor()) instanceof WriterCoverage writer)) {
      return false;
    }
    boolean hasHigherMarker = false;
    for (int i = 0; i < writer.markers.size(); i++) {
      WriterEntry marker = writer.markers.get(i);
      if (marker.dot().comparePosition(dot) > 0 && marker.coverBoundMs() >= version.horizonMs()) {
        if (!isMissedByCompleteCopy(marker, copy, version, completeMs, nowMs, other)
            && !isReplacedInEndedPeriod(marker, source, copy, version)) {
          return false;
        }
        hasHigherMarker = true;
      }
    }
    WriterEntry earlierAttempt = other.vector().findEntry(dot);
    return (hasHigherMarker
            || (earlierAttempt != null
                && isReplacedInEndedPeriod(earlierAttempt, source, copy, version)))
        && !copy.merge(other).hasVersion(dot)
        // A replica that had the late marker may have routed the write to the branch itself.
        && other.vector().findEntry(dot.withOrigin(BRANCH)) == null;
  }

  private static boolean isMissedByCompleteCopy(
      WriterEntry marker,
      KeyState copy,
      Version version,
      long completeMs,
      long nowMs,
      KeyState other) {
    return getStampMs(other, marker) < Math.min(completeMs, getStartMs(copy, version))
        && !(marker.boundMs() < nowMs && (hasFlag(copy, version) || hasFlag(other, version)));
  }

  private static boolean isReplacedInEndedPeriod(
      WriterEntry marker, Source source, KeyState copy, Version version) {
    return source == Source.ONLY_HOLDER
        && marker.timestampMs() < version.horizonMs()
        && hasEndedSuccessor(copy, marker, getStartMs(copy, version));
  }

  private static boolean hasEndedSuccessor(KeyState state, WriterEntry marker, long timeMs) {
    return state.vector().findCoverage(marker.dot().actor()) instanceof WriterCoverage writer
        && writer.markers.stream()
            .anyMatch(
                higher ->
                    higher.dot().comparePosition(marker.dot()) > 0
                        && marker.timestampMs() <= higher.coverBoundMs()
                        && higher.coverBoundMs() < timeMs);
  }

  /**
   * Returns whether a copy could preserve {@code write}, which {@code state} refuses, if it has the
   * ended markers of {@code state} but not the others.
   */
  public static boolean mayPreserveWrite(KeyState state, Version write) {
    Dot coveringDot = state.vector().findCoveringDot(write);
    WriterEntry marker = coveringDot == null ? null : state.vector().findEntry(coveringDot);
    return marker != null && hasEndedSuccessor(state, marker, write.horizonMs());
  }

  /**
   * Returns a time that precedes the write. A restore can raise a horizon, but no marker's stamp.
   */
  private static long getStartMs(KeyState copy, Version version) {
    WriterEntry own = copy.vector().findEntry(version.dot());
    return own == null ? version.horizonMs() : Math.min(version.horizonMs(), own.timestampMs());
  }

  /**
   * Returns the flags for the values of {@code other} that {@code copy} lacks below its {@code
   * purgeTimeMs}. A flag is a derived tombstone, which is collected once the watermark passes it.
   */
  public static KeyState flagLateValues(KeyState copy, long purgeTimeMs, KeyState other) {
    KeyState flags = KeyState.EMPTY;
    for (Version version : other.versions()) {
      if (version.horizonMs() < purgeTimeMs
          && version.kind() == Version.Kind.VALUE
          && version.dot().actor().isWriter()
          && version.dot().actor().origin().isLocal()
          && !copy.vector().covers(version)) {
        Version flag =
            Version.ofTombstone(DotGenerator.deriveDot(version), version.writtenAtMs())
                .withStamp(version.timestampMs(), version.horizonMs());
        flags = flags.merge(KeyState.ofWrite(flag, flag.timestampMs(), VersionVector.EMPTY));
      }
    }
    return flags;
  }

  private static boolean hasFlag(KeyState state, Version version) {
    return state.hasVersion(DotGenerator.deriveDot(version));
  }

  /** A retry can stamp a marker again, and a retry or a restore its version. */
  private static long getStampMs(KeyState state, WriterEntry marker) {
    Version version = state.findVersion(marker.dot());
    return Math.max(marker.timestampMs(), version == null ? 0 : version.timestampMs());
  }

  /** The digest changes, because the version's own marker can stay in branch 0. */
  static Dot moveDot(Dot dot) {
    return new Dot(dot.actor().withOrigin(BRANCH), dot.epoch(), dot.sequence(), ~dot.digest());
  }

  /** Inverts {@link #moveDot}. Returns null for a dot of any other branch. */
  static @Nullable Dot findOriginalDot(Dot dot) {
    return dot.actor().isWriter() && dot.actor().origin().equals(BRANCH)
        ? new Dot(
            dot.actor().withOrigin(ClusterOrigin.LOCAL), dot.epoch(), dot.sequence(), ~dot.digest())
        : null;
  }

  /**
   * Returns a client's {@code retry} as one of the preserved copy in {@code state}. Its marker
   * keeps the stamp of the copy's, so that the same successors replace it.
   */
  public static KeyState moveRetry(KeyState state, KeyState retry) {
    return moveRetry(state, retry, retry.versions().get(0));
  }

  private static KeyState moveRetry(KeyState state, KeyState other, Version retry) {
    WriterEntry marker = Objects.requireNonNull(state.vector().findEntry(moveDot(retry.dot())));
    return moveToBranch(other, retry, marker.timestampMs());
  }

  /**
   * Returns {@code other}, which repair merges into {@code state}, with each version that {@link
   * #extendsPreservedCopy} also in the branch of that copy. The late marker covers the original.
   *
   * @return {@code other} if there are none
   */
  public static KeyState addMovedRetries(KeyState state, KeyState other) {
    if (!state.vector().hasOrigins()) {
      return other;
    }
    KeyState result = other;
    for (int i = 0; i < other.versions().size(); i++) {
      Version version = other.versions().get(i);
      if (extendsPreservedCopy(state, version)) {
        result = result.merge(moveRetry(state, other, version));
      }
    }
    return result;
  }

  /** Returns whether {@code version} has a longer TTL than its preserved copy in {@code state}. */
  static boolean extendsPreservedCopy(KeyState state, Version version) {
    Version copy = state.findVersion(moveDot(version.dot()));
    return copy != null
        && version.getTtlMs() > copy.getTtlMs()
        && hasPreservedCopy(state, version, version.timestampMs());
  }

  /** The store gives the loaded value a location of its own. */
  private static KeyState moveToBranch(KeyState copy, Version version) {
    return moveToBranch(
        copy,
        version.withPayload(version.valueLength(), version.value(), /* newLocation= */ 0),
        getStartMs(copy, version));
  }

  /** {@code markerStampMs} separates the late markers from the successors. */
  private static KeyState moveToBranch(KeyState copy, Version version, long markerStampMs) {
    Dot movedDot = moveDot(version.dot());
    long boundMs = copy.getBoundMs(version);
    boolean hasTtl = version.expiresAtMs() != Version.NEVER_EXPIRES;
    var marker =
        new WriterEntry(
            movedDot,
            markerStampMs,
            boundMs,
            boundMs,
            hasTtl ? version.expiresAtMs() : WriterEntry.NO_EXPIRY_TIME);
    Version moved =
        version
            .withDot(movedDot)
            .withTimelineTag(version.timelineTag())
            .withArrivals(version.arrival(), version.forwardedArrival());
    return new KeyState(VersionVector.of(WriterCoverage.of(marker)), List.of(moved));
  }

  /** Returns the dot of a copy in the form of release 0.4.0. Its actor id has 8 bytes. */
  static Dot deriveDotWithoutWriter(Dot dot) {
    long hash = Key.HASHER.hashLongLongToLong(dot.actor().getHash(), dot.getHash());
    return new Dot(new Actor(false, ByteBuffer.allocate(Long.BYTES).putLong(hash).array()), 0, 0);
  }

  private static KeyState removeWriter(KeyState copy, Version version) {
    Version moved =
        version
            .withDot(deriveDotWithoutWriter(version.dot()))
            .withPayload(version.valueLength(), version.value(), /* newLocation= */ 0);
    return KeyState.ofWrite(moved, copy.getBoundMs(version), VersionVector.EMPTY);
  }
}
