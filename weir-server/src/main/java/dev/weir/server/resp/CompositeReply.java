package dev.weir.server.resp;

import dev.weir.protocol.RespVersion;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** A reply whose parts can be encoded in different turns. No part has more than one value. */
@FunctionalInterface
interface CompositeReply extends ReplyWriter {
  @Override
  void visitParts(Consumer<ReplyWriter> visitor);

  @Override
  default void writeTo(ByteBuf output, RespVersion version) {
    visitParts(part -> part.writeTo(output, version));
  }
}
