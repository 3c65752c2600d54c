package dev.weir.storage.state;

import dev.weir.core.codec.Wire;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.protocol.Limits;
import dev.weir.protocol.direct.CompressedValue;
import dev.weir.protocol.direct.ValueDictionary;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.StateEncoder;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.ValueLog;
import dev.weir.storage.run.RunWriter;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * The payloads of frames. An instance owns a scratch buffer for encoding.
 *
 * <pre>
 * payload      = type:u8 partition:u16 keyBytes:u16 key body
 * VALUE          body = the value
 * STAGED_VALUE   body = a value that the index finds in a value segment instead
 * HISTORY_VALUE  a VALUE that a flush has probably moved to a run
 * COMPRESSED_VALUE, COMPRESSED_HISTORY_VALUE  as those, but shorter. body = dictionaryOffset:i32
 *                dictionaryBytes:u16 plainBytes:u16, and the bytes of a {@link CompressedValue}
 * DICTIONARY     no key; body = a dictionary of later values in this segment
 * DELTA          body = a key state whose locations are the value frames just before it,
 *                or in value segments
 * FIRST_DELTA    a DELTA of a key that was in neither the cache nor the database
 * UNDECIDED_WRITE  as DELTA, for a client write that a replay must still admit or refuse
 * FORMAT_4_DELTA, FORMAT_4_FIRST_DELTA  any of those three, of a release up to 0.4.1
 * WATERMARK      no key; body = watermarkMs:i64
 * FORMAT_1_COLLECTION  body = the watermarkMs:i64 at which the key was collected, then
 *                      optionally its state in the database; no longer written
 * FORMAT_1_DISCARD     body = the timeMs:i64 before which writes were discarded; no longer written
 * SYNC           no key, no body
 * REFUSAL        no key; body = the address:i64 of an UNDECIDED_WRITE that was refused
 * VALUE_SEGMENT  no key; body = the segmentId:i32 and durable fileBytes:i64 of a value segment
 *                that later deltas refer to
 * IMPORTED_RUN   no key; body = an {@link ImportRecord}
 * </pre>
 */
public final class RecordFormat {
  public static final byte VALUE = 1;
  public static final byte STAGED_VALUE = 2;
  public static final byte FORMAT_4_DELTA = 3;
  public static final byte WATERMARK = 4;
  public static final byte SYNC = 5;
  public static final byte REFUSAL = 6;
  public static final byte FORMAT_4_FIRST_DELTA = 7;
  public static final byte FORMAT_1_COLLECTION = 8;
  public static final byte FORMAT_1_DISCARD = 9;
  public static final byte VALUE_SEGMENT = 11;
  public static final byte HISTORY_VALUE = 12;
  public static final byte IMPORTED_RUN = 13;
  public static final byte DELTA = 14;
  public static final byte FIRST_DELTA = 15;
  public static final byte UNDECIDED_WRITE = 16;
  public static final byte DICTIONARY = 17;
  public static final byte COMPRESSED_VALUE = 18;
  public static final byte COMPRESSED_HISTORY_VALUE = 19;

  private static final int FIXED_HEAD_BYTES = 5;

  /** What precedes the body in a frame without a key. */
  static final int KEYLESS_HEAD_BYTES = FrameFormat.FRAME_HEADER_BYTES + FIXED_HEAD_BYTES;

  private static final int COMPRESSED_BODY_HEAD_BYTES = 8;
  private static final int ESTIMATED_METADATA_BYTES = 256;
  private static final byte[] NO_BYTES = {};

  /** A decoded payload. {@code body} shares the payload's memory. */
  public record Frame(byte type, PartitionKey owner, ByteBuffer body) {
    public byte[] copyBody() {
      byte[] bytes = new byte[body.remaining()];
      body.get(body.position(), bytes);
      return bytes;
    }
  }

  private final ByteBuf head = Wire.createBuffer(256);
  private final StateEncoder stateEncoder;
  private final LogDictionaries dictionaries;
  private final SegmentDictionaries segmentDictionaries = new SegmentDictionaries();
  private long lastDeltaAddress;

  RecordFormat(StateEncoder stateEncoder, LogDictionaries dictionaries) {
    this.stateEncoder = stateEncoder;
    this.dictionaries = dictionaries;
  }

  public static boolean isCompressedValue(byte type) {
    return type == COMPRESSED_VALUE || type == COMPRESSED_HISTORY_VALUE;
  }

  /**
   * Returns the size of the value's uncompressed frame. The accounts of space use it for a
   * compressed frame too, because that is what a copy takes.
   */
  public static int getValueFrameBytes(Key key, Version version) {
    return FrameFormat.FRAME_HEADER_BYTES
        + FIXED_HEAD_BYTES
        + key.getBytes().length
        + version.valueLength();
  }

  /** Returns whether a payload can start with the remaining bytes of {@code prefix}. */
  public static boolean isPayloadPrefix(ByteBuffer prefix) {
    if (prefix.remaining() < FIXED_HEAD_BYTES) {
      return false;
    }
    byte type = prefix.get();
    int keyBytes = prefix.getChar(prefix.position() + Character.BYTES);
    return type >= VALUE && type <= COMPRESSED_HISTORY_VALUE && keyBytes <= Limits.MAX_KEY_BYTES;
  }

  public static Frame decodeFrame(ByteBuffer payload) {
    byte type = payload.get();
    int partitionIndex = payload.getChar();
    byte[] key = new byte[payload.getChar()];
    payload.get(key);
    return new Frame(type, new PartitionKey(partitionIndex, new Key(key)), payload);
  }

  private ByteBuf encodeHead(byte type, int partitionIndex, byte[] key) {
    return head.clear()
        .writeByte(type)
        .writeShort(partitionIndex)
        .writeShort(key.length)
        .writeBytes(key);
  }

  /** Returns the length of the values that {@link #appendDelta} logs. */
  public static long getLoadedBytes(KeyState delta) {
    long loadedBytes = 0;
    for (int i = 0; i < delta.versions().size(); i++) {
      Version version = delta.versions().get(i);
      loadedBytes += version.hasLoadedValue() ? version.valueLength() : 0;
    }
    return loadedBytes;
  }

  /**
   * Logs {@code delta} and returns it with locations. Only its staged values stay loaded. A value
   * that is not loaded must be durable at its location.
   */
  public KeyState appendDelta(
      CommitLog log, int partitionIndex, Key key, KeyState delta, byte type) {
    log.beginRecord(getLoadedBytes(delta) + 2L * key.getBytes().length + ESTIMATED_METADATA_BYTES);
    boolean isRunCandidate = type == FIRST_DELTA && RunWriter.isEligible(key, delta);
    KeyState located =
        delta.mapVersions(
            version ->
                version.kind() != Version.Kind.VALUE
                        || (!version.hasLoadedValue() && version.location() != 0)
                    ? version
                    : appendLogValue(log, partitionIndex, key, version, isRunCandidate));
    ByteBuf body = stateEncoder.encodeState(located);
    encodeHead(type, partitionIndex, key.getBytes())
        .writeBytes(body.array(), 0, body.writerIndex());
    lastDeltaAddress = log.appendFrame(head.array(), head.writerIndex(), NO_BYTES);
    return located;
  }

  private Version appendLogValue(
      CommitLog log, int partitionIndex, Key key, Version version, boolean isRunCandidate) {
    boolean isStaged = log.stageValue(version.expiresAtMs(), version.valueLength(), isRunCandidate);
    CompressedValue compressed = isStaged ? null : version.compressedValue();
    long dictionaryAddress = compressed == null ? 0 : appendDictionaryIfDue(log, compressed);
    if (compressed != null && dictionaryAddress != 0) {
      byte type = isRunCandidate ? COMPRESSED_HISTORY_VALUE : COMPRESSED_VALUE;
      encodeHead(type, partitionIndex, key.getBytes())
          .writeInt(Addresses.getOffset(dictionaryAddress))
          .writeShort(compressed.getDictionary().getBytes().length)
          .writeShort(compressed.getPlainLength());
      log.recordSavedBytes(computeSavedBytes(compressed));
      return version.withLocation(
          log.appendFrame(head.array(), head.writerIndex(), compressed.getBytes()));
    }

    byte[] value = Objects.requireNonNull(version.value(), "value is not loaded");
    byte type = isRunCandidate ? HISTORY_VALUE : VALUE;
    encodeHead(isStaged ? STAGED_VALUE : type, partitionIndex, key.getBytes());
    long address = log.appendFrame(head.array(), head.writerIndex(), value);
    return version.withPayload(value.length, isStaged ? value : null, address);
  }

  private static int computeSavedBytes(CompressedValue value) {
    return value.getPlainLength() - COMPRESSED_BODY_HEAD_BYTES - value.getBytes().length;
  }

  /** Returns the address of the dictionary in the open segment, or 0 to log the plain value. */
  private long appendDictionaryIfDue(CommitLog log, CompressedValue value) {
    ValueDictionary dictionary = value.getDictionary();
    SegmentDictionaries.Usage usage =
        segmentDictionaries.recordValue(log.getSegmentId(), dictionary, value.getPlainLength());
    if (usage == null || computeSavedBytes(value) <= 0) {
      return 0;
    }
    if (usage.address == 0) {
      encodeHead(DICTIONARY, 0, NO_BYTES);
      usage.address = log.appendFrame(head.array(), head.writerIndex(), dictionary.getBytes());
      dictionaries.addDictionary(usage.address, dictionary);
    }
    return usage.address;
  }

  public long getLastDeltaAddress() {
    return lastDeltaAddress;
  }

  public void appendRefusal(CommitLog log, long deltaAddress) {
    appendRecord(log, encodeHead(REFUSAL, 0, NO_BYTES).writeLong(deltaAddress));
  }

  public void appendWatermark(CommitLog log, int partitionIndex, long watermarkMs) {
    appendRecord(log, encodeHead(WATERMARK, partitionIndex, NO_BYTES).writeLong(watermarkMs));
  }

  public void appendValueSegment(CommitLog log, int segmentId, long fileBytes) {
    appendRecord(
        log, encodeHead(VALUE_SEGMENT, 0, NO_BYTES).writeInt(segmentId).writeLong(fileBytes));
  }

  public void appendImport(CommitLog log, ImportRecord imported) {
    ImportRecord.CODEC.encode(imported, encodeHead(IMPORTED_RUN, 0, NO_BYTES));
    appendRecord(log, head);
  }

  public void appendSync(CommitLog log) {
    appendRecord(log, encodeHead(SYNC, 0, NO_BYTES));
  }

  private static void appendRecord(CommitLog log, ByteBuf payload) {
    log.beginRecord(payload.writerIndex() + ESTIMATED_METADATA_BYTES);
    log.appendFrame(payload.array(), payload.writerIndex(), NO_BYTES);
  }

  /** Copies {@code value} to a value segment and returns {@code version} with that location. */
  Version appendValue(ValueLog log, int partitionIndex, Key key, Version version, byte[] value) {
    encodeHead(VALUE, partitionIndex, key.getBytes());
    return version.withLocation(
        log.appendFrame(
            head.array(),
            head.writerIndex(),
            value,
            version.expiresAtMs(),
            System.currentTimeMillis()));
  }
}
