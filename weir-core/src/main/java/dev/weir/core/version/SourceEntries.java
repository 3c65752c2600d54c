package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The vector entries in which a key records what it got from the backups of one cluster. That
 * cluster's {@link Floors} are only times, so as floors they would also cover this cluster's
 * writes.
 *
 * <ul>
 *   <li>An <em>origin dot</em> marks a version as one of that cluster's.
 *   <li>A <em>floor entry</em> has one of that cluster's floors as its time. Its actor is of that
 *       floor's kind, so only a higher floor of that kind drops it.
 *   <li>The <em>import entry</em> has the time of the latest restored backup, and the dots that it
 *       held. No floor drops it.
 * </ul>
 *
 * <p>None is the dot of any write. They therefore cover no further version, and are merged,
 * repaired and collected like other entries.
 */
record SourceEntries(long clusterId) {
  /** No generated actor counts this far. */
  private static final long MIN_ORIGIN_COUNTER = 1L << 62;

  private static final long ABOVE_ALL_FLOORS_MS = 1L << 48;

  Dot deriveOriginDot(Dot dot) {
    long hash = Key.HASHER.hashLongLongToLong(clusterId, dot.digest());
    return dot.actor().isWriter()
        ? new Dot(dot.actor(), dot.epoch(), dot.sequence(), hash)
        : new Dot(dot.actor(), MIN_ORIGIN_COUNTER + (hash >>> 3), 0);
  }

  static long countOriginRanges(RangeCoverage ranges) {
    return LongStream.of(ranges.limits()).filter(limit -> limit >= MIN_ORIGIN_COUNTER).count() / 2;
  }

  boolean hasOriginDot(VersionVector vector, Dot dot) {
    return vector.hasEntry(Version.ofTombstone(deriveOriginDot(dot), 0));
  }

  /** Returns an import entry that lasts as long as any entry of {@code vector}. */
  VersionVector encodeImport(VersionVector vector, List<Version> versions, long startedAtMs) {
    long timeMs =
        versions.stream()
            .mapToLong(Version::writtenAtMs)
            .reduce(Math.max(0, startedAtMs), Math::max);
    long boundMs = vector.coverages.stream().mapToLong(Coverage::getBoundMs).max().orElseThrow();
    LongStream digests = versions.stream().map(Version::dot).mapToLong(SourceEntries::hashDot);
    return VersionVector.of(
        WriterCoverage.of(
            (versions.isEmpty() ? LongStream.of(0) : digests)
                .sorted()
                .distinct()
                .mapToObj(
                    digest ->
                        new Marker(
                            new Dot(deriveImportActor(), timeMs, digest),
                            ABOVE_ALL_FLOORS_MS,
                            boundMs))
                .toList()));
  }

  /** Returns a wall time, or 0 if {@code vector} has no import entry. */
  long getImportTimeMs(VersionVector vector) {
    return streamImportDots(vector).mapToLong(Dot::sequence).max().orElse(0);
  }

  boolean hasImported(VersionVector vector, Dot dot) {
    return streamImportDots(vector).anyMatch(it -> it.digest() == hashDot(dot));
  }

  private Stream<Dot> streamImportDots(VersionVector vector) {
    return vector.findCoverage(deriveImportActor()) instanceof WriterCoverage entry
        ? entry.markers.stream().map(Marker::dot)
        : Stream.empty();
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
        : new RangeCoverage(actor, new long[] {0, 0}, floorMs, boundMs);
  }

  private long getFloorMs(VersionVector vector, boolean isWriter) {
    Coverage entry = vector.findCoverage(deriveFloorActor(isWriter));
    return entry == null ? 0 : entry.getLatestTimeMs();
  }

  private Actor deriveFloorActor(boolean isWriter) {
    return new Actor(isWriter, ByteBuffer.allocate(Long.BYTES).putLong(clusterId).array());
  }
}
