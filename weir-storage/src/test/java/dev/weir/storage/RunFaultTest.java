package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Origin;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.run.RunLayout;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.space.SpaceUse;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RunFaultTest extends RunTestBase {
  private enum Damage {
    FLIPPED_BYTES,
    BAD_SECTOR,
    TRUNCATED,
    DELETED
  }

  private final Set<Integer> damagedPartitions = ConcurrentHashMap.newKeySet();

  private Path getFile(RunLayout.Share share) {
    return fixture.directory.resolve("segments").resolve(share.segmentId() + ".runs");
  }

  private void restartWithDamage(Path file, Damage damage) throws IOException {
    fixture.close();
    try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(100);
      switch (damage) {
        case FLIPPED_BYTES -> bytes.writeLong(-1);
        case BAD_SECTOR -> fixture.disk.badSectorOffsets.put(file, 4096);
        case TRUNCATED -> bytes.setLength(4096);
        case DELETED -> Files.delete(file);
      }
    }
    fixture.restart();
    fixture.loop.execute(() -> fixture.store.addDataLossListener(damagedPartitions::add));
  }

  private void repairStore() {
    List<CompletableFuture<ApplyResult>> results =
        expected.entrySet().stream()
            .map(entry -> fixture.startApply(0, entry.getKey(), entry.getValue(), Origin.REPAIR))
            .toList();
    results.forEach(
        result -> assertThat(fixture.loop.await(result)).isEqualTo(ApplyResult.DURABLE));
  }

  static Stream<Arguments> listDamages() {
    return Arrays.stream(Damage.values())
        .flatMap(damage -> Stream.of(Arguments.of(damage, true), Arguments.of(damage, false)));
  }

  @ParameterizedTest
  @MethodSource("listDamages")
  void maintenanceDropsWhatIsDamagedAndRepairRestoresIt(Damage damage, boolean isKeyFile)
      throws IOException {
    flushReports(2, 20);
    applyDeltas(Map.of(expected.firstKey(), createReport(500, 900)));
    fixture.setWatermarkMs(1000);
    fixture.writeCheckpoint();
    RunLayout layout = listRuns().get(0).getLayout();
    Path file = getFile(isKeyFile ? layout.keyShare() : layout.valueShares().get(0));
    restartWithDamage(file, damage);
    StoreFixture.waitUntil(
        () -> {
          // A step that finds damage can fail.
          fixture.loop.call(
              () -> fixture.store.runMaintenance(1 << 20).exceptionally(failure -> 0L));
          fixture.writeCheckpoint();
          return Files.notExists(file)
              && listRuns().stream().noneMatch(stored -> stored.getLayout().equals(layout))
              && fixture.loop.get(
                  () -> fixture.store.health.describeFault(System.nanoTime()) == null);
        });

    Map<Key, KeyState> remaining = fixture.scanPartition(0);
    int maxLostCount =
        damage == Damage.TRUNCATED || damage == Damage.DELETED
            ? layout.entryCount()
            : layout.entryCount() - 1;
    assertThat(expected.size() - remaining.size()).isBetween(1, maxLostCount);
    assertThat(fixture.loop.get(() -> fixture.store.getWatermarkMs(0))).isZero();
    assertThat(damagedPartitions).containsExactly(0);
    fixture.verifySummary(0);
    repairStore();
    verifyStore();
  }

  @Test
  void scrubReachesRunsWhileTheLogGrows() throws IOException {
    flushReports(1, 2);
    fixture.settings.put("storage.segment_kib", "64");
    restartWithDamage(
        getFile(listRuns().get(0).getLayout().valueShares().get(0)), Damage.FLIPPED_BYTES);
    int[] keyCount = {0};

    StoreFixture.waitUntil(
        () -> {
          if (fixture.runMaintenance() > 0) {
            fixture.writeKeys(keyCount[0], keyCount[0] + 200, StoreTestBase::createFirstPut);
            keyCount[0] += 200;
            fixture.writeCheckpoint();
          }
          return damagedPartitions.contains(0);
        });
    assertThat(fixture.read(0, expected.firstKey())).isEqualTo(KeyState.EMPTY);
  }

  @Test
  void readOfCorruptValueReportsTheLoss() throws IOException {
    flushReports(1, 20);
    restartWithDamage(
        getFile(listRuns().get(0).getLayout().valueShares().get(0)), Damage.FLIPPED_BYTES);

    assertThat(fixture.read(0, expected.firstKey())).isEqualTo(KeyState.EMPTY);
    assertThat(damagedPartitions).containsExactly(0);
    assertThat(fixture.read(0, expected.lastKey())).isEqualTo(expected.lastEntry().getValue());
  }

  @Test
  void writeToCorruptKeyBlockSucceedsAfterTheLossIsReported() throws IOException {
    flushReports(1, 20);
    restartWithDamage(getFile(listRuns().get(0).getLayout().keyShare()), Damage.FLIPPED_BYTES);
    applyDeltas(Map.of(expected.firstKey(), createReport(500, 900)));

    assertThat(damagedPartitions).containsExactly(0);
    emptyCaches();
    fixture.verifySummary(0);
    repairStore();
    verifyStore();
  }

  @Test
  void replayKeepsWriteToCorruptKeyBlock() throws IOException {
    flushReports(1, 20);
    applyDeltas(Map.of(expected.firstKey(), createReport(500, 900)));
    restartWithDamage(getFile(listRuns().get(0).getLayout().keyShare()), Damage.FLIPPED_BYTES);

    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
    assertThat(fixture.read(0, expected.firstKey())).isEqualTo(createReport(500, 900));
    fixture.verifySummary(0);
  }

  @Test
  void metadataOfRecentKeysNeedsNoReadUntilKeysAreLost() throws IOException {
    flushReports(1, 20);
    Supplier<CompletableFuture<List<KeyState>>> read =
        () -> fixture.store.readMetadata(0, List.of(expected.firstKey()));
    long readBytes = fixture.disk.readBytes.get();
    assertThat(fixture.loop.call(read)).containsExactly(expected.firstEntry().getValue());
    assertThat(fixture.disk.readBytes).hasValue(readBytes);

    // Evicts the page from which the key was flushed.
    fixture.writeKeys(
        0,
        8,
        number ->
            Writes.createPut(
                Writes.createDot("writer", 1), FIRST_MS, Version.NEVER_EXPIRES, 500_000));
    fixture.disk.badSectorOffsets.put(getFile(listRuns().get(0).getLayout().keyShare()), 0);
    assertThat(fixture.read(0, expected.firstKey())).isNull();
    assertThat(fixture.loop.call(read)).containsExactly(KeyState.EMPTY);
  }

  @Test
  void treeIsRebuiltDespiteReadErrorsAndFurtherCorruptKeyBlocks() throws IOException {
    flushReports(3, 2);
    for (StoredRun stored : listRuns().subList(0, 2)) {
      restartWithDamage(getFile(stored.getLayout().keyShare()), Damage.FLIPPED_BYTES);
    }
    Key firstKey =
        expected.keySet().stream()
            .filter(key -> key.toString().endsWith("00000"))
            .findFirst()
            .orElseThrow();
    assertThat(fixture.read(0, firstKey)).isNull();
    Supplier<CompletableFuture<long[]>> read =
        () -> fixture.store.readTree(0, HashTree::copyLeaves);
    fixture.disk.isReadFailing = true;
    assertThatThrownBy(() -> fixture.loop.call(read)).hasRootCauseInstanceOf(StoreException.class);
    fixture.disk.isReadFailing = false;

    fixture.loop.call(read);
    assertThat(fixture.getStatus().corruptionCount()).isEqualTo(2);
    fixture.verifySummary(0);
  }

  /** Returns the file with the bad sector, after the store has asked twice for {@code risks}. */
  private Path failReadsOfRun(boolean isKeyFile, List<String> risks) throws IOException {
    flushReports(2, 20);
    fixture.settings.put("storage.checkpoint_interval_ms", "20");
    fixture.isRedundant = false;
    fixture.restart();
    RunLayout layout = listRuns().get(0).getLayout();
    Path file = getFile(isKeyFile ? layout.keyShare() : layout.valueShares().get(0));
    var queryCount = new AtomicInteger();
    fixture.loop.execute(
        () ->
            fixture.store.setLossRisks(
                () -> {
                  queryCount.incrementAndGet();
                  return CompletableFuture.completedFuture(List.copyOf(risks));
                }));
    fixture.disk.badSectorOffsets.put(file, 0);
    assertThat(fixture.read(0, expected.firstKey())).isNull();
    assertThat(fixture.getStatus().corruptionCount()).isZero();
    StoreFixture.waitUntil(() -> runMaintenanceStep() >= 0 && queryCount.get() >= 2);
    return file;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listingForRepairOmitsOnlyTheKeysOfUnreadableBlocks(boolean isByTime) throws IOException {
    flushReports(1, 30);
    fixture.isRedundant = false;
    restartWithDamage(getFile(listRuns().get(0).getLayout().keyShare()), Damage.BAD_SECTOR);
    List<Key> readableKeys =
        expected.keySet().stream().filter(key -> fixture.read(0, key) != null).toList();
    assertThat(readableKeys).isNotEmpty().hasSizeLessThan(expected.size());
    var readErrors = new CopyOnWriteArrayList<String>();

    Map<Key, KeyState> listed =
        fixture.collectPages(
            cursor ->
                (isByTime
                        ? fixture.store.scanByTime(0, 0, Long.MAX_VALUE / 2, cursor, 100, Set.of())
                        : fixture.store.scanByHash(0, 0, -1, cursor, 100, Set.of()))
                    .whenComplete(
                        (page, failure) -> readErrors.add(String.valueOf(page.readError()))));

    assertThat(listed.keySet()).containsExactlyElementsOf(readableKeys);
    assertThat(readErrors).anyMatch(error -> error.contains(StoreException.UNREADABLE_BLOCK_ERROR));
    assertThatThrownBy(() -> fixture.scanPartition(0)).hasRootCauseInstanceOf(StoreException.class);
  }

  @Test
  void keepsRunThatIsUnreadableDuringWholeStart() throws IOException {
    skipBlockOfRun();
    fixture.writeCheckpoint();

    restartWithReadableDisk();

    verifyStore();
  }

  @Test
  void keepsSkippedRunAfterItsSegmentsAreFreed() throws IOException {
    skipBlockOfRun();
    Path retainedDirectory = fixture.store.resources.files.getRetainedDirectory();
    List<Path> runFiles = fixture.listSegments(".runs");
    fixture.linkBadSectors();
    fixture.isRedundant = true;
    fixture.writeCheckpoint();
    fixture.restart();
    for (int i = 0; i < 3; i++) {
      fixture.runMaintenance();
      fixture.writeCheckpoint();
    }
    assertThat(runFiles).anyMatch(Files::notExists);
    fixture.restart();
    flushReports(1, 3);

    restartWithReadableDisk();

    verifyStore();
    assertThat(retainedDirectory).isEmptyDirectory();
    fixture.restartAfterPowerLoss();
    verifyStore();
  }

  @Test
  void replayBeforeTheNextCheckpointRecoversSkippedBlockOfRun() throws IOException {
    skipBlockOfRun();

    restartWithReadableDisk();

    verifyStore();
  }

  private void skipBlockOfRun() throws IOException {
    flushReports(1, 3);
    applyDeltas(Map.of(expected.firstKey(), Writes.createPut("sibling", 1)));
    fixture.isRedundant = false;
    restartWithUnreadableBlock(getFile(listRuns().get(0).getLayout().keyShare()));
    // The store takes this key of the skipped block for a new one.
    applyDeltas(Map.of(expected.higherKey(expected.firstKey()), Writes.createPut("sibling", 1)));
  }

  private void restartWithUnreadableBlock(Path file) throws IOException {
    fixture.disk.badSectorOffsets.put(file, 0);
    fixture.restart();
    assertThat(fixture.getStatus().corruptionCount()).isPositive();
  }

  private void restartWithReadableDisk() throws IOException {
    fixture.disk.badSectorOffsets.clear();
    fixture.restart();
  }

  /** A step that finds damage can fail. */
  private long runMaintenanceStep() {
    return fixture.loop.call(
        () -> fixture.store.runMaintenance(1 << 16).exceptionally(failure -> 0L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unreadableFileDropsNothingWhileItMayHoldLastCopies(boolean isKeyFile) throws IOException {
    failReadsOfRun(isKeyFile, List.of("n1 may have lost data"));
    assertThat(fixture.read(0, expected.firstKey())).isNull();

    fixture.disk.badSectorOffsets.clear();

    verifyAcrossPowerLoss();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void badSectorIsDroppedWithoutReadsOnceOtherNodesHoldItsData(boolean isBuffered)
      throws IOException {
    fixture.disk.isBuffered = isBuffered;
    var risks = new CopyOnWriteArrayList<>(List.of("n1 may have lost data"));
    Path file = failReadsOfRun(/* isKeyFile= */ true, risks);

    risks.clear();

    StoreFixture.waitUntil(() -> runMaintenanceStep() >= 0 && Files.notExists(file));
    assertThat(fixture.getStatus().corruptionCount()).isPositive();
    // A timed checkpoint would move the repaired keys to a run during the verification.
    fixture.settings.put("storage.checkpoint_interval_ms", "3600000");
    fixture.restart();
    repairStore();
    verifyStore();
  }

  @Test
  void badSectorIsDroppedDespiteRisksOnceAnIntactReplicaHasSyncedItsSegment() throws IOException {
    Path file = failReadsOfRun(/* isKeyFile= */ true, List.of("the disk of n1 fails"));
    var lagMs = new AtomicLong(TimeUnit.HOURS.toMillis(1));
    var queryCount = new AtomicInteger();
    fixture.loop.execute(
        () ->
            fixture.store.setCopyLagQuery(
                () -> {
                  queryCount.incrementAndGet();
                  return CompletableFuture.completedFuture(lagMs.get());
                }));
    StoreFixture.waitUntil(() -> runMaintenanceStep() >= 0 && queryCount.get() >= 2);
    assertThat(fixture.read(0, expected.firstKey())).isNull();
    assertThat(fixture.getStatus().corruptionCount()).isZero();

    lagMs.set(0);

    StoreFixture.waitUntil(() -> runMaintenanceStep() >= 0 && Files.notExists(file));
    assertThat(fixture.getStatus().corruptionCount()).isPositive();
  }

  @Test
  void faultLastsUntilEveryValueOfDamagedRunIsChecked() throws IOException {
    flushReports(1, 30);
    Path file = getFile(listRuns().get(0).getLayout().valueShares().get(0));
    restartWithDamage(file, Damage.FLIPPED_BYTES);
    assertThat(fixture.read(0, expected.firstKey())).isEqualTo(KeyState.EMPTY);
    StoreFixture.waitUntil(() -> runMaintenanceStep() >= 0 && fixture.getStatus().fault() == null);

    Map<Key, KeyState> listed = fixture.scanPartition(0);
    listed.forEach((key, state) -> assertThat(fixture.read(0, key)).isEqualTo(state));
  }

  @Test
  void faultOfDamagedRunSurvivesRestart() throws IOException {
    flushReports(1, 30);
    restartWithDamage(
        getFile(listRuns().get(0).getLayout().valueShares().get(0)), Damage.FLIPPED_BYTES);
    assertThat(fixture.read(0, expected.firstKey())).isEqualTo(KeyState.EMPTY);
    StoreFixture.waitUntil(() -> Files.exists(fixture.directory.resolve("damaged-segments")));

    fixture.restart();

    assertThat(fixture.getStatus().fault()).contains("damagedSegmentCount=1");
    StoreFixture.waitUntil(() -> runMaintenanceStep() >= 0 && fixture.getStatus().fault() == null);
    fixture.writeCheckpoint();
    fixture.restart();
    assertThat(fixture.getStatus().fault()).isNull();
  }

  @Test
  void failingDeviceDropsNothing() throws IOException {
    flushReports(16, 1);
    fixture.restart(); // Empties the caches.
    fixture.disk.isReadFailing = true;

    assertThat(fixture.read(0, expected.firstKey())).isNull();
    assertThatThrownBy(fixture::runMaintenance).hasRootCauseInstanceOf(StoreException.class);
    fixture.disk.isReadFailing = false;
    mergeAndFreeRuns();
    assertThat(fixture.listSegments(".runs")).hasSize(2);
    verifyAcrossPowerLoss();
  }

  @Test
  void fullDiskFailsFlushAndMergeButNotTheCheckpoint() throws IOException {
    flushReports(16, 1);
    applyDeltas(createReports());
    fixture.loop.call(
        () -> {
          fixture.store.index.valueLog.flush();
          return Checkpointer.awaitCommits(fixture.store.resources.valueWriter);
        });
    fixture.disk.isFull = true;
    fixture.writeCheckpoint();

    assertThat(countRows()).isEqualTo(VEHICLE_COUNT);
    assertThatThrownBy(fixture::runMaintenance).hasRootCauseInstanceOf(StoreException.class);
    assertThat(fixture.listSegments(".runs")).hasSize(32);
    verifyAcrossPowerLoss();
  }

  /** Takes space until client writes are refused. */
  private void fillDisk() {
    while (fixture.getStatus().error() == null) {
      fixture.volume.writeForeignBytes(
          Math.min(
              fixture.volume.getFreeBytes() / 8,
              1
                  + Math.max(
                      0,
                      fixture.loop.get(
                          () -> fixture.store.diskSpace.getQuotaBytes(SpaceUse.CLIENT_VALUE)))));
      fixture.loop.call(fixture.store.diskSpace::awaitMeasurement);
    }
  }

  @Test
  void deletesFreeRunsOnFullDisk() throws IOException {
    fixture.settings.put("storage.segment_kib", "128");
    fixture.settings.put("storage.checkpoint_kib", "256");
    fixture.settings.put("storage.checkpoint_interval_ms", "50");
    fixture.volume = new BoundedVolume(fixture.directory, 8 << 20);
    fixture.restart();
    flushReports(10, 10);
    mergeAndFreeRuns();
    long runBytes = sumRunFileBytes();
    fillDisk();
    List<KeyEntry> removed =
        expected.entrySet().stream()
            .filter(entry -> entry.getKey().getHash() % 4 != 0)
            .map(entry -> new KeyEntry(entry.getKey(), entry.getValue()))
            .toList();
    for (List<KeyEntry> page : Futures.splitList(removed, 250)) {
      assertThat(fixture.loop.call(() -> fixture.store.removeIfUnchanged(0, page)))
          .isEqualTo(page.size());
      page.forEach(entry -> expected.remove(entry.key()));
      mergeAndFreeRuns();
    }
    StoreFixture.waitUntil(
        () -> {
          mergeAndFreeRuns();
          fillDisk();
          return sumRunFileBytes() < runBytes / 2;
        });

    assertThat(fixture.volume.minFreeBytes.get()).isNotNegative();
    verifyAcrossPowerLoss();
  }

  /** A pass loads a quarter of {@code storage.checkpoint_kib}, and the fixture caches no page. */
  @Test
  void flushThatHasFallenBehindTakesAllHistoryInPasses() throws IOException {
    fixture.settings.put("storage.checkpoint_kib", "1024");
    fixture.restart();
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.checkpointThread, 1);
    for (int i = 0; i < 60; i++) {
      applyDeltas(createReports());
    }
    release.complete(null);

    fixture.writeCheckpoint();

    assertThat(countRows()).isZero();
    assertThat(listRuns()).hasSizeGreaterThan(6);
    verifyAcrossPowerLoss();
  }

  /** Starts a checkpoint whose flush of 6,000 keys blocks in its first read until the release. */
  private CompletableFuture<Void> startBlockedFlush(CompletableFuture<Void> release) {
    CompletableFuture<Void> threadRelease =
        blockThreads(fixture.store.resources.checkpointThread, 1);
    CompletableFuture<Void> firstCheckpoint = fixture.loop.start(fixture.store::writeCheckpoint);
    for (int i = 0; i < 60; i++) {
      applyDeltas(createReports());
    }
    var isReading = new CompletableFuture<Void>();
    fixture.disk.readFault =
        () -> {
          if (isReading.complete(null)) {
            release.join();
          }
          return false;
        };
    threadRelease.complete(null);
    fixture.loop.await(firstCheckpoint);
    CompletableFuture<Void> checkpoint = fixture.loop.start(fixture.store::writeCheckpoint);
    fixture.loop.await(isReading);
    return checkpoint;
  }

  @Test
  void flushEndsOnceTheNextCheckpointIsDue() throws IOException {
    fixture.settings.put("storage.checkpoint_kib", "1024");
    fixture.restart();
    var release = new CompletableFuture<Void>();
    CompletableFuture<Void> checkpoint = startBlockedFlush(release);
    fixture.writeKeysInBursts(0, 1500, 100, StoreTestBase::createFirstPut);

    release.complete(null);
    fixture.loop.await(checkpoint);

    assertThat(listRuns().stream().mapToInt(StoredRun::getLiveCount).sum())
        .isLessThan(VEHICLE_COUNT);
    IntStream.range(0, 1500)
        .forEach(number -> expected.put(StoreFixture.getKey(number), createFirstPut(number)));
    verifyAcrossPowerLoss();
  }

  @Test
  void runningFlushKeepsItsDiskSpace() throws IOException {
    fixture.volume = new BoundedVolume(fixture.directory, 400 << 20);
    fixture.restart();
    var release = new CompletableFuture<Void>();
    CompletableFuture<Void> checkpoint = startBlockedFlush(release);
    try {
      fixture.loop.call(fixture.store.diskSpace::awaitMeasurement);
      long freeBytes = fixture.volume.getFreeBytes();
      fixture.loop.call(fixture.store.diskSpace::awaitMeasurement);

      assertThat(fixture.loop.get(fixture.store.diskSpace::getFreeBytes))
          .isLessThan(freeBytes - 500L * expected.size());
    } finally {
      release.complete(null);
    }
    fixture.loop.await(checkpoint);
  }
}
