package dev.weir.protocol.direct;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;

/**
 * The numbers of a {@code DIRECT.WRITE}, which are sent as one argument of big-endian 64-bit
 * integers.
 *
 * @param ttlSeconds 0 for no expiry
 */
public record WriteHeader(
    long epoch, long sequence, long ttlSeconds, DirectTime time, Recipients recipients) {
  private static final int MIN_SIZE_BYTES = 7 * Long.BYTES;
  private static final int MAX_SIZE_BYTES = MIN_SIZE_BYTES + 3 * Long.BYTES;

  public byte[] encode() {
    long[] replicaHashes = recipients.replicaHashes();
    ByteBuffer output = ByteBuffer.allocate(MIN_SIZE_BYTES + replicaHashes.length * Long.BYTES);
    output.putLong(epoch).putLong(sequence).putLong(ttlSeconds);
    output.putLong(time.stampMs()).putLong(time.horizonMs());
    output.putLong(time.wallMs()).putLong(recipients.fallbackHash());
    for (long hash : replicaHashes) {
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
          "the header has " + bytes.length + " bytes; expected 7 to 10 integers of 8 bytes");
    }
    LongBuffer input = ByteBuffer.wrap(bytes).asLongBuffer();
    var header =
        new WriteHeader(
            input.get(),
            input.get(),
            input.get(),
            new DirectTime(input.get(), input.get(), input.get()),
            new Recipients(input.get(), new long[input.remaining()]));
    input.get(header.recipients.replicaHashes());
    return header;
  }
}
