package dev.weir.core.version;

import java.nio.ByteBuffer;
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
 * </ul>
 *
 * <p>Neither is the dot of any write. They therefore cover no further version, and are merged,
 * repaired and collected like other entries.
 */
record SourceEntries(long clusterId) {
  /** No generated actor counts this far. */
  private static final long MIN_ORIGIN_COUNTER = 1L << 62;

  Dot deriveOriginDot(Dot dot) {
    long hash = Key.HASHER.hashLongLongToLong(clusterId, dot.digest());
    return dot.actor().isWriter()
        ? new Dot(dot.actor(), dot.epoch(), dot.sequence(), hash)
        : new Dot(dot.actor(), MIN_ORIGIN_COUNTER + (hash >>> 3), 0);
  }

  boolean hasOriginDot(VersionVector vector, Dot dot) {
    return vector.hasEntry(Version.ofTombstone(deriveOriginDot(dot), 0));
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
