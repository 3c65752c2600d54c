package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static dev.weir.storage.StoreFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskErrorTest extends StoreTestBase {
  @Test
  void recoversFromFullDiskWithoutRestart() throws IOException {
    verifyRecovery(isFailing -> fixture.disk.isFull = isFailing, "No space left on device");
  }

  @Test
  void rewritesCommitAfterFailedSync() throws IOException {
    verifyRecovery(isFailing -> fixture.disk.isSyncFailing = isFailing, "Input/output error");
  }

  @Test
  void createsSegmentAgainAfterFailedDirectorySync() throws IOException {
    fixture.disk.isDirectorySyncFailing = true;
    assertThat(fixture.apply(KEY, createFirstPut(0))).isEqualTo(ApplyResult.FAILED);
    fixture.disk.isDirectorySyncFailing = false;
    waitUntil(() -> fixture.getStatus().error() == null);
    fixture.writeKeys(0, 5, StoreTestBase::createFirstPut);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 5, StoreTestBase::createFirstPut);
  }

  private void verifyRecovery(Consumer<Boolean> setFault, String expectedError) throws IOException {
    fixture.writeKeys(0, 10, StoreTestBase::createFirstPut);
    setFault.accept(true);
    assertThat(fixture.apply(getKey(10), createFirstPut(10))).isEqualTo(ApplyResult.FAILED);
    assertThat(fixture.apply(getKey(10), createFirstPut(10))).isEqualTo(ApplyResult.FAILED);
    assertThat(fixture.getStatus().error()).contains(expectedError);
    assertThatThrownBy(() -> fixture.loop.call(fixture.store::sync))
        .hasCauseInstanceOf(StoreException.class);
    fixture.verifyKeys(0, 10, StoreTestBase::createFirstPut);

    setFault.accept(false);
    waitUntil(() -> fixture.getStatus().error() == null);
    // Key 10 is a duplicate now, so its acknowledgement rests on the rewritten commit.
    fixture.writeKeys(10, 20, StoreTestBase::createFirstPut);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 20, StoreTestBase::createFirstPut);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @Test
  void servesReadsAfterWriteFailedBehindFailingCommit() throws IOException {
    fixture.writeKeys(0, 2, StoreTestBase::createFirstPut);
    emptyCaches();
    fixture.faults.stall();
    fixture.disk.isSyncFailing = true;
    fixture.loop.start(fixture.store::sync);
    waitUntil(() -> fixture.loop.get(fixture.store.resources.logWriter::getSubmittedBytes) > 0);
    var result = fixture.startApply(0, KEY, createFirstPut(0), Origin.CLIENT);
    fixture.verifyKeys(1, 2, StoreTestBase::createFirstPut);
    fixture.faults.clear();
    assertThat(fixture.loop.await(result)).isEqualTo(ApplyResult.FAILED);

    fixture.verifyKeys(0, 2, StoreTestBase::createFirstPut);
    assertThat(fixture.scanPartition(0)).hasSize(2);
  }

  /** Large commits keep all but the first segment's values in the log. */
  @ParameterizedTest
  @CsvSource({"4, 5, 0", "600, 1, 3"})
  void freesExpiredSegmentsWhileDiskIsTooFullForCheckpoint(
      int burstSize, int valueSegmentCount, int logSegmentCount) throws IOException {
    long expiresAtMs = System.currentTimeMillis() - 1;
    fixture.writeKeysInBursts(
        0,
        560,
        burstSize,
        number -> Writes.createPut(Writes.createDot("writer", 1), 1, expiresAtMs, 1000));
    fixture.writeCheckpoint();
    List<Path> logs = fixture.listSegments(".log");
    var segments = new ArrayList<>(fixture.listSegments(".values"));
    assertThat(segments).hasSize(valueSegmentCount);
    assertThat(logs).hasSize(logSegmentCount + 1);
    segments.addAll(logs.subList(0, logSegmentCount)); // The last one is open.
    fixture.disk.isFull = true;
    assertThat(fixture.apply(getKey(600), createFirstPut(600))).isEqualTo(ApplyResult.FAILED);
    fixture.advanceExpiryTime(expiresAtMs);
    waitUntil(() -> segments.stream().noneMatch(Files::exists));
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY).versions().get(0).kind()).isEqualTo(Version.Kind.EXPIRED);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @Test
  void failsReadWithoutDroppingKeyOnReadError() throws IOException {
    fixture.writeKeys(0, 1, StoreTestBase::createFirstPut);
    emptyCaches();
    fixture.disk.isReadFailing = true;
    assertThat(fixture.read(0, KEY)).isNull();
    assertThat(fixture.getStatus().recentReadError()).contains(".log", "Input/output error");
    fixture.disk.isReadFailing = false;
    fixture.verifyKeys(0, 1, StoreTestBase::createFirstPut);
  }

  @Test
  void boundsMemoryWhileDiskIsStalled() {
    fixture.faults.stall();
    var results = new ArrayList<CompletableFuture<ApplyResult>>();
    for (int number = 0; number < 40; number++) {
      var delta =
          Writes.createPut(
              Writes.createDot("writer", 1), Writes.START_MS, Version.NEVER_EXPIRES, 1 << 20);
      results.add(fixture.startApply(0, getKey(number), delta, Origin.CLIENT));
    }
    assertThat(fixture.loop.await(results.get(39))).isEqualTo(ApplyResult.FAILED);
    assertThat(results.get(0)).isNotDone();
    fixture.faults.clear();
    assertThat(fixture.loop.await(results.get(0))).isEqualTo(ApplyResult.DURABLE);
  }

  @Test
  void acceptsWritesWhileCheckpointFailsAndRetriesIt() throws IOException {
    Path conflictingDirectory =
        Files.createDirectories(fixture.directory.resolve("checkpoint.sst/obstacle"));
    fixture.writeKeys(0, 200, StoreTestBase::createFirstPut);
    var checkpoint = fixture.loop.start(fixture.store::writeCheckpoint);
    waitUntil(() -> fixture.loop.get(fixture.store.checkpointer::getError) != null);
    fixture.writeKeys(200, 400, StoreTestBase::createFirstPut);
    Files.delete(conflictingDirectory);
    fixture.loop.await(checkpoint);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 400, StoreTestBase::createFirstPut);
    fixture.verifySummary(0);
  }

  @Test
  void reportsAReadThatDoesNotReturn() throws IOException {
    fixture.writeKeys(0, 1, StoreTestBase::createFirstPut);
    emptyCaches();
    var readStart = new CompletableFuture<Void>();
    var isReadFailing = new CompletableFuture<Boolean>();
    fixture.disk.readFault =
        () -> {
          readStart.complete(null);
          return isReadFailing.join();
        };
    fixture.loop.execute(() -> fixture.store.read(0, KEY, state -> {}));
    readStart.join();
    long laterNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    String fault = fixture.loop.get(() -> fixture.store.health.describeFault(laterNanos));
    isReadFailing.complete(false);

    assertThat(fault).contains("disk read");
    StoreFixture.waitUntil(
        () -> fixture.loop.get(() -> fixture.store.health.describeFault(laterNanos)) == null);
  }

  @Test
  void probeReadsTheDeviceAlthoughEveryValueIsCached() {
    fixture.writeKeys(0, 1, StoreTestBase::createFirstPut);
    fixture.loop.call(fixture.store::probeDevice);
    fixture.disk.isReadFailing = true;
    fixture.verifyKeys(0, 1, StoreTestBase::createFirstPut);

    assertThatThrownBy(() -> fixture.loop.call(fixture.store::probeDevice))
        .hasStackTraceContaining("Input/output error");
  }
}
