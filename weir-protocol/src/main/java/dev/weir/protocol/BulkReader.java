package dev.weir.protocol;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Copies or skips one bulk string's payload and its CRLF across buffers. Not thread-safe. */
final class BulkReader {
  private byte @Nullable [] target;
  private long remainingPayloadBytes;
  private int remainingTerminatorBytes;

  /** Starts a payload of {@code length} bytes. A null {@code target} discards it. */
  void startPayload(long length, byte @Nullable [] target) {
    this.target = target;
    remainingPayloadBytes = length;
    remainingTerminatorBytes = 2;
  }

  void discardPayload() {
    target = null;
  }

  boolean isActive() {
    return remainingTerminatorBytes > 0;
  }

  /** Consumes {@code input} through the CRLF. Returns false if {@code input} ended first. */
  boolean readPayload(ByteBuf input) {
    int byteCount = (int) Math.min(remainingPayloadBytes, input.readableBytes());
    if (target == null) {
      input.skipBytes(byteCount);
    } else {
      input.readBytes(target, target.length - (int) remainingPayloadBytes, byteCount);
    }
    remainingPayloadBytes -= byteCount;
    for (; remainingTerminatorBytes > 0; remainingTerminatorBytes--) {
      if (!input.isReadable()) {
        return false;
      }
      if (input.readByte() != (remainingTerminatorBytes == 2 ? '\r' : '\n')) {
        throw new RespProtocolException("expected CRLF at the declared end of a bulk string");
      }
    }
    target = null;
    return true;
  }
}
