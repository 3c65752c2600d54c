package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * The binary forms of a {@link KeyState}. All integers are varints, except 8-byte digests. Each
 * time in brackets is a signed difference. The decoder also reads {@link Format1}.
 *
 * <pre>
 * state    = 0x00, 0x02, vector, version count, version...
 * vector   = 2 * actor count + has floors, [generated floor, writer floor, bound], coverage...
 * coverage = is writer (1 byte), id length, id, (marker count, marker... | ranges)
 * marker   = epoch, sequence, digest, timestamp, bound (0: permanent)
 * ranges   = limit count, limit..., latest horizon, bound (0: permanent)
 * version  = actor index, (marker index | counter), [timestamp - marker's timestamp or 0],
 *            [horizon - timestamp], [write time - timestamp], TTL + 1 (0: none), kind (1 byte),
 *            payload
 * payload  = value length, (value | location | nothing); present for kind VALUE only
 * </pre>
 */
public enum KeyStateCodec implements Codec<KeyState> {
  /** Carries every value, which must be loaded. The last value is the end of the encoding. */
  WITH_VALUES,
  /**
   * Carries the values that are loaded. A byte after each value length says whether one follows.
   */
  WITH_LOADED_VALUES,
  /** Carries {@link Version#location} in place of each value, for an index. */
  WITH_LOCATIONS,
  /** Carries neither. The result can be compared, but not stored. */
  METADATA;

  /** In format 1 these bytes would announce two versions without an actor. */
  static final short HEADER = 0x0002;

  static final IntConsumer NO_ENTRY_LIMIT = entryCount -> {};

  private static final Version.Kind[] KINDS = Version.Kind.values();

  @Override
  public void encode(KeyState state, ByteBuf output) {
    output.writeShort(HEADER);
    encodeVector(state.vector(), output);
    Wire.writeVarLong(output, state.versions().size());
    if (state.versions().size() > 1) {
      // A large buffer grows in steps of 4 MiB, each of which copies it.
      output.ensureWritable(Math.toIntExact(state.getValueBytes(this::carriesValue)));
    }
    for (int i = 0; i < state.versions().size(); i++) {
      encodeVersion(state.vector(), state.versions().get(i), output);
    }
  }

  private boolean carriesValue(Version version) {
    return this == WITH_VALUES || (this == WITH_LOADED_VALUES && version.value() != null);
  }

  private void encodeVersion(VersionVector vector, Version version, ByteBuf output) {
    Dot dot = version.dot();
    int actorIndex = vector.findIndex(dot.actor());
    Wire.writeVarLong(output, actorIndex);
    long baseMs = 0;
    if (vector.coverages.get(actorIndex) instanceof WriterCoverage writer) {
      int markerIndex = writer.findIndex(dot);
      Wire.writeVarLong(output, markerIndex);
      baseMs = writer.markers.get(markerIndex).timestampMs();
    } else {
      Wire.writeVarLong(output, dot.sequence());
    }
    writeDifference(output, version.timestampMs() - baseMs);
    writeDifference(output, version.horizonMs() - version.timestampMs());
    writeDifference(output, version.writtenAtMs() - version.timestampMs());
    writeOptionalTime(output, version.getTtlMs());
    output.writeByte(version.kind().ordinal());
    if (version.kind() == Version.Kind.VALUE) {
      Wire.writeVarLong(output, version.valueLength());
      if (this == WITH_LOADED_VALUES) {
        output.writeBoolean(version.value() != null);
      }
      if (carriesValue(version)) {
        output.writeBytes(Objects.requireNonNull(version.value(), "value is not loaded"));
      } else if (this == WITH_LOCATIONS) {
        Wire.writeVarLong(output, version.location());
      }
    }
  }

  @Override
  public KeyState decode(ByteBuf input) {
    return decode(input, NO_ENTRY_LIMIT);
  }

  /**
   * {@code entryCounter} gets each count of versions, markers or ranges before they are decoded.
   */
  public KeyState decode(ByteBuf input, IntConsumer entryCounter) {
    if (Format1.isFormatOf(input)) {
      return Format1.decodeState(this, input, entryCounter);
    }
    VersionVector vector = decodeUnprunedVector(input.skipBytes(Short.BYTES), entryCounter);
    int versionCount = Wire.readCount(input);
    entryCounter.accept(versionCount);
    if (versionCount == 1) {
      return createState(vector, List.of(decodeVersion(vector, input)));
    }
    List<Version> versions = new ArrayList<>(Math.min(versionCount, 8));
    for (int i = 0; i < versionCount; i++) {
      Version version = decodeVersion(vector, input);
      requireValid(
          i == 0 || versions.get(i - 1).dot().compareTo(version.dot()) < 0, "version order");
      versions.add(version);
    }
    return createState(vector, versions);
  }

  /** A version names its marker by index, and 0.2.0 could store a marker that another outlasts. */
  private static KeyState createState(VersionVector encodedVector, List<Version> versions) {
    VersionVector vector = encodedVector.pruneMarkers();
    var state = new KeyState(vector, versions);
    return vector.countEntries() == encodedVector.countEntries()
        ? state
        : state.retainVersions(vector::hasEntry);
  }

  private Version decodeVersion(VersionVector vector, ByteBuf input) {
    Coverage coverage = vector.coverages.get(Wire.readVarInt(input));
    Dot dot;
    long timestampMs;
    if (coverage instanceof WriterCoverage writer) {
      Marker marker = writer.markers.get(Wire.readVarInt(input));
      dot = marker.dot();
      timestampMs = marker.timestampMs() + readDifference(input);
    } else {
      dot = new Dot(coverage.actor(), Wire.readVarLong(input), 0);
      timestampMs = readDifference(input);
    }
    long horizonMs = timestampMs + readDifference(input);
    long writtenAtMs = timestampMs + readDifference(input);
    long ttlMs = readOptionalTime(input);
    long expiresAtMs = ttlMs == Version.NEVER_EXPIRES ? ttlMs : writtenAtMs + ttlMs;
    Version.Kind kind = Wire.readEnum(input, KINDS);
    Version version =
        decodePayload(
            new Version(dot, timestampMs, horizonMs, writtenAtMs, expiresAtMs, kind, 0, null, 0),
            input);
    requireValid(coverage.covers(version), "uncovered dot");
    return version;
  }

  Version decodePayload(Version version, ByteBuf input) {
    if (version.kind() != Version.Kind.VALUE) {
      return version;
    }
    if (this == WITH_VALUES) {
      byte[] value = Wire.readBytes(input);
      return version.withPayload(value.length, value, 0);
    }
    int valueLength = Wire.readVarInt(input);
    if (this == WITH_LOADED_VALUES && input.readBoolean()) {
      return version.withPayload(
          valueLength, ByteBufUtil.getBytes(input.readSlice(valueLength)), 0);
    }
    return version.withPayload(
        valueLength, null, this == WITH_LOCATIONS ? Wire.readVarLong(input) : 0);
  }

  static void encodeVector(VersionVector vector, ByteBuf output) {
    Floors floors = vector.floors;
    Wire.writeVarLong(output, 2L * vector.coverages.size() + (floors.isEmpty() ? 0 : 1));
    if (!floors.isEmpty()) {
      Wire.writeVarLong(output, floors.generatedMs());
      Wire.writeVarLong(output, floors.writerMs());
      writeOptionalTime(output, floors.boundMs());
    }
    for (int i = 0; i < vector.coverages.size(); i++) {
      Coverage coverage = vector.coverages.get(i);
      output.writeBoolean(coverage.actor().isWriter());
      Wire.writeBytes(output, coverage.actor().id());
      if (coverage instanceof WriterCoverage writer) {
        Wire.writeVarLong(output, writer.markers.size());
        for (int j = 0; j < writer.markers.size(); j++) {
          encodeMarker(writer.markers.get(j), output);
        }
      } else {
        var ranges = (RangeCoverage) coverage;
        Wire.writeVarLong(output, ranges.limits().length);
        for (long limit : ranges.limits()) {
          Wire.writeVarLong(output, limit);
        }
        Wire.writeVarLong(output, ranges.latestTimeMs());
        writeOptionalTime(output, ranges.boundMs());
      }
    }
  }

  private static void encodeMarker(Marker marker, ByteBuf output) {
    Wire.writeVarLong(output, marker.dot().epoch());
    Wire.writeVarLong(output, marker.dot().sequence());
    output.writeLong(marker.dot().digest());
    Wire.writeVarLong(output, marker.timestampMs());
    writeOptionalTime(output, marker.boundMs());
  }

  static VersionVector decodeVector(ByteBuf input) {
    return decodeUnprunedVector(input, NO_ENTRY_LIMIT).pruneMarkers();
  }

  private static VersionVector decodeUnprunedVector(ByteBuf input, IntConsumer entryCounter) {
    int head = Wire.readVarInt(input);
    Floors floors =
        head % 2 == 0
            ? Floors.NONE
            : new Floors(readNonNegative(input), readNonNegative(input), readOptionalTime(input));
    int actorCount = head / 2;
    if (actorCount == 1) {
      return new VersionVector(List.of(decodeCoverage(input, entryCounter)), floors);
    }
    List<Coverage> coverages = new ArrayList<>(Math.min(actorCount, 8));
    for (int i = 0; i < actorCount; i++) {
      appendCoverage(coverages, decodeCoverage(input, entryCounter));
    }
    return new VersionVector(coverages, floors);
  }

  static void appendCoverage(List<Coverage> coverages, Coverage next) {
    requireValid(
        coverages.isEmpty()
            || coverages.get(coverages.size() - 1).actor().compareTo(next.actor()) < 0,
        "actor order");
    coverages.add(next);
  }

  private static Coverage decodeCoverage(ByteBuf input, IntConsumer entryCounter) {
    var actor = new Actor(input.readBoolean(), Wire.readBytes(input));
    if (!actor.isWriter()) {
      // Release 0.2.0 stored the negative time of a forged restore page.
      return new RangeCoverage(
          actor,
          decodeLimits(input, entryCounter),
          Wire.readVarLong(input),
          readOptionalTime(input));
    }
    int markerCount = Wire.readCount(input);
    requireValid(markerCount > 0, "no marker");
    entryCounter.accept(markerCount);
    if (markerCount == 1) {
      return WriterCoverage.of(decodeMarker(actor, input));
    }
    List<Marker> markers = new ArrayList<>(Math.min(markerCount, 8));
    for (int i = 0; i < markerCount; i++) {
      appendMarker(markers, decodeMarker(actor, input));
    }
    return WriterCoverage.ofUnpruned(markers);
  }

  static void appendMarker(List<Marker> markers, Marker next) {
    requireValid(
        markers.isEmpty()
            || markers.get(markers.size() - 1).dot().compareWithinActor(next.dot()) < 0,
        "marker order");
    markers.add(next);
  }

  private static Marker decodeMarker(Actor actor, ByteBuf input) {
    var dot = new Dot(actor, readNonNegative(input), readNonNegative(input), input.readLong());
    return new Marker(dot, readNonNegative(input), readOptionalTime(input));
  }

  static long[] decodeLimits(ByteBuf input, IntConsumer entryCounter) {
    int limitCount = Wire.readCount(input);
    entryCounter.accept(limitCount / 2);
    long[] limits = new long[limitCount];
    requireValid(limits.length > 0 && limits.length % 2 == 0, "limit count");
    for (int i = 0; i < limits.length; i++) {
      limits[i] = readNonNegative(input);
      requireValid(i == 0 || limits[i] - limits[i - 1] >= (i % 2 == 0 ? 2 : 0), "range order");
    }
    return limits;
  }

  static long readNonNegative(ByteBuf input) {
    long value = Wire.readVarLong(input);
    requireValid(value >= 0, "negative number");
    return value;
  }

  /** Writes {@link Long#MAX_VALUE} in one byte. */
  private static void writeOptionalTime(ByteBuf output, long timeMs) {
    Wire.writeVarLong(output, (timeMs + 1) & Long.MAX_VALUE);
  }

  private static long readOptionalTime(ByteBuf input) {
    return (Wire.readVarLong(input) - 1) & Long.MAX_VALUE;
  }

  private static void writeDifference(ByteBuf output, long difference) {
    Wire.writeVarLong(output, (difference << 1) ^ (difference >> 63));
  }

  private static long readDifference(ByteBuf input) {
    long zigZag = Wire.readVarLong(input);
    return (zigZag >>> 1) ^ -(zigZag & 1);
  }

  static void requireValid(boolean condition, String defect) {
    if (!condition) {
      throw new IllegalArgumentException("malformed key state: " + defect);
    }
  }
}
