package dev.weir.protocol.direct;

import com.github.luben.zstd.ZstdDictDecompress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The dictionary of {@link CompressedValue}s. It contains parts of a client's values.
 *
 * <p>Decompression needs tables in native memory, which are built on demand. The process keeps only
 * the newest tables, so a dictionary needs no closing. Thread-safe, without a lock.
 */
public final class ValueDictionary {
  /** Together they take at most 44 MiB. */
  private static final int MAX_TABLES_COUNT = 1024;

  private static final AtomicReferenceArray<Tables> NEWEST_TABLES =
      new AtomicReferenceArray<>(MAX_TABLES_COUNT);
  private static final AtomicInteger CREATED_TABLES_COUNT = new AtomicInteger();

  /** {@link #NEWEST_TABLES} and each running decompression hold one reference. */
  static final class Tables {
    final ZstdDictDecompress content;
    private final AtomicInteger referenceCount = new AtomicInteger(2);

    private Tables(byte[] bytes) {
      try {
        content = new ZstdDictDecompress(bytes);
      } catch (IllegalStateException e) {
        throw new IllegalArgumentException("the dictionary is malformed", e);
      }
    }

    private boolean tryRetain() {
      return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
      if (referenceCount.decrementAndGet() == 0) {
        content.close();
      }
    }
  }

  private final byte[] bytes;
  private final long hash;
  private volatile @Nullable Tables tables;

  /** Keeps {@code bytes}, which a {@link ValueCompressor} or {@link #parseBytes} has accepted. */
  public ValueDictionary(byte[] bytes) {
    this.bytes = bytes;
    hash = CompressedValue.HASHER.hashBytesToLong(bytes);
  }

  /**
   * Returns the dictionary that a client has sent.
   *
   * @throws IllegalArgumentException if {@code bytes} is too large or malformed
   */
  public static ValueDictionary parseBytes(byte[] bytes) {
    if (bytes.length > ValueCompressor.MAX_DICTIONARY_BYTES) {
      throw new IllegalArgumentException(
          "the dictionary has %d bytes; the limit is %d"
              .formatted(bytes.length, ValueCompressor.MAX_DICTIONARY_BYTES));
    }
    var dictionary = new ValueDictionary(bytes);
    dictionary.retainTables().release();
    return dictionary;
  }

  /** The caller must not change the array. */
  public byte[] getBytes() {
    return bytes;
  }

  long getHash() {
    return hash;
  }

  /** The caller must release the result. */
  Tables retainTables() {
    Tables current = tables;
    if (current == null || !current.tryRetain()) {
      current = new Tables(bytes);
      tables = current;
      int index = Math.floorMod(CREATED_TABLES_COUNT.getAndIncrement(), MAX_TABLES_COUNT);
      Tables oldest = NEWEST_TABLES.getAndSet(index, current);
      if (oldest != null) {
        oldest.release();
      }
    }
    return current;
  }
}
