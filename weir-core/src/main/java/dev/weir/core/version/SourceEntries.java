package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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
 *   <li>An <em>origin dot</em> marks a writer's version, or the position of a finite marker without
 *       one, as that cluster's.
 *   <li>A <em>bound dot</em> has the position and timestamp of a finite marker. Its digest is the
 *       bound that the marker had before its first restore.
 *   <li>A <em>floor entry</em> has one of that cluster's floors, and its time. No floor drops it.
 *   <li>The <em>import entry</em> has the time of the latest restored backup, and the dots that it
 *       held, with the times that floors compared there. No floor drops it.
 * </ul>
 *
 * <p>None is the dot of any write. They therefore cover no further version, and are merged,
 * repaired and collected like other entries.
 */
record SourceEntries(long clusterId) {
  /** No generated actor counts this far. */
  static final long MIN_ORIGIN_COUNTER = 1L << 62;

  static final long ABOVE_ALL_FLOORS_MS = 1L << 48;

  private static final int IMPORT_ACTOR_BYTES = Long.BYTES + 1;
  private static final int FLOOR_ACTOR_BYTES = Long.BYTES + 2;

  /** The ordinal is stored. */
  enum FloorKind {
    GENERATED,
    WRITER,
    /** A restore has taken the bounds below it for passed, by an estimate of the source's clock. */
    PASSED_BOUND,
    /** The source's latest data loss. Its earlier states have {@link #deriveIdBeforeLoss}. */
    LOSS;

    static FloorKind of(Version version) {
      return version.dot().actor().isWriter() ? WRITER : GENERATED;
    }
  }

  /** A floor that the cluster {@code clusterId} had at {@code wallMs}. */
  record FloorEntry(long clusterId, FloorKind kind, long floorMs, long wallMs) {}

  /**
   * A decoded import entry. A dot's digest is the complement of its hash. While its key's restore
   * in parts is incomplete, the hash itself is a second digest, with the start time of that backup.
   *
   * @param timeMs a wall time, or 0 without an entry
   */
  record Import(long timeMs, Map<Long, Long> floorTimesByDigest) {
    static final Import NONE = new Import(0, Map.of());

    boolean contains(Dot dot) {
      long hash = hashDot(dot);
      return floorTimesByDigest.containsKey(~hash) || floorTimesByDigest.containsKey(hash);
    }

    /** Returns {@link KeyProvenance#getFloorTimeMs} of {@code dot} in the backup. */
    long getFloorTimeMs(Dot dot, long defaultMs) {
      return floorTimesByDigest.getOrDefault(~hashDot(dot), defaultMs);
    }
  }

  /** Returns the source id of a cluster before the data loss that {@code lossNumber} identifies. */
  static long deriveIdBeforeLoss(long clusterId, long lossNumber) {
    return Key.HASHER.hashLongLongToLong(clusterId, lossNumber);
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

  /**
   * Returns an origin dot for each position whose longest-lasting marker is finite and has no
   * version.
   */
  List<VersionVector> encodeMarkerOrigins(WriterCoverage writer, KeyState state) {
    Comparator<Marker> order =
        Comparator.comparingLong(Marker::boundMs).thenComparing(it -> state.hasVersion(it.dot()));
    return groupByPosition(writer.markers).stream()
        .map(markers -> Collections.max(markers, order))
        .filter(it -> it.boundMs() != Bounds.PERMANENT && it.timestampMs() < ABOVE_ALL_FLOORS_MS)
        .filter(it -> !state.hasVersion(it.dot()))
        .map(
            it ->
                new Marker(deriveOriginDot(clearDigest(it.dot())), it.timestampMs(), it.boundMs()))
        .map(it -> VersionVector.of(WriterCoverage.of(it)))
        .toList();
  }

  /** Returns whether that cluster has supplied a marker at or above the position of {@code dot}. */
  boolean hasSuppliedPosition(VersionVector vector, Dot dot) {
    return vector.findCoverage(dot.actor()) instanceof WriterCoverage writer
        && writer.markers.stream()
            .map(Marker::dot)
            .filter(it -> it.comparePosition(dot) >= 0)
            .anyMatch(it -> hasOriginDot(vector, it) || hasOriginDot(vector, clearDigest(it)));
  }

  /**
   * Returns, for each marker that a restore may have prolonged, at most the bound that its write
   * got. Such a marker shares its position with an origin dot. Without a bound dot, that is its
   * timestamp.
   */
  static Map<Marker, Long> decodeOriginalBounds(VersionVector vector) {
    Map<Marker, Long> boundsMs = new HashMap<>();
    for (Coverage coverage : vector.coverages) {
      if (coverage instanceof WriterCoverage writer && writer.markers.size() > 1) {
        for (List<Marker> markers : groupByPosition(writer.markers)) {
          Map<Long, Long> boundsByTimestamp =
              markers.stream()
                  .filter(
                      it ->
                          it.dot().digest() > it.timestampMs() && it.dot().digest() <= it.boundMs())
                  .collect(
                      Collectors.toMap(Marker::timestampMs, it -> it.dot().digest(), Math::min));
          if (markers.size() > 1) {
            markers.forEach(
                it ->
                    boundsMs.put(
                        it, boundsByTimestamp.getOrDefault(it.timestampMs(), it.timestampMs())));
          }
        }
      }
    }
    return boundsMs;
  }

  /** Returns the bound dot of {@code original}, whose restored marker has {@code boundMs}. */
  static VersionVector encodeOriginalBound(Marker original, long boundMs) {
    Dot dot = original.dot();
    var boundDot = new Dot(dot.actor(), dot.epoch(), dot.sequence(), original.boundMs());
    return VersionVector.of(
        WriterCoverage.of(new Marker(boundDot, original.timestampMs(), boundMs)));
  }

  /**
   * Returns {@code delta} with the markers that make each origin dot last as long as its position.
   * A longer marker would replace a version of {@code current} unless {@code restored} has it too.
   */
  static VersionVector extendOriginDots(VersionVector delta, KeyState restored, KeyState current) {
    List<VersionVector> entries = new ArrayList<>(List.of(delta));
    for (Coverage coverage : delta.coverages) {
      Coverage held = current.vector().findCoverage(coverage.actor());
      if ((held == null ? coverage : held.merge(coverage)) instanceof WriterCoverage merged
          && merged.markers.size() > 1
          && merged.getLatestTimeMs() < ABOVE_ALL_FLOORS_MS) {
        for (List<Marker> markers : groupByPosition(merged.markers)) {
          long boundMs = markers.stream().mapToLong(Marker::boundMs).max().orElseThrow();
          markers.stream()
              .filter(it -> boundMs != Bounds.PERMANENT && it.boundMs() < boundMs)
              .filter(it -> restored.hasVersion(it.dot()) || !current.hasVersion(it.dot()))
              .map(it -> new Marker(it.dot(), it.timestampMs(), boundMs))
              .forEach(it -> entries.add(VersionVector.of(WriterCoverage.of(it))));
        }
      }
    }
    return VersionVector.mergeAll(entries);
  }

  private static Collection<List<Marker>> groupByPosition(List<Marker> markers) {
    return markers.stream().collect(Collectors.groupingBy(it -> clearDigest(it.dot()))).values();
  }

  private static Dot clearDigest(Dot dot) {
    return new Dot(dot.actor(), dot.epoch(), dot.sequence(), 0);
  }

  /** Returns an import entry that lasts as long as any entry of {@code vector}. */
  VersionVector encodeImport(
      VersionVector vector,
      List<Version> versions,
      ToLongFunction<Version> floorTimeMs,
      long timeMs,
      Import current) {
    long boundMs = getMaxBoundMs(vector);
    Map<Long, Long> floorTimesByDigest =
        new TreeMap<>(versions.isEmpty() ? Map.of(0L, 0L) : Map.of());
    for (Version version : versions) {
      floorTimesByDigest.put(~hashDot(version.dot()), floorTimeMs.applyAsLong(version));
    }
    // An incomplete restore of a later backup has stored these versions.
    current
        .floorTimesByDigest()
        .forEach(
            (digest, startedAtMs) -> {
              Long pairedMs = current.floorTimesByDigest().get(~digest);
              if (pairedMs != null && startedAtMs > timeMs) {
                floorTimesByDigest.put(digest, startedAtMs);
                floorTimesByDigest.put(~digest, pairedMs);
              }
            });
    return encodeImportMarkers(floorTimesByDigest, timeMs, boundMs);
  }

  /**
   * Adds the versions of one part to {@code current}, and keeps its time: a later one would claim
   * that the source lacked the versions of the other parts.
   */
  VersionVector encodePartImport(
      VersionVector vector,
      List<Version> versions,
      ToLongFunction<Version> floorTimeMs,
      long startedAtMs,
      Import current) {
    Map<Long, Long> floorTimesByDigest = new TreeMap<>();
    for (Version version : versions) {
      floorTimesByDigest.put(~hashDot(version.dot()), floorTimeMs.applyAsLong(version));
      floorTimesByDigest.put(hashDot(version.dot()), startedAtMs);
    }
    return encodeImportMarkers(floorTimesByDigest, current.timeMs(), getMaxBoundMs(vector));
  }

  static long getMaxBoundMs(VersionVector vector) {
    return vector.coverages.stream()
        .mapToLong(Coverage::getBoundMs)
        .reduce(vector.floors.getLocalFloor().boundMs(), Math::max);
  }

  VersionVector encodeImportMarkers(Map<Long, Long> floorTimesByDigest, long timeMs, long boundMs) {
    if (floorTimesByDigest.isEmpty()) {
      return VersionVector.EMPTY;
    }
    return VersionVector.of(
        WriterCoverage.of(
            new TreeMap<>(floorTimesByDigest)
                .entrySet().stream()
                    .map(
                        it ->
                            new Marker(
                                new Dot(deriveImportActor(), timeMs, it.getKey()),
                                ABOVE_ALL_FLOORS_MS + it.getValue(),
                                boundMs))
                    .toList()));
  }

  /** Returns the import entries by cluster id. */
  static Map<Long, Import> decodeImports(VersionVector vector) {
    return selectEntries(vector, IMPORT_ACTOR_BYTES)
        .collect(Collectors.toMap(SourceEntries::decodeClusterId, it -> decodeImport(it.markers)));
  }

  static List<FloorEntry> decodeFloorEntries(VersionVector vector) {
    return selectEntries(vector, FLOOR_ACTOR_BYTES)
        .map(entry -> new SourceEntries(decodeClusterId(entry)))
        .distinct()
        .flatMap(it -> Stream.of(FloorKind.values()).map(kind -> it.decodeFloor(vector, kind)))
        .filter(it -> it.floorMs() > 0)
        .toList();
  }

  private static Stream<WriterCoverage> selectEntries(VersionVector vector, int actorBytes) {
    return vector.coverages.stream()
        .filter(it -> it.actor().isWriter() && it.actor().id().length == actorBytes)
        .filter(it -> it.getLatestTimeMs() >= ABOVE_ALL_FLOORS_MS)
        .map(WriterCoverage.class::cast);
  }

  private static long decodeClusterId(WriterCoverage entry) {
    return ByteBuffer.wrap(entry.actor().id()).getLong();
  }

  private static Import decodeImport(List<Marker> markers) {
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
    return new Actor(true, ByteBuffer.allocate(IMPORT_ACTOR_BYTES).putLong(clusterId).array());
  }

  /** {@code floors} existed at the wall time {@code timeMs}. */
  VersionVector encodeFloors(Floors floors, long timeMs) {
    return encodeFloor(
            FloorKind.GENERATED,
            floors.getLocalFloor().generatedMs(),
            timeMs,
            floors.getLocalFloor().boundMs())
        .merge(
            encodeFloor(
                FloorKind.WRITER,
                floors.getLocalFloor().writerMs(),
                timeMs,
                floors.getLocalFloor().boundMs()));
  }

  /** Returns the floor 0 if none is recorded. */
  FloorEntry decodeFloor(VersionVector vector, FloorKind kind) {
    if (!(vector.findCoverage(deriveFloorActor(kind)) instanceof WriterCoverage entry)) {
      return new FloorEntry(clusterId, kind, 0, 0);
    }
    Marker marker = entry.markers.get(entry.markers.size() - 1);
    return new FloorEntry(
        clusterId, kind, marker.dot().sequence(), marker.timestampMs() - ABOVE_ALL_FLOORS_MS);
  }

  /**
   * Returns the recorded writer floor, or 0 if it covers a later write of {@code backup}: that
   * cluster has returned to older disks, and to their stamp clock.
   */
  long decodeWriterFloorMs(VersionVector vector, KeyState backup) {
    FloorEntry entry = decodeFloor(vector, FloorKind.WRITER);
    var floors = new Floors(0, entry.floorMs(), 0);
    return backup.versions().stream()
            .anyMatch(it -> it.writtenAtMs() > entry.wallMs() && floors.covers(it))
        ? 0
        : entry.floorMs();
  }

  VersionVector encodeFloor(FloorKind kind, long floorMs, long timeMs, long boundMs) {
    var dot = new Dot(deriveFloorActor(kind), floorMs, 0);
    return floorMs == 0
        ? VersionVector.EMPTY
        : VersionVector.of(
            WriterCoverage.of(new Marker(dot, ABOVE_ALL_FLOORS_MS + timeMs, boundMs)));
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is part of the format.
  private Actor deriveFloorActor(FloorKind kind) {
    return new Actor(
        true,
        ByteBuffer.allocate(FLOOR_ACTOR_BYTES)
            .putLong(clusterId)
            .put((byte) kind.ordinal())
            .array());
  }
}
