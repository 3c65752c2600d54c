package dev.weir.server.resp;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.RespWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** An {@code OVERLOADED} reply that is encoded many times over, so that a series is one copy. */
final class Refusal implements ReplyWriter {
  private final byte[] copies;
  private final int replyBytes;

  Refusal(String message) {
    ByteBuf buffer = Unpooled.buffer();
    RespWriter.writeError(buffer, ErrorCode.OVERLOADED, message);
    replyBytes = buffer.readableBytes();
    while (buffer.readableBytes() + replyBytes <= ReplyQueue.MAX_UNCHECKED_REPLY_BYTES) {
      buffer.writeBytes(buffer, 0, replyBytes);
    }
    copies = ByteBufUtil.getBytes(buffer);
  }

  @Override
  public void writeTo(ByteBuf output, RespVersion version) {
    writeCopies(output, version, 1);
  }

  @Override
  public int writeCopies(ByteBuf output, RespVersion version, int maxCount) {
    int count = Math.min(maxCount, copies.length / replyBytes);
    output.writeBytes(copies, 0, count * replyBytes);
    return count;
  }
}
