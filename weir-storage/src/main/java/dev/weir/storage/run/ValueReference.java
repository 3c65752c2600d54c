package dev.weir.storage.run;

import java.io.IOException;
import java.util.Arrays;

/** The position of one value within the content of a value block. */
public record ValueReference(BlockAddress block, int offset, int length) {
  public byte[] readValue(BlockSource blocks) throws IOException {
    return Arrays.copyOfRange(blocks.readContent(block), offset, offset + length);
  }

  /** Returns this value's part of its block's size on disk. */
  double estimateStoredBytes() {
    return (double) block.frameBytes() * length / Math.max(1, block.contentBytes());
  }
}
