package dev.weir.storage.run;

import java.io.IOException;
import java.util.Arrays;

/** The position of one value within the content of a value block. */
public record ValueReference(BlockAddress block, int offset, int length) {
  public byte[] readValue(BlockSource blocks) throws IOException {
    return Arrays.copyOfRange(blocks.readContent(block), offset, offset + length);
  }
}
