package dev.weir.protocol.direct;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses the values of {@link ValueCompressor}s. Its dictionaries share one context, which
 * therefore stays in the processor's cache. Not thread-safe, and neither are its dictionaries.
 */
public final class ValueDecompressor {
  private static final Cleaner CLEANER = Cleaner.create();

  private final ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true);
  private final ByteBuffer input = ByteBuffer.allocateDirect(ValueCompressor.MAX_VALUE_BYTES);
  private final ByteBuffer output = ByteBuffer.allocateDirect(ValueCompressor.MAX_VALUE_BYTES);
  private @Nullable Dictionary loadedDictionary;
  private int dictionaryCount;

  public ValueDecompressor() {
    CLEANER.register(this, context::close);
  }

  /** Returns the number of open dictionaries. Each takes up to 44 KiB of native memory. */
  public int getDictionaryCount() {
    return dictionaryCount;
  }

  /**
   * Loads a client's dictionary.
   *
   * @throws IllegalArgumentException if {@code bytes} is too large or malformed
   */
  public Dictionary openDictionary(byte[] bytes) {
    if (bytes.length > ValueCompressor.MAX_DICTIONARY_BYTES) {
      throw new IllegalArgumentException(
          "the dictionary has %d bytes; the limit is %d"
              .formatted(bytes.length, ValueCompressor.MAX_DICTIONARY_BYTES));
    }
    try {
      return new Dictionary(new ZstdDictDecompress(bytes));
    } catch (IllegalStateException e) {
      throw new IllegalArgumentException("the dictionary is malformed", e);
    }
  }

  /** One client's dictionary. It must be closed exactly once, and not be used afterwards. */
  public final class Dictionary implements AutoCloseable {
    private final ZstdDictDecompress tables;

    private Dictionary(ZstdDictDecompress tables) {
      this.tables = tables;
      dictionaryCount++;
    }

    /**
     * Fills {@code value}. Both arrays have at most {@link ValueCompressor#MAX_VALUE_BYTES}.
     *
     * @throws IllegalArgumentException if {@code compressed} is malformed, names another
     *     dictionary, or has another length than {@code value}
     */
    void decompressValue(byte[] compressed, byte[] value) {
      if (loadedDictionary != this) {
        context.loadDict(tables);
        loadedDictionary = this;
      }
      try {
        context.decompress(
            output.clear().limit(value.length), input.clear().put(compressed).flip());
      } catch (ZstdException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      } finally {
        Reference.reachabilityFence(this);
      }
      if (output.hasRemaining()) {
        throw new IllegalArgumentException("it has only " + output.position() + " bytes");
      }
      output.get(0, value);
    }

    @Override
    public void close() {
      loadedDictionary = null;
      dictionaryCount--;
      tables.close();
    }
  }
}
