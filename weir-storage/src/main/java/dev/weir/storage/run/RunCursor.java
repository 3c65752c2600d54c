package dev.weir.storage.run;

import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.log.UnreadableBlockException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Visits the live entries of one run within a range, in its scan order. It reads no key block
 * without a live entry, so entries that are marked dead after damage cause no further error.
 * Blocking; one thread at a time.
 */
public final class RunCursor {
  private static final int NOT_STARTED = Integer.MIN_VALUE;

  private final Run run;
  private final KeyRange range;
  private final BlockSource blocks;
  private final ReadErrorHandler errorHandler;
  private final int step;
  private final long skippedShareMask;
  private @Nullable KeyBlock block;
  private int blockIndex = NOT_STARTED;
  private int firstEntryIndex;
  private int indexInBlock;
  private @Nullable Key key;

  /** Just below the current key, or else the start of the range. */
  private KeyBound position;

  public RunCursor(Run run, KeyRange range, BlockSource blocks) {
    this(run, range, blocks, /* skippedShareMask= */ 0, ReadErrorHandler.RETHROW);
  }

  /** Omits the entries whose values are in the shares of {@code skippedShareMask}. */
  RunCursor(
      Run run,
      KeyRange range,
      BlockSource blocks,
      long skippedShareMask,
      ReadErrorHandler errorHandler) {
    this.errorHandler = errorHandler;
    this.skippedShareMask = skippedShareMask;
    this.run = run;
    this.range = range;
    this.blocks = blocks;
    step = range.isReversed() ? -1 : 1;
    position = getStartBound();
  }

  private KeyBound getStartBound() {
    return range.isReversed() ? range.upper() : range.lower();
  }

  /** Moves to the next entry; returns false at the end of the range. */
  public boolean nextEntry() throws IOException {
    do {
      indexInBlock += step;
      while (block == null || indexInBlock < 0 || indexInBlock >= block.getEntryCount()) {
        if (!nextBlock()) {
          return false;
        }
      }
    } while (run.isDead(getEntryIndex())
        || (skippedShareMask != 0 && (skippedShareMask & 1L << getShareIndex()) != 0));
    key = block.getKey(indexInBlock);
    position = KeyBound.below(key);
    return range.isReversed() ? range.lower().isBelow(key) : !range.upper().isBelow(key);
  }

  /**
   * Moves to the following entry of the current key block, if it is live and has {@code nextKey}.
   */
  boolean tryAdvanceTo(Key nextKey) {
    if (block == null
        || indexInBlock + 1 == block.getEntryCount()
        || !block.hasKey(indexInBlock + 1, nextKey)
        || run.isDead(getEntryIndex() + 1)) {
      return false;
    }
    indexInBlock++;
    key = nextKey;
    return true;
  }

  private boolean nextBlock() throws IOException {
    boolean isFirst = blockIndex == NOT_STARTED;
    if (isFirst && !run.hasLiveEntry(0, run.getLayout().entryCount())) {
      return false;
    }
    RunDirectory directory;
    try {
      directory = run.loadDirectory(blocks);
    } catch (UnreadableBlockException e) {
      errorHandler.handleError(e);
      return false;
    }
    blockIndex = isFirst ? findFirstBlock(directory) : blockIndex + step;
    if (blockIndex < 0 || blockIndex >= directory.getBlockCount() || !overlapsRange(directory)) {
      return false;
    }
    firstEntryIndex = directory.getFirstEntryIndex(blockIndex);
    block = null;
    if ((directory.getShareMask(blockIndex) & ~skippedShareMask) != 0
        && run.hasLiveEntry(firstEntryIndex, directory.getFirstEntryIndex(blockIndex + 1))) {
      try {
        block = run.readKeyBlock(blockIndex, blocks);
      } catch (UnreadableBlockException e) {
        errorHandler.handleError(e);
        return true;
      }
      int boundaryIndex = range.isReversed() ? block.getEntryCount() : 0;
      indexInBlock =
          (isFirst ? block.countKeysBelow(getStartBound()) : boundaryIndex) + Math.min(0, step);
    }
    return true;
  }

  private int findFirstBlock(RunDirectory directory) {
    int index = directory.findLastBlockBelow(getStartBound());
    boolean startsAtNextBlock =
        !range.isReversed()
            && index + 1 < directory.getBlockCount()
            && (index < 0 || !range.lower().isBelow(directory.getLowerBound(index + 1)));
    return startsAtNextBlock ? index + 1 : index;
  }

  private boolean overlapsRange(RunDirectory directory) {
    return directory.getLowerBound(blockIndex).isBelow(range.upper())
        && (blockIndex + 1 == directory.getBlockCount()
            || range.lower().isBelow(directory.getLowerBound(blockIndex + 1)));
  }

  boolean hasStarted() {
    return key != null;
  }

  KeyBound getPosition() {
    return position;
  }

  public Run getRun() {
    return run;
  }

  public int getEntryIndex() {
    return firstEntryIndex + indexInBlock;
  }

  public Key getKey() {
    return Objects.requireNonNull(key);
  }

  public ValueReference getValue() {
    return Objects.requireNonNull(block).getValue(indexInBlock);
  }

  /** Returns the entry's state without a location. */
  public KeyState getMetadata() {
    return Objects.requireNonNull(block).getState(indexInBlock);
  }

  /** Returns {@link #getMetadata} without decoding it. */
  byte[] getEncodedState() {
    return Objects.requireNonNull(block).getEncodedState(indexInBlock);
  }

  /** Writes {@link #getMetadata} without decoding it. */
  void writeMetadata(ByteBuf output) {
    output.writeBytes(getEncodedState());
  }

  /** Returns the entry's state, whose version has this entry as its location. */
  public KeyState getState() {
    long location = RunLocations.of(run.getId(), getShareIndex(), getEntryIndex());
    return getMetadata().mapVersions(version -> version.withLocation(location));
  }

  int getShareIndex() {
    int segmentId = getValue().block().getSegmentId();
    int shareIndex = 0;
    while (run.getLayout().valueShares().get(shareIndex).segmentId() != segmentId) {
      shareIndex++;
    }
    return shareIndex;
  }
}
