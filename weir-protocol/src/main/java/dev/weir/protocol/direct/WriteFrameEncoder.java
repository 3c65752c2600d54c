package dev.weir.protocol.direct;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.protocol.Limits;
import dev.weir.protocol.Slots;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Appends {@code DIRECT.WRITE} commands to a connection's output, one record at a time. Nothing
 * else may be appended between {@link #startFrame} and {@link #finishFrame}. Not thread-safe.
 */
public final class WriteFrameEncoder {
  /** The length has leading zeros, so that it can be set last. The record count follows it. */
  private static final byte[] HEADER =
      "*2\r\n$12\r\nDIRECT.WRITE\r\n$0000000\r\n\0".getBytes(US_ASCII);

  private static final byte[] CRLF = {'\r', '\n'};

  private final FieldWriter fields = new FieldWriter();
  private int frameIndex;
  private int recordCount;
  private DirectTime previousTime = WriteFrame.INITIAL_TIME;
  private byte[] previousKey = WriteFrame.NO_BYTES;
  private byte[] previousWriter = WriteFrame.NO_BYTES;
  private int previousPrefixBytes;
  private long previousSequence;

  public void startFrame(ByteBuf output) {
    frameIndex = output.writeBytes(HEADER).writerIndex() - 1;
    recordCount = 0;
    previousTime = WriteFrame.INITIAL_TIME;
    previousKey = WriteFrame.NO_BYTES;
    previousWriter = WriteFrame.NO_BYTES;
    previousPrefixBytes = 0;
    previousSequence = 0;
  }

  public void appendRecord(ByteBuf output, FrameRecord record) {
    byte[] writer = record.writer();
    byte[] value = record.value();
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
            | (record.epoch() != 0 ? WriteFrame.HAS_EPOCH : 0)
            | (value == null ? WriteFrame.IS_DELETE : 0));
    if (hasTime) {
      writeTime(record.time());
    }
    writeRecipients(recipients);
    writeKey(record.key());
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
      fields.writeVarint(value.length);
      fields.drainTo(output);
      output.writeBytes(value);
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
    if (recordCount > WriteFrame.MAX_RECORD_COUNT || frameBytes > Limits.MAX_VALUE_BYTES) {
      throw new IllegalStateException(
          "the frame is too large: recordCount=" + recordCount + ", frameBytes=" + frameBytes);
    }
    output.setByte(frameIndex, recordCount);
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

  private void writeKey(byte[] key) {
    int mismatchIndex = Arrays.mismatch(key, previousKey);
    int sharedBytes =
        Math.min(WriteFrame.MAX_SHARED_KEY_BYTES, mismatchIndex < 0 ? key.length : mismatchIndex);
    fields.writeByte(sharedBytes);
    fields.writeBytes(key, sharedBytes, key.length);
    previousKey = key;
  }
}
