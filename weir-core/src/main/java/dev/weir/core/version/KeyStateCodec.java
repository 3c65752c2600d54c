package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The binary forms of a {@link KeyState}. All integers are varints, except 8-byte digests. Each
 * time in brackets is a signed difference. The decoder also reads {@link Format1}.
 *
 * <pre>
 * state    = 0x00, 0x02, (vector, version count, version...  |  single)
 * single   = 0x02, 0x20, id length, id, entry without expiry, version without indexes
 * vector   = 2 * actor count + has floors, [floors], coverage...
 * floors   = generated floor, writer floor, bound  |  0, 0, floor count, floor...
 * floor    = origin, generated floor, writer floor, bound, [local bound, wall time]
 * origin   = cluster id (8 bytes), loss epoch, start of the backup of format 1
 * coverage = flags (1 byte), id length, id, [origin], (entry count, entry... | ranges)
 * entry   = epoch, sequence, digest, timestamp, bound (0: permanent), [local bound], [expiry],
 *            [cover bound], [copy time], [removed until, has lifetime (1 byte), [lifetime]]
 * lifetime = write stamp, [write time - write stamp], TTL + 1, is unconfirmed (1 byte), arrival delay
 * ranges   = limit count, limit..., latest horizon, bound (0: permanent), [local bound], [copy time]
 * version  = actor index, (entry index | counter), [timestamp - entry's timestamp or 0],
 *            [horizon - timestamp], [write time - timestamp], TTL + 1 (0: none), kind (1 byte),
 *            [arrival delay], [timeline tag (4 bytes)], [copy age (8 bytes)], payload
 * payload  = value length, (value | location | nothing); present for kind VALUE only
 * </pre>
 *
 * <p>A field in brackets is present only if a flag or a foreign origin says so. A field at its
 * default takes no bytes, so each state of an earlier release keeps its encoding.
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

  private static final int WRITER_FLAG = 0x01;
  private static final int ORIGIN_FLAG = 0x02;

  /** Each entry has its expiry time. */
  private static final int EXPIRY_FLAG = 0x04;

  /** Each entry has its cover bound. */
  private static final int COVER_BOUND_FLAG = 0x08;

  /** Each entry has its copy time. Release 0.4.0 cannot decode this. */
  private static final int COPY_TIME_FLAG = 0x10;

  /** Each entry, or the ranges, has a local bound although the origin is not foreign. */
  private static final int LOCAL_BOUND_FLAG = 0x40;

  /** Each entry has {@link WriterEntry#removedUntilMs} and {@link WriterEntry#lifetime}. */
  private static final int REMOVAL_FLAG = 0x80;

  /** Starts a state of one entry and its version. No vector starts with these bytes. */
  private static final short SINGLE_WRITE_TAG = 0x0220;

  private static final Version.Kind[] KINDS = Version.Kind.values();

  /** In the byte of a version's kind. */
  private static final int HAS_TIMELINE_TAG = 0x80;

  /** Without {@link #IS_UNCONFIRMED}, it and the next flag announce unused bytes of release 0.4. */
  private static final int HAS_COPY_AGE = 0x40;

  private static final int HAS_FORWARDED_ARRIVAL = 0x20;
  private static final int IS_UNCONFIRMED = 0x10;
  private static final int HAS_ARRIVAL_DELAY = 0x08;
  private static final int KIND_MASK = 0x07;

  @Override
  public void encode(KeyState state, ByteBuf output) {
    output.writeShort(HEADER);
    WriterEntry entry = findSingleEntry(state);
    if (entry != null) {
      Wire.writeBytes(output.writeShort(SINGLE_WRITE_TAG), entry.dot().actor().id());
      encodeEntry(entry, WRITER_FLAG, output);
      encodeTimesAndPayload(state.versions().get(0), entry.timestampMs(), output);
      return;
    }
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

  /** Returns the only entry of {@code state}, if its only version has the same expiry time. */
  private static @Nullable WriterEntry findSingleEntry(KeyState state) {
    VersionVector vector = state.vector();
    return state.versions().size() == 1
            && vector.coverages.size() == 1
            && vector.floors.isEmpty()
            && vector.coverages.get(0) instanceof WriterCoverage writer
            && writer.entries.size() == 1
            && writer.actor().origin().isLocal()
            && getEntryFlags(writer) == EXPIRY_FLAG
            && writer.entries.get(0).expiresAtMs() == state.versions().get(0).expiresAtMs()
        ? writer.entries.get(0)
        : null;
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
      int entryIndex = writer.findIndex(dot);
      Wire.writeVarLong(output, entryIndex);
      baseMs = writer.entries.get(entryIndex).timestampMs();
    } else {
      Wire.writeVarLong(output, dot.sequence());
    }
    encodeTimesAndPayload(version, baseMs, output);
  }

  private void encodeTimesAndPayload(Version version, long baseMs, ByteBuf output) {
    writeDifference(output, version.timestampMs() - baseMs);
    writeDifference(output, version.horizonMs() - version.timestampMs());
    writeDifference(output, version.writtenAtMs() - version.timestampMs());
    writeOptionalTime(output, version.getTtlMs());
    boolean hasTag = version.timelineTag() != 0;
    boolean hasCopyAge = version.isUnconfirmed() && version.copyAge() != 0;
    output.writeByte(
        version.kind().ordinal()
            | (version.isUnconfirmed() ? IS_UNCONFIRMED : 0)
            | (version.arrivalDelayMs() != 0 ? HAS_ARRIVAL_DELAY : 0)
            | (hasTag ? HAS_TIMELINE_TAG : 0)
            | (hasCopyAge ? HAS_COPY_AGE : 0));
    if (version.arrivalDelayMs() != 0) {
      Wire.writeVarLong(output, version.arrivalDelayMs());
    }
    if (hasTag) {
      output.writeInt(version.timelineTag());
    }
    if (hasCopyAge) {
      output.writeLong(version.copyAge());
    }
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
   * {@code entryCounter} gets each count of versions, entries or ranges before they are decoded.
   */
  public KeyState decode(ByteBuf input, IntConsumer entryCounter) {
    if (Format1.isFormatOf(input)) {
      return Format1.decodeState(this, input, entryCounter);
    }
    input.skipBytes(Short.BYTES);
    if (input.getShort(input.readerIndex()) == SINGLE_WRITE_TAG) {
      entryCounter.accept(2);
      return decodeSingleWrite(input.skipBytes(Short.BYTES));
    }
    VersionVector vector = decodeUnprunedVector(input, entryCounter);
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

  private KeyState decodeSingleWrite(ByteBuf input) {
    Dot dot = decodeDot(new Actor(true, Wire.readBytes(input)), input);
    long timestampMs = readNonNegative(input);
    long boundMs = readOptionalTime(input);
    Version version = decodeTimesAndPayload(dot, timestampMs, input);
    requireValid(version.horizonMs() <= boundMs, "uncovered dot");
    var entry = new WriterEntry(dot, timestampMs, boundMs, boundMs, version.expiresAtMs());
    return new KeyState(VersionVector.of(WriterCoverage.of(entry)), List.of(version));
  }

  /** A version names its entry by index, and 0.2.0 could store an entry that another outlasts. */
  private static KeyState createState(VersionVector encodedVector, List<Version> versions) {
    VersionVector vector = encodedVector.pruneEntries();
    var state = new KeyState(vector, versions);
    return vector.countEntries() == encodedVector.countEntries()
        ? state
        : state.retainVersions(vector::hasEntry);
  }

  private Version decodeVersion(VersionVector vector, ByteBuf input) {
    Coverage coverage = vector.coverages.get(Wire.readVarInt(input));
    Version version;
    if (coverage instanceof WriterCoverage writer) {
      WriterEntry entry = writer.entries.get(Wire.readVarInt(input));
      requireValid(!entry.isPartlyRemoved(), "version of a superseded entry");
      version = decodeTimesAndPayload(entry.dot(), entry.timestampMs(), input);
    } else {
      version =
          decodeTimesAndPayload(new Dot(coverage.actor(), Wire.readVarLong(input), 0), 0, input);
    }
    requireValid(coverage.covers(version), "uncovered dot");
    return version;
  }

  private Version decodeTimesAndPayload(Dot dot, long baseMs, ByteBuf input) {
    long timestampMs = baseMs + readDifference(input);
    long horizonMs = timestampMs + readDifference(input);
    long writtenAtMs = timestampMs + readDifference(input);
    long ttlMs = readOptionalTime(input);
    long expiresAtMs = ttlMs == Version.NEVER_EXPIRES ? ttlMs : writtenAtMs + ttlMs;
    int kindByte = input.readUnsignedByte();
    int ordinal = kindByte & KIND_MASK;
    requireValid(ordinal < KINDS.length, "unknown kind");
    long arrivalDelayMs = (kindByte & HAS_ARRIVAL_DELAY) == 0 ? 0 : readNonNegative(input);
    int timelineTag = (kindByte & HAS_TIMELINE_TAG) == 0 ? 0 : input.readInt();
    long copyAge = (kindByte & HAS_COPY_AGE) == 0 ? 0 : input.readLong();
    input.skipBytes((kindByte & HAS_FORWARDED_ARRIVAL) == 0 ? 0 : Long.BYTES);
    boolean isUnconfirmed = (kindByte & IS_UNCONFIRMED) != 0;
    return decodePayload(
        new Version(
            dot,
            timestampMs,
            horizonMs,
            writtenAtMs,
            expiresAtMs,
            KINDS[ordinal],
            0,
            /* value= */ null,
            /* compressedValue= */ null,
            0,
            isUnconfirmed,
            arrivalDelayMs,
            timelineTag,
            isUnconfirmed ? copyAge : 0),
        input);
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
    PrunedVersionBounds floors = vector.floors;
    Wire.writeVarLong(output, 2L * vector.coverages.size() + (floors.isEmpty() ? 0 : 1));
    if (!floors.isEmpty()) {
      encodeFloors(floors, output);
    }
    for (int i = 0; i < vector.coverages.size(); i++) {
      encodeCoverage(vector.coverages.get(i), output);
    }
  }

  private static void encodeFloors(PrunedVersionBounds floors, ByteBuf output) {
    boolean hasOrigins = floors.entries().size() > 1 || floors.getLocalFloor().isEmpty();
    if (hasOrigins) {
      Wire.writeVarLong(output.writeShort(0), floors.entries().size());
    }
    for (PrunedVersionBound floor : floors.entries()) {
      if (hasOrigins) {
        ClusterOrigin.CODEC.encode(floor.origin(), output);
      }
      Wire.writeVarLong(output, floor.generatedMs());
      Wire.writeVarLong(output, floor.writerMs());
      writeOptionalTime(output, floor.boundMs());
      if (floor.origin().isForeign()) {
        writeOptionalTime(output, floor.localBoundMs());
        Wire.writeVarLong(output, floor.wallMs());
      }
    }
  }

  private static void encodeCoverage(Coverage coverage, ByteBuf output) {
    ClusterOrigin origin = coverage.actor().origin();
    int flags = origin.isLocal() ? 0 : ORIGIN_FLAG;
    if (coverage instanceof WriterCoverage writer) {
      flags |= WRITER_FLAG | getEntryFlags(writer);
    } else if (!origin.isForeign() && coverage.getLocalBoundMs() != coverage.getBoundMs()) {
      flags |= LOCAL_BOUND_FLAG;
    }
    Wire.writeBytes(output.writeByte(flags), coverage.actor().id());
    if (!origin.isLocal()) {
      ClusterOrigin.CODEC.encode(origin, output);
    }
    if (coverage instanceof WriterCoverage writer) {
      Wire.writeVarLong(output, writer.entries.size());
      for (int i = 0; i < writer.entries.size(); i++) {
        encodeEntry(writer.entries.get(i), flags, output);
      }
      return;
    }
    var ranges = (RangeCoverage) coverage;
    Wire.writeVarLong(output, ranges.limits().length);
    for (long limit : ranges.limits()) {
      Wire.writeVarLong(output, limit);
    }
    Wire.writeVarLong(output, ranges.latestTimeMs());
    writeOptionalTime(output, ranges.boundMs());
    if (hasLocalBound(ranges.actor(), flags)) {
      writeOptionalTime(output, ranges.localBoundMs());
    }
    if (origin.isForeign()) {
      Wire.writeVarLong(output, ranges.copiedAtMs());
    }
  }

  private static int getEntryFlags(WriterCoverage writer) {
    int flags = 0;
    for (int i = 0; i < writer.entries.size(); i++) {
      WriterEntry entry = writer.entries.get(i);
      flags |= entry.expiresAtMs() == WriterEntry.NO_EXPIRY_TIME ? 0 : EXPIRY_FLAG;
      flags |= entry.hasLimitedCoverBound() ? COVER_BOUND_FLAG : 0;
      flags |= entry.hasCopyTime() ? COPY_TIME_FLAG : 0;
      flags |= entry.isPartlyRemoved() ? REMOVAL_FLAG : 0;
      if (entry.localBoundMs() != entry.boundMs() && !writer.actor().origin().isForeign()) {
        flags |= LOCAL_BOUND_FLAG;
      }
    }
    return flags;
  }

  private static void encodeEntry(WriterEntry entry, int flags, ByteBuf output) {
    Wire.writeVarLong(output, entry.dot().epoch());
    Wire.writeVarLong(output, entry.dot().sequence());
    output.writeLong(entry.dot().digest());
    Wire.writeVarLong(output, entry.timestampMs());
    writeOptionalTime(output, entry.boundMs());
    if (hasLocalBound(entry.dot().actor(), flags)) {
      writeOptionalTime(output, entry.localBoundMs());
    }
    if ((flags & EXPIRY_FLAG) != 0) {
      Wire.writeVarLong(output, entry.expiresAtMs());
    }
    if ((flags & COVER_BOUND_FLAG) != 0) {
      writeOptionalTime(output, entry.coverBoundMs());
    }
    if ((flags & COPY_TIME_FLAG) != 0) {
      writeOptionalTime(output, entry.copiedAtMs());
    }
    if ((flags & REMOVAL_FLAG) != 0) {
      writeOptionalTime(output, entry.removedUntilMs());
      encodeLifetime(entry.lifetime(), output);
    }
  }

  private static void encodeLifetime(@Nullable Lifetime lifetime, ByteBuf output) {
    output.writeBoolean(lifetime != null);
    if (lifetime != null) {
      Wire.writeVarLong(output, lifetime.writeStampMs());
      writeDifference(output, lifetime.writtenAtMs() - lifetime.writeStampMs());
      writeOptionalTime(output, lifetime.ttlMs());
      output.writeBoolean(lifetime.isUnconfirmed());
      Wire.writeVarLong(output, lifetime.arrivalDelayMs());
    }
  }

  private static @Nullable Lifetime decodeLifetime(ByteBuf input) {
    if (!input.readBoolean()) {
      return null;
    }
    long writeStampMs = Wire.readVarLong(input);
    return new Lifetime(
        writeStampMs,
        writeStampMs + readDifference(input),
        readOptionalTime(input),
        input.readBoolean(),
        readNonNegative(input));
  }

  static VersionVector decodeVector(ByteBuf input) {
    return decodeUnprunedVector(input, NO_ENTRY_LIMIT).pruneEntries();
  }

  private static VersionVector decodeUnprunedVector(ByteBuf input, IntConsumer entryCounter) {
    int head = Wire.readVarInt(input);
    PrunedVersionBounds floors =
        head % 2 == 0 ? PrunedVersionBounds.NONE : decodeFloors(input, entryCounter);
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

  private static PrunedVersionBounds decodeFloors(ByteBuf input, IntConsumer entryCounter) {
    if (input.getShort(input.readerIndex()) != 0) {
      return new PrunedVersionBounds(List.of(decodeFloor(ClusterOrigin.LOCAL, input)));
    }
    int floorCount = Wire.readCount(input.skipBytes(Short.BYTES));
    entryCounter.accept(floorCount);
    List<PrunedVersionBound> floors = new ArrayList<>(Math.min(floorCount, 8));
    for (int i = 0; i < floorCount; i++) {
      ClusterOrigin origin = decodeOrigin(input);
      requireValid(i == 0 || floors.get(i - 1).origin().compareTo(origin) < 0, "floor order");
      floors.add(decodeFloor(origin, input));
    }
    return new PrunedVersionBounds(floors);
  }

  private static PrunedVersionBound decodeFloor(ClusterOrigin origin, ByteBuf input) {
    long generatedMs = readNonNegative(input);
    long writerMs = readNonNegative(input);
    long boundMs = readOptionalTime(input);
    return origin.isForeign()
        ? new PrunedVersionBound(
            origin, generatedMs, writerMs, boundMs, readOptionalTime(input), readNonNegative(input))
        : new PrunedVersionBound(origin, generatedMs, writerMs, boundMs);
  }

  private static ClusterOrigin decodeOrigin(ByteBuf input) {
    ClusterOrigin origin = ClusterOrigin.CODEC.decode(input);
    requireValid(origin.lossEpoch() >= 0 && origin.format1BackupMs() >= 0, "negative number");
    return origin;
  }

  static void appendCoverage(List<Coverage> coverages, Coverage next) {
    requireValid(
        coverages.isEmpty()
            || coverages.get(coverages.size() - 1).actor().compareTo(next.actor()) < 0,
        "actor order");
    coverages.add(next);
  }

  private static Coverage decodeCoverage(ByteBuf input, IntConsumer entryCounter) {
    int flags = input.readUnsignedByte();
    requireValid((flags & SINGLE_WRITE_TAG) == 0, "flags");
    var actor =
        new Actor(
            (flags & WRITER_FLAG) != 0,
            Wire.readBytes(input),
            (flags & ORIGIN_FLAG) == 0 ? ClusterOrigin.LOCAL : decodeOrigin(input));
    if (!actor.isWriter()) {
      long[] limits = decodeLimits(input, entryCounter);
      // Release 0.2.0 stored the negative time of a forged restore page.
      long latestTimeMs = Wire.readVarLong(input);
      long boundMs = readOptionalTime(input);
      long localBoundMs = readLocalBound(actor, flags, boundMs, input);
      long copiedAtMs = actor.origin().isForeign() ? readNonNegative(input) : 0;
      return new RangeCoverage(actor, limits, latestTimeMs, boundMs, localBoundMs, copiedAtMs);
    }
    int entryCount = Wire.readCount(input);
    requireValid(entryCount > 0, "no entry");
    entryCounter.accept(entryCount);
    if (entryCount == 1) {
      return WriterCoverage.of(decodeEntry(actor, flags, input));
    }
    List<WriterEntry> entries = new ArrayList<>(Math.min(entryCount, 8));
    for (int i = 0; i < entryCount; i++) {
      appendEntry(entries, decodeEntry(actor, flags, input));
    }
    return WriterCoverage.ofUnpruned(entries);
  }

  static void appendEntry(List<WriterEntry> entries, WriterEntry next) {
    requireValid(
        entries.isEmpty()
            || entries.get(entries.size() - 1).dot().compareWithinActor(next.dot()) < 0,
        "entry order");
    entries.add(next);
  }

  private static WriterEntry decodeEntry(Actor actor, int flags, ByteBuf input) {
    Dot dot = decodeDot(actor, input);
    long timestampMs = readNonNegative(input);
    long boundMs = readOptionalTime(input);
    long localBoundMs = readLocalBound(actor, flags, boundMs, input);
    long expiresAtMs =
        (flags & EXPIRY_FLAG) == 0 ? WriterEntry.NO_EXPIRY_TIME : Wire.readVarLong(input);
    long coverBoundMs = (flags & COVER_BOUND_FLAG) == 0 ? boundMs : readOptionalTime(input);
    requireValid(coverBoundMs <= boundMs, "cover bound");
    long copiedAtMs =
        (flags & COPY_TIME_FLAG) == 0 ? WriterEntry.NO_COPY_TIME : readOptionalTime(input);
    var entry =
        new WriterEntry(
            dot, timestampMs, boundMs, localBoundMs, expiresAtMs, coverBoundMs, copiedAtMs);
    if ((flags & REMOVAL_FLAG) == 0) {
      return entry;
    }
    return entry.withRemoval(readOptionalTime(input), decodeLifetime(input));
  }

  private static long readLocalBound(Actor actor, int flags, long boundMs, ByteBuf input) {
    return hasLocalBound(actor, flags) ? readOptionalTime(input) : boundMs;
  }

  private static boolean hasLocalBound(Actor actor, int flags) {
    return (flags & LOCAL_BOUND_FLAG) != 0 || actor.origin().isForeign();
  }

  private static Dot decodeDot(Actor actor, ByteBuf input) {
    return new Dot(actor, readNonNegative(input), readNonNegative(input), input.readLong());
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
