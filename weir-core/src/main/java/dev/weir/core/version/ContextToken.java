package dev.weir.core.version;

import dev.weir.core.codec.Wire;
import dev.weir.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.Base64;

/**
 * The opaque context that a read returns and a write presents.
 *
 * <p>Layout, in unpadded base64url: format version (1 byte), version vector, checksum (8 bytes).
 * The checksum also covers the cluster id and the key, so a foreign token is refused.
 */
public final class ContextToken {
  private static final int FORMAT_VERSION = 2;
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  private ContextToken() {}

  /** Returns the token in ASCII. */
  public static byte[] encode(long clusterId, Key key, VersionVector context) {
    ByteBuf output = Wire.createBuffer(64);
    output.writeByte(FORMAT_VERSION);
    KeyStateCodec.encodeVector(context, output);
    output.writeLong(computeChecksum(clusterId, key, output.array(), output.writerIndex()));
    return ENCODER.encode(ByteBufUtil.getBytes(output));
  }

  /**
   * Returns the dots that a write stamped {@code timestampMs} replaces.
   *
   * @throws IllegalArgumentException if {@code token} is damaged or not from a read of {@code key}
   */
  public static VersionVector decode(long clusterId, Key key, byte[] token, long timestampMs) {
    byte[] bytes = Base64.getUrlDecoder().decode(token);
    ByteBuf input = Wire.wrapBytes(bytes);
    int bodyLength = bytes.length - Long.BYTES;
    // The decoder ignores the unused bits of the last character, so compare the re-encoded text.
    if (bodyLength < 1
        || !Arrays.equals(token, ENCODER.encode(bytes))
        || input.getLong(bodyLength) != computeChecksum(clusterId, key, bytes, bodyLength)) {
      throw new IllegalArgumentException("checksum mismatch");
    }
    VersionVector context = decodeBody(input.writerIndex(bodyLength), timestampMs);
    for (Coverage coverage : context.coverages) {
      KeyStateCodec.requireValid(
          coverage.actor().id().length <= Limits.MAX_WRITER_BYTES, "actor length");
    }
    return context;
  }

  private static VersionVector decodeBody(ByteBuf input, long timestampMs) {
    int formatVersion = input.readByte();
    try {
      return switch (formatVersion) {
        case 1 -> Format1.decodeVector(input, timestampMs);
        case FORMAT_VERSION -> KeyStateCodec.decodeVector(input);
        default -> throw new IllegalArgumentException("unknown formatVersion=" + formatVersion);
      };
    } catch (IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("truncated version vector", e);
    }
  }

  static long computeChecksum(long clusterId, Key key, byte[] bytes, int length) {
    return Key.HASHER.hashLongLongLongToLong(
        clusterId, key.getHash(), Key.HASHER.hashBytesToLong(bytes, 0, length));
  }
}
