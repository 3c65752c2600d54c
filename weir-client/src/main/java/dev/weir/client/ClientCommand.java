package dev.weir.client;

import dev.weir.protocol.Reply;
import io.netty.buffer.ByteBuf;

/** The wire form of one request and of its reply. Immutable, so every attempt sends equal bytes. */
interface ClientCommand<T> {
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

  /**
   * Returns false for a command that is slow by nature. It spends none of the hedge budget that
   * writes need, and its latency says nothing about its node.
   */
  default boolean isHedged() {
    return true;
  }

  /**
   * Returns a command of the same kind that refers to no large argument and no result. It stands in
   * for this one in a finished operation, and is never sent.
   */
  default ClientCommand<T> withoutPayload() {
    return this;
  }

  /** Returns the number of keys of a {@code KV.MGET}, and 0 for any other command. */
  default int getBatchKeyCount() {
    return 0;
  }
}
