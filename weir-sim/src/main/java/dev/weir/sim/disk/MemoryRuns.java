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
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The runs and pages of a {@link MemoryStore}. A listing first flushes keys to runs. With {@link
 * SimulatedDisk.Anomaly#RUN_FAULT}, they use all the freedom that the interface leaves. Runs are
 * not durable, so a later process uses the same ids for other keys.
 */
final class MemoryRuns implements RunStore {
  private static final int MAX_RUN_ENTRY_COUNT = 300;
  private static final int MAX_PAGE_ENTRY_COUNT = 128;
  private static final int MAX_VALUE_BYTES = 32 << 10;

  private static final Codec<List<KeyEntry>> PAGE_CODEC =
      Codec.listOf(
          Codec.of(
              (entry, output) -> {
                Key.CODEC.encode(entry.key(), output);
                KeyStateCodec.WITH_LOADED_VALUES.encode(entry.state(), output);
              },
              input ->
                  new KeyEntry(
                      Key.CODEC.decode(input), KeyStateCodec.WITH_LOADED_VALUES.decode(input))));

  private record MemoryRun(long id, NavigableMap<Key, KeyState> states) {}

  private static final class PartitionRuns {
    final NavigableMap<Long, MemoryRun> runsById = new TreeMap<>();
    final Map<Key, MemoryRun> runsByKey = new HashMap<>();

    void retireRun(MemoryRun run) {
      runsById.remove(run.id());
      run.states().keySet().forEach(key -> runsByKey.remove(key, run));
    }
  }

  private final MemoryStore store;
  private final SimulatedDisk disk;
  private final RandomGenerator random;
  private final Map<Integer, PartitionRuns> partitions = new HashMap<>();
  private long lastRunId;

  MemoryRuns(MemoryStore store, SimulatedDisk disk, RandomGenerator random) {
    this.store = store;
    this.disk = disk;
    this.random = random;
  }

  private PartitionRuns getPartition(int partitionIndex) {
    return partitions.computeIfAbsent(partitionIndex, unused -> new PartitionRuns());
  }

  private boolean drawFault() {
    return disk.drawAnomaly(SimulatedDisk.Anomaly.RUN_FAULT);
  }

  /** Returns the run with the key's live entry, if there is one. */
  @SuppressWarnings("ReferenceEquality") // Each change of a key stores another object.
  private @Nullable MemoryRun findRun(int partitionIndex, Key key) {
    MemoryRun run = getPartition(partitionIndex).runsByKey.get(key);
    return run != null && run.states().get(key) == store.getState(partitionIndex, key) ? run : null;
  }

  boolean hasLiveEntry(int partitionIndex, Set<Long> runIds, Key key) {
    MemoryRun run = runIds.isEmpty() ? null : findRun(partitionIndex, key);
    return run != null && runIds.contains(run.id());
  }

  private List<Key> listLiveKeys(int partitionIndex, MemoryRun run) {
    return run.states().keySet().stream()
        .filter(key -> hasLiveEntry(partitionIndex, Set.of(run.id()), key))
        .toList();
  }

  @Override
  public List<RunSummary> listRuns(int partitionIndex) {
    flushRuns(partitionIndex);
    PartitionRuns partition = getPartition(partitionIndex);
    var summaries = new ArrayList<RunSummary>();
    for (MemoryRun run : List.copyOf(partition.runsById.values())) {
      int liveCount = listLiveKeys(partitionIndex, run).size();
      if (liveCount == 0) {
        partition.retireRun(run);
        continue;
      }
      LongSummaryStatistics stamps =
          run.states().values().stream()
              .mapToLong(state -> state.versions().get(0).timestampMs())
              .summaryStatistics();
      long costBytes = run.states().values().stream().mapToLong(MemoryRuns::computeCostBytes).sum();
      summaries.add(
          new RunSummary(
              run.id(),
              stamps.getMin(),
              stamps.getMax(),
              liveCount,
              costBytes,
              run.states().values().stream().allMatch(HashTree::isHistory)));
    }
    return summaries;
  }

  private static long computeCostBytes(KeyState state) {
    return RunPage.ENTRY_COST_BYTES + (state.isLoaded() ? state.getCostBytes() : 0);
  }

  private void flushRuns(int partitionIndex) {
    List<Map.Entry<Key, KeyState>> entries =
        store.getStates(partitionIndex).entrySet().stream()
            .filter(
                entry ->
                    isEligible(entry.getValue()) && findRun(partitionIndex, entry.getKey()) == null)
            .toList();
    if (drawFault()) {
      return;
    }
    PartitionRuns partition = getPartition(partitionIndex);
    for (List<Map.Entry<Key, KeyState>> part : Futures.splitList(entries, MAX_RUN_ENTRY_COUNT)) {
      var run = new MemoryRun(++lastRunId, new TreeMap<>());
      part.forEach(entry -> run.states().put(entry.getKey(), entry.getValue()));
      part.forEach(entry -> partition.runsByKey.put(entry.getKey(), run));
      partition.runsById.put(run.id(), run);
    }
  }

  /** With faults, a key needs no TTL, so that every workload has runs. */
  private boolean isEligible(KeyState state) {
    return state.versions().size() == 1
        && (state.isCollectedWhole() || disk.hasAnomaly(SimulatedDisk.Anomaly.RUN_FAULT))
        && state.versions().get(0).kind() == Version.Kind.VALUE
        && state.getCostBytes() <= MAX_VALUE_BYTES;
  }

  @Override
  public CompletableFuture<RunPage> readPage(
      int partitionIndex,
      long runId,
      byte @Nullable [] cursor,
      long maxBytes,
      boolean includesValues,
      Predicate<KeyEntry> filter) {
    PartitionRuns partition = getPartition(partitionIndex);
    if (drawFault() && !partition.runsById.isEmpty()) {
      partition.retireRun(
          List.copyOf(partition.runsById.values()).get(random.nextInt(partition.runsById.size())));
    }
    MemoryRun run = partition.runsById.get(runId);
    if (run == null
        || disk.badSector.unreadableKeys().stream().anyMatch(run.states()::containsKey)) {
      return CompletableFuture.failedFuture(new StoreException("cannot read runId=" + runId));
    }
    int maxCount = drawFault() ? 1 : MAX_PAGE_ENTRY_COUNT;
    boolean hasValues = includesValues && !drawFault();
    var entries = new ArrayList<KeyEntry>();
    long pageBytes = 0;
    byte[] nextCursor = null;
    for (Key key : listLiveKeys(partitionIndex, run)) {
      KeyState state =
          store.dropExpiredValues(partitionIndex, key, store.getState(partitionIndex, key));
      var entry =
          new KeyEntry(
              key,
              hasValues && !disk.badSector.unreadableValueKeys().contains(key)
                  ? state
                  : state.toMetadata());
      if ((cursor != null && key.compareTo(new Key(cursor)) < 0) || !filter.test(entry)) {
        continue;
      }
      pageBytes += computeCostBytes(entry.state());
      if (entries.size() == maxCount || (pageBytes > maxBytes && !entries.isEmpty())) {
        nextCursor = key.getBytes();
        break;
      }
      entries.add(entry);
    }
    RunPage page = encodePage(entries).withNextCursor(nextCursor);
    return store.readKeys(() -> page);
  }

  private static RunPage encodePage(List<KeyEntry> entries) {
    long valueBytes =
        entries.stream()
            .mapToLong(entry -> entry.state().getValueBytes(version -> version.value() != null))
            .sum();
    return new RunPage(PAGE_CODEC.toBytes(entries), entries.size(), valueBytes, null);
  }

  @Override
  public CompletableFuture<RunPage> packPage(List<KeyEntry> entries) {
    return CompletableFuture.completedFuture(encodePage(entries));
  }

  @Override
  public CompletableFuture<ImportResult> importPage(
      int partitionIndex, RunPage page, long maxValueBytes, Predicate<KeyState> mayImport) {
    var imported = new ArrayList<KeyEntry>();
    var remaining = new ArrayList<KeyEntry>();
    for (KeyEntry entry : PAGE_CODEC.fromBytes(page.content())) {
      KeyState local = store.getState(partitionIndex, entry.key());
      if (local.isEmpty()
          && entry.state().isLoaded()
          && isEligible(entry.state())
          && mayImport.test(entry.state())
          && !drawFault()) {
        imported.add(entry);
      } else if (findRun(partitionIndex, entry.key()) == null || !local.equals(entry.state())) {
        remaining.add(entry);
      }
    }
    if (imported.isEmpty()) {
      return CompletableFuture.completedFuture(
          new ImportResult(0, Long.MAX_VALUE, limitValues(remaining, maxValueBytes)));
    }
    var result = new CompletableFuture<ImportResult>();
    store.applyRepairs(
        partitionIndex,
        imported,
        Origin.REPAIR,
        outcome -> {
          if (!outcome.equals(ApplyResult.DURABLE)) {
            remaining.addAll(imported);
            imported.clear();
          }
          long oldestMs =
              imported.stream()
                  .mapToLong(entry -> entry.state().versions().get(0).timestampMs())
                  .min()
                  .orElse(Long.MAX_VALUE);
          result.complete(
              new ImportResult(imported.size(), oldestMs, limitValues(remaining, maxValueBytes)));
        });
    return result;
  }

  private static List<KeyEntry> limitValues(List<KeyEntry> entries, long maxValueBytes) {
    var limited = new ArrayList<KeyEntry>();
    long valueBytes = 0;
    for (KeyEntry entry : entries) {
      valueBytes += entry.state().isLoaded() ? entry.state().getValueBytes() : 0;
      limited.add(
          valueBytes <= maxValueBytes
              ? entry
              : new KeyEntry(entry.key(), entry.state().toMetadata()));
    }
    return limited;
  }

  @Override
  public CompletableFuture<Integer> removeRun(
      int partitionIndex, long runId, BooleanSupplier mayRemove) {
    return store.readKeys(
        () -> {
          PartitionRuns partition = getPartition(partitionIndex);
          MemoryRun run = partition.runsById.get(runId);
          if (run == null || drawFault() || !mayRemove.getAsBoolean()) {
            return 0;
          }
          List<Key> keys = listLiveKeys(partitionIndex, run);
          keys.forEach(key -> store.removeKey(partitionIndex, key));
          partition.retireRun(run);
          return keys.size();
        });
  }
}
