package dev.weir.core.net;

import io.netty.buffer.ByteBuf;

/**
 * Optional bytes after a message, which the receiver handles before that message.
 *
 * <p>Invariant: a trailer starts with a zero byte, and a message's optional suffix never does.
 */
public interface FrameTrailer {
  /** Returns whether the rest of a frame starts with an optional suffix of its message. */
  static boolean hasSuffix(ByteBuf input) {
    return input.isReadable() && input.getByte(input.readerIndex()) != 0;
  }

  /** May write nothing. */
  void writeTrailer(NodeId destination, StampRule rule, ByteBuf output);

  /** Returns false if the message must be dropped. It throws as a codec does. */
  boolean handleTrailer(NodeId sender, StampRule rule, ByteBuf input);
}
