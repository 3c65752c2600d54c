package dev.weir.storage.run;

import dev.weir.core.version.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sequence of one partition's entries in key order, and the set of those that are
 * <em>dead</em>: their key has changed since, so they no longer give its state. Reads skip them.
 *
 * <p>Thread-safe. One thread marks entries dead.
 */
public final class Run {
  private final long id;
  private final RunLayout layout;
  private final AtomicReference<@Nullable RunFilter> filter = new AtomicReference<>();
  private volatile @Nullable RunDirectory directory;
  private volatile @Nullable AtomicLongArray deadWords;

  public Run(long id, RunLayout layout) {
    this.id = id;
    this.layout = layout;
  }

  public long getId() {
    return id;
  }

  public RunLayout getLayout() {
    return layout;
  }

  public boolean isDead(int entryIndex) {
    AtomicLongArray words = deadWords;
    return words != null && (words.get(entryIndex / Long.SIZE) & 1L << entryIndex) != 0;
  }

  /** Returns whether the entry was live. */
  public boolean markDead(int entryIndex) {
    AtomicLongArray words = deadWords;
    if (words == null) {
      words = new AtomicLongArray(layout.entryCount() / Long.SIZE + 1);
      deadWords = words;
    }
    long word = words.get(entryIndex / Long.SIZE);
    words.set(entryIndex / Long.SIZE, word | 1L << entryIndex);
    return (word & 1L << entryIndex) == 0;
  }

  public BitSet copyDeadEntries() {
    AtomicLongArray words = deadWords;
    return words == null
        ? new BitSet()
        : BitSet.valueOf(IntStream.range(0, words.length()).mapToLong(words::get).toArray());
  }

  /** Blocks on the first call. */
  RunDirectory loadDirectory(BlockSource blocks) throws IOException {
    RunDirectory loaded = directory;
    if (loaded == null) {
      try {
        loaded = new RunDirectory(blocks.readContent(layout.directory()));
      } catch (CorruptBlockException e) {
        throw new LostEntriesException(this, 0, layout.entryCount(), e);
      }
      directory = loaded;
    }
    return loaded;
  }

  /** Blocks. */
  KeyBlock readKeyBlock(int blockIndex, BlockSource blocks) throws IOException {
    RunDirectory loaded = loadDirectory(blocks);
    try {
      return blocks.readKeyBlock(loaded.getAddress(blockIndex));
    } catch (CorruptBlockException e) {
      throw new LostEntriesException(
          this,
          loaded.getFirstEntryIndex(blockIndex),
          loaded.getFirstEntryIndex(blockIndex + 1),
          e);
    }
  }

  /** Returns whether an entry from {@code firstIndex} to {@code endIndex}, exclusive, is live. */
  boolean hasLiveEntry(int firstIndex, int endIndex) {
    AtomicLongArray words = deadWords;
    for (int i = firstIndex; i < endIndex; i += Long.SIZE - i % Long.SIZE) {
      long liveBits = words == null ? 1 : ~words.get(i / Long.SIZE) >>> i;
      if (liveBits != 0) {
        return i + Long.numberOfTrailingZeros(liveBits) < endIndex;
      }
    }
    return false;
  }

  /** Returns the heap that {@link #loadFilter} has taken. */
  long getFilterBytes() {
    return filter.get() == null ? 0 : layout.filter().contentBytes();
  }

  /** Blocks. A run with a corrupt filter is read without one. */
  void loadFilter(BlockSource blocks) throws IOException {
    try {
      filter.set(new RunFilter(blocks.readContent(layout.filter())));
    } catch (CorruptBlockException e) {
      filter.set(new RunFilter(ByteBuffer.allocate(Long.BYTES).putLong(-1).array()));
    }
  }

  /** Returns true unless a loaded filter excludes {@code key}. */
  boolean passesFilter(Key key) {
    RunFilter loaded = filter.get();
    return loaded == null || loaded.mayContain(key);
  }

  /** Returns the key of an entry, even of a dead one. Blocks. */
  public Key findKey(int entryIndex, BlockSource blocks) throws IOException {
    RunDirectory loaded = loadDirectory(blocks);
    int blockIndex = loaded.findBlockOfEntry(entryIndex);
    return readKeyBlock(blockIndex, blocks)
        .getKey(entryIndex - loaded.getFirstEntryIndex(blockIndex));
  }

  /** Returns where the value of an entry is, even of a dead one. Blocks. */
  public ValueReference findValue(int entryIndex, BlockSource blocks) throws IOException {
    RunDirectory loaded = loadDirectory(blocks);
    int blockIndex = loaded.findBlockOfEntry(entryIndex);
    return readKeyBlock(blockIndex, blocks)
        .getValue(entryIndex - loaded.getFirstEntryIndex(blockIndex));
  }
}
