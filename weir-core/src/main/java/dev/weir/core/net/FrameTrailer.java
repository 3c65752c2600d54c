package dev.weir.core.net;

import io.netty.buffer.ByteBuf;

/** Optional bytes after a message, which the receiver handles before that message. */
public interface FrameTrailer {

  /** May write nothing. */
  void writeTrailer(NodeId destination, StampRule rule, ByteBuf output);

  /** Returns false if the message must be dropped. It throws as a codec does. */
  boolean handleTrailer(NodeId sender, StampRule rule, ByteBuf input);
}
