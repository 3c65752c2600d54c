package dev.weir.storage.write;

import static dev.weir.storage.StoreFixture.getKey;
import static dev.weir.storage.StoreFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.storage.StoreFixture;
import dev.weir.storage.StoreTestBase;
import dev.weir.storage.Writes;
import dev.weir.storage.index.Rows;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.state.KeyIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs whose values go to value segments before their deltas are logged. */
class BulkWritesTest extends StoreTestBase {
  private static final long NOW_MS = System.currentTimeMillis();
  private static final long HOUR_MS = 3_600_000;

  private static KeyState createPut(int number, long expiresAtMs) {
    return Writes.createPut(Writes.createDot("writer-" + number, 1), NOW_MS, expiresAtMs, 1000);
  }

  private static KeyState createExpiringPut(int number) {
    return createPut(number, NOW_MS + HOUR_MS);
  }

  /** Returns puts of three lifetime classes in turn. */
  private static KeyState createMixedPut(int number) {
    long[] expiryTimesMs = {Version.NEVER_EXPIRES, NOW_MS + HOUR_MS, NOW_MS + 8 * HOUR_MS};
    return createPut(number, expiryTimesMs[number % 3]);
  }

  /** Applies the keys in pages of 100, and returns the result of each key's page. */
  private List<CompletableFuture<ApplyResult>> startRepair(
      int first, int end, IntFunction<KeyState> deltas) {
    List<KeyEntry> entries =
        IntStream.range(first, end)
            .mapToObj(number -> new KeyEntry(getKey(number), deltas.apply(number)))
            .toList();
    return fixture.loop.get(
        () -> {
          var results = new ArrayList<CompletableFuture<ApplyResult>>();
          for (List<KeyEntry> page : Futures.splitList(entries, 100)) {
            var result = new CompletableFuture<ApplyResult>();
            fixture.store.applyRepairs(0, page, Origin.REPAIR, result::complete);
            results.addAll(Collections.nCopies(page.size(), result));
          }
          return results;
        });
  }

  private void assertResults(List<CompletableFuture<ApplyResult>> results, ApplyResult expected) {
    assertThat(results.stream().map(fixture.loop::await)).containsOnly(expected);
  }

  private long sumFileBytes(String suffix) throws IOException {
    return fixture.listSegments(suffix).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private void removeExpiredSegments(long nowMs) {
    fixture.advanceExpiryTime(nowMs);
    fixture.loop.execute(fixture.store.checkpointer::removeExpiredSegments);
    fixture.loop.call(fixture.store.diskSpace::awaitMeasurement);
  }

  @Test
  void writesValuesOnceAndLogsOnlyMetadata() throws IOException {
    assertResults(startRepair(0, 2000, BulkWritesTest::createMixedPut), ApplyResult.DURABLE);
    assertThat(sumFileBytes(".log")).isLessThan(600_000);
    assertThat(sumFileBytes(".values")).isLessThan(2_300_000);
    for (int i = 0; i < 2; i++) {
      fixture.restartAfterPowerLoss();
      fixture.verifyKeys(0, 2000, BulkWritesTest::createMixedPut);
    }
    fixture.verifySummary(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 9})
  void keepsValuesWhoseRecordsAreUnreadableDuringWholeStart(int blockIndex) throws IOException {
    assertResults(startRepair(0, 500, BulkWritesTest::createMixedPut), ApplyResult.DURABLE);
    fixture.isRedundant = false;
    fixture.disk.badSectorOffsets.put(
        fixture.listSegments(".log").get(0), blockIndex * Addresses.BLOCK_BYTES);
    fixture.restart();
    assertThat(fixture.scanPartition(0)).hasSizeLessThan(500);
    assertResults(startRepair(500, 700, BulkWritesTest::createMixedPut), ApplyResult.DURABLE);
    fixture.writeCheckpoint();
    fixture.disk.badSectorOffsets.clear();

    fixture.restart();

    fixture.verifyKeys(0, 700, BulkWritesTest::createMixedPut);
    fixture.verifySummary(0);
    assertThat(fixture.store.resources.files.getRetainedDirectory()).isEmptyDirectory();
  }

  @Test
  void laterLifetimeOfARetrySurvivesAPowerLoss() throws IOException {
    fixture.writeKeys(0, 200, number -> createDatedPut(100, NOW_MS - HOUR_MS / 2));
    List<KeyEntry> page =
        IntStream.range(0, 200)
            .mapToObj(number -> new KeyEntry(getKey(number), createDatedPut(100, NOW_MS)))
            .toList();
    var result = new CompletableFuture<ApplyResult>();
    fixture.loop.execute(
        () -> fixture.store.applyRepairs(0, page, Origin.REPAIR, result::complete));
    assertResults(List.of(result), ApplyResult.DURABLE);
    KeyState stored = fixture.read(0, getKey(7));

    fixture.restartAfterPowerLoss();

    StoreFixture.verifyValues(stored);
    assertThat(stored).isEqualTo(createDatedPut(100, NOW_MS));
    assertThat(fixture.read(0, getKey(7))).isEqualTo(stored);
  }

  private static KeyState createDatedPut(long sequence, long timeMs) {
    var dot = Writes.createDot("writer", sequence);
    Version version = Version.ofValue(dot, timeMs, timeMs + HOUR_MS, Writes.createValue(dot, 1000));
    return KeyState.ofDatedWrite(
        version, Bounds.computeNewWriteBoundMs(version, /* graceMs= */ 5_000), VersionVector.EMPTY);
  }

  @Test
  void keepsAcknowledgedKeysAcrossRandomPowerLosses() throws IOException {
    fixture.settings.put("storage.checkpoint_kib", "64");
    fixture.restart();
    var random = new Random(1);
    var results = new ArrayList<CompletableFuture<ApplyResult>>();
    for (int round = 0; round < Integer.getInteger("weir.seedCount", 15); round++) {
      fixture.disk.schedulePowerLoss(1 + random.nextInt(40));
      var started =
          startRepair(results.size(), results.size() + 800, BulkWritesTest::createMixedPut);
      results.addAll(started);
      fixture.awaitAllOrPowerLoss(List.copyOf(started));
      fixture.restartAfterPowerLoss();
      removeExpiredSegments(NOW_MS);
      assertThat(fixture.getStatus().corruptionCount()).isZero();
    }
    int acknowledgedCount = 0;
    for (int number = 0; number < results.size(); number++) {
      KeyState stored = fixture.read(0, getKey(number));
      if (ApplyResult.DURABLE.equals(results.get(number).getNow(null))) {
        acknowledgedCount++;
        assertThat(stored).isEqualTo(createMixedPut(number));
      } else {
        assertThat(stored).isIn(KeyState.EMPTY, createMixedPut(number));
      }
    }
    assertThat(acknowledgedCount).isBetween(1, results.size() - 1);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
    fixture.verifySummary(0);
  }

  @Test
  void logsDuplicateOfUnsyncedValueItself() throws IOException {
    var release = blockThreads(fixture.store.resources.valueThread);
    var results = startRepair(0, 100, StoreTestBase::createFirstPut);
    CompletableFuture<Void> sync = fixture.loop.get(fixture.store::sync);
    assertThat(fixture.read(0, KEY)).isEqualTo(KeyState.EMPTY);
    assertThat(fixture.apply(KEY, createFirstPut(0))).isEqualTo(ApplyResult.DURABLE);
    assertThat(results).noneMatch(CompletableFuture::isDone);
    assertThat(sync).isNotDone();

    fixture.disk.cutPower();
    release.complete(null);
    fixture.restart();
    fixture.verifyKeys(0, 100, number -> number == 0 ? createFirstPut(0) : KeyState.EMPTY);
  }

  @Test
  void keepsSegmentsWhoseDeltasWaitForLookups() throws IOException {
    fixture.writeKeys(0, 400, StoreTestBase::createFirstPut);
    emptyCaches();
    var release = blockThreads(fixture.store.resources.backgroundReaders);
    IntFunction<KeyState> overwrites = number -> Writes.createPut("writer-" + number, 2);
    var results = startRepair(0, 400, overwrites);
    fixture.writeCheckpoint();
    removeExpiredSegments(NOW_MS);
    release.complete(null);
    assertResults(results, ApplyResult.DURABLE);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 400, overwrites);
  }

  @Test
  void keepsExpiredSegmentsUntilNoReplayNeedsThem() throws IOException {
    assertResults(startRepair(0, 400, BulkWritesTest::createExpiringPut), ApplyResult.DURABLE);
    for (int i = 0; i < 2; i++) {
      removeExpiredSegments(NOW_MS + 2 * HOUR_MS);
      fixture.restartAfterPowerLoss();
      assertThat(fixture.getStatus().corruptionCount()).isZero();
    }
    fixture.advanceExpiryTime(NOW_MS + 2 * HOUR_MS);
    fixture.writeCheckpoint();
    assertThat(fixture.listSegments(".values")).isEmpty();
  }

  @Test
  void reportsMissingSegmentAsDataLoss() throws IOException {
    assertResults(startRepair(0, 100, BulkWritesTest::createExpiringPut), ApplyResult.DURABLE);
    fixture.close();
    for (Path file : fixture.listSegments(".values")) {
      Files.delete(file);
    }
    fixture.restart();
    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
    fixture.verifyKeys(0, 100, number -> KeyState.EMPTY);

    // These frames have the same keys and lengths, so they must not get the same addresses.
    IntFunction<KeyState> others = number -> createExpiringPut(number + 100);
    assertResults(startRepair(0, 100, others), ApplyResult.DURABLE);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 100, others);
  }

  @Test
  void loadsListedValueThatHasMovedSinceItsListing() throws IOException {
    fixture.settings.put("storage.checkpoint_kib", "64");
    fixture.restart();
    assertResults(startRepair(0, 2000, BulkWritesTest::createExpiringPut), ApplyResult.DURABLE);
    var listed = new ArrayList<KeyEntry>();
    var removed = new ArrayList<KeyEntry>();
    fixture
        .scanPartition(0)
        .forEach(
            (key, state) ->
                (key.getHash() % 8 == 0 ? listed : removed).add(new KeyEntry(key, state)));
    fixture.loop.call(() -> fixture.store.removeIfUnchanged(0, removed));
    waitUntil(
        () -> {
          fixture.runMaintenance();
          fixture.writeCheckpoint();
          return fixture.loop.get(
              () ->
                  listed.stream()
                      .map(KeyEntry::state)
                      .anyMatch(fixture.store.index::hasFreedValue));
        });

    assertThat(fixture.loop.call(() -> fixture.store.loadValues(0, listed, all -> all)))
        .hasSameSizeAs(listed)
        .allMatch(state -> state.getValueBytes() == 1000)
        .allSatisfy(StoreFixture::verifyValues);
  }

  @Test
  void announcedFillListsOldKeysByTimeWithoutWriteTimeRows() throws IOException {
    fixture.loop.execute(() -> fixture.store.prepareFill(0, 400, NOW_MS + HOUR_MS));
    assertResults(startRepair(0, 400, BulkWritesTest::createMixedPut), ApplyResult.DURABLE);
    fixture.writeCheckpoint();
    fixture.restartAfterPowerLoss();

    var rows = new ArrayList<Rows.Row>();
    fixture.store.resources.database.scanRows(
        Rows.encodePrefix(Rows.WRITE_TIME, 0), Rows.encodePrefix(Rows.WRITE_TIME, 1), rows::add);
    assertThat(rows).isEmpty();
    assertThat(fixture.scanByTime(0, NOW_MS, NOW_MS + 1)).hasSize(400);
  }

  @Test
  void findsOnlyKeysThatAreNeitherCachedNorStored() throws IOException {
    fixture.writeKeys(0, 100, StoreTestBase::createFirstPut);
    emptyCaches();
    fixture.writeKeys(100, 200, StoreTestBase::createFirstPut);
    List<KeyEntry> entries =
        IntStream.range(0, 300).mapToObj(i -> new KeyEntry(getKey(i), KeyState.EMPTY)).toList();
    waitUntil(() -> !fixture.store.resources.filters.needsRebuild());

    BitSet absentIndexes =
        fixture.loop.get(
            () -> fixture.store.index.findAbsentKeys(KeyIndex.listPartitionKeys(0, entries)));

    assertThat(absentIndexes.stream()).hasSizeGreaterThan(90).allMatch(index -> index >= 200);
  }

  @Test
  void mergesClientWriteThatOvertakesRepairOfItsKey() throws IOException {
    var release = blockThreads(fixture.store.resources.valueThread);
    var results = startRepair(0, 100, StoreTestBase::createFirstPut);
    KeyState sibling = Writes.createPut("other", 1);
    assertThat(fixture.apply(KEY, sibling)).isEqualTo(ApplyResult.DURABLE);
    release.complete(null);
    assertResults(results, ApplyResult.DURABLE);

    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(
        0, 100, number -> createFirstPut(number).merge(number == 0 ? sibling : KeyState.EMPTY));
    fixture.verifySummary(0);
  }

  @Test
  void refusesGroupWhoseSyncFails() throws IOException {
    fixture.disk.isSyncFailing = true;
    assertResults(startRepair(0, 400, BulkWritesTest::createMixedPut), ApplyResult.FAILED);
    assertThat(fixture.getStatus().keyCount()).isZero();
    fixture.disk.isSyncFailing = false;
    waitUntil(() -> fixture.getStatus().error() == null);
    assertResults(startRepair(0, 400, BulkWritesTest::createMixedPut), ApplyResult.DURABLE);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 400, BulkWritesTest::createMixedPut);
  }
}
