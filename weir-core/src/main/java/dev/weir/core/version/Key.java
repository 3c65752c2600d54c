package dev.weir.core.version;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.protocol.Slots;
import java.util.Arrays;

/** An immutable key, ordered by its unsigned order hash and then by its unsigned bytes. */
public final class Key implements Comparable<Key> {
  public static final Codec<Key> CODEC =
      Codec.of(
          (key, output) -> Wire.writeBytes(output, key.bytes),
          input -> new Key(Wire.readBytes(input)));

  /** Part of the storage and peer formats. */
  public static final Hasher64 HASHER = Hashing.xxh3_64();

  private final byte[] bytes;
  private final long hash;
  private final long orderHash;

  /** Takes ownership of {@code bytes}. */
  public Key(byte[] bytes) {
    this.bytes = bytes;
    this.hash = HASHER.hashBytesToLong(bytes);
    int tagEnd = Slots.findTagEnd(bytes);
    this.orderHash = tagEnd < 0 ? hash : hashTag(bytes, tagEnd);
  }

  /** Includes the braces, so that a key without a tag stays apart from the tag of equal bytes. */
  private static long hashTag(byte[] bytes, int tagEnd) {
    int braceIndex = Slots.findTagStart(bytes) - 1;
    return HASHER.hashBytesToLong(bytes, braceIndex, tagEnd + 1 - braceIndex);
  }

  public static Key of(String text) {
    return new Key(text.getBytes(UTF_8));
  }

  /** Returns the key's own array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public long getHash() {
    return hash;
  }

  /**
   * Returns the hash of the key's hash tag, or {@link #getHash} if it has none. It keeps the keys
   * of one tag adjacent. Any number of keys can share it, so it cannot serve as a scan's cursor.
   */
  public long getOrderHash() {
    return orderHash;
  }

  /** Returns a copy of the hash tag without its braces, which is empty if the key has none. */
  public byte[] getTag() {
    int tagEnd = Slots.findTagEnd(bytes);
    return tagEnd < 0 ? new byte[0] : Arrays.copyOfRange(bytes, Slots.findTagStart(bytes), tagEnd);
  }

  /** Computes the slot on every call. */
  public int getSlot() {
    return Slots.getSlot(bytes);
  }

  @Override
  public int compareTo(Key other) {
    int order = Long.compareUnsigned(orderHash, other.orderHash);
    return order != 0 ? order : Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }

  @Override
  public String toString() {
    return new String(bytes, UTF_8);
  }
}
