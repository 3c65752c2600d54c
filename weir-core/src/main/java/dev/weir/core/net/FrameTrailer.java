package dev.weir.core.net;

import io.netty.buffer.ByteBuf;

/** Optional bytes after a message, which the receiver handles before that message. */
public interface FrameTrailer {
  /** What a message type needs from the trailer. */
  enum Mode {
    OPTIONAL,
    /** The receiver must learn the sender's clock before it answers. */
    REQUIRED,
    /** The message also counts towards a quorum, so it is dropped if the sender's clock lags. */
    QUORUM,
    /**
     * As {@link #QUORUM}, for a control message without a deadline. Its connection's delay is no
     * lag.
     */
    CONTROL_QUORUM
  }

  /** May write nothing. */
  void writeTrailer(int messageId, ByteBuf output);

  /** Returns false if the message must be dropped. It throws as a codec does. */
  boolean handleTrailer(NodeId sender, int messageId, ByteBuf input);
}
