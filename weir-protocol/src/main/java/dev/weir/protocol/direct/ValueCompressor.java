package dev.weir.protocol.direct;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Compresses single values with one dictionary, into the bytes of {@link CompressedValue}s
 * (journal/value-compression.md).
 *
 * <p>Zstandard sees only direct buffers, because an array would block garbage collection while its
 * thread waits for a core. Thread-safe.
 */
public final class ValueCompressor {
  public static final int MAX_VALUE_BYTES = 16 << 10;
  public static final int MAX_DICTIONARY_BYTES = 16 << 10;

  /** A frame header without optional fields, and the header of the only block. Neither is sent. */
  static final int ZSTANDARD_HEADER_BYTES = 5;

  private static final int BLOCK_HEADER_OFFSET = 2;

  /** Higher levels make telemetry no smaller. */
  private static final int COMPRESSION_LEVEL = 1;

  /** One in this many samples tests the dictionary, and does not train it. */
  private static final int TEST_SAMPLE_INTERVAL = 5;

  private static final Cleaner CLEANER = Cleaner.create();

  private final ValueDictionary dictionary;
  private final ZstdDictCompress tables;

  /** As many as threads have compressed at once. The latest is reused first, for its caches. */
  private final Deque<Workspace> idleWorkspaces = new ConcurrentLinkedDeque<>();

  private ValueCompressor(byte[] dictionary) {
    this.dictionary = new ValueDictionary(dictionary);
    tables = new ZstdDictCompress(dictionary, COMPRESSION_LEVEL);
  }

  /**
   * Trains a dictionary, which takes about 50 ms for 160 values of 1 KB.
   *
   * @param samples each of at most {@link #MAX_VALUE_BYTES}
   * @return empty if such values are not worth compressing
   */
  public static Optional<ValueCompressor> trainCompressor(List<byte[]> samples) {
    int sampleBytes = samples.stream().mapToInt(sample -> sample.length).sum();
    var trainer = new ZstdDictTrainer(sampleBytes, MAX_DICTIONARY_BYTES, COMPRESSION_LEVEL);
    for (int index = 0; index < samples.size(); index++) {
      if (index % TEST_SAMPLE_INTERVAL != 0) {
        trainer.addSample(samples.get(index));
      }
    }
    ValueCompressor compressor;
    try {
      compressor = new ValueCompressor(trainer.trainSamples());
    } catch (ZstdException tooLittleContent) {
      return Optional.empty();
    }
    int plainBytes = 0;
    int sentBytes = 0;
    for (int index = 0; index < samples.size(); index += TEST_SAMPLE_INTERVAL) {
      byte[] value = samples.get(index);
      byte[] compressed = compressor.compressValue(value);
      plainBytes += value.length;
      sentBytes += (compressed == null ? value : compressed).length;
    }
    return isWorthwhile(sentBytes, plainBytes) ? Optional.of(compressor) : Optional.empty();
  }

  private static boolean isWorthwhile(int compressedBytes, int plainBytes) {
    return compressedBytes < plainBytes - plainBytes / 4;
  }

  /** The caller must not change the array. It contains parts of the samples. */
  public byte[] getDictionary() {
    return dictionary.getBytes();
  }

  /** Returns the header of a frame's last block, if that is a compressed one. */
  static int computeBlockHeader(int blockBytes) {
    return blockBytes << 3 | 0b101;
  }

  /** Returns null if compression saves less than a quarter of {@code value}. */
  public byte @Nullable [] compressValue(byte[] value) {
    Workspace workspace = Objects.requireNonNullElseGet(idleWorkspaces.poll(), Workspace::new);
    byte[] compressed = workspace.compressValue(value);
    idleWorkspaces.push(workspace);
    return compressed;
  }

  /** What one thread needs while it compresses. */
  private final class Workspace {
    private final ZstdCompressCtx context = new ZstdCompressCtx();
    private final ByteBuffer input = ByteBuffer.allocateDirect(MAX_VALUE_BYTES);
    private final ByteBuffer output =
        ByteBuffer.allocateDirect((int) Zstd.compressBound(MAX_VALUE_BYTES));

    Workspace() {
      CLEANER.register(this, context::close);
      context.setMagicless(true).setContentSize(false).setDictID(false);
      context.loadDict(tables);
    }

    byte @Nullable [] compressValue(byte[] value) {
      int compressedBytes;
      try {
        compressedBytes = context.compress(output.clear(), input.clear().put(value).flip());
      } finally {
        Reference.reachabilityFence(this);
      }
      int blockBytes = compressedBytes - ZSTANDARD_HEADER_BYTES;
      int blockHeader =
          Integer.reverseBytes(output.clear().getInt(BLOCK_HEADER_OFFSET)) & 0xFF_FFFF;
      if (blockHeader != computeBlockHeader(blockBytes)
          || !isWorthwhile(CompressedValue.HEADER_BYTES + blockBytes, value.length)) {
        return null;
      }
      var compressed = new byte[CompressedValue.HEADER_BYTES + blockBytes];
      output.get(ZSTANDARD_HEADER_BYTES, compressed, CompressedValue.HEADER_BYTES, blockBytes);
      CompressedValue.writeHeader(compressed, value, dictionary);
      return compressed;
    }
  }
}
