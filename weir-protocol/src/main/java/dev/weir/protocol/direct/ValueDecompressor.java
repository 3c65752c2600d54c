package dev.weir.protocol.direct;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;

/** One thread's context and buffers for the blocks of {@link CompressedValue}s. */
final class ValueDecompressor {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final ThreadLocal<ValueDecompressor> DECOMPRESSORS =
      ThreadLocal.withInitial(ValueDecompressor::new);

  /** A Zstandard frame header without optional fields, and with a window of 32 KiB. */
  private static final short FRAME_HEADER = 0x0028;

  private final ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true);
  private final ByteBuffer input =
      ByteBuffer.allocateDirect(
          ValueCompressor.ZSTANDARD_HEADER_BYTES + ValueCompressor.MAX_VALUE_BYTES);
  private final ByteBuffer output = ByteBuffer.allocateDirect(ValueCompressor.MAX_VALUE_BYTES);

  private ValueDecompressor() {
    CLEANER.register(this, context::close);
  }

  /**
   * Returns the value of {@code bytes}, which have the layout of a {@link CompressedValue}.
   *
   * @throws IllegalArgumentException if the block is malformed, or has another length
   */
  static byte[] decompressBlock(ValueDictionary dictionary, byte[] bytes, int plainLength) {
    ValueDictionary.Tables tables = dictionary.retainTables();
    try {
      return DECOMPRESSORS.get().decompressBlock(tables, bytes, plainLength);
    } finally {
      tables.release();
    }
  }

  private byte[] decompressBlock(ValueDictionary.Tables tables, byte[] bytes, int plainLength) {
    int blockBytes = bytes.length - CompressedValue.HEADER_BYTES;
    int blockHeader = ValueCompressor.computeBlockHeader(blockBytes);
    input.clear().putShort(FRAME_HEADER);
    input.put((byte) blockHeader).put((byte) (blockHeader >> 8)).put((byte) (blockHeader >> 16));
    input.put(bytes, CompressedValue.HEADER_BYTES, blockBytes).flip();
    try {
      context.loadDict(tables.content).decompress(output.clear().limit(plainLength), input);
    } catch (ZstdException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    } finally {
      Reference.reachabilityFence(this);
    }
    if (output.hasRemaining()) {
      throw new IllegalArgumentException("it has only " + output.position() + " bytes");
    }
    var value = new byte[plainLength];
    output.get(0, value);
    return value;
  }
}
