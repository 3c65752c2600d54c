package dev.weir.core.request.range;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of a cursor. Its text is the base64url form of: the format (1 byte), the cluster id
 * (8), a hash of the filter (8), the content, and a hash of all of these (8).
 */
public record CursorToken(long clusterId, long filterHash, ByteBuf content) {
  private static final int FIXED_BYTES = 25;
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  public static long hashFilter(ScanFilter filter) {
    ByteBuf options = Wire.createBuffer(64);
    filter.writeOptions(options);
    return Key.HASHER.hashBytesToLong(ByteBufUtil.getBytes(options));
  }

  public String encodeText(byte format) {
    ByteBuffer bytes = ByteBuffer.allocate(FIXED_BYTES + content.readableBytes());
    bytes.put(format).putLong(clusterId).putLong(filterHash).put(ByteBufUtil.getBytes(content));
    return ENCODER.encodeToString(bytes.putLong(computeChecksum(bytes.array())).array());
  }

  /** Returns null if {@code text} is damaged or has another format. */
  public static @Nullable CursorToken parseText(byte[] text, byte format) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      return null;
    }
    // The decoder ignores the unused bits of the last character.
    if (bytes.length < FIXED_BYTES
        || bytes[0] != format
        || ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES) != computeChecksum(bytes)
        || !Arrays.equals(ENCODER.encode(bytes), text)) {
      return null;
    }
    ByteBuf input = Wire.wrapBytes(Arrays.copyOfRange(bytes, 1, bytes.length - Long.BYTES));
    return new CursorToken(input.readLong(), input.readLong(), input);
  }

  private static long computeChecksum(byte[] bytes) {
    return Key.HASHER.hashBytesToLong(bytes, 0, bytes.length - Long.BYTES);
  }
}
