package dev.weir.storage.run;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the values of entries, and keeps the last block for the next. Blocking; one thread. */
public final class RunValueReader {
  private final BlockSource blocks;
  private @Nullable BlockAddress address;
  private byte @Nullable [] content;

  public RunValueReader(BlockSource blocks) {
    this.blocks = blocks;
  }

  /** Returns null if the block is missing or corrupt. */
  byte @Nullable [] readBlock(BlockAddress block) throws IOException {
    if (!block.equals(address)) {
      try {
        content = blocks.readContent(block);
      } catch (CorruptBlockException e) {
        content = null;
      }
      address = block;
    }
    return content;
  }

  /** Returns null if the value is missing or corrupt. */
  public byte @Nullable [] readValue(ValueReference value) throws IOException {
    byte[] block = readBlock(value.block());
    return block == null
        ? null
        : Arrays.copyOfRange(block, value.offset(), value.offset() + value.length());
  }
}
