package dev.weir.protocol.direct;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A value in the form in which a client has sent it. A node logs and caches that form
 * (journal/compress-once.md). Not thread-safe.
 *
 * <pre>
 * bytes = checksum:u16 valueHash:i64 block
 * </pre>
 *
 * <p>The block is the content of one compressed Zstandard block. The checksum covers the rest, the
 * value's length and the dictionary, so a node refuses bytes that have changed since the client
 * compressed them.
 *
 * <p>Invariant: a node stores only bytes that have passed {@link #verifyBytes}.
 */
public final class CompressedValue {
  static final Hasher64 HASHER = Hashing.xxh3_64();
  static final int HEADER_BYTES = Short.BYTES + Long.BYTES;

  private final ValueDictionary dictionary;
  private final byte[] bytes;
  private final int plainLength;
  private byte @Nullable [] plainValue;

  /**
   * @throws IllegalArgumentException unless {@code bytes} has a header and is shorter than {@code
   *     plainLength}, which is at most {@link ValueCompressor#MAX_VALUE_BYTES}
   */
  public CompressedValue(ValueDictionary dictionary, byte[] bytes, int plainLength) {
    if (bytes.length <= HEADER_BYTES
        || bytes.length >= plainLength
        || plainLength > ValueCompressor.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "compressedBytes=%d is invalid for plainBytes=%d".formatted(bytes.length, plainLength));
    }
    this.dictionary = dictionary;
    this.bytes = bytes;
    this.plainLength = plainLength;
  }

  /** Fills the header of {@code bytes}, whose block is that of {@code value}. */
  static void writeHeader(byte[] bytes, byte[] value, ValueDictionary dictionary) {
    var header = ByteBuffer.wrap(bytes);
    header.putLong(Short.BYTES, HASHER.hashBytesToLong(value));
    header.putShort(0, computeChecksum(bytes, value.length, dictionary));
  }

  private static short computeChecksum(byte[] bytes, int plainLength, ValueDictionary dictionary) {
    long hash = HASHER.hashBytesToLong(bytes, Short.BYTES, bytes.length - Short.BYTES);
    return (short) HASHER.hashLongLongLongToLong(hash, plainLength, dictionary.getHash());
  }

  /**
   * Verifies the checksum, and that the block gives a value with the stated length and hash.
   *
   * @throws IllegalArgumentException if it does not
   */
  void verifyBytes() {
    if (ByteBuffer.wrap(bytes).getShort(0) != computeChecksum(bytes, plainLength, dictionary)) {
      throw new IllegalArgumentException("its checksum is wrong, or of another dictionary");
    }
    if (HASHER.hashBytesToLong(decompress()) != getValueHash()) {
      throw new IllegalArgumentException("its hash is wrong");
    }
  }

  public ValueDictionary getDictionary() {
    return dictionary;
  }

  /** The caller must not change the array. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getPlainLength() {
    return plainLength;
  }

  /** Returns the XXH3 hash of the value. */
  public long getValueHash() {
    return ByteBuffer.wrap(bytes).getLong(Short.BYTES);
  }

  /** Returns the same array in every call. */
  public byte[] decompress() {
    if (plainValue == null) {
      plainValue = ValueDecompressor.decompressBlock(dictionary, bytes, plainLength);
    }
    return plainValue;
  }
}
