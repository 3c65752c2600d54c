package dev.weir.client;

import dev.weir.protocol.Reply;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.direct.DirectReply;
import dev.weir.protocol.direct.DirectRole;
import io.netty.buffer.ByteBuf;

/** A quorum read of one key. A direct read is never stale, so it ignores {@code allowsStale}. */
record GetCommand(byte[] key, boolean allowsStale) implements DirectCommand<ReadResult> {
  private static final int FRAMING_BYTES = 48;

  @Override
  public void encode(ByteBuf output) {
    RespWriter.writeArrayHeader(output, allowsStale ? 3 : 2);
    RespWriter.writeBulkString(output, "KV.GET");
    RespWriter.writeBulkString(output, key);
    if (allowsStale) {
      RespWriter.writeBulkString(output, "STALE");
    }
  }

  void encodeDirect(ByteBuf output, DirectRole role) {
    RespWriter.writeArrayHeader(output, 3);
    RespWriter.writeBulkString(output, "DIRECT.READ");
    RespWriter.writeBulkString(output, key);
    RespWriter.writeBulkString(output, role.name());
  }

  @Override
  public ReadResult parseReply(Reply reply) {
    return Replies.parseReadResult(reply);
  }

  @Override
  public DirectReply<ReadResult> parseDirectReply(Reply reply) {
    return Replies.parseDirectRead(reply);
  }

  @Override
  public int getSizeBytes() {
    return FRAMING_BYTES + key.length;
  }

  @Override
  public boolean isIdempotent() {
    return true;
  }

  @Override
  public boolean allowsDirect() {
    return true;
  }
}
