package dev.weir.protocol.direct;

import dev.weir.protocol.Limits;
import dev.weir.protocol.Slots;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes one {@link WriteFrame}. */
public final class WriteFrameDecoder {
  /** The most by which a record's keys and writer exceed their bytes in the frame. */
  public static final int MAX_EXPANSION_BYTES =
      2 * WriteFrame.MAX_SHARED_KEY_BYTES + Limits.MAX_WRITER_BYTES;

  private static final long[] NO_HASHES = {};
  private static final Recipients NO_RECIPIENTS = new Recipients(Recipients.NO_FALLBACK, NO_HASHES);

  private final FieldReader fields;
  private final @Nullable ValueDictionary dictionary;
  private int remainingPlainBytes;

  // The fields of the previous record.
  private DirectTime time = WriteFrame.INITIAL_TIME;
  private byte[] key = WriteFrame.NO_BYTES;
  private byte[] writerPrefix = WriteFrame.NO_BYTES;
  private long sequence;

  private WriteFrameDecoder(byte[] frame, @Nullable ValueDictionary dictionary) {
    this.dictionary = dictionary;
    fields = new FieldReader(frame);
  }

  /**
   * Returns the records of {@code frame}, at least one. Each has keys and a writer within the
   * {@link Limits}. The ranges of its numbers are not checked.
   *
   * @param dictionary that of the frame's connection
   * @throws IllegalArgumentException if any part of {@code frame} is malformed
   */
  public static FrameRecord[] decodeFrame(byte[] frame, @Nullable ValueDictionary dictionary) {
    return new WriteFrameDecoder(frame, dictionary).readRecords();
  }

  private FrameRecord[] readRecords() {
    var records = new FrameRecord[fields.readByte()];
    remainingPlainBytes = fields.readByte() * WriteFrame.PAGE_BYTES;
    if (records.length == 0) {
      throw fields.createError("recordCount is 0");
    }
    for (int index = 0; index < records.length; index++) {
      records[index] = readRecord();
    }
    fields.checkEnd();
    return records;
  }

  private FrameRecord readRecord() {
    long flags = fields.readVarint();
    if ((flags & ~WriteFrame.DEFINED_FLAGS) != 0) {
      throw fields.createError("flags=0x" + Long.toHexString(flags) + " has an undefined bit");
    }
    boolean isDelete = (flags & WriteFrame.IS_DELETE) != 0;
    if (isDelete && (flags & (WriteFrame.HAS_TTL | WriteFrame.IS_COMPRESSED)) != 0) {
      throw fields.createError("a delete takes no TTL and no compression");
    }
    if ((flags & WriteFrame.HAS_TIME) != 0) {
      time =
          new DirectTime(
              fields.readDelta(time.stampMs()),
              fields.readDelta(time.horizonMs()),
              fields.readDelta(time.wallMs()));
    }
    Recipients recipients = readRecipients(flags);
    key = readKey();
    byte[] latestKey = (flags & WriteFrame.HAS_LATEST_KEY) != 0 ? readKey() : null;
    byte[] writer = readWriter(flags);
    long epoch = (flags & WriteFrame.HAS_EPOCH) != 0 ? fields.readVarint() : 0;
    sequence = fields.readDelta(sequence);
    long ttlSeconds = (flags & WriteFrame.HAS_TTL) != 0 ? fields.readVarint() : 0;
    boolean isCompressed = (flags & WriteFrame.IS_COMPRESSED) != 0;
    byte[] value =
        isDelete || isCompressed ? null : fields.readBytes("value", Limits.MAX_VALUE_BYTES);
    CompressedValue compressedValue = isCompressed ? readCompressedValue() : null;
    return new FrameRecord(
        key,
        value,
        writer,
        epoch,
        sequence,
        ttlSeconds,
        time,
        recipients,
        latestKey,
        compressedValue);
  }

  private CompressedValue readCompressedValue() {
    long plainBytes = fields.readVarint();
    int maxBytes = Math.min(remainingPlainBytes, ValueCompressor.MAX_VALUE_BYTES);
    if (plainBytes < 0 || plainBytes > maxBytes) {
      throw fields.createError(
          "plainBytes=" + Long.toUnsignedString(plainBytes) + " exceeds " + maxBytes);
    }
    if (dictionary == null) {
      throw fields.createError("a value is compressed, but the connection has no dictionary");
    }
    byte[] compressed = fields.readBytes("the compressed value", (int) plainBytes);
    remainingPlainBytes -= (int) plainBytes;
    try {
      var value = new CompressedValue(dictionary, compressed, (int) plainBytes);
      value.verifyBytes();
      return value;
    } catch (IllegalArgumentException e) {
      throw fields.createError(
          "a compressed value of plainBytes=" + plainBytes + " is invalid: " + e.getMessage());
    }
  }

  private Recipients readRecipients(long flags) {
    if ((flags & (WriteFrame.HAS_FALLBACK | WriteFrame.HAS_REPLICAS)) == 0) {
      return NO_RECIPIENTS;
    }
    long fallbackHash =
        (flags & WriteFrame.HAS_FALLBACK) != 0 ? fields.readInt() : Recipients.NO_FALLBACK;
    int replicaCount = (flags & WriteFrame.HAS_REPLICAS) != 0 ? fields.readByte() : 0;
    if (replicaCount > WriteFrame.MAX_REPLICA_COUNT) {
      throw fields.createError(
          "replicaCount=" + replicaCount + " exceeds " + WriteFrame.MAX_REPLICA_COUNT);
    }
    long[] replicaHashes = replicaCount == 0 ? NO_HASHES : new long[replicaCount];
    for (int index = 0; index < replicaCount; index++) {
      replicaHashes[index] = fields.readInt();
    }
    return new Recipients(fallbackHash, replicaHashes);
  }

  private byte[] readKey() {
    int sharedBytes = fields.readByte();
    if (sharedBytes > key.length) {
      throw fields.createError(
          "sharedKeyBytes=" + sharedBytes + " exceeds the previous key of " + key.length);
    }
    int suffixBytes = fields.readLength("keySuffix", Limits.MAX_KEY_BYTES - sharedBytes);
    byte[] newKey = Arrays.copyOf(key, sharedBytes + suffixBytes);
    fields.readInto(newKey, sharedBytes);
    return newKey;
  }

  private byte[] readWriter(long flags) {
    if ((flags & WriteFrame.HAS_WRITER) != 0) {
      writerPrefix = fields.readBytes("writerPrefix", Limits.MAX_WRITER_BYTES);
    }
    if ((flags & WriteFrame.WRITER_ENDS_WITH_TAG) == 0) {
      // An unset variable in many clients would make them all one writer.
      if (writerPrefix.length == 0) {
        throw fields.createError("the writer is empty");
      }
      return writerPrefix;
    }
    int tagEnd = Slots.findTagEnd(key);
    if (tagEnd < 0) {
      throw fields.createError("the writer ends with the hash tag, but the key has none");
    }
    int tagStart = Slots.findTagStart(key);
    int writerBytes = writerPrefix.length + tagEnd - tagStart;
    if (writerBytes > Limits.MAX_WRITER_BYTES) {
      throw fields.createError(
          "writer has " + writerBytes + " bytes; the limit is " + Limits.MAX_WRITER_BYTES);
    }
    byte[] writer = Arrays.copyOf(writerPrefix, writerBytes);
    System.arraycopy(key, tagStart, writer, writerPrefix.length, tagEnd - tagStart);
    return writer;
  }
}
