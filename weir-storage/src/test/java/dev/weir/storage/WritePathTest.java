package dev.weir.storage;

import static dev.weir.storage.StoreFixture.waitUntil;
import static dev.weir.storage.Writes.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteBatch;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.protocol.Limits;
import dev.weir.protocol.SupersededTerm;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.io.CompletionQueue;
import dev.weir.storage.io.IoExecutor;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WritePathTest extends StoreTestBase {
  /** Leaves only key -1, with a filter that still holds the removed keys 0 to 499. */
  private void forceLookups() throws IOException {
    fixture.writeKeys(-1, 500, StoreTestBase::createFirstPut);
    fixture.writeCheckpoint();
    List<KeyEntry> entries =
        IntStream.range(0, 500)
            .mapToObj(number -> new KeyEntry(StoreFixture.getKey(number), createFirstPut(number)))
            .toList();
    fixture.loop.call(() -> fixture.store.removeIfUnchanged(0, entries));
    emptyCaches();
    assertThat(fixture.countFilterMatches(0, 500)).isEqualTo(500);
  }

  @Test
  void commitWaitsForNoTimerWhileTheLoopBatches() throws IOException {
    fixture.settings.put("storage.commit_interval_us", "100000");
    fixture.restart();
    fixture.loop.passIntervalNanos = TimeUnit.MILLISECONDS.toNanos(200);
    fixture.loop.dropsTimers = true;

    fixture.writeKeysInBursts(0, 200, 10, StoreTestBase::createFirstPut);

    assertThat(fixture.read(0, StoreFixture.getKey(199)).isEmpty()).isFalse();
  }

  @Test
  void writeStartsADueCommitAheadOfItsTimer() throws Exception {
    fixture.settings.put("storage.commit_interval_us", "100000");
    fixture.restart();
    // The first commit creates a segment, which can take the whole interval.
    fixture.writeKeysInBursts(-20, 10, 10, StoreTestBase::createFirstPut);
    fixture.loop.dropsTimers = true;
    var paced = fixture.startApply(0, StoreFixture.getKey(10), createFirstPut(10), Origin.CLIENT);
    Thread.sleep(100);

    fixture.writeKeys(11, 12, StoreTestBase::createFirstPut);

    assertThat(fixture.loop.await(paced)).isEqualTo(ApplyResult.DURABLE);
  }

  @Test
  void crashUndoesRemovalUntilTheNextCheckpoint() throws IOException {
    KeyState state = createPut("writer", 1);
    List<KeyEntry> entries = List.of(new KeyEntry(KEY, state));
    fixture.apply(KEY, state);
    fixture.loop.call(() -> fixture.store.removeIfUnchanged(0, entries));
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY)).isEqualTo(state);

    fixture.loop.call(() -> fixture.store.removeIfUnchanged(0, entries));
    fixture.writeCheckpoint();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY).isEmpty()).isTrue();
  }

  @Test
  void writesNewKeysWithoutLookupsAfterRestart() throws IOException {
    fixture.writeKeys(0, 3000, number -> createPut("writer", 2));
    emptyCaches();
    assertThat(fixture.countFilterMatches(3000, 3010)).isZero();

    var release = blockThreads(fixture.store.resources.lookupThread);
    var existing = fixture.startApply(0, KEY, createPut("writer", 1), Origin.CLIENT);
    fixture.writeKeys(3000, 3010, StoreTestBase::createFirstPut);
    assertThat(existing).isNotDone();
    release.complete(null);
    assertThat(fixture.loop.await(existing).status()).isEqualTo(ApplyResult.Status.SUPERSEDED);
  }

  @Test
  void reportsSupersededAndSiblingLimitForUncachedKeys() throws IOException {
    for (int i = 0; i < Limits.MAX_SIBLING_COUNT; i++) {
      assertThat(fixture.apply(KEY, createPut("writer-" + i, 5))).isEqualTo(ApplyResult.DURABLE);
    }
    emptyCaches();
    assertThat(fixture.apply(KEY, createPut("writer-0", 4)))
        .isEqualTo(ApplyResult.ofSuperseded(0, 5, SupersededTerm.PERMANENT));
    emptyCaches();
    assertThat(fixture.apply(KEY, createPut("extra", 1))).isEqualTo(ApplyResult.TOO_MANY_SIBLINGS);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY).versions()).hasSize(Limits.MAX_SIBLING_COUNT);
    assertThat(fixture.loop.await(fixture.startApply(0, KEY, createPut("extra", 1), Origin.REPAIR)))
        .isEqualTo(ApplyResult.DURABLE);
    assertThat(fixture.read(0, KEY).versions()).hasSize(Limits.MAX_SIBLING_COUNT + 1);
  }

  @Test
  void appliesWritesToAnUncachedKeyInCallOrder() throws IOException {
    forceLookups();
    var key = StoreFixture.getKey(1);
    List<CompletableFuture<ApplyResult>> results =
        List.of(2, 3, 1).stream()
            .map(
                sequence ->
                    fixture.startApply(0, key, createPut("writer", sequence), Origin.CLIENT))
            .toList();
    assertThat(results.stream().map(fixture.loop::await))
        .containsExactly(
            ApplyResult.DURABLE,
            ApplyResult.DURABLE,
            ApplyResult.ofSuperseded(0, 3, SupersededTerm.PERMANENT));
  }

  @Test
  void answersDuplicateOnlyAfterOriginalIsSynced() {
    fixture.apply(KEY, createPut("writer", 1));
    fixture.faults.stall();
    var original = fixture.startApply(0, KEY, createPut("writer", 2), Origin.CLIENT);
    var duplicate = fixture.startApply(0, KEY, createPut("writer", 2), Origin.CLIENT);
    var repaired = fixture.startApply(0, KEY, createPut("writer", 2), Origin.REPAIR);
    waitUntil(() -> fixture.getStatus().oldestPendingSyncMs() >= 50);
    assertThat(List.of(original, duplicate, repaired)).noneMatch(CompletableFuture::isDone);
    fixture.faults.clear();
    assertThat(List.of(original, duplicate, repaired))
        .allMatch(result -> fixture.loop.await(result).equals(ApplyResult.DURABLE));
  }

  @Test
  void logsWhileIndexIsStalledAndKeepsWriteAcrossCheckpoint() throws IOException {
    forceLookups();
    var release = blockThreads(fixture.store.resources.lookupThread);
    CompletableFuture<Void> checkpoint =
        fixture.loop.get(
            () -> {
              fixture.store.apply(0, KEY, createFirstPut(0), Origin.HINT, result -> {});
              return fixture.store.writeCheckpoint();
            });
    fixture.loop.await(checkpoint);
    for (int number = 1; number < 300; number++) {
      fixture.startApply(0, StoreFixture.getKey(number), createFirstPut(number), Origin.CLIENT);
    }
    waitUntilUnmergedWritesAreDurable(300);

    fixture.loop.close();
    release.complete(null);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 300, StoreTestBase::createFirstPut);
  }

  @Test
  void answersNoWriteBeforeItsLookup() throws IOException {
    fixture.apply(KEY, createPut("writer", 2));
    emptyCaches();
    var release = blockThreads(fixture.store.resources.lookupThread);
    var superseded = fixture.startApply(0, KEY, createPut("writer", 1), Origin.CLIENT);
    var hint = fixture.startApply(0, KEY, createPut("writer", 3), Origin.HINT);
    waitUntilUnmergedWritesAreDurable(2);
    fixture.loop.call(() -> fixture.loop.delayMillis(100));
    boolean wasAnswered = superseded.isDone() || hint.isDone();
    release.complete(null);

    assertThat(wasAnswered).isFalse();
    assertThat(fixture.loop.await(superseded).status()).isEqualTo(ApplyResult.Status.SUPERSEDED);
    assertThat(fixture.loop.await(hint)).isEqualTo(ApplyResult.DURABLE);
    assertThat(fixture.scanPartition(0)).containsEntry(KEY, createPut("writer", 3));
  }

  @Test
  void repeatsLookupWhoseKeyWasOverwrittenAndEvictedMeanwhile() throws IOException {
    fixture.writeKeys(0, 1, number -> createPut("writer", 1));
    emptyCaches();
    var delayedResults = new CompletionQueue();
    var key = new PartitionKey(0, KEY);
    KeyIndex index = fixture.store.index;
    try (var reader = new IoExecutor("delayed", 1, delayedResults, fixture.loop::fail)) {
      var lookup = fixture.loop.get(() -> index.loadStates(List.of(key), reader));
      CompletableFuture.runAsync(() -> {}, reader::execute).join();
      fixture.writeKeys(0, 1, number -> createPut("writer", 2));
      for (int first = 1; fixture.loop.get(() -> index.getCachedState(key)) != null; first += 100) {
        fixture.writeKeys(first, first + 100, number -> createPut("large-state".repeat(400), 1));
        fixture.writeCheckpoint();
      }
      delayedResults.attach(fixture.loop);
      assertThat(fixture.loop.await(lookup)).containsExactly(createPut("writer", 2));
    }
  }

  @Test
  void servesClientsWhileAllBackgroundThreadsAreStalled() throws IOException {
    forceLookups();
    StoreResources resources = fixture.store.resources;
    List<CompletableFuture<Void>> releases =
        List.of(
                resources.backgroundReaders,
                resources.pageThreads,
                resources.checkpointThread,
                resources.fileThread)
            .stream()
            .map(WritePathTest::blockThreads)
            .toList();
    var repair = fixture.startApply(0, KEY, createPut("remote", 1), Origin.REPAIR);
    // The repair passes two queues, and must start its lookup before a client's write caches KEY.
    for (int i = 0; i < 3; i++) {
      fixture.loop.get(() -> true);
    }
    var checkpoint = fixture.loop.start(fixture.store::writeCheckpoint);
    fixture.writeKeys(0, 500, StoreTestBase::createFirstPut);
    fixture.verifyKeys(0, 500, StoreTestBase::createFirstPut);
    assertThat(repair).isNotDone();
    releases.forEach(release -> release.complete(null));
    fixture.loop.await(checkpoint);
    assertThat(fixture.loop.await(repair)).isEqualTo(ApplyResult.DURABLE);
    assertThat(fixture.read(0, KEY).versions()).hasSize(2);
  }

  @Test
  void keepsKeyWhenDuplicateOvertakesItsRemoval() throws IOException {
    fixture.writeKeys(0, 3, StoreTestBase::createFirstPut);
    emptyCaches();
    var release = blockThreads(fixture.store.resources.backgroundReaders);
    List<KeyEntry> entries =
        List.of(
            new KeyEntry(KEY, createFirstPut(0)),
            new KeyEntry(StoreFixture.getKey(1), createFirstPut(1)),
            new KeyEntry(StoreFixture.getKey(2), createPut("writer-2", 0)));
    var removal = fixture.loop.get(() -> fixture.store.removeIfUnchanged(0, entries));
    var keyCount =
        fixture.loop.get(() -> fixture.store.readTree(0, tree -> fixture.store.getKeyCount(0)));
    assertThat(fixture.apply(KEY, createFirstPut(0))).isEqualTo(ApplyResult.DURABLE);
    release.complete(null);
    assertThat(fixture.loop.await(removal)).isEqualTo(1);
    assertThat(fixture.loop.await(keyCount)).isEqualTo(2);
    fixture.verifyKeys(0, 3, number -> number == 1 ? KeyState.EMPTY : createFirstPut(number));
  }

  @Test
  void refusesWritesBelowWatermarkAlsoAfterRestart() throws IOException {
    fixture.setWatermarkMs(Writes.START_MS + 10);
    for (int i = 0; i < 2; i++) {
      assertThat(fixture.apply(KEY, createPut("writer", 9))).isEqualTo(ApplyResult.FAILED);
      fixture.restartAfterPowerLoss();
      assertThat(fixture.read(0, KEY)).isEqualTo(KeyState.EMPTY);
    }
  }

  @Test
  void repairsNewKeysWhileAnotherKeysLookupIsBlocked() throws IOException {
    fixture.apply(KEY, createPut("writer", 1));
    emptyCaches();
    assertThat(fixture.countFilterMatches(3000, 3010)).isZero();
    var release = blockThreads(fixture.store.resources.backgroundReaders);
    var existing = fixture.startApply(0, KEY, createPut("writer", 2), Origin.REPAIR);
    CompletableFuture<Void> sync = fixture.loop.get(fixture.store::sync);
    for (int number = 3000; number < 3010; number++) {
      var result =
          fixture.startApply(0, StoreFixture.getKey(number), createFirstPut(number), Origin.REPAIR);
      assertThat(fixture.loop.await(result)).isEqualTo(ApplyResult.DURABLE);
    }
    assertThat(existing).isNotDone();
    assertThat(sync).isNotDone();

    release.complete(null);
    fixture.loop.await(sync);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY)).isEqualTo(createPut("writer", 2));
    fixture.verifyKeys(3000, 3010, StoreTestBase::createFirstPut);
  }

  @Test
  void syncCoversQueuedRepairsAndAdvancesPosition() throws IOException {
    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
    for (int number = 0; number < 1000; number++) {
      fixture.startApply(0, StoreFixture.getKey(number), createFirstPut(number), Origin.REPAIR);
    }
    fixture.loop.call(fixture.store::sync);
    LogPosition position = fixture.loop.get(fixture.store::getDurablePosition);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(position);
    assertThat(fixture.store.getDurablePosition().incarnation())
        .isGreaterThan(position.incarnation());
    fixture.verifyKeys(0, 1000, StoreTestBase::createFirstPut);
  }

  @Test
  void storesLargestAndEmptyValuesWithRealFiles() throws IOException {
    KeyState expected = KeyState.EMPTY;
    for (int i = 0; i < 6; i++) {
      long expiresAtMs = i % 2 == 0 ? Version.NEVER_EXPIRES : Writes.START_MS + 1_000_000;
      int length = i < 2 ? 0 : Limits.MAX_VALUE_BYTES;
      expected =
          expected.merge(
              createPut(Writes.createDot("writer-" + i, 1), Writes.START_MS, expiresAtMs, length));
    }
    for (int start = 0; start < 3; start++) {
      fixture.close();
      fixture.loop = new ThreadLoop();
      fixture.store =
          LogStore.open(
              fixture.directory, new Settings(fixture.settings), fixture.loop, fixture.faults);
      if (start == 0) {
        fixture.loop.await(fixture.startApply(0, KEY, expected, Origin.REPAIR));
      } else {
        fixture.writeCheckpoint();
      }
      assertThat(fixture.read(0, KEY)).isEqualTo(expected);
    }
  }

  @Test
  void valueReadDoesNotWaitBehindLookupsOfOtherReads() throws IOException {
    fixture.writeKeys(0, 1, StoreTestBase::createFirstPut);
    emptyCaches();
    fixture.verifyKeys(0, 1, StoreTestBase::createFirstPut);
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.clientReaders);
    long readBytes = fixture.disk.readBytes.get();

    fixture.verifyKeys(0, 1, StoreTestBase::createFirstPut);

    assertThat(fixture.disk.readBytes.get()).isGreaterThan(readBytes);
    release.complete(null);
  }

  @Test
  void healthProbeDoesNotWaitForTheLookupOfARepair() throws IOException {
    fixture.writeKeys(0, 1, StoreTestBase::createFirstPut);
    emptyCaches();
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.backgroundReaders);
    try {
      var repair = fixture.startApply(0, KEY, createFirstPut(1), Origin.REPAIR);

      fixture.loop.call(fixture.store::syncClientWrites);

      assertThat(repair).isNotDone();
    } finally {
      release.complete(null);
    }
  }

  @Test
  void decidesEachRecordOfBatchInOrderAndCompletesAfterItsLookup() throws Exception {
    fixture.writeKeys(0, 1, number -> createPut("writer", 5));
    emptyCaches();
    var batch = new WriteBatch(40);
    batch.addWrite(0, KEY, createPut("writer", 4), Origin.CLIENT);
    batch.addWrite(0, KEY, createPut("writer", 6), Origin.CLIENT);
    for (int number = 1; number < 20; number++) {
      batch.addWrite(0, StoreFixture.getKey(number), createPut("writer", 2), Origin.CLIENT);
      batch.addWrite(0, StoreFixture.getKey(number), createPut("writer", 1), Origin.CLIENT);
    }
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.lookupThread);
    var completion = new CompletableFuture<Void>();

    fixture.loop.execute(() -> fixture.store.applyBatch(batch, () -> completion.complete(null)));
    waitUntil(() -> fixture.loop.get(() -> fixture.store.log.getUnsyncedBytes() == 0));
    assertThat(completion).isNotDone();
    release.complete(null);
    fixture.loop.await(completion);

    assertThat(batch.getResult(0).currentSequence()).isEqualTo(5);
    assertThat(batch.getResult(1)).isEqualTo(ApplyResult.DURABLE);
    for (int index = 2; index < 40; index += 2) {
      assertThat(batch.getResult(index)).isEqualTo(ApplyResult.DURABLE);
      assertThat(batch.getResult(index + 1).status()).isEqualTo(ApplyResult.Status.SUPERSEDED);
    }
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 20, number -> createPut("writer", number == 0 ? 6 : 2));
  }
}
