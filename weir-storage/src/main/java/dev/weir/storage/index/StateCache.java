package dev.weir.storage.index;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.storage.run.RunLocations;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The off-heap write-back cache of key states. An update overwrites the key's entry in the active
 * generation, or appends one there. A checkpoint freezes that generation; once it is durable, its
 * chunks are clean and are evicted in FIFO order. A removed key is cached as the empty state.
 *
 * <p>Invariant: a key without an entry has its current state in {@link StoredStates}. Event loop
 * only.
 */
public final class StateCache {
  public static final int PREFETCH_COUNT = 16;

  private final long capacityBytes;
  private final StateEncoder encoder;
  private final LongPredicate isLiveRunLocation;
  private final SlotTable table = new SlotTable();
  private final List<@Nullable Chunk> chunksById = new ArrayList<>();
  private final IntArrayList freeIds = new IntArrayList();
  private final ArrayDeque<Chunk> freeChunks = new ArrayDeque<>();
  private final Set<Chunk> cleanChunks = new LinkedHashSet<>();
  private final ByteBuf encodedState = Wire.createBuffer(256);
  private final int[] prefetched = new int[PREFETCH_COUNT];
  private Generation active;
  private @Nullable Generation frozen;
  private long durableGeneration;
  private long evictedGeneration;
  private long allocatedBytes;

  /** Keeps the JIT compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  public StateCache(
      long capacityBytes,
      long durableGeneration,
      StateEncoder encoder,
      LongPredicate isLiveRunLocation) {
    this.isLiveRunLocation = isLiveRunLocation;
    this.encoder = encoder;
    this.capacityBytes = capacityBytes;
    this.durableGeneration = durableGeneration;
    this.active = new Generation(durableGeneration + 1);
    chunksById.add(null); // Reference 0 means none.
  }

  private static int computeSlotHash(Key key) {
    return (int) key.getHash();
  }

  private Chunk getChunk(int reference) {
    return Objects.requireNonNull(chunksById.get(Chunk.getChunkNumber(reference)));
  }

  private int findReference(int partitionIndex, Key key) {
    return table.findReference(
        computeSlotHash(key),
        reference -> getChunk(reference).hasKey(Chunk.getOffset(reference), partitionIndex, key));
  }

  /**
   * Loads the memory that lookups of {@link #PREFETCH_COUNT} keys from {@code firstIndex} will
   * read. The loads of one pass are independent, so their cache misses overlap.
   *
   * @return a mask whose bit i is set if the key at {@code firstIndex + i} is not cached
   */
  public int prefetchEntries(List<PartitionKey> keys, int firstIndex) {
    int count = Math.min(PREFETCH_COUNT, keys.size() - firstIndex);
    int sum = 0;
    for (int i = 0; i < count; i++) {
      prefetched[i] = computeSlotHash(keys.get(firstIndex + i).key());
      sum += table.peekReference(prefetched[i]);
    }
    for (int i = 0; i < count; i++) {
      prefetched[i] = table.findReference(prefetched[i], reference -> true);
    }
    int uncachedMask = 0;
    for (int i = 0; i < count; i++) {
      if (prefetched[i] == SlotTable.NO_REFERENCE) {
        uncachedMask |= 1 << i;
      } else {
        sum += getChunk(prefetched[i]).touchEntry(Chunk.getOffset(prefetched[i]));
      }
    }
    prefetchSum = sum;
    return uncachedMask;
  }

  /** Returns the key's current state, or null if it is not cached. */
  public @Nullable KeyState getState(int partitionIndex, Key key) {
    int reference = findReference(partitionIndex, key);
    if (reference == SlotTable.NO_REFERENCE) {
      return null;
    }

    long runLocation = getRunLocation(reference);
    if (runLocation == 0) {
      return decodeState(reference);
    }
    return isLiveRunLocation.test(runLocation)
        ? decodeState(reference).mapVersions(version -> version.withLocation(runLocation))
        : null;
  }

  /**
   * As {@link #getState}, but a state that a checkpoint has written to a run has its former
   * location, and that run may have been merged, or have lost or collected it.
   */
  public @Nullable KeyState getLastState(int partitionIndex, Key key) {
    int reference = findReference(partitionIndex, key);
    return reference == SlotTable.NO_REFERENCE ? null : decodeState(reference);
  }

  /** Returns the frame from which a flush copied the value at {@code runLocation}, or else 0. */
  public long findFlushedAddress(PartitionKey key, long runLocation) {
    int reference = findReference(key.partitionIndex(), key.key());
    return reference != SlotTable.NO_REFERENCE && getRunLocation(reference) == runLocation
        ? decodeState(reference).versions().get(0).location()
        : 0;
  }

  /** Makes a flushed key need a lookup in its run again. */
  public void forgetRunLocation(PartitionKey key) {
    int reference = findReference(key.partitionIndex(), key.key());
    if (reference != SlotTable.NO_REFERENCE && getRunLocation(reference) != 0) {
      getChunk(reference).setRunLocation(Chunk.getOffset(reference), RunLocations.NO_ENTRY);
    }
  }

  /** Returns 0 unless a durable checkpoint has written the entry to a run. */
  private long getRunLocation(int reference) {
    Chunk chunk = getChunk(reference);
    int offset = Chunk.getOffset(reference);
    return chunk.generationNumber <= durableGeneration
            && (chunk.getFlags(offset) & Generation.FLUSHED) != 0
        ? chunk.getRunLocation(offset)
        : 0;
  }

  private KeyState decodeState(int reference) {
    getChunk(reference).copyState(Chunk.getOffset(reference), encodedState.clear());
    return KeyStateCodec.WITH_LOCATIONS.decode(encodedState);
  }

  /**
   * Stores {@code state}.
   *
   * @param flags those of {@link Generation}, or 0 for a state that the database holds
   */
  public void putState(int partitionIndex, Key key, KeyState state, int flags) {
    ByteBuf encoded = encoder.encodeState(state);
    int stateBytes = encoded.writerIndex();
    int reference = findReference(partitionIndex, key);
    Chunk chunk = reference == SlotTable.NO_REFERENCE ? null : getChunk(reference);
    int offset = Chunk.getOffset(reference);
    boolean isActive = chunk != null && chunk.generationNumber == active.number;
    int oldFlags =
        chunk == null || chunk.generationNumber <= durableGeneration ? 0 : chunk.getFlags(offset);
    if (isActive && oldFlags != 0) {
      flags &= ~Generation.RUN_CANDIDATE; // The entry may have to replace an index row.
    } else if ((oldFlags & Generation.RUN_CANDIDATE) != 0) {
      int chunkIndex = Objects.requireNonNull(chunk).indexInGeneration;
      Objects.requireNonNull(frozen).replacedReferences.add(Chunk.toReference(chunkIndex, offset));
      flags |= Generation.NEW_VERSION; // A flushed version gets no write-time row.
    }
    boolean isRunCandidate = ((flags | oldFlags) & Generation.RUN_CANDIDATE) != 0;
    int requiredBytes = stateBytes + (isRunCandidate ? Chunk.RUN_LOCATION_BYTES : 0);
    if (chunk == null || !isActive || !chunk.canHoldState(offset, requiredBytes)) {
      if (chunk != null) {
        if (isActive) {
          flags |= oldFlags;
          chunk.setFlags(offset, 0);
        }
        table.removeReference(computeSlotHash(key), reference);
        if (--chunk.liveCount == 0 && cleanChunks.remove(chunk)) {
          freeChunk(chunk);
        }
      }
      int entryBytes = Chunk.computeEntryBytes(key, requiredBytes);
      chunk = getActiveChunk(entryBytes);
      offset = chunk.addEntry(entryBytes, computeSlotHash(key), partitionIndex, key);
      table.addReference(computeSlotHash(key), Chunk.toReference(chunk.id, offset));
    }
    chunk.writeState(offset, encoded.array(), stateBytes);
    if (flags != 0) {
      active.markDirty(partitionIndex, key, state, chunk, offset, flags);
    }
  }

  private Chunk getActiveChunk(int entryBytes) {
    if (!active.chunks.isEmpty()) {
      Chunk last = active.chunks.get(active.chunks.size() - 1);
      if (last.usedBytes + entryBytes <= Chunk.CHUNK_BYTES) {
        return last;
      }
    }
    while (allocatedBytes >= capacityBytes) {
      if (freeChunks.isEmpty() && !cleanChunks.isEmpty()) {
        evictOldestChunk();
      } else if (!freeChunks.isEmpty() && entryBytes > Chunk.CHUNK_BYTES) {
        releaseChunk(freeChunks.remove());
      } else {
        break;
      }
    }
    Chunk chunk = entryBytes <= Chunk.CHUNK_BYTES ? freeChunks.poll() : null;
    if (chunk == null) {
      if (freeIds.isEmpty()) {
        freeIds.add(chunksById.size());
        chunksById.add(null);
      }
      chunk = new Chunk(freeIds.popInt(), Math.max(entryBytes, Chunk.CHUNK_BYTES));
      chunksById.set(chunk.id, chunk);
      allocatedBytes += chunk.getCapacity();
    }
    chunk.generationNumber = active.number;
    chunk.indexInGeneration = active.chunks.size();
    active.chunks.add(chunk);
    active.byteCount += chunk.getCapacity();
    return chunk;
  }

  private void evictOldestChunk() {
    Chunk chunk = cleanChunks.iterator().next();
    cleanChunks.remove(chunk);
    evictedGeneration = Math.max(evictedGeneration, chunk.generationNumber);
    for (int offset = 0; offset < chunk.usedBytes; offset += chunk.getEntryBytes(offset)) {
      table.removeReference(chunk.getSlotHash(offset), Chunk.toReference(chunk.id, offset));
    }
    freeChunk(chunk);
  }

  private void freeChunk(Chunk chunk) {
    if (chunk.getCapacity() == Chunk.CHUNK_BYTES) {
      chunk.usedBytes = 0;
      chunk.liveCount = 0;
      freeChunks.add(chunk);
    } else {
      releaseChunk(chunk);
    }
  }

  private void releaseChunk(Chunk chunk) {
    chunksById.set(chunk.id, null);
    freeIds.add(chunk.id);
    allocatedBytes -= chunk.getCapacity();
  }

  /** Starts a new generation and returns the one to write. */
  public Generation freezeGeneration() {
    if (frozen != null) {
      throw new IllegalStateException("generation " + frozen.number + " is not durable yet");
    }
    frozen = active;
    active = new Generation(frozen.number + 1);
    return frozen;
  }

  /** Records that the database holds the frozen generation. */
  public void markFrozenDurable() {
    Generation generation = Objects.requireNonNull(frozen);
    frozen = null;
    durableGeneration = generation.number;
    if (generation.runCandidates.getByteCount() > 0 || generation.importedKeys.getKeyCount() > 0) {
      evictedGeneration = generation.number;
    }
    for (Chunk chunk : generation.chunks) {
      if (chunk.liveCount == 0) {
        freeChunk(chunk);
      } else {
        cleanChunks.add(chunk);
      }
    }
  }

  public long getDurableGeneration() {
    return durableGeneration;
  }

  /**
   * Returns whether a database read that started when {@code generation} was the durable one is
   * still current for every key that is not cached now.
   */
  public boolean isReadCurrent(long generation) {
    return evictedGeneration <= generation;
  }

  /** Returns about the size of the rows that checkpoints have yet to make durable. */
  public long getDirtyRowBytes() {
    return active.rowBytes + (frozen == null ? 0 : frozen.rowBytes);
  }

  public RunCandidates getRunCandidates() {
    return active.runCandidates;
  }

  public ImportedKeys getImportedKeys() {
    return active.importedKeys;
  }

  /** Returns false unless {@code key} may have been imported since the durable checkpoint. */
  public boolean mayBeImported(PartitionKey key) {
    return active.importedKeys.mayContain(key)
        || (frozen != null && frozen.importedKeys.mayContain(key));
  }

  public boolean hasDirtyKeyFromRun(int partitionIndex) {
    return getDirtyGenerations().stream()
        .anyMatch(generation -> generation.hasKeyFromRun(partitionIndex));
  }

  public long getActiveBytes() {
    return active.byteCount;
  }

  /** Returns the part of {@link #getActiveBytes} that is new keys from repair. */
  public long getRepairedBytes() {
    return active.repairedBytes;
  }

  /** Returns whether entries that cannot be evicted fill the capacity. */
  public boolean isFull() {
    return active.byteCount + (frozen == null ? 0 : frozen.byteCount) > capacityBytes;
  }

  private List<Generation> getDirtyGenerations() {
    return frozen == null ? List.of(active) : List.of(frozen, active);
  }

  /** Returns false if no dirty entry has a version stamped in {@code [fromMs, toMs)}. */
  public boolean mayHaveDirtyTimestamps(int partitionIndex, long fromMs, long toMs) {
    return getDirtyGenerations().stream()
        .anyMatch(generation -> generation.mayHaveTimestamps(partitionIndex, fromMs, toMs));
  }

  public @Nullable Key copyDirtyStates(
      int partitionIndex, KeyRange range, PageLimit limit, Map<Key, KeyState> states) {
    return copyDirtyStates(partitionIndex, range, TimeTags.ALL, limit, states);
  }

  /**
   * Puts into {@code states} the first dirty states of {@code range}, up to {@code limit} from each
   * generation. Those after the returned key may be outdated, and so may those whose current state
   * is outside {@code tags}.
   *
   * @return the key through which they are complete, or null for the whole range
   */
  public @Nullable Key copyDirtyStates(
      int partitionIndex,
      KeyRange range,
      TimeTags tags,
      PageLimit limit,
      Map<Key, KeyState> states) {
    Key lastKey = null;
    for (Generation generation : getDirtyGenerations()) {
      Key cutKey = generation.copyStates(partitionIndex, range.endAt(lastKey), tags, limit, states);
      lastKey = cutKey == null ? lastKey : cutKey;
    }
    return lastKey;
  }
}
