package dev.weir.core.clock;

import dev.weir.core.codec.Codec;

/**
 * Dates a heartbeat. A peer that receives it on time proves that its sender had not paused yet.
 *
 * @param value a hash of the sender and its monotonic nanoseconds. A process that resumes from a
 *     memory snapshot repeats {@code stampMs}, but not this.
 */
public record StampNonce(long stampMs, long value) {
  public static final Codec<StampNonce> CODEC =
      Codec.of(
          (nonce, output) -> output.writeLong(nonce.stampMs).writeLong(nonce.value),
          input -> new StampNonce(input.readLong(), input.readLong()));
}
