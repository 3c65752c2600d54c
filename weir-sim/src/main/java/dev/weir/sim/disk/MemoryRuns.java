package dev.weir.sim.disk;

import dev.weir.core.codec.Codec;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunStore;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a {@link MemoryStore}. A listing first puts the keys with one value and a TTL into
 * runs, and a read may retire one as a merge does. They are not durable, so a later process uses
 * the same ids for other keys.
 */
final class MemoryRuns implements RunStore {
  private static final int MAX_RUN_ENTRY_COUNT = 300;
  private static final int MAX_PAGE_ENTRY_COUNT = 128;
  private static final int MAX_VALUE_BYTES = 32 << 10;
  private static final Codec<List<KeyState>> VALUES_CODEC = Codec.listOf(KeyStateCodec.WITH_VALUES);

  private record MemoryRun(int partitionIndex, NavigableMap<Key, KeyState> states) {}

  private final MemoryStore store;
  private final RandomGenerator random;
  private final NavigableMap<Long, MemoryRun> runsById = new TreeMap<>();
  private long lastRunId;

  MemoryRuns(MemoryStore store, RandomGenerator random) {
    this.store = store;
    this.random = random;
  }

  @SuppressWarnings("ReferenceEquality") // Each change of a key stores another object.
  boolean hasLiveEntry(Set<Long> runIds, Key key, KeyState current) {
    return !runIds.isEmpty()
        && runIds.stream()
            .map(runsById::get)
            .anyMatch(run -> run != null && run.states().get(key) == current);
  }

  @Override
  public List<RunSummary> listRuns(int partitionIndex) {
    flushRuns(partitionIndex);
    var summaries = new ArrayList<RunSummary>();
    runsById.forEach(
        (id, run) -> {
          if (run.partitionIndex() == partitionIndex) {
            LongSummaryStatistics stamps =
                run.states().values().stream()
                    .mapToLong(state -> state.versions().get(0).timestampMs())
                    .summaryStatistics();
            summaries.add(
                new RunSummary(
                    id,
                    stamps.getMin(),
                    stamps.getMax(),
                    run.states().size(),
                    run.states().values().stream().mapToLong(KeyState::getCostBytes).sum()));
          }
        });
    return summaries;
  }

  private void flushRuns(int partitionIndex) {
    List<Map.Entry<Key, KeyState>> entries =
        store.getStates(partitionIndex).entrySet().stream()
            .filter(entry -> isEligible(entry.getValue()))
            .filter(entry -> !hasLiveEntry(runsById.keySet(), entry.getKey(), entry.getValue()))
            .toList();
    for (List<Map.Entry<Key, KeyState>> part : Futures.splitList(entries, MAX_RUN_ENTRY_COUNT)) {
      var run = new MemoryRun(partitionIndex, new TreeMap<>());
      part.forEach(entry -> run.states().put(entry.getKey(), entry.getValue()));
      runsById.put(++lastRunId, run);
    }
  }

  private static boolean isEligible(KeyState state) {
    return state.isCollectedWhole()
        && state.versions().get(0).kind() == Version.Kind.VALUE
        && state.getValueBytes() <= MAX_VALUE_BYTES;
  }

  @Override
  public CompletableFuture<RunPage> readPage(
      int partitionIndex, long runId, byte @Nullable [] cursor, long maxBytes) {
    if (random.nextInt(16) == 0) {
      runsById.remove(random.nextLong(lastRunId + 1));
    }
    MemoryRun run = runsById.get(runId);
    if (run == null || run.partitionIndex() != partitionIndex) {
      return CompletableFuture.failedFuture(new StoreException("no runId=" + runId));
    }
    var keys = new ArrayList<Key>();
    long pageBytes = 0;
    for (Key key :
        (cursor == null ? run.states() : run.states().tailMap(new Key(cursor), false)).keySet()) {
      KeyState state = store.getState(partitionIndex, key);
      if (keys.size() < MAX_PAGE_ENTRY_COUNT
          && pageBytes <= maxBytes
          && hasLiveEntry(Set.of(runId), key, state)) {
        keys.add(key);
        pageBytes += state.getCostBytes();
      }
    }
    List<KeyState> states =
        keys.stream()
            .map(
                key ->
                    store.dropExpiredValues(
                        partitionIndex, key, store.getState(partitionIndex, key)))
            .toList();
    return store.readKeys(
        () ->
            new RunPage(
                KeyEntry.listEntries(keys, states.stream().map(KeyState::toMetadata).toList()),
                VALUES_CODEC.toBytes(states),
                keys.isEmpty() ? null : keys.get(keys.size() - 1).getBytes()));
  }

  @Override
  public CompletableFuture<BitSet> importPage(
      int partitionIndex, RunPage page, BitSet selectedIndexes) {
    BitSet indexes = store.findAbsentKeys(partitionIndex, page.entries());
    indexes.and(selectedIndexes);
    if (indexes.isEmpty()) {
      return CompletableFuture.completedFuture(indexes);
    }
    List<KeyState> states = VALUES_CODEC.fromBytes(page.values());
    var imported = new CompletableFuture<BitSet>();
    store.applyRepairs(
        partitionIndex,
        indexes.stream()
            .mapToObj(i -> new KeyEntry(page.entries().get(i).key(), states.get(i)))
            .toList(),
        Origin.REPAIR,
        result -> imported.complete(result.equals(ApplyResult.DURABLE) ? indexes : new BitSet()));
    return imported;
  }

  @Override
  public CompletableFuture<Integer> removeRun(
      int partitionIndex, long runId, BooleanSupplier mayRemove) {
    return store.readKeys(
        () -> {
          MemoryRun run = runsById.get(runId);
          if (run == null || !mayRemove.getAsBoolean()) {
            return 0;
          }
          List<Key> keys =
              run.states().keySet().stream()
                  .filter(
                      key -> hasLiveEntry(Set.of(runId), key, store.getState(partitionIndex, key)))
                  .toList();
          keys.forEach(key -> store.removeKey(partitionIndex, key));
          runsById.remove(runId);
          return keys.size();
        });
  }
}
