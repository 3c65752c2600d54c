package dev.weir.storage.run;

import java.io.IOException;

/** Supplies verified blocks, which the caller must not change. Blocking. */
public interface BlockSource {
  /** Throws {@link CorruptBlockException} if a retry cannot help. */
  byte[] readContent(BlockAddress block) throws IOException;

  default KeyBlock readKeyBlock(BlockAddress block) throws IOException {
    return new KeyBlock(readContent(block));
  }
}
