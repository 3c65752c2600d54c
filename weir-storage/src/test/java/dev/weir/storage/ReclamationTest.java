package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static dev.weir.storage.Writes.RETENTION_MS;
import static dev.weir.storage.Writes.START_MS;
import static dev.weir.storage.Writes.createDot;
import static dev.weir.storage.Writes.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.AgeProof;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.Limits;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.Rows;
import dev.weir.storage.io.CompletionQueue;
import dev.weir.storage.io.IoExecutor;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.maintenance.SegmentScan;
import dev.weir.storage.maintenance.TombstoneCollector;
import dev.weir.storage.state.KeyIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReclamationTest extends StoreTestBase {
  private static final long MINUTE_MS = 60_000;
  private static final long DAY_MS = 86_400_000;

  private static KeyState createPutAt(long minute, long expiresAtMs) {
    return createPut(createDot("writer", minute), START_MS + minute * MINUTE_MS, expiresAtMs, 1000);
  }

  private long countListedKeys() throws IOException {
    long[] count = {0};
    fixture.store.resources.database.scanRows(
        Rows.encodePrefix(Rows.WRITE_TIME, 0),
        Rows.encodePrefix(Rows.WRITE_TIME, 1),
        row -> {
          count[0] += Rows.decodeKeyList(row.value()).size();
          return true;
        });
    return count[0];
  }

  @Test
  void boundsDiskUseWhenEverySegmentKeepsOneLiveValue() throws IOException {
    fixture.settings.put("storage.checkpoint_kib", "128");
    fixture.restart();
    for (int round = 0; round < 80; round++) {
      long sequence = round;
      fixture.writeKeys(0, 100, number -> createPut("writer", sequence));
      fixture.writeKeys(100 + round, 101 + round, StoreTestBase::createFirstPut);
      fixture.runMaintenance();
    }
    fixture.writeCheckpoint();
    fixture.runMaintenance();
    fixture.writeCheckpoint();
    assertThat(fixture.listSegments(".log")).hasSizeLessThan(12);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(
        0, 180, number -> number < 100 ? createPut("writer", 79) : createFirstPut(number));
  }

  @Test
  void cleanerReadsOnlyTheLiveFramesOfSparseSegments() throws IOException {
    fixture.settings.put("storage.segment_kib", "1024");
    fixture.settings.put("storage.checkpoint_kib", "128");
    fixture.restart();
    for (int round = 0; round < 60; round++) {
      long sequence = round;
      fixture.writeKeys(0, 100, number -> createPutAt(sequence, Version.NEVER_EXPIRES));
      fixture.writeKeys(100 + round, 101 + round, StoreTestBase::createFirstPut);
    }
    fixture.writeCheckpoint();
    int segmentCount = fixture.listSegments(".log").size();
    fixture.disk.readBytes.set(0);

    fixture.runMaintenance();
    fixture.writeCheckpoint();

    int freedMib = segmentCount - fixture.listSegments(".log").size();
    assertThat(freedMib).isGreaterThanOrEqualTo(5);
    assertThat(fixture.disk.readBytes.get()).isLessThan(freedMib * (1L << 20) / 2);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(100, 160, StoreTestBase::createFirstPut);
  }

  @Test
  void neverReplaysStaleRecordsOfRecycledSegment() throws IOException {
    fixture.writeKeys(0, 500, StoreTestBase::createFirstPut);
    fixture.removeAllKeys();
    fixture.writeCheckpoint();
    fixture.close();
    for (Path spare : fixture.listSegments(".spare")) {
      if (Files.readAllBytes(spare)[7] == 0) { // Prewritten, not recycled.
        Files.delete(spare);
      }
    }
    fixture.restart();
    fixture.writeKeys(500, 501, StoreTestBase::createFirstPut);
    List<Path> logs = fixture.listSegments(".log");
    assertThat(Files.size(logs.get(logs.size() - 1))).as("recycled").isGreaterThan(64 << 10);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.scanPartition(0)).isEqualTo(Map.of(getKey(500), createFirstPut(500)));
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @Test
  void replayMergesRestartedSequenceIntoCollectedState() throws IOException {
    KeyState sibling = createPut("other", 1);
    KeyState delete = Writes.createDelete(createDot("writer", 30), START_MS, VersionVector.EMPTY);
    KeyState restarted = createRestartedPut();
    fixture.writeKeys(0, 2, number -> sibling);
    fixture.apply(getKey(0), delete);
    fixture.writeCheckpoint();
    fixture.apply(getKey(1), delete);
    fixture.setWatermarkMs(START_MS + RETENTION_MS);
    fixture.runMaintenance();
    fixture.writeKeys(0, 2, number -> restarted);
    fixture.restartAndCollect();

    fixture.verifyKeys(0, 2, number -> sibling.merge(restarted));
    assertThat(fixture.scanPartition(0)).hasSize(2);
    fixture.verifySummary(0);
  }

  private static KeyState createRestartedPut() {
    return createPut(createDot("writer", 1), START_MS + RETENTION_MS, Version.NEVER_EXPIRES, 1000);
  }

  /** Leaves a collectable tombstone with sequence 30 in the database alone. */
  private void writeOldTombstone() throws IOException {
    fixture.apply(KEY, Writes.createDelete(createDot("writer", 30), START_MS, VersionVector.EMPTY));
    fixture.setWatermarkMs(START_MS + RETENTION_MS);
    emptyCaches();
  }

  @Test
  void replayKeepsClientWriteThatRestartsItsSequenceAfterCollection() throws IOException {
    writeOldTombstone();
    fixture.runMaintenance();
    KeyState restarted = createRestartedPut();
    assertThat(fixture.apply(KEY, restarted)).isEqualTo(ApplyResult.DURABLE);
    fixture.restartAndCollect();

    assertThat(fixture.read(0, KEY)).isEqualTo(restarted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsRestartedSequenceThatIsLoggedBeforeItsLookup(boolean isCollected) throws IOException {
    writeOldTombstone();
    var release = blockThreads(fixture.store.resources.lookupThread);
    var result = fixture.startApply(0, KEY, createRestartedPut(), Origin.CLIENT);
    waitUntilUnmergedWritesAreDurable(1);
    if (isCollected) {
      fixture.runMaintenance();
    }
    release.complete(null);
    assertThat(fixture.loop.await(result)).isEqualTo(ApplyResult.DURABLE);

    assertThat(fixture.read(0, KEY).countLiveVersions(START_MS)).isOne();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY).countLiveVersions(START_MS)).isOne();
  }

  @Test
  void replayDoesNotRestoreCollectedSiblingThatExceededTheLimit() throws IOException {
    for (int i = 0; i < Limits.MAX_SIBLING_COUNT; i++) {
      fixture.apply(KEY, createPut("writer-" + i, 5));
    }
    fixture.loop.await(fixture.startApply(0, KEY, createPut("extra", 1), Origin.REPAIR));
    fixture.apply(
        KEY, Writes.createDelete(createDot("extra", 2), START_MS + 2, VersionVector.EMPTY));
    fixture.setWatermarkMs(START_MS + RETENTION_MS);
    fixture.runMaintenance();
    fixture.restartAndCollect();

    assertThat(fixture.read(0, KEY).versions()).hasSize(Limits.MAX_SIBLING_COUNT);
  }

  @Test
  void freesSegmentsOnlyWhileBothClocksArePastTheirExpiry() throws IOException {
    long expiresAtMs = START_MS + 10 * MINUTE_MS;
    fixture.writeKeys(
        0, 600, number -> createPutAt(0, number % 2 == 0 ? expiresAtMs : Version.NEVER_EXPIRES));
    fixture.writeCheckpoint();
    fixture.restartAfterPowerLoss();
    for (ExpiryTime time :
        List.of(
            StoreFixture.createExpiryTime(expiresAtMs, START_MS),
            StoreFixture.createExpiryTime(START_MS, expiresAtMs))) {
      fixture.loop.execute(() -> fixture.store.setExpiryTime(time));
      fixture.writeCheckpoint();
      assertThat(fixture.listSegments(".values")).hasSize(3);
    }
  }

  @Test
  void segmentKeepsItsRangeOfStampsAcrossARestart() throws IOException {
    long expiresAtMs = START_MS + 10 * MINUTE_MS;
    fixture.writeKeys(0, 600, number -> createPutAt(0, expiresAtMs));
    long stampMs = fixture.read(0, KEY).versions().get(0).timestampMs();
    fixture.writeCheckpoint();
    fixture.restartAfterPowerLoss();
    for (long provenStampMs : List.of(stampMs - 1, stampMs + 1, stampMs)) {
      assertThat(fixture.listSegments(".values")).isNotEmpty();
      AgeProof ages =
          (minMs, maxMs) -> minMs == provenStampMs && maxMs == provenStampMs ? expiresAtMs : 0;
      fixture.loop.execute(
          () -> fixture.store.setExpiryTime(new ExpiryTime(expiresAtMs, expiresAtMs, 0, ages)));
      fixture.writeCheckpoint();
    }
    assertThat(fixture.listSegments(".values")).isEmpty();
  }

  @Test
  void watermarkDropsNoValueWhoseAgeIsUnproven() throws IOException {
    long expiresAtMs = START_MS + 10 * MINUTE_MS;
    fixture.writeKeys(0, 600, number -> createPutAt(0, expiresAtMs));
    fixture.advanceExpiryTime(expiresAtMs - 1);
    fixture.setWatermarkMs(expiresAtMs + RETENTION_MS);
    fixture.runMaintenance();
    assertThat(fixture.getStatus().keyCount()).isEqualTo(600);
    assertThat(fixture.read(0, KEY).versions().get(0).value()).isNotNull();

    fixture.advanceExpiryTime(expiresAtMs);
    fixture.setWatermarkMs(expiresAtMs + 2 * RETENTION_MS);
    fixture.runMaintenance();
    assertThat(fixture.getStatus().keyCount()).isZero();
  }

  @Test
  void uptimeFreesASegmentOneTtlAfterItsLastValueAcrossARestart() throws IOException {
    long expiresAtMs = START_MS + 10 * MINUTE_MS;
    fixture.writeKeys(0, 600, number -> createPutAt(0, expiresAtMs));
    long ttlMs = fixture.read(0, KEY).versions().get(0).getTtlMs();
    setUptimeUnderFastClocks(DAY_MS);
    fixture.restartAfterPowerLoss();

    setUptimeUnderFastClocks(DAY_MS + ttlMs - 1);
    assertThat(fixture.read(0, KEY).versions().get(0).value()).isNotNull();

    setUptimeUnderFastClocks(DAY_MS + ttlMs);
    assertThat(fixture.listSegments(".values")).isEmpty();
  }

  /** Their segment has no age yet, and both clocks stand still. */
  @Test
  void unconfirmedValuesExpireByTheirOwnAgesAcrossARestart() throws IOException {
    var uptimeMs = new AtomicLong(DAY_MS);
    var ages =
        new AgeProof() {
          @Override
          public long getProvenStampMs(long minStampMs, long maxStampMs) {
            return UNPROVEN;
          }

          @Override
          public long encodeCopyAge(long ageMs) {
            return uptimeMs.get() - ageMs;
          }

          @Override
          public long decodeCopyAgeMs(long copyAge) {
            return uptimeMs.get() - copyAge;
          }
        };
    Runnable setTime = () -> fixture.store.setExpiryTime(new ExpiryTime(0, 0, 0, ages));
    KeyState write =
        createPutAt(0, START_MS + 10 * MINUTE_MS).mapVersions(it -> it.withUnconfirmed(true));
    fixture.loop.execute(setTime);
    fixture.writeKeys(0, 1, number -> write);
    fixture.writeCheckpoint();
    uptimeMs.addAndGet(1_000);
    fixture.writeKeys(1, 2, number -> write);
    fixture.restartAfterPowerLoss();
    fixture.loop.execute(setTime);

    uptimeMs.set(DAY_MS + write.versions().get(0).getTtlMs());
    assertThat(ReadTime.INITIAL.hasLiveVersion(fixture.read(0, StoreFixture.getKey(0)))).isFalse();
    assertThat(ReadTime.INITIAL.hasLiveVersion(fixture.read(0, StoreFixture.getKey(1)))).isTrue();
    uptimeMs.addAndGet(1_000);
    assertThat(ReadTime.INITIAL.hasLiveVersion(fixture.read(0, StoreFixture.getKey(1)))).isFalse();
  }

  private void setUptimeUnderFastClocks(long uptimeMs) {
    long timeMs = START_MS + 100 * DAY_MS;
    var time = new ExpiryTime(timeMs, timeMs, uptimeMs, ExpiryTime.NONE.ages());
    fixture.loop.execute(() -> fixture.store.setExpiryTime(time));
    fixture.writeCheckpoint();
  }

  @Test
  void expiryFreesWholeSegmentsAndWatermarkDropsTheKeys() throws IOException {
    long expiresAtMs = START_MS + 10 * MINUTE_MS;
    fixture.writeKeys(
        0, 600, number -> createPutAt(0, number % 2 == 0 ? expiresAtMs : Version.NEVER_EXPIRES));
    fixture.advanceExpiryTime(expiresAtMs - 1);
    fixture.writeCheckpoint();
    assertThat(fixture.listSegments(".values")).hasSize(3);
    fixture.advanceExpiryTime(expiresAtMs);
    fixture.writeCheckpoint();
    assertThat(fixture.listSegments(".values")).isEmpty();

    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY).versions().get(0).kind()).isEqualTo(Version.Kind.EXPIRED);
    assertThat(fixture.read(0, getKey(1)).versions().get(0).kind()).isEqualTo(Version.Kind.VALUE);
    fixture.setWatermarkMs(expiresAtMs + Bounds.DEFAULT_GRACE_MS);
    fixture.runMaintenance();
    assertThat(fixture.getStatus().keyCount()).isEqualTo(600);
    fixture.advanceExpiryTime(expiresAtMs);
    fixture.setWatermarkMs(expiresAtMs + RETENTION_MS);
    fixture.runMaintenance();
    emptyCaches();
    assertThat(fixture.scanPartition(0)).hasSize(300).doesNotContainKey(KEY);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
    fixture.verifySummary(0);
  }

  @Test
  void collectsKeyThatCheckpointMovesToIndexDuringScanStep() throws IOException {
    // Among these keys, one that a scan has missed does not start another scan.
    fixture.writeKeys(1, 101, StoreTestBase::createFirstPut);
    fixture.apply(KEY, Writes.createDelete(createDot("writer", 1), START_MS, VersionVector.EMPTY));
    fixture.setWatermarkMs(START_MS + RETENTION_MS);
    TombstoneCollector collector = fixture.store.collector;
    // The read finds no row, and its result stays in this mailbox until after the checkpoint.
    var mailbox = new CompletionQueue();
    try (var reader = new IoExecutor("reader", 1, mailbox, fixture.loop::fail)) {
      CompletableFuture<Long> step = fixture.loop.get(() -> collector.runStep(1 << 20, reader));
      CompletableFuture.runAsync(() -> {}, reader::execute).join();
      fixture.writeCheckpoint();
      mailbox.attach(fixture.loop);
      fixture.loop.await(step);
    }

    fixture.loop.call(() -> collector.runStep(1 << 20));

    assertThat(fixture.scanPartition(0)).hasSize(100).doesNotContainKey(KEY);
  }

  /** Writes 4,000 keys, of which the first {@code dueCount} are due at the returned time. */
  private long writeTombstonesAmongLiveKeys(int dueCount) throws IOException {
    KeyState delete =
        Writes.createDelete(createDot("writer", 1), START_MS + MINUTE_MS, VersionVector.EMPTY);
    long dueTimeMs = Rows.getBucketEndMs(Rows.getBucket(delete.getCollectionTimeMs()));
    fixture.writeKeys(
        0, 4000, number -> number < dueCount ? delete : createPutAt(0, START_MS + DAY_MS));
    emptyCaches();
    return dueTimeMs;
  }

  private long countRowsScannedAt(long watermarkMs) {
    fixture.setWatermarkMs(watermarkMs);
    TombstoneCollector collector = fixture.store.collector;
    long rowCount = 0;
    for (long byteCount; (byteCount = fixture.loop.call(() -> collector.runStep(1 << 14))) > 0; ) {
      rowCount += byteCount / TombstoneCollector.BYTES_PER_ROW - 1;
    }
    return rowCount;
  }

  @Test
  void collectsManyDueKeysAtOnceInOneScan() throws IOException {
    long dueTimeMs = writeTombstonesAmongLiveKeys(250);

    assertThat(countRowsScannedAt(dueTimeMs - 1)).isZero();
    assertThat(countRowsScannedAt(dueTimeMs)).isEqualTo(4000);
    assertThat(fixture.scanPartition(0)).hasSize(3750);
  }

  @Test
  void delaysScanForFewDueKeysInProportionToKeyCount() throws IOException {
    long dueTimeMs = writeTombstonesAmongLiveKeys(10);

    assertThat(countRowsScannedAt(dueTimeMs + 199)).isZero();
    assertThat(countRowsScannedAt(dueTimeMs + 200)).isEqualTo(4000);
    assertThat(fixture.scanPartition(0)).hasSize(3990);
    assertThat(countRowsScannedAt(dueTimeMs + 60 * MINUTE_MS)).isZero();
  }

  @Test
  void scanKeepsKeyThatWasRewrittenAfterItsStoredStateExpired() throws IOException {
    fixture.writeKeys(0, 1000, number -> createPutAt(0, START_MS + MINUTE_MS));
    emptyCaches();
    KeyState rewritten = createPutAt(5, START_MS + DAY_MS);
    fixture.writeKeys(0, 300, number -> rewritten);
    fixture.writeKeys(1000, 3000, number -> createPutAt(0, START_MS + MINUTE_MS));

    fixture.advanceExpiryTime(START_MS + MINUTE_MS);
    fixture.setWatermarkMs(START_MS + MINUTE_MS + RETENTION_MS);
    fixture.runMaintenance();

    assertThat(fixture.getStatus().keyCount()).isEqualTo(300);
    fixture.loop.call(fixture.store::sync);
    fixture.restartAndCollect();
    assertThat(fixture.scanPartition(0)).hasSize(300);
    fixture.verifyKeys(0, 300, number -> rewritten);
    fixture.verifySummary(0);
  }

  @Test
  void replayDoesNotRepeatCollectionThatTheCheckpointHolds() throws IOException {
    long dueTimeMs = writeTombstonesAmongLiveKeys(250);
    fixture.setWatermarkMs(dueTimeMs);
    // This write's pending lookup keeps the replay position before the collections.
    var release = StoreTestBase.blockThreads(fixture.store.resources.lookupThread);
    fixture.startApply(0, getKey(3000), createPutAt(5, START_MS + DAY_MS), Origin.CLIENT);
    fixture.runMaintenance();
    fixture.writeCheckpoint();

    fixture.loop.close();
    release.complete(null);
    fixture.restartAfterPowerLoss();

    assertThat(fixture.getStatus().keyCount()).isEqualTo(3750);
    fixture.verifySummary(0);
  }

  @Test
  void replayOfCollectionIgnoresRelocationThatWasNotDurable() throws IOException {
    KeyState sibling = createPut("other", 1);
    fixture.apply(KEY, sibling);
    fixture.apply(KEY, Writes.createDelete(createDot("writer", 1), START_MS, VersionVector.EMPTY));
    emptyCaches();
    KeyState loaded = fixture.read(0, KEY);
    KeyIndex index = fixture.store.index;
    var key = new PartitionKey(0, KEY);
    fixture.loop.execute(
        () ->
            index.replaceState(
                key,
                loaded,
                loaded.mapVersions(
                    each -> each.value() == null ? each : index.moveValue(key, each))));
    fixture.setWatermarkMs(START_MS + RETENTION_MS);
    fixture.runMaintenance();
    fixture.loop.call(fixture.store::sync);

    fixture.restartAndCollect();

    assertThat(fixture.read(0, KEY)).isEqualTo(sibling);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @Test
  void listsOverwrittenExpiringKeyOnceAndStillCollectsIt() throws IOException {
    for (long minute = 0; minute < 5; minute++) {
      KeyState delta = createPutAt(minute, START_MS + DAY_MS + minute * MINUTE_MS);
      fixture.writeKeys(0, 100, number -> delta);
      fixture.writeCheckpoint();
    }
    assertThat(countListedKeys()).isEqualTo(100);
    for (long minute : new long[] {1, 120}) {
      assertThat(fixture.getStatus().keyCount()).isEqualTo(100);
      fixture.advanceExpiryTime(START_MS + DAY_MS + minute * MINUTE_MS);
      fixture.setWatermarkMs(START_MS + DAY_MS + minute * MINUTE_MS);
      fixture.runMaintenance();
      fixture.writeCheckpoint();
    }
    assertThat(fixture.getStatus().keyCount()).isZero();
  }

  @Test
  void rewritesMostlyStaleWriteTimeRows() throws IOException {
    // One key stops reporting in each round, and keeps that round's rows alive.
    for (int minute = 0; minute < 5; minute++) {
      KeyState delta = createPutAt(minute, Version.NEVER_EXPIRES);
      fixture.writeKeys(minute, 100, number -> delta);
      fixture.writeCheckpoint();
    }
    assertThat(countListedKeys()).isEqualTo(490);
    fixture.advanceExpiryTime(START_MS + DAY_MS);
    fixture.setWatermarkMs(1);
    fixture.writeCheckpoint();
    assertThat(countListedKeys()).isEqualTo(100);
    assertThat(fixture.scanByTime(0, START_MS, START_MS + 3 * MINUTE_MS))
        .containsOnlyKeys(getKey(0), getKey(1), getKey(2));
  }

  @Test
  void scansByTimeBelowFormerWatermarkAfterItIsLowered() throws IOException {
    fixture.writeKeys(0, 200, number -> createPutAt(number, Version.NEVER_EXPIRES));
    fixture.writeCheckpoint();
    assertThat(fixture.scanByTime(0, 0, Long.MAX_VALUE)).hasSize(200);
    fixture.setWatermarkMs(START_MS + 150 * MINUTE_MS);
    emptyCaches();
    assertThat(countListedKeys()).isEqualTo(50);
    fixture.setWatermarkMs(0);
    assertThat(fixture.scanByTime(0, START_MS + 10 * MINUTE_MS, START_MS + 160 * MINUTE_MS))
        .hasSize(150);
  }

  /** Commits of 11 values fill their blocks. A commit of one value is mostly padding. */
  @ParameterizedTest
  @CsvSource({"11, 1", "1, 4"})
  void copiesHistoryOnlyWhenTheLogWouldWasteSpace(int commitSize, int valueSegmentCount)
      throws IOException {
    KeyState put = createPutAt(0, START_MS + DAY_MS);
    fixture.writeKeysInBursts(0, 440, commitSize, number -> put);
    emptyCaches();

    assertThat(fixture.listSegments(".values")).hasSize(valueSegmentCount);
    fixture.verifyKeys(0, 440, number -> put);
  }

  /** The segment table tracks the live frames of the newest 128 segments only. */
  @Test
  void cleansSegmentThatLeavesTheTrackedSegmentsDuringItsPass() throws IOException {
    fixture.writeKeysInBursts(0, 400, 20, number -> createPutAt(1, Version.NEVER_EXPIRES));
    List<Key> expectedKeys = new ArrayList<>();
    int segmentId = Addresses.getSegmentId(getLocation(0));
    for (int number = 0; Addresses.getSegmentId(getLocation(number)) == segmentId; number++) {
      expectedKeys.add(StoreFixture.getKey(number));
    }
    var scan = new SegmentScan(fixture.store.resources);
    scan.selectSegment(segmentId);
    List<Key> scannedKeys = new ArrayList<>();
    SegmentScan.Slice slice;
    do {
      slice = fixture.loop.call(() -> scan.readSlice(4096, true));
      slice.values().forEach(value -> scannedKeys.add(value.owner().key()));
      while (fixture.loop.get(
          () -> fixture.store.resources.segments.copyLiveFrames(segmentId) != null)) {
        long minute = 2L + fixture.listSegments(".log").size();
        fixture.writeKeysInBursts(
            1000, 2000, 100, number -> createPutAt(minute, Version.NEVER_EXPIRES));
      }
    } while (!slice.isLast());

    assertThat(scannedKeys).hasSizeGreaterThan(50).isEqualTo(expectedKeys);
  }

  private long getLocation(int keyNumber) {
    var key = new PartitionKey(0, StoreFixture.getKey(keyNumber));
    return fixture
        .loop
        .get(() -> fixture.store.index.getCachedState(key))
        .versions()
        .get(0)
        .location();
  }
}
