package dev.weir.protocol.direct;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.protocol.Slots;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Appends {@code DIRECT.WRITE} commands to a connection's output, one record at a time. Nothing
 * else may be appended between {@link #startFrame} and {@link #finishFrame}. Not thread-safe.
 */
public final class WriteFrameEncoder {
  /** The length has leading zeros, so that it can be set last. */
  private static final byte[] HEADER =
      "*2\r\n$12\r\nDIRECT.WRITE\r\n$000000\r\n".getBytes(US_ASCII);

  private static final int MAX_FRAME_BYTES = 999_999;

  private static final byte[] CRLF = {'\r', '\n'};

  private final FieldWriter fields = new FieldWriter();
  private int frameIndex;
  private int recordCount;
  private int totalPlainBytes;
  private DirectTime previousTime = WriteFrame.INITIAL_TIME;
  private byte[] previousKey = WriteFrame.NO_BYTES;
  private byte[] previousWriter = WriteFrame.NO_BYTES;
  private int previousPrefixBytes;
  private long previousSequence;

  public void startFrame(ByteBuf output) {
    frameIndex = output.writeBytes(HEADER).writerIndex();
    output.writeShort(0);
    totalPlainBytes = 0;
    recordCount = 0;
    previousTime = WriteFrame.INITIAL_TIME;
    previousKey = WriteFrame.NO_BYTES;
    previousWriter = WriteFrame.NO_BYTES;
    previousPrefixBytes = 0;
    previousSequence = 0;
  }

  public void appendRecord(ByteBuf output, FrameRecord record) {
    appendRecord(output, record, null);
  }

  /** {@code compressedValue}, unless null, is sent in place of the record's value. */
  public void appendRecord(ByteBuf output, FrameRecord record, byte @Nullable [] compressedValue) {
    byte[] writer = record.writer();
    byte[] value = record.value();
    byte[] latestKey = record.latestKey();
    int prefixBytes = findWriterPrefixLength(writer, record.key());
    boolean hasTime = !record.time().equals(previousTime);
    boolean hasWriter =
        !Arrays.equals(writer, 0, prefixBytes, previousWriter, 0, previousPrefixBytes);
    Recipients recipients = record.recipients();
    fields.writeVarint(
        (hasTime ? WriteFrame.HAS_TIME : 0)
            | (recipients.fallbackHash() != Recipients.NO_FALLBACK ? WriteFrame.HAS_FALLBACK : 0)
            | (recipients.replicaHashes().length > 0 ? WriteFrame.HAS_REPLICAS : 0)
            | (hasWriter ? WriteFrame.HAS_WRITER : 0)
            | (prefixBytes < writer.length ? WriteFrame.WRITER_ENDS_WITH_TAG : 0)
            | (record.ttlSeconds() != 0 ? WriteFrame.HAS_TTL : 0)
            | (compressedValue != null ? WriteFrame.IS_COMPRESSED : 0)
            | (record.epoch() != 0 ? WriteFrame.HAS_EPOCH : 0)
            | (latestKey != null ? WriteFrame.HAS_LATEST_KEY : 0)
            | (value == null ? WriteFrame.IS_DELETE : 0));
    if (hasTime) {
      writeTime(record.time());
    }
    writeRecipients(recipients);
    writeKey(record.key(), previousKey);
    previousKey = record.key();
    if (latestKey != null) {
      writeKey(latestKey, record.key());
    }
    if (hasWriter) {
      fields.writeBytes(writer, 0, prefixBytes);
      previousWriter = writer;
      previousPrefixBytes = prefixBytes;
    }
    if (record.epoch() != 0) {
      fields.writeVarint(record.epoch());
    }
    fields.writeDelta(record.sequence(), previousSequence);
    previousSequence = record.sequence();
    if (record.ttlSeconds() != 0) {
      fields.writeVarint(record.ttlSeconds());
    }
    if (value == null) {
      fields.drainTo(output);
    } else {
      if (compressedValue != null) {
        fields.writeVarint(value.length);
        totalPlainBytes += value.length;
      }
      byte[] sentBytes = compressedValue == null ? value : compressedValue;
      fields.writeVarint(sentBytes.length);
      fields.drainTo(output);
      output.writeBytes(sentBytes);
    }
    recordCount++;
  }

  /**
   * Completes the command.
   *
   * @throws IllegalStateException if the frame has too many records or bytes
   */
  public void finishFrame(ByteBuf output) {
    int frameBytes = output.writerIndex() - frameIndex;
    if (recordCount > WriteFrame.MAX_RECORD_COUNT
        || frameBytes > MAX_FRAME_BYTES
        || totalPlainBytes > WriteFrame.MAX_TOTAL_PLAIN_BYTES) {
      throw new IllegalStateException(
          "the frame is too large: recordCount=%d, frameBytes=%d, totalPlainBytes=%d"
              .formatted(recordCount, frameBytes, totalPlainBytes));
    }
    output.setByte(frameIndex, recordCount);
    output.setByte(
        frameIndex + 1, (totalPlainBytes + WriteFrame.PAGE_BYTES - 1) / WriteFrame.PAGE_BYTES);
    int digitIndex = frameIndex - CRLF.length - 1;
    for (int remaining = frameBytes; remaining > 0; remaining /= 10) {
      output.setByte(digitIndex--, '0' + remaining % 10);
    }
    output.writeBytes(CRLF);
  }

  /** Returns the length of {@code writer} without a trailing hash tag of {@code key}. */
  private static int findWriterPrefixLength(byte[] writer, byte[] key) {
    int tagEnd = Slots.findTagEnd(key);
    if (tagEnd < 0) {
      return writer.length;
    }
    int tagStart = Slots.findTagStart(key);
    int prefixBytes = writer.length - (tagEnd - tagStart);
    return prefixBytes >= 0
            && Arrays.equals(writer, prefixBytes, writer.length, key, tagStart, tagEnd)
        ? prefixBytes
        : writer.length;
  }

  private void writeTime(DirectTime time) {
    fields.writeDelta(time.stampMs(), previousTime.stampMs());
    fields.writeDelta(time.horizonMs(), previousTime.horizonMs());
    fields.writeDelta(time.wallMs(), previousTime.wallMs());
    previousTime = time;
  }

  private void writeRecipients(Recipients recipients) {
    if (recipients.fallbackHash() != Recipients.NO_FALLBACK) {
      fields.writeInt(Math.toIntExact(recipients.fallbackHash()));
    }
    if (recipients.replicaHashes().length > 0) {
      fields.writeByte(recipients.replicaHashes().length);
      for (long hash : recipients.replicaHashes()) {
        fields.writeInt(Math.toIntExact(hash));
      }
    }
  }

  private void writeKey(byte[] key, byte[] baseKey) {
    int mismatchIndex = Arrays.mismatch(key, baseKey);
    int sharedBytes =
        Math.min(WriteFrame.MAX_SHARED_KEY_BYTES, mismatchIndex < 0 ? key.length : mismatchIndex);
    fields.writeByte(sharedBytes);
    fields.writeBytes(key, sharedBytes, key.length);
  }
}
