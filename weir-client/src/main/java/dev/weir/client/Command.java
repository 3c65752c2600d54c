package dev.weir.client;

import dev.weir.protocol.Reply;
import io.netty.buffer.ByteBuf;

/** The wire form of one request and of its reply. Immutable, so every attempt sends equal bytes. */
interface Command<T> {
  void encode(ByteBuf output);

  /**
   * Converts a reply that is not an error.
   *
   * @throws RuntimeException if {@code reply} has an unexpected shape
   */
  T parseReply(Reply reply);

  /** Returns an estimate of the encoded size. */
  int getSizeBytes();

  /** Returns whether executing the command twice has the effect of executing it once. */
  boolean isIdempotent();
}
