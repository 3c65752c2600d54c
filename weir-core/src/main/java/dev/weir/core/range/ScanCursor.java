package dev.weir.core.range;

import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The position of a scan. It refers to no state on any node.
 *
 * <p>A token is the base64url form of: the format (1 byte), the cluster id (8), a hash of the
 * filter (8), the slot (2), whether a key follows (1), the key, and a hash of all of these (8).
 *
 * @param slot the first slot of the partition in which the scan continues
 * @param lastKey the key after which it continues; null at the start of the partition
 */
public record ScanCursor(long clusterId, ScanFilter filter, int slot, @Nullable Key lastKey) {
  /** Also makes a token start with a letter, so that no command line takes it for an option. */
  private static final byte FORMAT = 1;

  private static final int FIXED_BYTES = 28;
  private static final int MAX_TOKEN_BYTES = 2 * (FIXED_BYTES + Limits.MAX_KEY_BYTES);
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();
  private static final String DAMAGED_MESSAGE =
      "it is damaged or does not come from a scan; omit it for the first page";

  public String encodeToken() {
    byte[] key = lastKey == null ? new byte[0] : lastKey.getBytes();
    ByteBuffer bytes = ByteBuffer.allocate(FIXED_BYTES + key.length);
    bytes.put(FORMAT).putLong(clusterId).putLong(hashFilter(filter)).putShort((short) slot);
    bytes.put((byte) (lastKey == null ? 0 : 1)).put(key).putLong(computeChecksum(bytes.array()));
    return ENCODER.encodeToString(bytes.array());
  }

  /** Throws {@link IllegalArgumentException} unless a scan with {@code filter} gave the token. */
  public static ScanCursor parseToken(byte[] token, ScanFilter filter) {
    byte[] bytes = decodeVerifiedBytes(token);
    ByteBuffer input = ByteBuffer.wrap(bytes).position(1);
    long clusterId = input.getLong();
    long filterHash = input.getLong();
    int slot = Short.toUnsignedInt(input.getShort());
    if (filterHash != hashFilter(filter) || slot > filter.lastSlot()) {
      throw new IllegalArgumentException(
          "it comes from a scan with other options; repeat that scan's SLOTS, MATCH and PERSISTENT");
    }
    Key lastKey =
        input.get() == 0
            ? null
            : new Key(Arrays.copyOfRange(bytes, input.position(), bytes.length - Long.BYTES));
    return new ScanCursor(clusterId, filter, slot, lastKey);
  }

  private static byte[] decodeVerifiedBytes(byte[] token) {
    if (token.length > MAX_TOKEN_BYTES) {
      throw new IllegalArgumentException(DAMAGED_MESSAGE);
    }
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(token);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(DAMAGED_MESSAGE, e);
    }
    // The decoder ignores the unused bits of the last character.
    if (bytes.length < FIXED_BYTES
        || bytes[0] != FORMAT
        || ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES) != computeChecksum(bytes)
        || !Arrays.equals(ENCODER.encode(bytes), token)) {
      throw new IllegalArgumentException(DAMAGED_MESSAGE);
    }
    return bytes;
  }

  private static long computeChecksum(byte[] bytes) {
    return Key.HASHER.hashBytesToLong(bytes, 0, bytes.length - Long.BYTES);
  }

  private static long hashFilter(ScanFilter filter) {
    ByteBuf encoded = Unpooled.buffer();
    ScanFilter.CODEC.encode(filter, encoded);
    return Key.HASHER.hashBytesToLong(ByteBufUtil.getBytes(encoded));
  }
}
