package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The binary forms of a {@link KeyState}. All integers are varints, except 8-byte digests.
 *
 * <pre>
 * state    = vector, version count, version...
 * vector   = entry count, entry...
 * entry    = is writer (1 byte), id length, id, updated at, coverage
 * coverage = sequence, digest count, digest...  |  bound count, bound...
 * version  = entry index, (digest index | counter), timestamp, expiry (0: never), kind, payload
 * kind     = ordinal (1 byte)  |  ordinal + 0x40 (1 byte), write time; the latter after a restore
 * payload  = value length, (value | location | nothing); present for kind VALUE only
 * </pre>
 */
public enum KeyStateCodec implements Codec<KeyState> {
  /** Carries every value, which must be loaded. The last value is the end of the encoding. */
  WITH_VALUES,
  /** Carries {@link Version#location} in place of each value, for an index. */
  WITH_LOCATIONS,
  /** Carries neither. The result can be compared, but not stored. */
  METADATA;

  private static final Version.Kind[] KINDS = Version.Kind.values();
  private static final int WRITE_TIME_FLAG = 0x40;

  @Override
  public void encode(KeyState state, ByteBuf output) {
    encodeVector(state.vector(), output);
    Wire.writeVarLong(output, state.versions().size());
    List<VersionVector.Entry> entries = state.vector().entries;
    int entryIndex = 0;
    for (int i = 0; i < state.versions().size(); i++) {
      Version version = state.versions().get(i);
      Dot dot = version.dot();
      while (!entries.get(entryIndex).actor().equals(dot.actor())) {
        entryIndex++;
      }
      Wire.writeVarLong(output, entryIndex);
      // A held version of a writer is always at the writer's highest sequence.
      Wire.writeVarLong(
          output,
          entries.get(entryIndex).coverage() instanceof Coverage.Prefix prefix
              ? Arrays.binarySearch(prefix.digests(), dot.digest())
              : dot.sequence());
      Wire.writeVarLong(output, version.timestampMs());
      Wire.writeVarLong(
          output, version.expiresAtMs() == Version.NEVER_EXPIRES ? 0 : version.expiresAtMs());
      if (version.writtenAtMs() == version.timestampMs()) {
        output.writeByte(version.kind().ordinal());
      } else {
        output.writeByte(version.kind().ordinal() | WRITE_TIME_FLAG);
        Wire.writeVarLong(output, version.writtenAtMs());
      }
      if (version.kind() == Version.Kind.VALUE) {
        Wire.writeVarLong(output, version.valueLength());
        if (this == WITH_VALUES) {
          output.writeBytes(Objects.requireNonNull(version.value(), "value is not loaded"));
        } else if (this == WITH_LOCATIONS) {
          Wire.writeVarLong(output, version.location());
        }
      }
    }
  }

  @Override
  public KeyState decode(ByteBuf input) {
    VersionVector vector = decodeVector(input);
    int versionCount = Wire.readCount(input);
    if (versionCount == 1) {
      return new KeyState(vector, List.of(decodeVersion(vector, input)));
    }
    List<Version> versions = new ArrayList<>(Math.min(versionCount, 8));
    for (int i = 0; i < versionCount; i++) {
      Version version = decodeVersion(vector, input);
      requireValid(
          i == 0 || versions.get(i - 1).dot().compareTo(version.dot()) < 0, "version order");
      versions.add(version);
    }
    return new KeyState(vector, versions);
  }

  private Version decodeVersion(VersionVector vector, ByteBuf input) {
    VersionVector.Entry entry = vector.entries.get(Wire.readVarInt(input));
    Dot dot =
        entry.coverage() instanceof Coverage.Prefix prefix
            ? new Dot(entry.actor(), prefix.sequence(), prefix.digests()[Wire.readVarInt(input)])
            : new Dot(entry.actor(), Wire.readVarLong(input), 0);
    requireValid(entry.coverage().covers(dot), "uncovered dot");
    long timestampMs = Wire.readVarLong(input);
    long encodedExpiry = Wire.readVarLong(input);
    long expiresAtMs = encodedExpiry == 0 ? Version.NEVER_EXPIRES : encodedExpiry;
    int kindByte = input.readByte();
    Version.Kind kind = KINDS[kindByte & ~WRITE_TIME_FLAG];
    long writtenAtMs = (kindByte & WRITE_TIME_FLAG) == 0 ? timestampMs : Wire.readVarLong(input);
    if (kind != Version.Kind.VALUE) {
      return new Version(dot, timestampMs, writtenAtMs, expiresAtMs, kind, 0, null, 0);
    }
    if (this == WITH_VALUES) {
      byte[] value = Wire.readBytes(input);
      return new Version(dot, timestampMs, writtenAtMs, expiresAtMs, kind, value.length, value, 0);
    }
    int valueLength = Wire.readVarInt(input);
    long location = this == WITH_LOCATIONS ? Wire.readVarLong(input) : 0;
    return new Version(
        dot, timestampMs, writtenAtMs, expiresAtMs, kind, valueLength, null, location);
  }

  static void encodeVector(VersionVector vector, ByteBuf output) {
    Wire.writeVarLong(output, vector.entries.size());
    for (int i = 0; i < vector.entries.size(); i++) {
      VersionVector.Entry entry = vector.entries.get(i);
      output.writeBoolean(entry.actor().isWriter());
      Wire.writeBytes(output, entry.actor().id());
      Wire.writeVarLong(output, entry.updatedAtMs());
      if (entry.coverage() instanceof Coverage.Prefix prefix) {
        Wire.writeVarLong(output, prefix.sequence());
        Wire.writeVarLong(output, prefix.digests().length);
        for (long digest : prefix.digests()) {
          output.writeLong(digest);
        }
      } else {
        long[] bounds = ((Coverage.Ranges) entry.coverage()).bounds();
        Wire.writeVarLong(output, bounds.length);
        for (long bound : bounds) {
          Wire.writeVarLong(output, bound);
        }
      }
    }
  }

  static VersionVector decodeVector(ByteBuf input) {
    int entryCount = Wire.readCount(input);
    if (entryCount == 1) {
      return new VersionVector(List.of(decodeEntry(input)));
    }
    List<VersionVector.Entry> entries = new ArrayList<>(Math.min(entryCount, 8));
    for (int i = 0; i < entryCount; i++) {
      VersionVector.Entry entry = decodeEntry(input);
      requireValid(
          i == 0 || entries.get(i - 1).actor().compareTo(entry.actor()) < 0, "actor order");
      entries.add(entry);
    }
    return new VersionVector(entries);
  }

  private static VersionVector.Entry decodeEntry(ByteBuf input) {
    var actor = new Actor(input.readBoolean(), Wire.readBytes(input));
    long updatedAtMs = Wire.readVarLong(input);
    Coverage coverage = actor.isWriter() ? decodePrefix(input) : decodeRanges(input);
    return new VersionVector.Entry(actor, coverage, updatedAtMs);
  }

  private static Coverage decodePrefix(ByteBuf input) {
    long sequence = Wire.readVarLong(input);
    requireValid(sequence >= 0, "negative sequence");
    long[] digests = new long[Wire.readCount(input)];
    for (int i = 0; i < digests.length; i++) {
      digests[i] = input.readLong();
      requireValid(i == 0 || digests[i - 1] < digests[i], "digest order");
    }
    return new Coverage.Prefix(sequence, digests);
  }

  private static Coverage decodeRanges(ByteBuf input) {
    long[] bounds = new long[Wire.readCount(input)];
    requireValid(bounds.length % 2 == 0, "odd bound count");
    for (int i = 0; i < bounds.length; i++) {
      bounds[i] = Wire.readVarLong(input);
      requireValid(bounds[i] >= 0, "negative counter");
      requireValid(i == 0 || bounds[i] - bounds[i - 1] >= (i % 2 == 0 ? 2 : 0), "range order");
    }
    return new Coverage.Ranges(bounds);
  }

  private static void requireValid(boolean condition, String defect) {
    if (!condition) {
      throw new IllegalArgumentException("malformed key state: " + defect);
    }
  }
}
