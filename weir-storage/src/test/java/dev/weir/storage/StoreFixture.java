package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.SkippedWriteSink;
import dev.weir.core.store.StoreStatus;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.io.DiskFaults;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A store with tiny segments and caches, driven from the test thread. Partition 0 by default. */
public final class StoreFixture implements AutoCloseable {
  public final Path directory;
  final DiskFaults faults = new DiskFaults();
  public final Map<String, String> settings =
      new HashMap<>(
          Map.of(
              "storage.segment_kib", "128",
              "storage.checkpoint_kib", "1048576",
              "storage.checkpoint_interval_ms", "3600000",
              "storage.commit_interval_us", "100",
              "storage.state_cache_mib", "4",
              "storage.value_cache_mib", "0",
              "storage.reserved_disk_mib", "0",
              "storage.read_error_timeout_ms", "0"));

  /** Whether the next start takes it as proven that other nodes hold all of the store's writes. */
  public boolean isRedundant = true;

  public ThreadLoop loop;
  public BoundedVolume volume;
  public FaultyDisk disk;
  public LogStore store;
  Consumer<LogStore.Start> startListener = start -> {};
  Consumer<FaultyDisk> diskListener = newDisk -> {};
  SkippedWriteSink skippedWriteSink = this::mergeSkippedWrites;
  private long seed;

  public StoreFixture(Path directory, long seed) {
    this.directory = directory;
    this.seed = seed;
  }

  public static Key getKey(int number) {
    return Key.of("key-" + number);
  }

  /** Opens the store, after closing it as a killed process would. */
  public void restart() throws IOException {
    close();
    boolean toleratesRequestFailures = loop != null && loop.toleratesRequestFailures;
    loop = new ThreadLoop();
    loop.toleratesRequestFailures = toleratesRequestFailures;
    FaultyDisk previousDisk = disk;
    disk = new FaultyDisk(seed++, volume);
    if (previousDisk != null) {
      disk.badSectorOffsets.putAll(previousDisk.badSectorOffsets);
      disk.isBuffered = previousDisk.isBuffered;
    }
    diskListener.accept(disk);
    store = LogStore.open(directory, new Settings(settings), loop, faults, startListener, disk);
    if (isRedundant) {
      store
          .resources
          .files
          .getBadSectors()
          .confirmRedundancy(System.nanoTime() + TimeUnit.DAYS.toNanos(1));
    }
    loop.call(() -> store.skippedWrites.offerWrites(skippedWriteSink));
  }

  private CompletableFuture<Integer> mergeSkippedWrites(int partitionIndex, List<KeyEntry> deltas) {
    var result = new CompletableFuture<ApplyResult>();
    store.applyRepairs(partitionIndex, deltas, Origin.REPAIR, result::complete);
    return result
        .thenAccept(it -> assertThat(it).isEqualTo(ApplyResult.DURABLE))
        .thenApply(unused -> 0);
  }

  /** {@link FaultyDisk} goes by paths, so this repeats the bad sectors for their retained links. */
  void linkBadSectors() {
    Path retainedDirectory = store.resources.files.getRetainedDirectory();
    Map.copyOf(disk.badSectorOffsets)
        .forEach(
            (file, offset) ->
                disk.badSectorOffsets.put(retainedDirectory.resolve(file.getFileName()), offset));
  }

  public void restartAfterPowerLoss() throws IOException {
    disk.cutPower();
    restart();
  }

  /** A power loss undoes the collections since the last checkpoint, so this repeats them. */
  void restartAndCollect() throws IOException {
    ExpiryTime expiryTime = loop.get(store.checkpointer::getExpiryTime);
    restartAfterPowerLoss();
    loop.execute(() -> store.setExpiryTime(expiryTime));
    runMaintenance();
  }

  public CompletableFuture<ApplyResult> startApply(
      int partitionIndex, Key key, KeyState delta, Origin origin) {
    var future = new CompletableFuture<ApplyResult>();
    LogStore target = store;
    loop.execute(() -> target.apply(partitionIndex, key, delta, origin, future::complete));
    return future;
  }

  public ApplyResult apply(Key key, KeyState delta) {
    return loop.await(startApply(0, key, delta, Origin.CLIENT));
  }

  /** Applies the writes in one task, so that they share large commits. */
  public Map<Key, CompletableFuture<ApplyResult>> startApplyAtOnce(Map<Key, KeyState> deltas) {
    var results = new HashMap<Key, CompletableFuture<ApplyResult>>();
    deltas.keySet().forEach(key -> results.put(key, new CompletableFuture<>()));
    LogStore target = store;
    loop.execute(
        () ->
            deltas.forEach(
                (key, delta) ->
                    target.apply(0, key, delta, Origin.CLIENT, results.get(key)::complete)));
    return results;
  }

  /** As {@link #writeKeys}, in tasks of {@code burstSize} writes that share no commit. */
  public void writeKeysInBursts(int first, int end, int burstSize, IntFunction<KeyState> deltas) {
    for (int number = first; number < end; ) {
      var burst = new LinkedHashMap<Key, KeyState>();
      for (; number < end && burst.size() < burstSize; number++) {
        burst.put(getKey(number), deltas.apply(number));
      }
      startApplyAtOnce(burst)
          .values()
          .forEach(result -> assertThat(loop.await(result)).isEqualTo(ApplyResult.DURABLE));
    }
  }

  public void awaitAllOrPowerLoss(List<CompletableFuture<?>> operations) {
    loop.await(
        CompletableFuture.anyOf(
            CompletableFuture.allOf(operations.toArray(CompletableFuture[]::new)), disk.powerLoss));
  }

  /** Durably writes the keys numbered from {@code first} to {@code end}, exclusive. */
  public void writeKeys(int first, int end, IntFunction<KeyState> deltas) {
    var results = new ArrayList<CompletableFuture<ApplyResult>>();
    for (int number = first; number < end; number++) {
      results.add(startApply(0, getKey(number), deltas.apply(number), Origin.CLIENT));
    }
    results.forEach(result -> assertThat(loop.await(result)).isEqualTo(ApplyResult.DURABLE));
  }

  /** Reads as a client, and verifies the bytes of every value. */
  public KeyState read(int partitionIndex, Key key) {
    var future = new CompletableFuture<KeyState>();
    loop.execute(() -> store.read(partitionIndex, key, future::complete));
    KeyState state = loop.await(future);
    if (state != null) {
      verifyValues(state);
    }
    return state;
  }

  public static void verifyValues(KeyState state) {
    for (Version version : state.versions()) {
      if (version.kind() == Version.Kind.VALUE) {
        assertArrayEquals(
            Writes.createValue(version.dot(), version.valueLength()), version.value());
      }
    }
  }

  public void verifyKeys(int first, int end, IntFunction<KeyState> expectedStates) {
    for (int number = first; number < end; number++) {
      assertThat(read(0, getKey(number)))
          .as("key %d", number)
          .isEqualTo(expectedStates.apply(number));
    }
  }

  public Map<Key, KeyState> collectPages(Function<byte[], CompletableFuture<ScanPage>> scan) {
    var states = new TreeMap<Key, KeyState>();
    byte[] cursor = null;
    do {
      byte[] currentCursor = cursor;
      ScanPage page = loop.call(() -> scan.apply(currentCursor));
      page.entries().forEach(entry -> states.put(entry.key(), entry.state()));
      cursor = page.nextCursor();
    } while (cursor != null);
    return states;
  }

  public Map<Key, KeyState> scanPartition(int partitionIndex) {
    return collectPages(cursor -> store.scanByHash(partitionIndex, 0, -1, cursor, 100));
  }

  public Map<Key, KeyState> scanByTime(int partitionIndex, long fromMs, long toMs) {
    return collectPages(cursor -> store.scanByTime(partitionIndex, fromMs, toMs, cursor, 100));
  }

  /** Checks the tree, the key count and the due counts against the stored keys. */
  public void verifySummary(int partitionIndex) {
    Map<Key, KeyState> states = scanPartition(partitionIndex);
    var expected = new PartitionSummary();
    states.forEach((key, state) -> expected.updateKey(key, KeyState.EMPTY, state));
    assertThat(loop.call(() -> store.readTree(partitionIndex, HashTree::copyLeaves)))
        .isEqualTo(expected.getTree().copyLeaves());
    PartitionSummary summary = loop.get(() -> store.index.getOrCreateSummary(partitionIndex));
    var expectedRows = new PartitionSummary();
    states.forEach(
        (key, state) ->
            expectedRows.addDueKey(isInRun(partitionIndex, key) ? KeyState.EMPTY : state));
    expectedRows.setWatermarkMs(loop.get(summary::getCollectionWatermarkMs));
    expectedRows.setDurableWatermarkMs(expectedRows.getWatermarkMs());
    assertThat(loop.get(summary::countDueKeys)).isEqualTo(expectedRows.countDueKeys());
    assertThat(loop.get(summary::getFirstDueTimeMs)).isEqualTo(expectedRows.getFirstDueTimeMs());
    assertThat(loop.get(() -> store.getKeyCount(partitionIndex))).isEqualTo(states.size());
  }

  private boolean isInRun(int partitionIndex, Key key) {
    try {
      return !store.resources.storedStates.runs().findState(partitionIndex, key).isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Counts the keys in a range of numbers that need a lookup, once the filters are loaded. */
  public long countFilterMatches(int first, int end) {
    loop.call(() -> store.resources.checkpointThread.run(() -> {}));
    return loop.get(
        () ->
            IntStream.range(first, end)
                .filter(
                    number ->
                        store.resources.filters.mayContain(new PartitionKey(0, getKey(number))))
                .count());
  }

  public void rebuildFilters() {
    waitUntil(() -> runMaintenance() == 0 && !store.resources.filters.needsRebuild());
  }

  void removeAllKeys() {
    List<KeyEntry> entries =
        scanPartition(0).entrySet().stream()
            .map(entry -> new KeyEntry(entry.getKey(), entry.getValue()))
            .toList();
    loop.call(() -> store.removeIfUnchanged(0, entries));
  }

  public void writeCheckpoint() {
    loop.call(store::writeCheckpoint);
  }

  /** Returns the bytes processed until there was nothing to do. */
  public long runMaintenance() {
    long totalBytes = 0;
    for (long byteCount; (byteCount = loop.call(() -> store.runMaintenance(1 << 20))) > 0; ) {
      totalBytes += byteCount;
    }
    return totalBytes;
  }

  public void setWatermarkMs(long watermarkMs) {
    loop.call(() -> store.setWatermarkMs(0, watermarkMs));
  }

  public void advanceExpiryTime(long nowMs) {
    loop.execute(() -> store.setExpiryTime(createExpiryTime(nowMs, nowMs)));
  }

  /** Returns a time at which every value is as old as its stamp says. */
  static ExpiryTime createExpiryTime(long wallMs, long stampMs) {
    return new ExpiryTime(wallMs, stampMs, 0, (minStampMs, maxStampMs) -> stampMs);
  }

  public StoreStatus getStatus() {
    return loop.get(store::getStatus);
  }

  public List<Path> listSegments(String suffix) throws IOException {
    return DurableFiles.listFiles(directory.resolve("segments")).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  public static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout").isNegative();
      LockSupport.parkNanos(2_000_000);
    }
  }

  @Override
  public void close() throws IOException {
    if (loop != null) {
      loop.close();
    }
    faults.clear();
    if (store != null) {
      store.close();
      store = null;
    }
  }
}
