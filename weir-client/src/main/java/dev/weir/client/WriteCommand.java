package dev.weir.client;

import dev.weir.protocol.Reply;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.WritePriority;
import dev.weir.protocol.direct.DirectReply;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.FrameRecord;
import dev.weir.protocol.direct.Recipients;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code KV.PUT}, or {@code KV.DEL} if {@code value} is null. */
record WriteCommand(byte[] key, byte @Nullable [] value, WriteOptions options)
    implements DirectCommand<WriteOutcome> {
  /** Two more copies of this size take a quarter of a millisecond at 1 Gbit/s. */
  static final int MAX_DIRECT_VALUE_BYTES = 16 << 10;

  private static final int FRAMING_BYTES = 128;
  private static final byte[] PUT = encodeWord("KV.PUT");
  private static final byte[] DELETE = encodeWord("KV.DEL");

  private static final byte[] WRITER = encodeWord("WRITER");
  private static final byte[] SEQ = encodeWord("SEQ");
  private static final byte[] EPOCH = encodeWord("EPOCH");
  private static final byte[] CONTEXT = encodeWord("CONTEXT");
  private static final byte[] TTL = encodeWord("TTL");
  private static final byte[] LATEST = encodeWord("LATEST");
  private static final byte[] PRIORITY = encodeWord("PRIORITY");
  private static final byte[] ATTEMPT = encodeWord("ATTEMPT");

  private static final WriteCommand FINISHED =
      new WriteCommand(new byte[0], null, WriteOptions.NONE);

  @Override
  public ClientCommand<WriteOutcome> withoutPayload() {
    return FINISHED;
  }

  @Override
  public void encode(ByteBuf output) {
    encodeAttempt(output, 1);
  }

  /** With an {@code attemptNumber} above 1, a refusal holds for the earlier attempts too. */
  void encodeAttempt(ByteBuf output, int attemptNumber) {
    RespWriter.writeArrayHeader(
        output,
        (value == null ? 2 : 3)
            + (options.writer == null ? 0 : 4)
            + (options.epoch == 0 ? 0 : 2)
            + (options.context == null ? 0 : 2)
            + (options.ttlSeconds == 0 ? 0 : 2)
            + (options.latestKey == null ? 0 : 2)
            + (options.priority == WritePriority.NORMAL ? 0 : 2)
            + (attemptNumber <= 1 ? 0 : 2));
    RespWriter.writeBulkString(output.writeBytes(value == null ? DELETE : PUT), key);
    if (value != null) {
      RespWriter.writeBulkString(output, value);
    }
    if (options.writer != null) {
      RespWriter.writeBulkString(output.writeBytes(WRITER), options.writer);
      RespWriter.writeBulkDecimal(output.writeBytes(SEQ), options.sequence);
    }
    if (options.epoch != 0) {
      RespWriter.writeBulkDecimal(output.writeBytes(EPOCH), options.epoch);
    }
    if (options.context != null) {
      RespWriter.writeBulkString(output.writeBytes(CONTEXT), options.context);
    }
    if (options.ttlSeconds != 0) {
      RespWriter.writeBulkDecimal(output.writeBytes(TTL), options.ttlSeconds);
    }
    if (options.latestKey != null) {
      RespWriter.writeBulkString(output.writeBytes(LATEST), options.latestKey);
    }
    if (options.priority != WritePriority.NORMAL) {
      RespWriter.writeBulkString(output.writeBytes(PRIORITY), options.priority.name());
    }
    if (attemptNumber > 1) {
      RespWriter.writeBulkDecimal(output.writeBytes(ATTEMPT), attemptNumber);
    }
  }

  /** Each replica would generate its own dot for a write without a writer. */
  @Override
  public boolean allowsDirect() {
    return options.writer != null
        && options.writer.length > 0
        && options.context == null
        && (value == null || value.length <= MAX_DIRECT_VALUE_BYTES);
  }

  FrameRecord createRecord(DirectTime time, Recipients recipients) {
    return new FrameRecord(
        key,
        value,
        Objects.requireNonNull(options.writer),
        options.epoch,
        options.sequence,
        options.ttlSeconds,
        time,
        recipients,
        options.latestKey);
  }

  @Override
  public DirectReply<WriteOutcome> parseDirectReply(Reply reply) {
    return DirectReply.ofWrite(Replies.getInteger(reply));
  }

  @Override
  public WriteOutcome getHintedResult() {
    return WriteOutcome.HINTED;
  }

  @Override
  public WriteOutcome parseReply(Reply reply) {
    return WriteOutcome.valueOf(Replies.getText(reply));
  }

  @Override
  public int getSizeBytes() {
    return FRAMING_BYTES
        + key.length
        + (value == null ? 0 : value.length)
        + (options.writer == null ? 0 : options.writer.length)
        + (options.latestKey == null ? 0 : options.latestKey.length)
        + (options.context == null ? 0 : options.context.length());
  }

  @Override
  public boolean isIdempotent() {
    return options.writer != null;
  }

  private static byte[] encodeWord(String word) {
    ByteBuf buffer = Unpooled.buffer();
    RespWriter.writeBulkString(buffer, word);
    return ByteBufUtil.getBytes(buffer);
  }
}
