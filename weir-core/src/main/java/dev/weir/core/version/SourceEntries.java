package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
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
 *   <li>An <em>origin range</em> has the latest horizon that a generated actor's restored versions
 *       had there. A floor drops it only together with those versions.
 *   <li>A <em>floor entry</em> has one of that cluster's floors. Its actor is of that floor's kind,
 *       so only a higher floor of that kind drops it.
 *   <li>The <em>import entry</em> has the time of the latest restored backup, and the dots that it
 *       held, with the horizons that the generated ones got here. No floor drops it.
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

    boolean isBelow(Dot dot, long floorMs) {
      return horizonsByDigest.getOrDefault(hashDot(dot), floorMs) < floorMs;
    }
  }

  Dot deriveOriginDot(Dot dot) {
    long hash = Key.HASHER.hashLongLongToLong(clusterId, dot.digest());
    return new Dot(dot.actor(), dot.epoch(), dot.sequence(), hash);
  }

  /** Returns an origin range with the times of {@code entry}. */
  VersionVector encodeOrigin(Coverage entry, long sourceHorizonMs) {
    return VersionVector.of(
        new RangeCoverage(
            deriveOriginActor(entry.actor()),
            encodeTime(sourceHorizonMs),
            entry.getLatestTimeMs(),
            entry.getBoundMs()));
  }

  OptionalLong findSourceHorizonMs(VersionVector vector, Actor actor) {
    return vector.findCoverage(deriveOriginActor(actor)) instanceof RangeCoverage origin
        ? OptionalLong.of(decodeTimeMs(origin))
        : OptionalLong.empty();
  }

  private Actor deriveOriginActor(Actor actor) {
    long hash = Key.HASHER.hashLongLongToLong(clusterId, actor.getHash());
    return new Actor(false, ByteBuffer.allocate(Long.BYTES + 1).putLong(hash).array());
  }

  static long countOriginRanges(RangeCoverage ranges) {
    return LongStream.of(ranges.limits()).filter(limit -> limit >= MIN_ORIGIN_COUNTER).count() / 2;
  }

  boolean hasOriginDot(VersionVector vector, Dot dot) {
    return vector.hasEntry(Version.ofTombstone(deriveOriginDot(dot), 0));
  }

  /** Returns an import entry that lasts as long as any entry of {@code vector}. */
  VersionVector encodeImport(VersionVector vector, List<Version> versions, long timeMs) {
    long boundMs = vector.coverages.stream().mapToLong(Coverage::getBoundMs).max().orElseThrow();
    Map<Long, Long> horizonsByDigest =
        new TreeMap<>(versions.isEmpty() ? Map.of(0L, 0L) : Map.of());
    for (Version version : versions) {
      horizonsByDigest.put(
          hashDot(version.dot()), version.dot().actor().isWriter() ? 0 : version.horizonMs());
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

  VersionVector encodeFloors(Floors floors) {
    return new VersionVector(
        Stream.of(
                createFloorEntry(/* isWriter= */ false, floors.generatedMs(), floors.boundMs()),
                createFloorEntry(/* isWriter= */ true, floors.writerMs(), floors.boundMs()))
            .filter(entry -> entry.getLatestTimeMs() > 0)
            .toList(),
        Floors.NONE);
  }

  /** The result has no bound. */
  Floors decodeFloors(VersionVector vector) {
    return new Floors(
        getFloorMs(vector, /* isWriter= */ false), getFloorMs(vector, /* isWriter= */ true), 0);
  }

  private Coverage createFloorEntry(boolean isWriter, long floorMs, long boundMs) {
    Actor actor = deriveFloorActor(isWriter);
    return isWriter
        ? WriterCoverage.of(new Marker(new Dot(actor, floorMs, 0), floorMs, boundMs))
        : new RangeCoverage(actor, encodeTime(floorMs), floorMs, boundMs);
  }

  private long getFloorMs(VersionVector vector, boolean isWriter) {
    Coverage entry = vector.findCoverage(deriveFloorActor(isWriter));
    if (entry instanceof RangeCoverage range) {
      return decodeTimeMs(range);
    }
    return entry == null ? 0 : entry.getLatestTimeMs();
  }

  /** The union of two such ranges has the later time. */
  private static long[] encodeTime(long timeMs) {
    return new long[] {MIN_ORIGIN_COUNTER, MIN_ORIGIN_COUNTER | timeMs};
  }

  private static long decodeTimeMs(RangeCoverage range) {
    return range.getLastCounter() & ~MIN_ORIGIN_COUNTER;
  }

  private Actor deriveFloorActor(boolean isWriter) {
    return new Actor(isWriter, ByteBuffer.allocate(Long.BYTES).putLong(clusterId).array());
  }
}
