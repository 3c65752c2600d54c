package dev.weir.storage.run;

import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentWriter;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Appends blocks to one segment. Blocking; one thread at a time. */
final class BlockWriter {
  /** Incompressible data pays for the compression of one block in this many. */
  private static final int MAX_SKIP_COUNT = 16;

  final SegmentWriter segment;
  private int skipCount;
  private int remainingSkipCount;

  BlockWriter(SegmentWriter segment) {
    this.segment = segment;
  }

  BlockAddress appendBlock(ByteBuf content, boolean shouldCompress) throws IOException {
    long address =
        segment.appendFrame(
            shouldCompress
                ? output -> BlockCodec.writeCompressed(content, output)
                : output -> BlockCodec.writePlain(content, output));
    int frameBytes = segment.getFileBytes() - Addresses.getOffset(address);
    return new BlockAddress(address, frameBytes, content.writerIndex());
  }

  /** Compresses with exponential backoff, for as long as the blocks are incompressible. */
  BlockAddress appendAdaptively(ByteBuf content) throws IOException {
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return appendBlock(content, false);
    }
    BlockAddress block = appendBlock(content, true);
    boolean isPlain = block.frameBytes() == BlockCodec.HEADER_BYTES + block.contentBytes();
    remainingSkipCount = isPlain ? skipCount : 0;
    skipCount = isPlain ? Math.min(MAX_SKIP_COUNT, 2 * skipCount + 1) : 0;
    return block;
  }

  /** Appends a block that another store has encoded. */
  BlockAddress appendPayload(ByteBuffer payload, int contentBytes) throws IOException {
    long address =
        segment.appendFrame(
            output ->
                output.writeBytes(
                    payload.array(),
                    payload.arrayOffset() + payload.position(),
                    payload.remaining()));
    return new BlockAddress(
        address, segment.getFileBytes() - Addresses.getOffset(address), contentBytes);
  }
}
