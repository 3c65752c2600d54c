package dev.weir.core.version;

import static dev.weir.core.version.KeyStateCodec.readNonNegative;
import static dev.weir.core.version.KeyStateCodec.requireValid;

import dev.weir.core.codec.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the states, backups and contexts of format 1.
 *
 * <pre>
 * state    = vector, version count, version...
 * vector   = entry count, entry...
 * entry    = is writer (1 byte), id length, id, update time, coverage
 * coverage = sequence, digest count, digest...  |  limit count, limit...
 * version  = entry index, (digest index | counter), timestamp, expiry (0: never), kind, payload
 * kind     = ordinal (1 byte)  |  ordinal + 0x40 (1 byte), write time
 * </pre>
 *
 * <p>A write that was already replaced gets a finite bound, as if it had a TTL. Other replicas may
 * have collected it, and a permanent entry on one replica alone would replace a restarted sequence
 * that they acknowledge.
 */
public final class Format1 {
  private static final int WRITE_TIME_FLAG = 0x40;
  public static final long COLLECTION_DELAY_MS = 4_000;

  private Format1() {}

  /** Returns whether the encoded state that {@code input} is about to read has format 1. */
  public static boolean isFormatOf(ByteBuf input) {
    return input.getShort(input.readerIndex()) != KeyStateCodec.HEADER;
  }

  static KeyState decodeState(KeyStateCodec codec, ByteBuf input, IntConsumer entryCounter) {
    VersionVector vector = decodeVector(input, 0, entryCounter);
    List<Version> versions = new ArrayList<>();
    for (int i = Wire.readCount(input); i > 0; i--) {
      entryCounter.accept(1);
      Version version = codec.decodePayload(decodeVersion(vector, input), input);
      requireValid(
          versions.isEmpty()
              || versions.get(versions.size() - 1).dot().compareTo(version.dot()) < 0,
          "version order");
      versions.add(version);
    }
    Map<Actor, List<Version>> versionsByActor = groupByActor(versions);
    List<Coverage> coverages =
        vector.coverages.stream()
            .map(
                coverage ->
                    deriveBound(
                        coverage, versionsByActor.getOrDefault(coverage.actor(), List.of())))
            .toList();
    return new KeyState(new VersionVector(coverages, PrunedVersionBounds.NONE), versions);
  }

  /** A context has the update time 0 for each actor with a version, which becomes {@code nowMs}. */
  static VersionVector decodeVector(ByteBuf input, long nowMs, IntConsumer entryCounter) {
    List<Coverage> coverages = new ArrayList<>();
    for (int i = Wire.readCount(input); i > 0; i--) {
      var actor = new Actor(input.readBoolean(), Wire.readBytes(input));
      long updatedAtMs = readNonNegative(input);
      KeyStateCodec.appendCoverage(
          coverages,
          decodeCoverage(actor, updatedAtMs == 0 ? nowMs : updatedAtMs, input, entryCounter));
    }
    return new VersionVector(coverages, PrunedVersionBounds.NONE);
  }

  private static Coverage decodeCoverage(
      Actor actor, long updatedAtMs, ByteBuf input, IntConsumer entryCounter) {
    long boundMs = updatedAtMs + Bounds.DEFAULT_GRACE_MS;
    requireValid(boundMs > 0, "update time");
    if (!actor.isWriter()) {
      return new RangeCoverage(
          actor, KeyStateCodec.decodeLimits(input, entryCounter), updatedAtMs, boundMs);
    }
    long sequence = readNonNegative(input);
    List<WriterEntry> entries = new ArrayList<>();
    for (int i = Wire.readCount(input); i > 0; i--) {
      entryCounter.accept(1);
      var dot = new Dot(actor, sequence, input.readLong());
      KeyStateCodec.appendEntry(entries, new WriterEntry(dot, updatedAtMs, boundMs));
    }
    requireValid(!entries.isEmpty(), "no digest");
    return WriterCoverage.of(entries);
  }

  /** A writer's version has the horizon 0 until its migration. */
  private static Version decodeVersion(VersionVector vector, ByteBuf input) {
    Coverage coverage = vector.coverages.get(Wire.readVarInt(input));
    Dot dot =
        coverage instanceof WriterCoverage writer
            ? writer.entries.get(Wire.readVarInt(input)).dot()
            : new Dot(coverage.actor(), Wire.readVarLong(input), 0);
    long timestampMs = Wire.readVarLong(input);
    long horizonMs = dot.actor().isWriter() ? 0 : timestampMs;
    long encodedExpiry = Wire.readVarLong(input);
    long expiresAtMs = encodedExpiry == 0 ? Version.NEVER_EXPIRES : encodedExpiry;
    int kindByte = input.readByte();
    Version.Kind kind = Version.Kind.values()[kindByte & ~WRITE_TIME_FLAG];
    long writtenAtMs = (kindByte & WRITE_TIME_FLAG) == 0 ? timestampMs : Wire.readVarLong(input);
    var version =
        new Version(dot, timestampMs, horizonMs, writtenAtMs, expiresAtMs, kind, 0, null, 0);
    requireValid(coverage.covers(version), "uncovered dot");
    return version;
  }

  /** Replicas agree on a version's times, but not always on the update time of its entry. */
  private static Coverage deriveBound(Coverage coverage, List<Version> versions) {
    Stream<Coverage> held =
        versions.stream()
            .map(
                version ->
                    KeyState.ofWrite(version, VersionVector.EMPTY).vector().coverages.get(0));
    return versions.size() == countDots(coverage)
        ? held.reduce(Coverage::merge).orElseThrow()
        : held.reduce(coverage, Coverage::merge);
  }

  public static long countDots(Coverage coverage) {
    if (!(coverage instanceof RangeCoverage ranges)) {
      return coverage.getEntryCount();
    }
    long dotCount = 0;
    for (int i = 0; i < ranges.limits().length; i += 2) {
      dotCount += ranges.limits()[i + 1] - ranges.limits()[i] + 1;
    }
    return dotCount;
  }

  public static Map<Actor, List<Version>> groupByActor(List<Version> versions) {
    return versions.stream().collect(Collectors.groupingBy(version -> version.dot().actor()));
  }
}
