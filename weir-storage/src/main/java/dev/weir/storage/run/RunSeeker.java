package dev.weir.storage.run;

import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Looks up keys in one run, in ascending order, and reads each block once. Blocking; one thread.
 */
final class RunSeeker {
  private final Run run;
  private final BlockSource blocks;
  private @Nullable KeyBlock block;
  private int firstEntryIndex;

  /** Where the next key is if the run has no other between. */
  private int indexInBlock;

  /** The start of the next block, or null in the last one. */
  private @Nullable KeyBound blockEnd = KeyRange.ALL.lower();

  RunSeeker(Run run, BlockSource blocks) {
    this.run = run;
    this.blocks = blocks;
  }

  boolean hasLiveEntry(KeyEntry entry) throws IOException {
    Key key = entry.key();
    if (blockEnd != null && blockEnd.isBelow(key)) {
      loadBlock(key);
    }
    if (block == null) {
      return false;
    }
    if (!isAtKey(block, key)) {
      indexInBlock = block.countKeysBelow(KeyBound.below(key));
      if (!isAtKey(block, key)) {
        return false;
      }
    }
    int index = indexInBlock++;
    return !run.isDead(firstEntryIndex + index) && block.getState(index).equals(entry.state());
  }

  private boolean isAtKey(KeyBlock current, Key key) {
    return indexInBlock < current.getEntryCount() && current.hasKey(indexInBlock, key);
  }

  private void loadBlock(Key key) throws IOException {
    RunDirectory directory = run.loadDirectory(blocks);
    int blockIndex = directory.findLastBlockBelow(KeyBound.above(key));
    blockEnd =
        blockIndex + 1 < directory.getBlockCount() ? directory.getLowerBound(blockIndex + 1) : null;
    block = blockIndex < 0 ? null : run.readKeyBlock(blockIndex, blocks);
    firstEntryIndex = directory.getFirstEntryIndex(Math.max(0, blockIndex));
    indexInBlock = 0;
  }
}
