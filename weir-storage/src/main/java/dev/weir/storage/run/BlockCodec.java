package dev.weir.storage.run;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.weir.storage.log.FrameFormat;
import io.netty.buffer.ByteBuf;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The payload of a block's frame: {@code type:u8}, then the content or one Zstandard frame of it.
 *
 * <p>Zstandard sees only direct buffers. Given an array, it would block garbage collection for as
 * long as its thread waits for a core.
 */
public final class BlockCodec {
  /** Bounds every read. Only the directory and the filter of a large run come near it. */
  static final int MAX_FRAME_BYTES = 8 << 20;

  /** Larger content is stored as it is, so no block expands beyond this. */
  static final int MAX_COMPRESSED_CONTENT_BYTES = 96 << 10;

  static final int HEADER_BYTES = FrameFormat.FRAME_HEADER_BYTES + 1;

  // These differ from the types of the log's records.
  private static final byte PLAIN = 32;
  private static final byte ZSTANDARD = 33;

  /** Higher levels make sorted telemetry no smaller (journal/sorted-runs.md). */
  private static final int COMPRESSION_LEVEL = 1;

  private static final ThreadLocal<BlockCodec> CODECS = ThreadLocal.withInitial(BlockCodec::new);

  private final ByteBuffer content = ByteBuffer.allocateDirect(MAX_COMPRESSED_CONTENT_BYTES);
  private final ByteBuffer compressed =
      ByteBuffer.allocateDirect((int) Zstd.compressBound(MAX_COMPRESSED_CONTENT_BYTES));

  // Each allocates its native buffers on first use.
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();

  private static final Cleaner CLEANER = Cleaner.create();

  private BlockCodec() {
    CLEANER.register(this, compressor::close);
    CLEANER.register(this, decompressor::close);
  }

  /** Unpacks the library now, because a full disk could prevent that later. */
  public static void loadNativeLibrary() {
    Native.load();
  }

  static void writePlain(ByteBuf source, ByteBuf output) {
    output.writeByte(PLAIN).writeBytes(source.array(), 0, source.writerIndex());
  }

  /** Writes a plain payload if compression saves less than a sixteenth. */
  static void writeCompressed(ByteBuf source, ByteBuf output) {
    int contentBytes = source.writerIndex();
    if (contentBytes <= MAX_COMPRESSED_CONTENT_BYTES) {
      BlockCodec codec = CODECS.get();
      codec.content.clear().put(source.array(), 0, contentBytes).flip();
      int compressedBytes = codec.compressor.compress(codec.compressed.clear(), codec.content);
      if (compressedBytes < contentBytes - contentBytes / 16) {
        output.writeByte(ZSTANDARD).writeBytes(codec.compressed.flip());
        return;
      }
    }
    writePlain(source, output);
  }

  /** Returns the content of {@code block}, whose verified frame starts at {@code frameIndex}. */
  static byte[] decodeContent(BlockAddress block, byte[] source, int frameIndex)
      throws CorruptBlockException {
    return decodePayload(block, source, frameIndex + FrameFormat.FRAME_HEADER_BYTES);
  }

  /** Returns the content of a block that is not in a file, with its payload at {@code index}. */
  static byte[] decodePayload(byte[] source, int index, int payloadBytes, int contentBytes)
      throws CorruptBlockException {
    return decodePayload(
        new BlockAddress(0, FrameFormat.FRAME_HEADER_BYTES + payloadBytes, contentBytes),
        source,
        index);
  }

  private static byte[] decodePayload(BlockAddress block, byte[] source, int index)
      throws CorruptBlockException {
    int bodyIndex = index + 1;
    int bodyBytes = block.frameBytes() - HEADER_BYTES;
    byte type = source[bodyIndex - 1];
    if (type == PLAIN && bodyBytes == block.contentBytes()) {
      return Arrays.copyOfRange(source, bodyIndex, bodyIndex + bodyBytes);
    }
    if (type != ZSTANDARD
        || Math.max(bodyBytes, block.contentBytes()) > MAX_COMPRESSED_CONTENT_BYTES) {
      throw new CorruptBlockException(
          block,
          "type=%d, bodyBytes=%d, contentBytes=%d"
              .formatted(type, bodyBytes, block.contentBytes()));
    }
    BlockCodec codec = CODECS.get();
    codec.compressed.clear().put(source, bodyIndex, bodyBytes).flip();
    try {
      codec.decompressor.decompress(
          codec.content.clear().limit(block.contentBytes()), codec.compressed);
    } catch (ZstdException e) {
      throw new CorruptBlockException(block, "decompression failed: " + e.getMessage());
    }
    if (codec.content.hasRemaining()) {
      throw new CorruptBlockException(block, "shorter than contentBytes=" + block.contentBytes());
    }
    byte[] bytes = new byte[block.contentBytes()];
    codec.content.flip().get(bytes);
    return bytes;
  }
}
