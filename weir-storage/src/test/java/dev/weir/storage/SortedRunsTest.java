package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.Origin;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.run.RunWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedRunsTest extends RunTestBase {
  @Test
  void checkpointMovesHistoryToCompressedRuns() throws IOException {
    flushReports(1, 60);

    assertThat(countRows()).isZero();
    assertThat(sumRunFileBytes()).isLessThan(expected.size() * 200L);
    assertThat(fixture.listSegments(".log")).hasSize(1);
    assertThat(fixture.scanByTime(0, FIRST_MS + 7000, FIRST_MS + 9000)).hasSize(2 * VEHICLE_COUNT);
    verifyAcrossPowerLoss();
  }

  @Test
  void historyIsCopiedToValueSegmentsOnlyAfterACheckpointWithoutAFlush() throws IOException {
    flushReports(1, 1);
    applyDeltas(createReports());
    assertThat(getUnsyncedValueBytes()).isZero();

    fixture.writeCheckpoint();
    applyDeltas(Map.of(Key.of("status"), Writes.createPut("writer", 1)));
    fixture.writeCheckpoint();
    applyDeltas(createReports());

    assertThat(getUnsyncedValueBytes()).isPositive();
    verifyAcrossPowerLoss();
  }

  private long getUnsyncedValueBytes() {
    return fixture.loop.get(fixture.store.index.valueLog::getUnsyncedBytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanerMovesHistoryThatNoFlushTook(boolean isRestarted) throws IOException {
    fixture.settings.put("storage.checkpoint_kib", "1024");
    fixture.restart();
    flushReports(1, 1);
    // It is alone in its window.
    applyDeltas(Map.of(getReportKey(1, 9000), createReport(1, 9000)));
    applyDeltas(Map.of(Key.of("status"), Writes.createPut("writer", 1)));
    List<Path> segments = fixture.listSegments(".log");
    flushReports(1, 1);
    // Later segments have garbage too, but more live bytes.
    for (int i = 1; i <= 16; i++) {
      Dot dot = Writes.createDot("writer", i);
      applyDeltas(
          Map.of(
              Key.of("overwritten"),
                  Writes.createPut(dot, FIRST_MS + i, Version.NEVER_EXPIRES, 500_000),
              Key.of("live-" + i),
                  Writes.createPut(dot, FIRST_MS + i, Version.NEVER_EXPIRES, 1_000 * i)));
    }
    fixture.writeCheckpoint();
    if (isRestarted) {
      fixture.restart();
    }

    mergeAndFreeRuns();

    assertThat(fixture.listSegments(".log")).doesNotContainAnyElementsOf(segments);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
    verifyAcrossPowerLoss();
  }

  @Test
  void readsRecentlyFlushedHistoryFromTheCaches() throws IOException {
    fixture.settings.put("storage.value_cache_mib", "8");
    fixture.restart();
    flushReports(2, 1);
    fixture.disk.readBytes.set(0);

    expected.forEach((key, state) -> assertThat(fixture.read(0, key)).isEqualTo(state));

    assertThat(fixture.disk.readBytes).hasValue(0);
    verifyAcrossPowerLoss();
  }

  @Test
  void otherKeysKeepTheirIndexRows() throws IOException {
    Dot dot = Writes.createDot("writer", 1);
    applyDeltas(
        Map.of(
            Key.of("untagged"), createReport(1, 0),
            Key.of("{1}:status"), Writes.createPut("writer", 1),
            Key.of("{1}:short-ttl"),
                Writes.createPut(dot, FIRST_MS + TTL_MS, FIRST_MS + TTL_MS + 1000, 10),
            Key.of("{1}:large"),
                Writes.createPut(dot, FIRST_MS, FIRST_MS + TTL_MS, RunWriter.MAX_VALUE_BYTES + 1),
            Key.of("{1}" + "k".repeat(RunWriter.MAX_KEY_BYTES)), createReport(1, 0),
            getReportKey(1, 0), createReport(2, 0)));
    flushReports(1, 1);

    assertThat(countRows()).isEqualTo(6);
    verifyAcrossPowerLoss();
  }

  @Test
  void retryLeavesItsKeyInTheRun() throws IOException {
    flushReports(1, 1);
    applyDeltas(Map.of(getReportKey(1, 0), createReport(1, 0)));

    assertThat(countRows()).isZero();
    verifyAcrossPowerLoss();
  }

  /** Adds a sibling, an overwrite and a delete. */
  private void changeReports(int firstVehicleId, int reportIndex) {
    Key deleted = getReportKey(firstVehicleId + 2, reportIndex);
    applyDeltas(
        Map.of(
            getReportKey(firstVehicleId, reportIndex),
            createReport(500, 900),
            getReportKey(firstVehicleId + 1, reportIndex),
            createReport(firstVehicleId + 1, 900),
            deleted,
            Writes.createDelete(
                Writes.createDot("deleter", 1),
                FIRST_MS + 900_000,
                expected.get(deleted).vector())));
  }

  @Test
  void changedKeysLeaveTheirRun() throws IOException {
    flushReports(16, 1);
    changeReports(0, 3);
    verifyAcrossPowerLoss();
    fixture.writeCheckpoint();
    verifyAcrossPowerLoss();
    mergeAndFreeRuns();

    assertThat(countRows()).isEqualTo(3);
    assertThat(fixture.listSegments(".runs")).hasSize(2);
    assertThat(fixture.scanByTime(0, FIRST_MS + 3000, FIRST_MS + 4000))
        .hasSize(VEHICLE_COUNT - 2)
        .containsKey(getReportKey(0, 3));
    verifyAcrossPowerLoss();
  }

  @Test
  void writeFinishesIfItsKeyIsUnpinnedDuringItsLookup() throws IOException {
    flushReports(1, 1);
    changeReports(0, 0);
    emptyCaches();
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.lookupThread, 1);
    CompletableFuture<ApplyResult> result =
        fixture.startApply(0, getReportKey(0, 0), createReport(501, 900), Origin.CLIENT);
    waitUntilUnmergedWritesAreDurable(1);
    fixture.runMaintenance();
    release.complete(null);

    assertThat(fixture.loop.await(result)).isEqualTo(ApplyResult.DURABLE);
    expected.merge(getReportKey(0, 0), createReport(501, 900), KeyState::merge);
    verifyAcrossPowerLoss();
  }

  @Test
  void keysChangeDuringTheirFlush() throws IOException {
    applyDeltas(createReports());
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.checkpointThread, 1);
    CompletableFuture<Void> checkpoint = fixture.loop.start(fixture.store::writeCheckpoint);
    StoreFixture.waitUntil(() -> fixture.loop.get(fixture.store.checkpointer::isRunning));
    changeReports(0, 0);
    release.complete(null);
    fixture.loop.await(checkpoint);

    assertThat(countRows()).isEqualTo(3);
    verifyStore();
    fixture.writeCheckpoint();
    assertThat(fixture.scanByTime(0, FIRST_MS, FIRST_MS + 1000)).hasSize(VEHICLE_COUNT - 2);
    verifyAcrossPowerLoss();
  }

  @Test
  void keysChangeDuringTheirMerge() throws IOException {
    flushReports(16, 1);
    for (int step = 0; step < 30; step++) {
      fixture.loop.call(() -> fixture.store.runMaintenance(100_000));
      changeReports(3 * step, step % 16);
    }
    verifyStore();
    mergeAndFreeRuns();

    assertThat(listRuns()).hasSize(1);
    verifyAcrossPowerLoss();
  }

  @Test
  void loadsValueOfStateThatWasListedBeforeMerge() throws IOException {
    flushReports(16, 1);
    var key = new PartitionKey(0, getReportKey(1, 1));
    KeyState stored = fixture.store.resources.storedStates.readStates(List.of(key)).get(0);
    mergeAndFreeRuns();

    assertThat(fixture.loop.get(() -> fixture.store.resources.runs.isStale(stored))).isTrue();
    List<KeyState> loaded =
        fixture.loop.call(
            () ->
                fixture.store.loadValues(0, List.of(new KeyEntry(key.key(), stored)), all -> all));
    assertThat(loaded.get(0).getValueBytes()).isEqualTo(500);
    StoreFixture.verifyValues(loaded.get(0));
    verifyAcrossPowerLoss();
  }

  @Test
  void timeScanFindsKeysThatLeaveRunsBetweenItsPages() {
    flushReports(1, 1);
    ScanPage first =
        fixture.loop.call(() -> fixture.store.scanByTime(0, FIRST_MS, FIRST_MS + 1000, null, 10));
    List.copyOf(expected.keySet()).forEach(key -> applyDeltas(Map.of(key, createReport(500, 900))));

    Map<Key, KeyState> rest =
        fixture.collectPages(
            cursor ->
                fixture.store.scanByTime(
                    0,
                    FIRST_MS,
                    FIRST_MS + 1000,
                    cursor == null ? first.nextCursor() : cursor,
                    10));
    assertThat(rest).isEqualTo(expected);
  }

  @Test
  void coldRangeOf120ReportsTakesFewReads() throws IOException {
    for (int i = 0; i < 10; i++) {
      flushReports(16, 1);
      mergeAndFreeRuns();
    }
    fixture.restart();
    var readCount = new AtomicInteger();
    fixture.disk.readFault = () -> readCount.incrementAndGet() < 0;
    Key first = getReportKey(7, 20);
    Key end = getReportKey(7, 140);
    var range = new KeyRange(KeyBound.below(first), KeyBound.below(end), false, first);
    KeyPage page =
        fixture.loop.call(
            () ->
                fixture.store.readRange(
                    0, range, new PageLimit(999, 999, 1 << 20, ReadTime.ofWallTime(FIRST_MS))));

    assertThat(page.entries().stream().map(KeyEntry::key))
        .containsExactlyElementsOf(expected.subMap(first, end).keySet());
    page.entries().forEach(entry -> StoreFixture.verifyValues(entry.state()));
    assertThat(readCount.get()).isBetween(1, 14);
  }

  @Test
  void expiryFreesValuesAndThenTheWatermarkFreesKeys() throws IOException {
    flushReports(3, 2);
    changeReports(0, 0);
    fixture.advanceExpiryTime(FIRST_MS + 2 * TTL_MS);
    mergeAndFreeRuns();
    expected.replaceAll(
        (key, state) ->
            state.mapVersions(each -> each.kind() == Version.Kind.VALUE ? each.toExpired() : each));

    assertThat(fixture.listSegments(".runs")).hasSize(3);
    verifyAcrossPowerLoss();

    fixture.advanceExpiryTime(FIRST_MS + 2 * TTL_MS);
    fixture.setWatermarkMs(FIRST_MS + 2 * TTL_MS);
    StoreFixture.waitUntil(
        () -> fixture.runMaintenance() == 0 && fixture.getStatus().keyCount() == 0);
    fixture.writeCheckpoint();
    expected.clear();

    assertThat(fixture.listSegments(".runs")).isEmpty();
    assertThat(fixture.loop.call(() -> fixture.store.readTree(0, HashTree::getEndTimeMs)))
        .isEqualTo(0L);
    verifyAcrossPowerLoss();
  }

  @Test
  void rangeSkipsExpiredRunOnlyOnceEveryReplicaHoldsItsWrites() {
    flushReports(1, 20);
    fixture.advanceExpiryTime(FIRST_MS + 2 * TTL_MS);
    fixture.writeCheckpoint();
    Key key = getReportKey(7, 0);
    KeyRange range = KeyRange.ofPrefix(key.getOrderHash(), new byte[0], false).withTagKey(key);
    Supplier<CompletableFuture<KeyPage>> read =
        () -> fixture.store.readRange(0, range, PageLimit.ofKeyCount(99));

    fixture.setWatermarkMs(FIRST_MS + 20_000);
    long readBytes = fixture.disk.readBytes.get();
    assertThat(fixture.loop.call(read).entries()).isEmpty();
    assertThat(fixture.disk.readBytes).hasValue(readBytes);
    fixture.setWatermarkMs(FIRST_MS + 19_000);
    assertThat(fixture.loop.call(read).entries()).hasSize(20);
  }

  @Test
  void watermarkAndMeasuredAgeFreeRunsThatWallTimeHasNotReached() throws IOException {
    flushReports(2, 1);
    Key key = expected.firstKey();
    fixture.setWatermarkMs(FIRST_MS + 2 * TTL_MS);
    fixture.loop.execute(
        () ->
            fixture.store.setExpiryTime(
                StoreFixture.createExpiryTime(FIRST_MS, FIRST_MS + TTL_MS - 1)));
    mergeAndFreeRuns();
    assertThat(fixture.getStatus().keyCount()).isEqualTo(expected.size());

    fixture.loop.execute(
        () ->
            fixture.store.setExpiryTime(
                StoreFixture.createExpiryTime(FIRST_MS, FIRST_MS + 2 * TTL_MS)));
    mergeAndFreeRuns();
    mergeAndFreeRuns();

    assertThat(fixture.listSegments(".runs")).isEmpty();
    assertThat(fixture.loop.call(() -> fixture.store.readMetadata(0, List.of(key))))
        .containsExactly(KeyState.EMPTY);
    expected.clear();
    verifyAcrossPowerLoss();
  }

  @Test
  void watermarkAloneFreesNoValue() throws IOException {
    flushReports(2, 1);
    fixture.setWatermarkMs(FIRST_MS + 2 * TTL_MS);
    fixture.restart();
    mergeAndFreeRuns();

    verifyAcrossPowerLoss();
  }

  private void deleteKeys(Predicate<Key> isSelected) {
    var deletes = new HashMap<Key, KeyState>();
    expected.forEach(
        (key, state) -> {
          if (isSelected.test(key)) {
            deletes.put(
                key,
                Writes.createDelete(
                    Writes.createDot("cleaner", 1), FIRST_MS + 400_000, state.vector()));
          }
        });
    applyDeltas(deletes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void garbageOfFewLargeValuesIsMeasuredInBytes(boolean isRestarted) throws IOException {
    var photos = new HashMap<Key, KeyState>();
    for (int vehicleId = 0; vehicleId < 50; vehicleId++) {
      photos.put(
          Key.of("vehicle:{%d}:photo".formatted(vehicleId)),
          Writes.createPut(
              Writes.createDot("camera-" + vehicleId, 1), FIRST_MS, FIRST_MS + TTL_MS, 30_000));
    }
    applyDeltas(photos);
    flushReports(1, 20);
    long runBytes = sumRunFileBytes();
    fixture.settings.put("storage.checkpoint_kib", "256");
    emptyCaches();
    deleteKeys(photos::containsKey);
    if (isRestarted) {
      emptyCaches();
    }

    mergeAndFreeRuns();
    mergeAndFreeRuns();

    assertThat(sumRunFileBytes()).isLessThan(runBytes / 3);
    verifyAcrossPowerLoss();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void segmentOfMergedRunIsRemovedWithItsLastLiveValue(boolean isRestarted) throws IOException {
    fixture.settings.put("storage.segment_kib", "512");
    fixture.restart();
    flushReports(1, 20);
    Set<Key> firstKeys = Set.copyOf(expected.keySet());
    int segmentId = listRuns().get(0).getLayout().valueShares().get(0).segmentId();
    Path file = fixture.directory.resolve("segments").resolve(segmentId + ".runs");
    flushReports(4, 20);
    mergeAndFreeRuns();
    assertThat(listRuns()).hasSize(1);
    Key lastKey = getReportKey(7, 7);
    deleteKeys(key -> firstKeys.contains(key) && !key.equals(lastKey));
    mergeAndFreeRuns();
    assertThat(file).exists();

    deleteKeys(lastKey::equals);
    if (isRestarted) {
      emptyCaches();
    }
    mergeAndFreeRuns();

    assertThat(file).doesNotExist();
    verifyAcrossPowerLoss();
  }

  @Test
  void removedKeysStayRemovedAndFreeTheirRuns() throws IOException {
    flushReports(2, 1);
    fixture.removeAllKeys();
    expected.clear();
    fixture.writeCheckpoint();

    assertThat(fixture.listSegments(".runs")).isEmpty();
    verifyAcrossPowerLoss();
  }

  @Test
  void rebuiltFilterHoldsTheKeysOfRuns() throws IOException {
    flushReports(30, 2);

    fixture.rebuildFilters();
    assertThat(fixture.countFilterMatches(0, 1000)).isLessThan(100);
    fixture.writeCheckpoint();

    verifyAcrossPowerLoss();
  }

  @Test
  void stalledMergeDelaysNoWriteOrCheckpoint() throws IOException {
    flushReports(16, 1);
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.mergeThread, 1);
    CompletableFuture<Long> step =
        CompletableFuture.supplyAsync(fixture::runMaintenance, task -> new Thread(task).start());
    changeReports(0, 0);
    flushReports(2, 1);

    assertThat(step).isNotDone();
    release.complete(null);
    fixture.loop.await(step);
    verifyAcrossPowerLoss();
  }

  @Test
  void survivesPowerLossAtEachSyncOfFlushAndMerge() throws IOException {
    boolean hasLostPower = true;
    int syncCount = 0;
    while (hasLostPower) {
      flushReports(1, 1);
      applyDeltas(createReports());
      changeReports(0, reportCount - 2);
      LogStore store = fixture.store;
      fixture.disk.schedulePowerLoss(++syncCount);
      // The window is idle after the fourth checkpoint.
      for (int step = 0; step < 40; step++) {
        boolean isCheckpoint = step < 4 || step == 39;
        fixture.awaitAllOrPowerLoss(
            List.of(
                isCheckpoint
                    ? fixture.loop.start(store::writeCheckpoint)
                    : fixture
                        .loop
                        .start(() -> store.runMaintenance(1 << 20))
                        .exceptionally(failure -> 0L)));
      }
      hasLostPower = fixture.disk.powerLoss.isDone();
      fixture.restartAfterPowerLoss();
      verifyStore();
      assertThat(fixture.getStatus().corruptionCount()).isZero();
    }
    assertThat(syncCount).isGreaterThan(8);
  }

  @Test
  void overdueMergeIsNoUrgentBacklog() {
    flushReports(16, 1);
    StoreFixture.waitUntil(
        () -> {
          fixture.loop.call(() -> fixture.store.runMaintenance(1));
          return fixture.loop.get(fixture.store.maintenance.merger::getBacklog) > 0;
        });

    flushReports(8, 1);

    assertThat(fixture.getStatus().maintenanceBacklog()).isGreaterThan(0.5);
    assertThat(fixture.loop.get(fixture.store::getUrgentBacklog)).isZero();
  }

  @Test
  void rangeOmitsTheFreedPartOfAMergedRun() throws IOException {
    fixture.settings.put("storage.segment_kib", "512");
    fixture.restart();
    flushReports(5, 20);
    mergeAndFreeRuns();
    assertThat(listRuns()).hasSize(1);
    fixture.advanceExpiryTime(FIRST_MS + TTL_MS + 39_500);
    fixture.writeCheckpoint();
    fixture.setWatermarkMs(FIRST_MS + 100_000);
    Key key = getReportKey(7, 40);

    for (boolean isReversed : new boolean[] {false, true}) {
      KeyRange range =
          KeyRange.ofPrefix(key.getOrderHash(), new byte[0], isReversed).withTagKey(key);
      KeyPage page =
          fixture.loop.call(() -> fixture.store.readRange(0, range, PageLimit.ofKeyCount(999)));

      assertThat(page.entries().stream().map(KeyEntry::key))
          .containsExactlyInAnyOrderElementsOf(expected.subMap(key, getReportKey(7, 100)).keySet());
    }
  }
}
