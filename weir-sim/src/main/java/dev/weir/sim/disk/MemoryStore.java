package dev.weir.sim.disk;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.CorruptionListener;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.MetadataLimit;
import dev.weir.core.store.Origin;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.PurgeRule;
import dev.weir.core.store.RunStore;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.SkippedWriteSink;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.StoreStatus;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.store.WriteBatch;
import dev.weir.core.store.WriteRule;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.sim.disk.SimulatedDisk.Anomaly;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One process's {@link Store} on a {@link SimulatedDisk}. It uses the freedom that the interface
 * leaves: reads see unsynced writes and omit large values, and a crash undoes removals and the
 * freeing of values since the last checkpoint. {@link Anomaly} lists the rest.
 */
public final class MemoryStore implements Store {
  /** Garbage collection and a checkpoint run on one maintenance call in this many, at random. */
  private static final int CHECKPOINT_INTERVAL_CALLS = 10;

  private final EventLoop loop;
  private final SimulatedDisk disk;
  private final Map<Integer, Long> purgeTimesMs = new HashMap<>();
  private final DiskImage image;
  private final SimulatedDisk.Log log;
  private final LogPosition recoveredPosition;
  private final ChangeLog changeLog;
  private final MemoryRuns runs;
  private final NavigableMap<Integer, MemoryPartition> partitions = new TreeMap<>();
  private final List<CorruptionListener> dataLossListeners = new ArrayList<>();

  /** A tenth of the default heap lets tests reach the limits with little data. */
  private final ValueBudget valueBudget = new ValueBudget(/* heapBytes= */ 64 << 20);

  private @Nullable SkippedWriteSink skippedWriteSink;
  private long peakLoadBytes;
  private ExpiryTime expiryTime = ExpiryTime.NONE;
  private ReadTime readTime = ReadTime.INITIAL;
  private long corruptionCount;
  private boolean isMaintenancePaused;
  private boolean isCollectionPaused;
  private IntPredicate catchUpCheck = partitionIndex -> false;

  /** Recovers from the disk's image and raises its incarnation. */
  public MemoryStore(EventLoop loop, SimulatedDisk disk) {
    this.loop = loop;
    this.disk = disk;
    image = disk.getImage();
    log = disk.openLog(loop);
    runs = new MemoryRuns(this, disk, loop.getRandom());
    recoveredPosition = image.isCorrupt ? LogPosition.EMPTY : image.position;
    if (image.isCorrupt) {
      image.watermarksMs.clear();
    }
    long incarnation =
        LogPosition.createIncarnation(
            image.position.incarnation(), loop.getWallClockMillis(), loop.getRandom());
    image.position = new LogPosition(incarnation, image.position.offset());
    changeLog = image.changes.recoverLog(incarnation, loop::getNanos);
    image.partitions.forEach((index, states) -> states.forEach(getPartition(index)::setState));
    image.watermarksMs.forEach(
        (index, watermarkMs) -> getPartition(index).watermarkMs = watermarkMs);
  }

  /** Returns the key's state at once, whether it is durable or not. */
  public KeyState getState(int partitionIndex, Key key) {
    return getPartition(partitionIndex).getState(key);
  }

  /** Returns a snapshot of the partition's states, whether they are durable or not. */
  public Map<Key, KeyState> getStates(int partitionIndex) {
    return new TreeMap<>(getPartition(partitionIndex).states);
  }

  /** Stops garbage collection and checkpoints until the next restart. */
  public void pauseMaintenance() {
    isMaintenancePaused = true;
  }

  /** Stops the store's own collection, and its freeing of values, until the next restart. */
  public void pauseCollection() {
    isCollectionPaused = true;
  }

  public void resumeCollection() {
    isCollectionPaused = false;
  }

  /** Drops {@code key}, as the detection of a bad checksum does. */
  public void corruptKey(int partitionIndex, Key key) {
    dropKey(partitionIndex, key, null);
  }

  /** As {@link #corruptKey}, for damage that leaves the metadata readable. */
  public void corruptValue(int partitionIndex, Key key) {
    dropKey(
        partitionIndex,
        key,
        new KeyEntry(key, getPartition(partitionIndex).getState(key).toMetadata()));
  }

  private void dropKey(int partitionIndex, Key key, @Nullable KeyEntry previous) {
    MemoryPartition partition = getPartition(partitionIndex);
    partition.setState(key, KeyState.EMPTY);
    partition.watermarkMs = 0;
    image.getPartition(partitionIndex).remove(key);
    image.watermarksMs.remove(partitionIndex);
    log.append(() -> image.getPartition(partitionIndex).remove(key));
    image.isCorrupt = true;
    corruptionCount++;
    dataLossListeners.forEach(listener -> listener.onCorruption(partitionIndex, previous));
  }

  @Override
  public void apply(
      int partitionIndex, Key key, KeyState delta, Origin origin, Consumer<ApplyResult> callback) {
    if (getError() != null || !hasSpace(partitionIndex, delta, origin)) {
      loop.execute(() -> callback.accept(ApplyResult.FAILED));
      return;
    }
    for (Version version : delta.versions()) {
      if (version.kind() == Version.Kind.VALUE && version.value() == null) {
        throw new IllegalArgumentException("the value of " + version + " is not loaded");
      }
    }

    MemoryPartition partition = getPartition(partitionIndex);
    WriteRule.Decision decision =
        WriteRule.decideWrite(
            partition.getState(key),
            expiryTime.recordStorage(delta),
            origin,
            partition.watermarkMs,
            disk.getKeyLimits(),
            readTime);
    KeyState loggedDelta = decision.loggedDelta();
    if (loggedDelta != null) {
      partition.setState(key, decision.state());
      changeLog.addChange(partitionIndex, key, decision.state());
      log.append(
          () -> {
            image.getPartition(partitionIndex).merge(key, loggedDelta, WriteRule::mergeUnchecked);
            image.changes.addDurableChange(partitionIndex, key, loggedDelta);
            image.position =
                new LogPosition(image.position.incarnation(), image.position.offset() + 1);
          });
    }
    log.sync(isDurable -> callback.accept(isDurable ? decision.result() : ApplyResult.FAILED));
  }

  @Override
  public void applyBatch(WriteBatch batch, Runnable onCompletion) {
    int[] pendingCount = {batch.getCount()};
    for (int i = 0; i < batch.getCount(); i++) {
      int index = i;
      apply(
          batch.getPartitionIndex(i),
          batch.getKey(i),
          batch.takeDelta(i),
          batch.getOrigin(i),
          result -> {
            batch.setResult(index, result);
            if (--pendingCount[0] == 0) {
              onCompletion.run();
            }
          });
    }
  }

  @Override
  public ValueBudget getValueBudget() {
    return valueBudget;
  }

  @Override
  public void read(
      int partitionIndex,
      Key key,
      long maxValueBytes,
      Predicate<Version> isSelected,
      Consumer<@Nullable KeyState> callback) {
    readKeys(() -> dropExpiredValues(partitionIndex, key, getState(partitionIndex, key)))
        .thenApply(
            state ->
                state.getValueBytes(isSelected) > maxValueBytes
                    ? state.toMetadata()
                    : state.mapVersions(
                        version -> isSelected.test(version) ? version : version.withLocation(0)))
        .thenApply(state -> checkLoad(List.of(state), ValueBudget.Use.CLIENT_LOAD).get(0))
        .whenComplete((state, failure) -> loop.execute(() -> callback.accept(state)));
  }

  @Override
  public CompletableFuture<KeyPage> readRange(int partitionIndex, KeyRange range, PageLimit limit) {
    return readKeys(
        () -> range.filterPage(getPartition(partitionIndex).readRange(range, limit, expiryTime)));
  }

  @Override
  public CompletableFuture<List<KeyState>> readStates(
      int partitionIndex, List<Key> keys, UnaryOperator<List<KeyState>> selector) {
    return readStoredStates(partitionIndex, keys)
        .thenApply(
            states ->
                IntStream.range(0, states.size())
                    .mapToObj(i -> dropExpiredValues(partitionIndex, keys.get(i), states.get(i)))
                    .toList())
        .thenApply(
            states -> {
              List<KeyState> selected = selector.apply(states);
              disk.badSector.checkValues(keys.subList(0, selected.size()));
              return checkLoad(selected, ValueBudget.Use.BACKGROUND_LOAD);
            });
  }

  @Override
  public CompletableFuture<List<KeyState>> readDurableStates(
      int[] partitionIndexes, List<Key> keys, UnaryOperator<List<KeyState>> selector) {
    IntFunction<KeyState> reader =
        i ->
            dropExpiredValues(
                partitionIndexes[i], keys.get(i), getState(partitionIndexes[i], keys.get(i)));
    return readKeys(() -> IntStream.range(0, keys.size()).mapToObj(reader).toList())
        .thenApply(MetadataLimit::selectPrefix)
        .thenApply(states -> checkLoad(loadSelected(states, selector), ValueBudget.Use.CLIENT_LOAD))
        .thenCompose(
            states ->
                log.isEmpty()
                    ? CompletableFuture.completedFuture(states)
                    : log.sync().thenApply(unused -> states));
  }

  /** As on a disk, {@code selector} gets no values. */
  private static List<KeyState> loadSelected(
      List<KeyState> states, UnaryOperator<List<KeyState>> selector) {
    List<KeyState> selected = selector.apply(states.stream().map(KeyState::toMetadata).toList());
    return IntStream.range(0, selected.size())
        .mapToObj(i -> StateParts.attachValues(selected.get(i), states.get(i)::findVersion))
        .toList();
  }

  @Override
  public RunStore getRuns() {
    return runs;
  }

  @Override
  public ChangeLog getChangeLog() {
    return changeLog;
  }

  KeyState dropExpiredValues(int partitionIndex, Key key, KeyState state) {
    return expiryTime.dropExpiredValues(state, getPartition(partitionIndex).getStoredUptimes(key));
  }

  /** Refuses a load that alone exceeds the budget. */
  private List<KeyState> checkLoad(List<KeyState> states, ValueBudget.Use use) {
    long valueBytes =
        states.stream()
            .mapToLong(state -> state.getValueBytes(version -> version.value() != null))
            .sum();
    peakLoadBytes = Math.max(peakLoadBytes, valueBytes);
    ValueBudget.Reservation reservation = valueBudget.createReservation(use);
    if (!reservation.tryAddBytes(valueBytes)) {
      throw new StoreException("the node has no memory for loading valueBytes=" + valueBytes);
    }
    reservation.release();
    return states;
  }

  /** Returns the most value bytes that one read or one step of background work has asked for. */
  public long getPeakLoadBytes() {
    return peakLoadBytes;
  }

  private CompletableFuture<List<KeyState>> readStoredStates(int partitionIndex, List<Key> keys) {
    return readKeys(
        () ->
            MetadataLimit.selectPrefix(
                keys.stream().map(getPartition(partitionIndex)::getState).toList()));
  }

  @Override
  public CompletableFuture<List<KeyState>> readMetadata(int partitionIndex, List<Key> keys) {
    return readStoredStates(partitionIndex, keys)
        .thenApply(states -> states.stream().map(KeyState::toMetadata).toList());
  }

  @Override
  public CompletableFuture<Void> sync() {
    return log.sync();
  }

  @Override
  public CompletableFuture<ScanPage> scanByHash(
      int partitionIndex,
      long firstHash,
      long lastHash,
      byte @Nullable [] cursor,
      int limit,
      Set<Long> skippedRunIds) {
    return readScanPage(
        () ->
            getPartition(partitionIndex)
                .scanEntries(
                    cursor,
                    limit,
                    disk.drawAnomaly(Anomaly.SHORT_SCAN_PAGE),
                    (key, state) ->
                        !runs.hasLiveEntry(partitionIndex, skippedRunIds, key)
                            && Long.compareUnsigned(key.getOrderHash(), firstHash) >= 0
                            && Long.compareUnsigned(key.getOrderHash(), lastHash) <= 0));
  }

  @Override
  public CompletableFuture<ScanPage> scanByTime(
      int partitionIndex,
      long fromMs,
      long toMs,
      byte @Nullable [] cursor,
      int limit,
      Set<Long> skippedRunIds) {
    MemoryPartition partition = getPartition(partitionIndex);
    return readScanPage(
        () -> {
          long firstMs = Math.max(fromMs, partition.watermarkMs);
          return partition.scanEntries(
              cursor,
              limit,
              disk.drawAnomaly(Anomaly.SHORT_SCAN_PAGE),
              (key, state) ->
                  !runs.hasLiveEntry(partitionIndex, skippedRunIds, key)
                      && state.versions().stream()
                          .mapToLong(Version::timestampMs)
                          .anyMatch(timestampMs -> timestampMs >= firstMs && timestampMs < toMs));
        });
  }

  @Override
  public long getEndStampMs() {
    return partitions.values().stream()
        .mapToLong(partition -> partition.tree.getEndTimeMs())
        .max()
        .orElse(0);
  }

  @Override
  public <T> CompletableFuture<T> readTree(int partitionIndex, Function<HashTree, T> reader) {
    return readDisk(() -> reader.apply(getPartition(partitionIndex).tree));
  }

  @Override
  public CompletableFuture<Boolean> rebuildTreeStep(int partitionIndex, int keyLimit) {
    MemoryPartition partition = getPartition(partitionIndex);
    return readDisk(
        () -> {
          partition.rebuiltKeyCount += keyLimit;
          if (partition.rebuiltKeyCount < partition.states.size()) {
            return false;
          }
          partition.rebuiltKeyCount = 0;
          partition.rebuildTree();
          return true;
        });
  }

  @Override
  public CompletableFuture<Integer> removeIfUnchanged(int partitionIndex, List<KeyEntry> entries) {
    MemoryPartition partition = getPartition(partitionIndex);
    return readDisk(
        () -> {
          int previousCount = partition.states.size();
          for (KeyEntry entry : entries) {
            if (partition.getState(entry.key()).equals(entry.state())) {
              removeKey(partitionIndex, entry.key());
            }
          }
          return previousCount - partition.states.size();
        });
  }

  /** A crash before the next checkpoint undoes this. */
  void removeKey(int partitionIndex, Key key) {
    getPartition(partitionIndex).setState(key, KeyState.EMPTY);
    getPartition(partitionIndex).needsCheckpoint = true;
  }

  private void pruneKey(int partitionIndex, Key key, UnaryOperator<KeyState> pruning) {
    MemoryPartition partition = getPartition(partitionIndex);
    partition.setState(key, pruning.apply(partition.getState(key)));
    log.append(
        () ->
            image
                .getPartition(partitionIndex)
                .computeIfPresent(
                    key,
                    (unused, state) -> {
                      KeyState pruned = pruning.apply(state);
                      return pruned.isEmpty() ? null : pruned;
                    }));
  }

  @Override
  public List<Integer> getPartitionsWithData() {
    return partitions.keySet().stream().filter(index -> getKeyCount(index) > 0).toList();
  }

  @Override
  public long getKeyCount(int partitionIndex) {
    return getPartition(partitionIndex).states.size();
  }

  @Override
  public long getPurgeTimeMs(int partitionIndex) {
    return purgeTimesMs.getOrDefault(partitionIndex, 0L);
  }

  @Override
  public void setPurgeTimeMs(int partitionIndex, long timeMs) {
    purgeTimesMs.put(partitionIndex, timeMs);
  }

  @Override
  public void offerSkippedWrites(SkippedWriteSink sink) {
    skippedWriteSink = sink;
  }

  @Override
  public boolean hasSkippedWrites() {
    return image.hasSkippedWrites;
  }

  /** This store skips no write, so tests offer their own. */
  public SkippedWriteSink getSkippedWriteSink() {
    return Objects.requireNonNull(skippedWriteSink);
  }

  @Override
  public long getWatermarkMs(int partitionIndex) {
    MemoryPartition partition = partitions.get(partitionIndex);
    return partition == null ? 0 : partition.watermarkMs;
  }

  @Override
  public CompletableFuture<Void> setWatermarkMs(int partitionIndex, long watermarkMs) {
    getPartition(partitionIndex).watermarkMs = watermarkMs;
    log.append(() -> image.watermarksMs.put(partitionIndex, watermarkMs));
    return log.sync();
  }

  @Override
  public void setReadTime(ReadTime time) {
    readTime = time;
  }

  @Override
  public void setExpiryTime(ExpiryTime time) {
    expiryTime = time;
    changeLog.runTick(time.stampMs());
    partitions.values().forEach(partition -> partition.markStoredBefore(time));
  }

  @Override
  public CompletableFuture<Long> runMaintenance(long maxBytes) {
    return readDisk(
        () -> {
          // With an empty log, every state and every watermark is durable.
          if (!isMaintenancePaused
              && log.isEmpty()
              && loop.getRandom().nextInt(CHECKPOINT_INTERVAL_CALLS) == 0) {
            partitions.forEach(this::checkpointPartition);
            if (!isCollectionPaused) {
              partitions.forEach(this::collectGarbage);
            }
            if (!log.isEmpty()) {
              log.sync(isDurable -> {});
            }
            image.isCorrupt = false;
          }
          return 0L;
        });
  }

  private void checkpointPartition(int partitionIndex, MemoryPartition partition) {
    if (partition.needsCheckpoint) {
      partition.needsCheckpoint = false;
      image.partitions.put(partitionIndex, new TreeMap<>(partition.states));
    }
  }

  private void collectGarbage(int partitionIndex, MemoryPartition partition) {
    long watermarkMs = partition.watermarkMs;
    long purgeTimeMs = getPurgeTimeMs(partitionIndex);
    for (Key key : List.copyOf(partition.states.keySet())) {
      ToLongFunction<Version> uptimes = partition.getStoredUptimes(key);
      if (partition.getState(key).getCollectionTimeMs() < Math.max(watermarkMs, purgeTimeMs)) {
        pruneKey(
            partitionIndex,
            key,
            state ->
                PurgeRule.collectOrPurge(
                    timeMs -> state.collect(expiryTime.limitWatermark(state, timeMs, uptimes)),
                    watermarkMs,
                    purgeTimeMs));
      }
      KeyState state = partition.getState(key);
      if (state.versions().stream()
          .anyMatch(it -> it.kind() == Version.Kind.VALUE && expiryTime.hasExpired(it, uptimes))) {
        partition.setState(
            key, state.mapVersions(it -> expiryTime.hasExpired(it, uptimes) ? it.toExpired() : it));
        partition.needsCheckpoint = true;
      }
    }
  }

  @Override
  public LogPosition getRecoveredPosition() {
    return recoveredPosition;
  }

  @Override
  public LogPosition getDurablePosition() {
    return image.position;
  }

  @Override
  public void addCorruptionListener(CorruptionListener listener) {
    dataLossListeners.add(listener);
  }

  @Override
  public CompletableFuture<Void> probeDevice() {
    return CompletableFuture.completedFuture(null); // It has no cache, so any query shows a fault.
  }

  @Override
  public void confirmRepair() {
    image.isCorrupt = false;
  }

  @Override
  public StoreStatus getStatus() {
    long keyCount = 0;
    for (MemoryPartition partition : partitions.values()) {
      keyCount += partition.states.size();
    }
    long freeBytes = disk.getCondition() == SimulatedDisk.Condition.FULL ? 0 : disk.freeBytes;
    return new StoreStatus(
        keyCount,
        disk.usedBytes,
        freeBytes,
        log.getSyncCount(),
        corruptionCount,
        log.getOldestPendingSyncMs(),
        0,
        getError(),
        0,
        null,
        freeBytes == 0 || disk.space != SimulatedDisk.Space.AMPLE,
        disk.fault);
  }

  @Override
  public long getClientQuotaBytes() {
    return Math.max(0, getFreeDiskBytes() - disk.indexBytes);
  }

  @Override
  public void setCatchUpCheck(IntPredicate check) {
    catchUpCheck = check;
  }

  private boolean hasSpace(int partitionIndex, KeyState delta, Origin origin) {
    return switch (disk.space) {
          case AMPLE -> true;
          case LOW ->
              origin == Origin.CLIENT
                  || (origin != Origin.HINT && catchUpCheck.test(partitionIndex));
          case EXHAUSTED -> false;
        }
        || delta.versions().stream().noneMatch(version -> version.kind() == Version.Kind.VALUE);
  }

  private @Nullable String getError() {
    return switch (disk.getCondition()) {
      case FULL -> "the disk is full";
      case FAILING -> "simulated I/O error";
      case HEALTHY, STALLED -> null;
    };
  }

  private MemoryPartition getPartition(int partitionIndex) {
    return partitions.computeIfAbsent(partitionIndex, index -> new MemoryPartition());
  }

  private <T> CompletableFuture<T> readDisk(Supplier<T> reader) {
    return disk.read(loop, false, reader);
  }

  private CompletableFuture<ScanPage> readScanPage(Supplier<ScanPage> scan) {
    return readKeys(() -> disk.badSector.omitKeys(scan.get()));
  }

  <T> CompletableFuture<T> readKeys(Supplier<T> reader) {
    return disk.read(loop, disk.drawAnomaly(Anomaly.READ_ERROR), reader);
  }
}
