package dev.weir.core.migration;

import dev.weir.core.version.Actor;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the restores of release 0.3.0 recorded in a key. That release stored another cluster's
 * versions as its own, and described their source in markers of writers that no client has. Their
 * ids start with the source's cluster id.
 */
record ImportEntries(List<Import> imports, List<SourceFloor> floors) {
  /** Added to the time of each such marker. */
  static final long ABOVE_ALL_FLOORS_MS = 1L << 48;

  static final int GENERATED_FLOOR = 0;
  static final int WRITER_FLOOR = 1;

  /** The end of the source's latest data loss. Its earlier floors have a derived source id. */
  static final int LOSS_TIME = 3;

  private static final int IMPORT_ACTOR_BYTES = Long.BYTES + 1;
  private static final int FLOOR_ACTOR_BYTES = Long.BYTES + 2;

  /**
   * The latest backup of {@code sourceId} that the cluster {@code holder} restored.
   *
   * @param floorTimesByDigest for each version of that backup, by the complement of its dot's hash,
   *     the time that the source's floors compare
   */
  record Import(
      ClusterOrigin holder, long sourceId, long startedAtMs, Map<Long, Long> floorTimesByDigest) {
    static long computeDigest(Dot dot) {
      return ~Key.HASHER.hashLongLongToLong(
          dot.actor().withOrigin(ClusterOrigin.LOCAL).getHash(), dot.getHash());
    }
  }

  /** A floor that the cluster {@code sourceId} had at {@code wallMs}. */
  record SourceFloor(ClusterOrigin holder, long sourceId, int kind, long floorMs, long wallMs) {}

  static boolean isLegacyEntry(Coverage coverage) {
    return coverage.getLatestTimeMs() >= ABOVE_ALL_FLOORS_MS;
  }

  static ImportEntries decodeEntries(VersionVector vector) {
    var entries = new ImportEntries(new ArrayList<>(), new ArrayList<>());
    for (Coverage coverage : vector.getCoverages()) {
      if (coverage instanceof WriterCoverage writer && isLegacyEntry(writer)) {
        entries.addEntry(writer.actor(), writer.getEntries());
      }
    }
    return entries;
  }

  private void addEntry(Actor actor, List<WriterEntry> markers) {
    ByteBuffer id = ByteBuffer.wrap(actor.id());
    WriterEntry last = markers.get(markers.size() - 1);
    if (id.remaining() == IMPORT_ACTOR_BYTES) {
      Map<Long, Long> floorTimesMs =
          markers.stream()
              .collect(
                  Collectors.toMap(
                      it -> it.dot().digest(),
                      it -> it.timestampMs() - ABOVE_ALL_FLOORS_MS,
                      Math::min));
      imports.add(new Import(actor.origin(), id.getLong(), last.dot().sequence(), floorTimesMs));
    } else if (id.remaining() == FLOOR_ACTOR_BYTES) {
      floors.add(
          new SourceFloor(
              actor.origin(),
              id.getLong(),
              id.get(),
              last.dot().sequence(),
              last.timestampMs() - ABOVE_ALL_FLOORS_MS));
    }
  }
}
