package dev.weir.protocol.direct;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;

/**
 * The numbers of a {@code DIRECT.WRITE}, which are sent as one argument of big-endian 64-bit
 * integers.
 *
 * @param ttlSeconds 0 for no expiry
 * @param recipientHashes for the primary, the {@link ClockSample#nodeHash} of each node that the
 *     client sends this write to; empty for a secondary
 */
public record WriteHeader(
    long epoch, long sequence, long ttlSeconds, DirectTime time, long[] recipientHashes) {
  private static final int MIN_SIZE_BYTES = 6 * Long.BYTES;
  private static final int MAX_SIZE_BYTES = MIN_SIZE_BYTES + 3 * Long.BYTES;

  public byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(MIN_SIZE_BYTES + recipientHashes.length * Long.BYTES);
    output.putLong(epoch).putLong(sequence).putLong(ttlSeconds);
    output.putLong(time.stampMs()).putLong(time.horizonMs());
    output.putLong(time.wallMs());
    for (long hash : recipientHashes) {
      output.putLong(hash);
    }
    return output.array();
  }

  /** Throws {@link IllegalArgumentException} if {@code bytes} has the wrong length. */
  public static WriteHeader decode(byte[] bytes) {
    if (bytes.length < MIN_SIZE_BYTES
        || bytes.length > MAX_SIZE_BYTES
        || bytes.length % Long.BYTES != 0) {
      throw new IllegalArgumentException(
          "the header has " + bytes.length + " bytes; expected 6 to 9 integers of 8 bytes");
    }
    LongBuffer input = ByteBuffer.wrap(bytes).asLongBuffer();
    var header =
        new WriteHeader(
            input.get(),
            input.get(),
            input.get(),
            new DirectTime(input.get(), input.get(), input.get()),
            new long[input.remaining()]);
    input.get(header.recipientHashes);
    return header;
  }
}
