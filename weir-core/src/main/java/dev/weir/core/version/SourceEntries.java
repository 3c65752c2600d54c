package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The vector entries in which a key records what it got from the backups of one cluster. That
 * cluster's {@link Floors} are only times, so as floors they would also cover this cluster's
 * writes.
 *
 * <ul>
 *   <li>An <em>origin dot</em> marks a writer's version as one of that cluster's.
 *   <li>A <em>floor entry</em> has one of that cluster's floors, and its time. No floor drops it.
 *   <li>The <em>import entry</em> has the time of the latest restored backup, and the dots that it
 *       held, with the horizons that the generated ones had there and got here. No floor drops it.
 * </ul>
 *
 * <p>None is the dot of any write. They therefore cover no further version, and are merged,
 * repaired and collected like other entries.
 */
record SourceEntries(long clusterId) {
  /** No generated actor counts this far. */
  static final long MIN_ORIGIN_COUNTER = 1L << 62;

  static final long ABOVE_ALL_FLOORS_MS = 1L << 48;

  /**
   * A decoded import entry.
   *
   * @param timeMs a wall time, or 0 without an entry
   */
  record Import(long timeMs, Map<Long, Long> horizonsByDigest) {
    boolean contains(Dot dot) {
      return horizonsByDigest.containsKey(hashDot(dot));
    }

    /** Returns the horizon that the generated {@code dot} got, or {@link Long#MAX_VALUE}. */
    long getHorizonMs(Dot dot) {
      return horizonsByDigest.getOrDefault(hashDot(dot), Long.MAX_VALUE);
    }

    /** As {@link #getHorizonMs}, for its horizon in the backup. */
    long getSourceHorizonMs(Dot dot) {
      return horizonsByDigest.getOrDefault(~hashDot(dot), Long.MAX_VALUE);
    }
  }

  Dot deriveOriginDot(Dot dot) {
    long hash = Key.HASHER.hashLongLongToLong(clusterId, dot.digest());
    return new Dot(dot.actor(), dot.epoch(), dot.sequence(), hash);
  }

  static long countOriginRanges(RangeCoverage ranges) {
    return LongStream.of(ranges.limits()).filter(limit -> limit >= MIN_ORIGIN_COUNTER).count() / 2;
  }

  boolean hasOriginDot(VersionVector vector, Dot dot) {
    return vector.hasEntry(Version.ofTombstone(deriveOriginDot(dot), 0));
  }

  /** Returns an import entry that lasts as long as any entry of {@code vector}. */
  VersionVector encodeImport(
      VersionVector vector,
      List<Version> versions,
      ToLongFunction<Version> newHorizonMs,
      long timeMs) {
    long boundMs = vector.coverages.stream().mapToLong(Coverage::getBoundMs).max().orElseThrow();
    Map<Long, Long> horizonsByDigest =
        new TreeMap<>(versions.isEmpty() ? Map.of(0L, 0L) : Map.of());
    for (Version version : versions) {
      long digest = hashDot(version.dot());
      if (version.dot().actor().isWriter()) {
        horizonsByDigest.put(digest, 0L);
      } else {
        horizonsByDigest.put(digest, newHorizonMs.applyAsLong(version));
        horizonsByDigest.put(~digest, version.horizonMs());
      }
    }
    return VersionVector.of(
        WriterCoverage.of(
            horizonsByDigest.entrySet().stream()
                .map(
                    it ->
                        new Marker(
                            new Dot(deriveImportActor(), timeMs, it.getKey()),
                            ABOVE_ALL_FLOORS_MS + it.getValue(),
                            boundMs))
                .toList()));
  }

  Import decodeImport(VersionVector vector) {
    return decodeImports(Stream.ofNullable(vector.findCoverage(deriveImportActor())));
  }

  /** Merges the import entries of all clusters. */
  static Import decodeAllImports(VersionVector vector) {
    return decodeImports(vector.coverages.stream());
  }

  private static Import decodeImports(Stream<Coverage> coverages) {
    List<Marker> markers =
        coverages
            .flatMap(
                it -> it instanceof WriterCoverage entry ? entry.markers.stream() : Stream.empty())
            .filter(marker -> marker.timestampMs() >= ABOVE_ALL_FLOORS_MS)
            .toList();
    return new Import(
        markers.stream().mapToLong(marker -> marker.dot().sequence()).max().orElse(0),
        markers.stream()
            .collect(
                Collectors.toMap(
                    marker -> marker.dot().digest(),
                    marker -> marker.timestampMs() - ABOVE_ALL_FLOORS_MS,
                    Math::min)));
  }

  private static long hashDot(Dot dot) {
    return Key.HASHER.hashLongLongToLong(dot.actor().getHash(), dot.getHash());
  }

  private Actor deriveImportActor() {
    return new Actor(true, ByteBuffer.allocate(Long.BYTES + 1).putLong(clusterId).array());
  }

  /** {@code floors} existed at the wall time {@code timeMs}. */
  VersionVector encodeFloors(Floors floors, long timeMs) {
    return encodeFloor(/* isWriter= */ false, floors.generatedMs(), timeMs, floors.boundMs())
        .merge(encodeFloor(/* isWriter= */ true, floors.writerMs(), timeMs, floors.boundMs()));
  }

  /**
   * Returns the recorded floors, without a bound. One that covers a later write of {@code backup}
   * is left out: that cluster has returned to older disks, and to their stamp clock.
   */
  Floors decodeFloors(VersionVector vector, KeyState backup) {
    Floors result = Floors.NONE;
    for (boolean isWriter : List.of(false, true)) {
      if (vector.findCoverage(deriveFloorActor(isWriter)) instanceof WriterCoverage entry) {
        Marker marker = entry.markers.get(entry.markers.size() - 1);
        long floorMs = marker.dot().sequence();
        long timeMs = marker.timestampMs() - ABOVE_ALL_FLOORS_MS;
        Floors floors = isWriter ? new Floors(0, floorMs, 0) : new Floors(floorMs, 0, 0);
        if (backup.versions().stream()
            .noneMatch(it -> it.writtenAtMs() > timeMs && floors.covers(it))) {
          result = result.merge(floors);
        }
      }
    }
    return result;
  }

  private VersionVector encodeFloor(boolean isWriter, long floorMs, long timeMs, long boundMs) {
    var dot = new Dot(deriveFloorActor(isWriter), floorMs, 0);
    return floorMs == 0
        ? VersionVector.EMPTY
        : VersionVector.of(
            WriterCoverage.of(new Marker(dot, ABOVE_ALL_FLOORS_MS + timeMs, boundMs)));
  }

  private Actor deriveFloorActor(boolean isWriter) {
    return new Actor(
        true,
        ByteBuffer.allocate(Long.BYTES + 2)
            .putLong(clusterId)
            .put((byte) (isWriter ? 1 : 0))
            .array());
  }
}
