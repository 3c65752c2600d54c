package dev.weir.storage.index;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The cache entries that were written between two checkpoints. The event loop owns it until it is
 * frozen; then it is immutable, and the checkpoint thread reads it too.
 */
public final class Generation {
  /** A state row's prefix and framing, and its key's share of the filters and write-time rows. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** The entry differs from the database. */
  public static final int DIRTY = 1;

  /** The entry gained a version, which needs a write-time row. */
  public static final int NEW_VERSION = 2;

  /** Repair added the entry's key, so a replay needs no lookup for it. */
  public static final int NEW_REPAIRED_KEY = 4;

  /** The entry's key is new and has no index row, so the checkpoint may write it to a run. */
  public static final int RUN_CANDIDATE = 8;

  /** The entry's key has left a run. */
  public static final int FROM_RUN = 16;

  /**
   * A run has the entry's state. Once durable, it is current only while the run's entry is live.
   */
  static final int FLUSHED = 32;

  private static final int PREFETCH_COUNT = 32;

  private static final Comparator<Entry> KEY_ORDER = Comparator.comparing(Entry::key);

  /**
   * A dirty entry with its encoded state.
   *
   * @param bucketStartMs the time bucket of its only version, or {@link TimeTags#UNKNOWN_TIME}
   */
  public record Entry(Key key, byte[] state, int flags, long bucketStartMs, int reference) {}

  private final class DirtyList {
    final DirtyKeys keys =
        new DirtyKeys(reference -> getChunk(reference).readKey(Chunk.getOffset(reference)));
    long minTimestampMs = Long.MAX_VALUE;
    long maxTimestampMs = Long.MIN_VALUE;
    boolean hasKeyFromRun;
  }

  public final long number;
  public final RunCandidates runCandidates = new RunCandidates();
  final ImportedKeys importedKeys = new ImportedKeys();

  /** The candidates that have changed since this generation was frozen. Event loop only. */
  public final IntSet replacedReferences = new IntOpenHashSet();

  final List<Chunk> chunks = new ArrayList<>();
  long byteCount;

  /** What the dirty entries take in a checkpoint file. */
  long rowBytes;

  /** The part of {@link #byteCount} that entries with {@link #NEW_REPAIRED_KEY} take. */
  long repairedBytes;

  private final Int2ObjectMap<DirtyList> dirtyLists = new Int2ObjectOpenHashMap<>();

  /** Keeps the JIT compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  Generation(long number) {
    this.number = number;
  }

  /** Sets {@code flags}, which include {@link #DIRTY}, on an entry that now holds {@code state}. */
  void markDirty(int partitionIndex, Key key, KeyState state, Chunk chunk, int offset, int flags) {
    DirtyList list = dirtyLists.computeIfAbsent(partitionIndex, unused -> new DirtyList());
    int oldFlags = chunk.getFlags(offset);
    chunk.setFlags(offset, oldFlags | flags);
    list.hasKeyFromRun |= (flags & FROM_RUN) != 0;
    chunk.setTimeTag(offset, TimeTags.computeTag(state));
    if (oldFlags == 0) {
      rowBytes += chunk.getEntryBytes(offset) + key.getBytes().length + ROW_OVERHEAD_BYTES;
      repairedBytes += (flags & NEW_REPAIRED_KEY) == 0 ? 0 : chunk.getEntryBytes(offset);
      list.keys.addKey(key, Chunk.toReference(chunk.indexInGeneration, offset));
    }
    for (int i = 0; i < state.versions().size(); i++) {
      Version version = state.versions().get(i);
      list.minTimestampMs = Math.min(list.minTimestampMs, version.timestampMs());
      list.maxTimestampMs = Math.max(list.maxTimestampMs, version.timestampMs());
    }
  }

  boolean mayHaveTimestamps(int partitionIndex, long fromMs, long toMs) {
    DirtyList list = dirtyLists.get(partitionIndex);
    return list != null && list.minTimestampMs < toMs && list.maxTimestampMs >= fromMs;
  }

  boolean hasKeyFromRun(int partitionIndex) {
    DirtyList list = dirtyLists.get(partitionIndex);
    return list != null && list.hasKeyFromRun;
  }

  /** The event loop tests this flag only after the checkpoint, and changes no frozen flags. */
  void markFlushed(int reference, long runLocation) {
    Chunk chunk = getChunk(reference);
    chunk.setRunLocation(Chunk.getOffset(reference), runLocation);
    chunk.setFlags(
        Chunk.getOffset(reference), chunk.getFlags(Chunk.getOffset(reference)) | FLUSHED);
  }

  public KeyEntry readEntry(int reference) {
    Chunk chunk = getChunk(reference);
    int offset = Chunk.getOffset(reference);
    return new KeyEntry(chunk.readKey(offset), Rows.decodeState(chunk.readState(offset)));
  }

  private Chunk getChunk(int reference) {
    return chunks.get(Chunk.getChunkNumber(reference));
  }

  /** As {@link StateCache#copyDirtyStates}, for this generation. */
  @Nullable Key copyStates(
      int partitionIndex,
      KeyRange range,
      TimeTags tags,
      PageLimit limit,
      Map<Key, KeyState> states) {
    var page = new PageCollector(limit, states::put);
    DirtyList list = dirtyLists.get(partitionIndex);
    if (list != null) {
      list.keys.scanKeys(
          range,
          reference -> tags.contains(getChunk(reference).getTimeTag(Chunk.getOffset(reference))),
          item -> {
            Chunk chunk = getChunk(item.reference());
            int offset = Chunk.getOffset(item.reference());
            boolean isReplaced = chunk.getFlags(offset) == 0;
            return isReplaced || page.offerState(item.key(), chunk.readState(offset));
          });
    }
    return page.getLastKey();
  }

  /** Adds the item's entry to {@code entries}, unless a larger entry has replaced it. */
  private void readItem(long item, TimeTags tags, List<Entry> entries) {
    Chunk chunk = getChunk((int) item);
    int offset = Chunk.getOffset((int) item);
    if (chunk.getFlags(offset) != 0) {
      entries.add(
          new Entry(
              chunk.readKey(offset),
              chunk.readState(offset),
              chunk.getFlags(offset),
              tags.findBucketStartMs(chunk.getTimeTag(offset)),
              (int) item));
    }
  }

  /** Key order is random in memory; these independent loads overlap their cache misses. */
  private void prefetchItems(long[] items, int firstIndex) {
    int sum = 0;
    for (int i = firstIndex; i < Math.min(items.length, firstIndex + PREFETCH_COUNT); i++) {
      sum += getChunk((int) items[i]).touchEntry(Chunk.getOffset((int) items[i]));
    }
    prefetchSum = sum;
  }

  /** Receives entries; may do I/O. */
  public interface EntryVisitor<E extends Exception> {
    void visit(Entry entry) throws E;
  }

  /** Visits the partition's dirty entries whose flags {@code flagFilter} accepts, in key order. */
  public <E extends Exception> void visitSorted(
      int partitionIndex, IntPredicate flagFilter, EntryVisitor<E> visitor) throws E {
    DirtyList list = dirtyLists.get(partitionIndex);
    if (list == null) {
      return;
    }
    long[] items =
        list.keys.listItems(
            reference -> flagFilter.test(getChunk(reference).getFlags(Chunk.getOffset(reference))));
    TimeTags tags = TimeTags.ofRange(list.minTimestampMs, list.maxTimestampMs + 1);
    var ties = new ArrayList<Entry>();
    for (int i = 0; i < items.length; i++) {
      if (i % PREFETCH_COUNT == 0) {
        prefetchItems(items, i);
      }
      readItem(items[i], tags, ties);
      if (i + 1 == items.length
          || DirtyKeys.getHashPrefix(items[i + 1]) != DirtyKeys.getHashPrefix(items[i])) {
        ties.sort(KEY_ORDER);
        for (int j = 0; j < ties.size(); j++) {
          visitor.visit(ties.get(j));
        }
        ties.clear();
      }
    }
  }
}
