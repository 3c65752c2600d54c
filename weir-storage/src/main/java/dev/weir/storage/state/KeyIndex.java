package dev.weir.storage.state;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.MetadataLimit;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.CheckpointWriter.Checkpoint;
import dev.weir.storage.index.FlushedRuns;
import dev.weir.storage.index.Generation;
import dev.weir.storage.index.KeyFilters;
import dev.weir.storage.index.Manifest;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.index.StateCache;
import dev.weir.storage.io.IoExecutor;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.ValueLog;
import dev.weir.storage.run.RunLocations;
import dev.weir.storage.run.RunWriter;
import dev.weir.storage.run.StoredRun;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The current state of every key. All changes pass through {@link #replaceState}, which keeps the
 * cache, the partition summaries and the segment table consistent with each other. Event loop only.
 */
public final class KeyIndex {
  /** Splits a batch over the reader threads, since a cold lookup waits for the disk. */
  private static final int KEYS_PER_TASK = 64;

  private static final int MAX_VISITED_KEY_COUNT = 16 * KEYS_PER_TASK;

  private static final long SUMMARY_ROW_BYTES = HashTree.LEAF_COUNT * Long.BYTES + 2048;

  /** A tree under reconstruction. It covers the keys outside {@code remaining}. */
  public static final class TreeRebuild {
    public HashTree tree = new HashTree();
    public KeyRange remaining = KeyRange.ALL;
    public long lastStepNanos = System.nanoTime();

    /** How many keys of the database the last step covered. */
    public int lastStoredKeyCount = Integer.MAX_VALUE / 2;
  }

  /** Receives the current state of the key at {@code keyIndex}, and may replace it. */
  public interface StateVisitor {
    void visit(int keyIndex, KeyState state);
  }

  public final StateCache cache;
  public final KeyErrors errors;
  public final ChangeLog changeLog;
  public final ValueLog valueLog;
  public final WithheldMarkers withheldMarkers;
  public final Int2ObjectMap<PartitionSummary> summaries;
  public final Int2ObjectMap<TreeRebuild> rebuilds = new Int2ObjectOpenHashMap<>();
  private final StoreResources resources;
  private long keyCount;
  private long importCount;

  /** The highest collection time of a key whose run this process has collected. */
  private long lastCollectedRunMs = Long.MIN_VALUE;

  /** Keeps the JIT compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  public KeyIndex(StoreResources resources, Manifest manifest, int nextValueSegmentId)
      throws IOException {
    this.resources = resources;
    errors = resources.errors;
    withheldMarkers = new WithheldMarkers(manifest.withheldStates());
    cache =
        new StateCache(
            resources.settings.get(StorageSettings.STATE_CACHE_MIB) << 20,
            manifest.generation(),
            resources.stateEncoder,
            resources.runs::isLiveLocation);
    valueLog =
        new ValueLog(
            resources.format,
            resources.pages,
            resources.segments,
            resources.valueWriter,
            nextValueSegmentId);
    summaries = new Int2ObjectOpenHashMap<>(Manifest.loadSummaries(resources.database));
    resources.storedStates.loadRuns(0, Character.MAX_VALUE).forEach(resources.runs::addDurableRun);
    for (int partitionIndex : summaries.keySet()) {
      long storedKeyCount = summaries.get(partitionIndex).getKeyCount();
      keyCount += storedKeyCount;
      if (storedKeyCount > 0) {
        resources.filters.addStoredPartition(partitionIndex, storedKeyCount);
      }
    }
    changeLog =
        resources.changeStore.recoverLog(manifest.replayStart().sequence(), findMaxStoredStampMs());
    resources.checkpointThread.execute(
        () -> {
          try {
            resources.filters.loadFilters();
          } catch (IOException e) {
            resources.mailbox.post(() -> resources.translateFailure(e));
          }
        });
  }

  private long findMaxStoredStampMs() {
    return summaries.values().stream()
        .mapToLong(summary -> Math.max(summary.getTree().getEndTimeMs(), summary.getWatermarkMs()))
        .max()
        .orElse(ChangeLog.NO_STAMP);
  }

  public static List<PartitionKey> toPartitionKeys(int partitionIndex, List<Key> keys) {
    return keys.stream().map(key -> new PartitionKey(partitionIndex, key)).toList();
  }

  public static List<PartitionKey> listPartitionKeys(int partitionIndex, List<KeyEntry> entries) {
    var keys = new ArrayList<PartitionKey>(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      keys.add(new PartitionKey(partitionIndex, entries.get(i).key()));
    }
    return keys;
  }

  public PartitionSummary getOrCreateSummary(int partitionIndex) {
    return summaries.computeIfAbsent(partitionIndex, unused -> new PartitionSummary());
  }

  public int[] listPartitionIndexes() {
    return summaries.keySet().intStream().sorted().toArray();
  }

  public long getWatermarkMs(int partitionIndex) {
    PartitionSummary summary = summaries.get(partitionIndex);
    return summary == null ? 0 : summary.getWatermarkMs();
  }

  public long getKeyCount() {
    return keyCount;
  }

  /** Counts the keys outside runs. */
  public long getRowCount() {
    return keyCount - resources.runs.getLiveCount();
  }

  /** Accounts for keys of runs that no longer exist, and restarts a rebuild of their tree. */
  public void subtractKeys(int partitionIndex, long removedCount) {
    getOrCreateSummary(partitionIndex).subtractKeys(removedCount);
    keyCount -= removedCount;
    restartRebuild(partitionIndex);
  }

  /**
   * Adds a run whose segments are in the table. The keys of its {@code liveEntries} must be absent.
   */
  void addImportedRun(StoredRun stored, List<KeyEntry> liveEntries, List<HashTree.KeyTerms> terms) {
    int partitionIndex = stored.scope.partitionIndex();
    PartitionSummary summary = getOrCreateSummary(partitionIndex);
    summary.addRunKeys(terms);
    for (KeyEntry entry : liveEntries) {
      cache.getImportedKeys().addKey(partitionIndex, entry.key());
    }
    keyCount += liveEntries.size();
    importCount++;
    resources.runs.replaceRuns(List.of(), stored);
    restartRebuild(partitionIndex);
  }

  public void retireCollectedRun(StoredRun stored) {
    lastCollectedRunMs = Math.max(lastCollectedRunMs, stored.scope.lastCollectionMs());
    resources.runs.retireRun(stored);
  }

  private void restartRebuild(int partitionIndex) {
    TreeRebuild rebuild = rebuilds.get(partitionIndex);
    if (rebuild != null) {
      rebuild.tree = new HashTree();
      rebuild.remaining = KeyRange.ofHashes(0, -1); // A new object, which voids a running step.
    }
  }

  /** Makes the stored states those of {@code checkpoint}, which is durable. */
  public void finishCheckpoint(Checkpoint checkpoint) {
    Generation generation = checkpoint.generation();
    FlushedRuns flushed = checkpoint.flushed();
    var deaths = new ArrayList<Runnable>();
    for (FlushedRuns.FlushedRun run :
        generation.replacedReferences.isEmpty()
            ? List.<FlushedRuns.FlushedRun>of()
            : flushed.runs) {
      for (int i = 0; i < run.references().size(); i++) {
        if (generation.replacedReferences.contains(run.references().getInt(i))) {
          KeyEntry entry = generation.readEntry(run.references().getInt(i));
          int frameBytes =
              RecordFormat.getValueFrameBytes(entry.key(), entry.state().versions().get(0));
          flushed.removeKey(run.stored().scope.partitionIndex(), entry.state(), frameBytes);
          int entryIndex = i;
          deaths.add(() -> resources.runs.markDead(run.stored(), entryIndex));
        }
      }
    }
    flushed.applyToStore(resources.segments, resources.runs, summaries);
    deaths.forEach(Runnable::run);
    cache.markFrozenDurable();
  }

  /** Returns the disk space that makes the present state durable, or somewhat more. */
  public long estimateCheckpointBytes() {
    return cache.getDirtyRowBytes()
        + resources.runs.getChangedBytes()
        + estimateSummaryBytes()
        + KeyFilters.estimateImageBytes(keyCount);
  }

  /** Returns the size of the rows that every checkpoint may repeat. */
  public long estimateSummaryBytes() {
    return (summaries.size() + 1) * SUMMARY_ROW_BYTES;
  }

  public @Nullable KeyState getCachedState(PartitionKey key) {
    return cache.getState(key.partitionIndex(), key.key());
  }

  /** Loads the memory that writes of {@code keys} will touch, so that the cache misses overlap. */
  public void prefetchWrites(List<PartitionKey> keys) {
    long sum = 0;
    for (int mask = cache.prefetchEntries(keys, 0); mask != 0; mask &= mask - 1) {
      sum += isAbsentFromDatabase(keys.get(Integer.numberOfTrailingZeros(mask))) ? 1 : 0;
    }
    for (int i = 0; i < keys.size(); i++) {
      PartitionSummary summary = summaries.get(keys.get(i).partitionIndex());
      sum += summary == null ? 0 : summary.getTree().touchTerms(keys.get(i).key());
    }
    prefetchSum = sum;
  }

  /** Returns the indexes of the keys that are neither cached nor in their filter. */
  public BitSet findAbsentKeys(List<PartitionKey> keys) {
    var absentIndexes = new BitSet(keys.size());
    for (int first = 0; first < keys.size(); first += StateCache.PREFETCH_COUNT) {
      for (int mask = cache.prefetchEntries(keys, first); mask != 0; mask &= mask - 1) {
        int keyIndex = first + Integer.numberOfTrailingZeros(mask);
        absentIndexes.set(keyIndex, isAbsentFromDatabase(keys.get(keyIndex)));
      }
    }
    return absentIndexes;
  }

  /** Returns the key's state if that takes no lookup, or else null. */
  public @Nullable KeyState getKnownState(PartitionKey key) {
    KeyState cached = getCachedState(key);
    return cached == null && isAbsentFromDatabase(key) ? KeyState.EMPTY : cached;
  }

  /** A false result proves nothing. */
  public boolean isAbsentFromDatabase(PartitionKey key) {
    return !resources.filters.mayContain(key) && !cache.mayBeImported(key);
  }

  /** Returns the cached state, or else {@code storedState}, which must be current for that case. */
  public KeyState getCurrentState(PartitionKey key, KeyState storedState) {
    return Objects.requireNonNullElse(getCachedState(key), storedState);
  }

  /**
   * Caches a state that was just loaded, unless the key is cached or in a run, or the cache is
   * full.
   */
  public void cacheLoadedState(PartitionKey key, KeyState state) {
    if (!cache.isFull() && getCachedState(key) == null && !resources.runs.isLiveEntry(state)) {
      cache.putState(key.partitionIndex(), key.key(), state, 0);
    }
  }

  /**
   * Returns the states of {@code keys} up to the {@link MetadataLimit}, current in the task that
   * completes the future.
   */
  public CompletableFuture<List<KeyState>> loadStates(List<PartitionKey> keys, IoExecutor readers) {
    return loadStates(keys, readers, this::getKnownState);
  }

  /**
   * As {@link #loadStates}, as background work and without usable locations. Repair mostly compares
   * recent keys, so it takes those that expire after {@code minExpiryMs} from the cache even if
   * they have moved to runs.
   */
  public CompletableFuture<List<KeyState>> loadMetadata(List<PartitionKey> keys, long minExpiryMs) {
    return loadStates(keys, resources.pageThreads, key -> getKnownMetadata(key, minExpiryMs));
  }

  private @Nullable KeyState getKnownMetadata(PartitionKey key, long minExpiryMs) {
    KeyState known = getKnownState(key);
    KeyState flushed = known == null ? cache.getLastState(key.partitionIndex(), key.key()) : null;
    return flushed != null
            && flushed.versions().get(0).expiresAtMs() > minExpiryMs
            && flushed.getCollectionTimeMs() > lastCollectedRunMs
        ? flushed.toMetadata()
        : known;
  }

  private CompletableFuture<List<KeyState>> loadStates(
      List<PartitionKey> keys,
      IoExecutor readers,
      Function<PartitionKey, @Nullable KeyState> knownStates) {
    var states = new ArrayList<KeyState>(keys.size());
    var missingKeys = new ArrayList<PartitionKey>();
    var missingIndexes = new IntArrayList();
    var limit = new MetadataLimit();
    for (int i = 0; i < keys.size() && !limit.isReached(); i++) {
      if (i % StateCache.PREFETCH_COUNT == 0) {
        cache.prefetchEntries(keys, i);
      }
      PartitionKey key = keys.get(i);
      KeyState state = knownStates.apply(key);
      if (state == null) {
        missingKeys.add(key);
        missingIndexes.add(states.size());
      }
      states.add(Objects.requireNonNullElse(state, KeyState.EMPTY));
      limit.addState(states.get(i));
    }
    if (missingKeys.isEmpty()) {
      return CompletableFuture.completedFuture(states);
    }
    long generation = cache.getDurableGeneration();
    long earlierImportCount = importCount;
    var lookups = new ArrayList<CompletableFuture<Void>>();
    int[] loadedCount = {states.size()};
    for (int first = 0; first < missingKeys.size(); first += KEYS_PER_TASK) {
      int end = Math.min(missingKeys.size(), first + KEYS_PER_TASK);
      List<PartitionKey> part = missingKeys.subList(first, end);
      IntList indexes = missingIndexes.subList(first, end);
      lookups.add(
          readers
              .call(() -> resources.storedStates.readStates(part))
              .thenAccept(
                  stored -> {
                    for (int i = 0; i < stored.size(); i++) {
                      states.set(indexes.getInt(i), stored.get(i));
                    }
                    if (stored.size() < part.size()) {
                      loadedCount[0] = Math.min(loadedCount[0], indexes.getInt(stored.size()));
                    }
                  }));
    }
    return Futures.awaitAll(lookups)
        .thenCompose(
            unused -> {
              if (!cache.isReadCurrent(generation)) {
                return loadStates(keys, readers);
              }

              states.subList(loadedCount[0], states.size()).clear();
              for (int i = 0; i < states.size(); i++) {
                if (i % StateCache.PREFETCH_COUNT == 0) {
                  cache.prefetchEntries(keys, i);
                }
                states.set(i, getCurrentState(keys.get(i), states.get(i)));
                boolean mayMissImport =
                    importCount != earlierImportCount
                        && states.get(i).isEmpty()
                        && cache.mayBeImported(keys.get(i));
                if (mayMissImport || resources.runs.isStale(states.get(i))) {
                  return loadStates(keys, readers);
                }
              }
              return CompletableFuture.completedFuture(MetadataLimit.selectPrefix(states));
            });
  }

  /** Visits the current states of {@code keys}, in order, as background work. */
  public CompletableFuture<Void> visitStates(List<PartitionKey> keys, StateVisitor visitor) {
    return visitStates(keys, 0, MAX_VISITED_KEY_COUNT, visitor);
  }

  private CompletableFuture<Void> visitStates(
      List<PartitionKey> keys, int first, int maxCount, StateVisitor visitor) {
    return loadStates(
            keys.subList(first, Math.min(keys.size(), first + maxCount)),
            resources.backgroundReaders)
        .thenCompose(
            states -> {
              for (int i = 0; i < states.size(); i++) {
                // The visitor may have changed an earlier occurrence of this key.
                visitor.visit(first + i, getCurrentState(keys.get(first + i), states.get(i)));
              }
              int count = states.size();
              return first + count == keys.size()
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.completedFuture(first + count)
                      .thenComposeAsync(
                          next ->
                              visitStates(
                                  keys, next, Math.min(MAX_VISITED_KEY_COUNT, 2 * count), visitor),
                          resources.loop::executeBackground);
            });
  }

  /**
   * Changes a key from {@code oldState}, which must be current, to {@code newState}. A new version
   * has a location; if it is staged in the log, its value is loaded and moves to a value segment.
   * No other value is loaded.
   */
  public void replaceState(PartitionKey owner, KeyState oldState, KeyState newState) {
    replaceState(owner, oldState, newState, Generation.DIRTY);
  }

  /** As {@link #replaceState}, for the result of a logged delta, which the change log lists. */
  public void applyChange(PartitionKey owner, KeyState oldState, KeyState newState) {
    replaceState(owner, oldState, newState);
    changeLog.addChange(owner.partitionIndex(), owner.key(), newState);
  }

  /** As {@link #applyChange}, for a key that repair has logged as new. */
  public void addRepairedKey(PartitionKey owner, KeyState state) {
    replaceState(owner, KeyState.EMPTY, state, Generation.DIRTY | Generation.NEW_REPAIRED_KEY);
    changeLog.addChange(owner.partitionIndex(), owner.key(), state);
  }

  private void replaceState(PartitionKey owner, KeyState oldState, KeyState nextState, int flags) {
    KeyState newState = withheldMarkers.releaseMarkers(owner, nextState);
    int partitionIndex = owner.partitionIndex();
    Key key = owner.key();
    KeyState stored = newState;
    for (int i = 0; i < newState.versions().size(); i++) {
      Version version = newState.versions().get(i);
      if (isStaged(version)) {
        stored = newState.mapVersions(each -> isStaged(each) ? moveValue(owner, each) : each);
        break;
      }
    }
    for (int i = 0; i < stored.versions().size(); i++) {
      Version version = stored.versions().get(i);
      Version previous =
          version.location() == 0 ? version : findVersionAt(oldState, version.location());
      if (previous == null) {
        resources.segments.addValue(version, RecordFormat.getValueFrameBytes(key, version));
      } else if (!previous.equals(version)) {
        // The value may have inherited the lifetime of a superseded attempt.
        resources.segments.extendExpiry(getSegmentId(version), version);
      }
    }
    for (int i = 0; i < oldState.versions().size(); i++) {
      Version version = oldState.versions().get(i);
      boolean isRetained = findVersionAt(stored, version.location()) != null;
      if (RunLocations.isInRun(version)) {
        if (resources.runs.releaseEntry(version.location(), isRetained)) {
          getOrCreateSummary(partitionIndex).addDueKey(oldState);
          flags |= Generation.FROM_RUN | Generation.NEW_VERSION;
        }
      } else if (version.location() != 0 && !isRetained) {
        resources.segments.removeValue(
            version.location(), RecordFormat.getValueFrameBytes(key, version));
      }
    }
    PartitionSummary summary = getOrCreateSummary(partitionIndex);
    keyCount -= summary.getKeyCount();
    if (summary.updateKey(key, oldState, stored)) {
      flags |= Generation.NEW_VERSION;
    }
    keyCount += summary.getKeyCount();
    TreeRebuild rebuild = rebuilds.get(partitionIndex);
    if (rebuild != null && !rebuild.remaining.contains(key)) {
      rebuild.tree.updateKey(key, oldState, stored);
    }
    if (oldState.isEmpty() && RunWriter.isEligible(key, stored)) {
      Version version = stored.versions().get(0);
      cache
          .getRunCandidates()
          .addKey(
              partitionIndex,
              version,
              RecordFormat.getValueFrameBytes(key, version),
              resources.pages.getPageBytes());
      flags |= Generation.RUN_CANDIDATE;
    }
    cache.putState(partitionIndex, key, stored, flags);
  }

  /** Forgets versions, of which a peer may still hold a predecessor. */
  public void dropVersions(PartitionKey key, KeyState current, KeyState remaining) {
    replaceState(key, current, remaining);
    getOrCreateSummary(key.partitionIndex()).recordDroppedVersions();
  }

  public void pruneState(PartitionKey key, KeyState current, KeyState pruned) {
    if (!pruned.equals(current)) {
      replaceState(key, current, pruned);
    }
  }

  private int getSegmentId(Version version) {
    long location = version.location();
    return RunLocations.isInRun(version)
        ? Objects.requireNonNull(resources.runs.findRun(RunLocations.getRunId(location)))
            .getLayout()
            .valueShares()
            .get(RunLocations.getShareIndex(location))
            .segmentId()
        : Addresses.getSegmentId(location);
  }

  private static boolean isStaged(Version version) {
    return version.value() != null;
  }

  /** Copies the loaded value of {@code version} to a value segment. */
  public Version moveValue(PartitionKey owner, Version version) {
    byte[] value = Objects.requireNonNull(version.value(), "value is not loaded");
    return resources.records.appendValue(
        valueLog, owner.partitionIndex(), owner.key(), version, value);
  }

  /** Takes {@code loaded}, a version of the current {@code state}, out of its segment. */
  public void relocateValue(
      PartitionKey owner, KeyState state, Version loaded, ExpiryTime expiryTime) {
    Version moved =
        isFreedOrExpired(loaded, expiryTime) ? loaded.toExpired() : moveValue(owner, loaded);
    replaceState(
        owner,
        state,
        state.mapVersions(each -> each.location() == loaded.location() ? moved : each));
  }

  public long getStoredUptimeMs(Version version) {
    return resources.segments.getStoredUptimeMs(resources.runs.getSegmentId(version));
  }

  public boolean isFreedOrExpired(Version version, ExpiryTime expiryTime) {
    return isFreed(version) || expiryTime.hasExpired(version, this::getStoredUptimeMs);
  }

  public static @Nullable Version findVersionAt(KeyState state, long location) {
    for (int i = 0; i < state.versions().size(); i++) {
      Version version = state.versions().get(i);
      if (version.location() == location) {
        return version;
      }
    }
    return null;
  }

  /** Returns {@code state} with kind EXPIRED for each value whose segment has been freed. */
  public KeyState markFreedValues(KeyState state) {
    return hasFreedValue(state)
        ? state.mapVersions(each -> isFreed(each) ? each.toExpired() : each)
        : state;
  }

  public boolean hasFreedValue(KeyState state) {
    for (Version version : state.versions()) {
      if (isFreed(version)) {
        return true;
      }
    }
    return false;
  }

  private boolean isFreed(Version version) {
    if (version.expiresAtMs() == Version.NEVER_EXPIRES) {
      return false;
    }
    int segmentId = resources.runs.getSegmentId(version);
    return segmentId != 0 && !resources.segments.hasSegment(segmentId);
  }
}
