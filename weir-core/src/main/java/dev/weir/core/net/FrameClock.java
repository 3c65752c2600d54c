package dev.weir.core.net;

import io.netty.buffer.ByteBuf;

/** The sender's clock in the header of every frame. The receiver handles it before the message. */
public interface FrameClock {
  /** For a messenger without a node. */
  FrameClock NONE =
      new FrameClock() {
        @Override
        public void writeTime(ByteBuf output) {}

        @Override
        public boolean handleTime(NodeId sender, StampRule rule, ByteBuf input) {
          return true;
        }
      };

  void writeTime(ByteBuf output);

  /** Returns false if the message must be dropped. It throws as a codec does. */
  boolean handleTime(NodeId sender, StampRule rule, ByteBuf input);
}
