package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.version.Key;
import dev.weir.protocol.Limits;
import java.util.Arrays;
import java.util.Comparator;

/** A position in {@link Key} order, just below the key with this order hash and these bytes. */
public record KeyBound(long orderHash, byte[] bytes) {
  public static final Comparator<KeyBound> ORDER =
      (left, right) ->
          left.orderHash == right.orderHash
              ? Arrays.compareUnsigned(left.bytes, right.bytes)
              : Long.compareUnsigned(left.orderHash, right.orderHash);
  static final Codec<KeyBound> CODEC =
      Codec.of(
          (bound, output) -> Wire.writeBytes(output.writeLong(bound.orderHash), bound.bytes),
          input -> new KeyBound(input.readLong(), Wire.readBytes(input)));

  public static KeyBound below(Key key) {
    return new KeyBound(key.getOrderHash(), key.getBytes());
  }

  public static KeyBound above(Key key) {
    return new KeyBound(
        key.getOrderHash(), Arrays.copyOf(key.getBytes(), key.getBytes().length + 1));
  }

  /** Returns the position above all keys of {@code orderHash} that start with {@code prefix}. */
  static KeyBound abovePrefix(long orderHash, byte[] prefix) {
    byte[] bytes = Arrays.copyOf(prefix, Limits.MAX_KEY_BYTES + 1);
    Arrays.fill(bytes, prefix.length, bytes.length, (byte) 0xFF);
    return new KeyBound(orderHash, bytes);
  }

  public boolean isBelow(Key key) {
    return !below(key).isBelow(this);
  }

  public boolean isBelow(KeyBound other) {
    return ORDER.compare(this, other) < 0;
  }
}
