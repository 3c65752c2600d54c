package dev.weir.storage.space;

import static dev.weir.storage.StoreFixture.getKey;
import static dev.weir.storage.StoreFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.Slots;
import dev.weir.storage.BoundedVolume;
import dev.weir.storage.LogStore;
import dev.weir.storage.StoreTestBase;
import dev.weir.storage.Writes;
import dev.weir.storage.io.IoExecutor;
import dev.weir.storage.log.SegmentTable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiskSpaceTest extends StoreTestBase {
  private static final KeyState PUT = Writes.createPut("writer", 1);
  private static final KeyState DELETE =
      Writes.createDelete(Writes.createDot("writer", 2), Writes.START_MS + 2, VersionVector.EMPTY);

  @BeforeEach
  void boundDisk() throws IOException {
    fixture.volume = new BoundedVolume(fixture.directory, 16 << 20);
    fixture.settings.remove("storage.reserved_disk_mib");
    fixture.restart();
  }

  private boolean isAccepted(int keyNumber, KeyState delta, Origin origin) {
    return fixture
        .loop
        .await(fixture.startApply(0, getKey(keyNumber), delta, origin))
        .equals(ApplyResult.DURABLE);
  }

  private void fillUntilRefused(SpaceUse use) {
    DiskSpace space = fixture.store.diskSpace;
    waitUntil(
        () -> {
          fixture.loop.call(space::awaitMeasurement);
          long excessBytes = fixture.loop.get(() -> space.getQuotaBytes(use)) + (64 << 10);
          fixture.volume.writeForeignBytes(Math.max(0, excessBytes));
          return excessBytes <= 0;
        });
  }

  /** A node clears the purge time of each partition that it does not own. */
  @Test
  void clearingPurgeTimesAllocatesNothingForAbsentPartitions() {
    fixture.writeKeys(0, 1, number -> PUT);
    LogStore store = fixture.store;

    fixture.loop.execute(
        () -> {
          store.setPurgeTimeMs(0, 1);
          for (int partitionIndex = 0; partitionIndex < Slots.SLOT_COUNT; partitionIndex++) {
            store.setPurgeTimeMs(partitionIndex, 0);
          }
        });

    assertThat(fixture.loop.get(() -> store.getPurgeTimeMs(0))).isZero();
    assertThat(isAccepted(1, PUT, Origin.REPAIR)).isTrue();
    assertThat(fixture.loop.get(store.index.summaries::size)).isEqualTo(1);
  }

  @Test
  void refusesHintsAndRepairBeforeClientValuesAndDeletesLast() {
    fixture.writeKeys(0, 3, number -> PUT);
    assertThat(isAccepted(10, PUT, Origin.HINT)).isTrue();

    fillUntilRefused(SpaceUse.BACKGROUND_VALUE);
    assertThat(isAccepted(11, PUT, Origin.HINT)).isFalse();
    assertThat(isAccepted(11, PUT, Origin.REPAIR)).isFalse();
    assertThat(isAccepted(11, PUT, Origin.CLIENT)).isTrue();

    fillUntilRefused(SpaceUse.CLIENT_VALUE);
    KeyState emptyPut =
        Writes.createPut(Writes.createDot("writer", 1), Writes.START_MS, Version.NEVER_EXPIRES, 0);
    assertThat(isAccepted(12, PUT, Origin.CLIENT)).isFalse();
    assertThat(isAccepted(12, emptyPut, Origin.CLIENT)).isFalse();
    assertThat(isAccepted(12, DELETE, Origin.REPAIR)).isTrue();
    assertThat(fixture.getStatus().hasFullDisk()).isTrue();

    fillUntilRefused(SpaceUse.METADATA);
    assertThat(isAccepted(13, DELETE, Origin.CLIENT)).as("delete of an absent key").isFalse();
    assertThat(isAccepted(0, DELETE, Origin.CLIENT)).isTrue();
    assertThat(isAccepted(0, DELETE, Origin.CLIENT)).as("retry").isTrue();
    assertThat(isAccepted(1, DELETE, Origin.HINT)).isTrue();
    assertThat(isAccepted(2, DELETE, Origin.REPAIR)).isTrue();
  }

  private static KeyState createCompressedPut(int keyNumber) {
    return Writes.createPut(
        Writes.createDot(Writes.VEHICLE_PREFIX + keyNumber, 1),
        Writes.START_MS,
        Version.NEVER_EXPIRES,
        16_000);
  }

  /** The remaining values would take more than their segments, so the cleaner cannot free these. */
  @Test
  void resumesAfterAQuarterOfItsCompressedValuesIsDeleted() {
    int keyCount = 0;
    for (int refusalCount = 0; refusalCount < 3; ) {
      if (isAccepted(keyCount, createCompressedPut(keyCount), Origin.CLIENT)) {
        keyCount++;
      } else {
        refusalCount++;
        fixture.writeCheckpoint();
        measureDisk(2);
      }
    }

    for (int number = 0; number < keyCount; number += 4) {
      Dot dot = Writes.createDot(Writes.VEHICLE_PREFIX + number, 2);
      KeyState delete = Writes.createDelete(dot, Writes.START_MS + 2, VersionVector.EMPTY);
      assertThat(isAccepted(number, delete, Origin.CLIENT)).isTrue();
    }
    fixture.runMaintenance();
    fixture.writeCheckpoint();
    measureDisk(2);

    for (int number = keyCount; number < keyCount + keyCount / 10; number++) {
      assertThat(isAccepted(number, createCompressedPut(number), Origin.CLIENT)).isTrue();
      measureDisk(1);
    }
  }

  @Test
  void acceptsCatchUpValuesOnFullDiskAndLeavesRoomForMetadata() {
    fixture.writeKeys(0, 3, number -> PUT);
    fillUntilRefused(SpaceUse.CLIENT_VALUE);
    fixture.loop.execute(() -> fixture.store.setCatchUpCheck(partitionIndex -> true));

    assertThat(isAccepted(10, PUT, Origin.CLIENT)).isFalse();
    assertThat(isAccepted(10, PUT, Origin.REPAIR)).isTrue();
    fillUntilRefused(SpaceUse.CATCH_UP_VALUE);
    assertThat(isAccepted(11, PUT, Origin.REPAIR)).isFalse();
    assertThat(isAccepted(11, DELETE, Origin.REPAIR)).isTrue();
  }

  @Test
  void keepsRoomForDeletesFromProcessThatTakesEveryFreeByte() {
    fixture.writeKeys(0, 1000, number -> PUT);
    for (int attempt = 0; attempt < 20; attempt++) {
      measureDisk(1);
      fixture.volume.writeForeignBytes(fixture.volume.getFreeBytes());
    }
    waitUntil(() -> isAccepted(0, DELETE, Origin.CLIENT));
  }

  private void measureDisk(int measurementCount) {
    for (int i = 0; i < measurementCount; i++) {
      fixture.loop.call(fixture.store.diskSpace::awaitMeasurement);
    }
  }

  @ParameterizedTest
  @CsvSource({"CLIENT, 20", "HINT, 20", "REPAIR, 20", "HINT, 1", "REPAIR, 2"})
  void acceptsDeleteTwoMeasurementsAfterAnotherProcessStopsTakingEveryFreeByte(
      Origin origin, int fillCount) {
    fixture.writeKeys(0, 1000, number -> PUT);
    stopBackgroundWork();
    measureDisk(2);
    for (int i = 0; i < fillCount; i++) {
      fixture.volume.writeForeignBytes(fixture.volume.getFreeBytes());
      measureDisk(1);
    }
    fixture.volume.writeForeignBytes(fixture.volume.getFreeBytes());
    measureDisk(2);
    assertThat(isAccepted(0, DELETE, origin)).isTrue();
  }

  /**
   * The store's tick would add measurements to those that a test counts, and a spare segment that
   * is still being written would overfill the volume.
   */
  private void stopBackgroundWork() {
    fixture.loop.call(
        () -> {
          CompletableFuture<Void> afterLastTick = fixture.loop.delayMillis(1_001);
          fixture.loop.dropsTimers = true;
          fixture.store.diskSpace.prepareSpare();
          return afterLastTick.thenRun(() -> fixture.loop.dropsTimers = false);
        });
    var threadBarrier = new Phaser(2);
    IoExecutor fileThreads = fixture.store.resources.fileThread;
    fixture.loop.call(
        () ->
            CompletableFuture.allOf(
                fileThreads.run(threadBarrier::arriveAndAwaitAdvance),
                fileThreads.run(threadBarrier::arriveAndAwaitAdvance)));
  }

  /** With a spare segment, the commits take its space, and a checkpoint runs instead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresHeadroomAlthoughOwnCommitsTakeEachTrialRelease(boolean hasSpare) throws IOException {
    fixture.writeKeys(0, 1000, number -> PUT);
    stopBackgroundWork();
    if (!hasSpare) {
      fixture.store.resources.files.deleteSpares();
    }
    measureDisk(2);
    fixture.volume.writeForeignBytes(fixture.volume.getFreeBytes());
    for (int i = 0; i < 2; i++) {
      measureDisk(1);
      fixture.loop.call(fixture.store::sync);
      fixture.loop.call(fixture.store::sync);
    }
    measureDisk(1);
    assertThat(isAccepted(0, DELETE, Origin.REPAIR)).isTrue();
  }

  @Test
  void replaysExpiringValuesWithoutRoomForTheirCopies() throws IOException {
    KeyState expiring =
        Writes.createPut(
            Writes.createDot("writer", 1), Writes.START_MS, Writes.START_MS + 60_000, 1000);
    fixture.writeKeysInBursts(0, 100, 10, number -> expiring);
    for (int start = 0; start < 3; start++) {
      fixture.close();
      fixture.volume.writeForeignBytes(
          fixture.volume.capacityBytes / 2 + fixture.volume.getFreeBytes());
      fixture.restart();
      fixture.verifyKeys(0, 100, number -> expiring);
      assertThat(fixture.loop.get(fixture.store.index.valueLog::getUnsyncedBytes)).isZero();
    }
    fixture.volume.deleteForeignBytes();
    waitUntil(() -> isAccepted(100, PUT, Origin.CLIENT));
    emptyCaches();
    fixture.verifyKeys(0, 100, number -> expiring);
  }

  @Test
  void sweepOfManySegmentsLeavesRoomForClientValues() throws IOException {
    fixture.writeKeysInBursts(0, 8000, 100, number -> PUT);
    fixture.writeCheckpoint();
    fixture.close();
    for (Path segment : fixture.listSegments(".log")) {
      try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
        file.setLength(Math.max(0, file.length() - 4096));
      }
    }
    fixture.restart();

    waitUntil(
        () -> {
          fixture.loop.call(() -> fixture.store.runMaintenance(1 << 20));
          assertThat(fixture.volume.getFreeBytes()).isGreaterThan(1 << 20);
          return fixture.getStatus().fault() == null;
        });
  }

  @Test
  @ExpectedToFail("ST-15: a process that never stops takes each trial release, and so the reserve")
  void acceptsDeleteAfterAnotherProcessTookEveryFreeByteAThousandTimes() {
    fixture.writeKeys(0, 1000, number -> PUT);
    stopBackgroundWork();
    for (int attempt = 0; attempt < 1000; attempt++) {
      measureDisk(1);
      fixture.volume.writeForeignBytes(fixture.volume.getFreeBytes());
    }
    measureDisk(2);
    assertThat(isAccepted(0, DELETE, Origin.CLIENT)).isTrue();
  }

  @Test
  void reclaimsGarbageThatExceedsTheRoomForValuesBeforeTheDiskIsLow() {
    for (KeyState delta : List.of(PUT, DELETE)) {
      for (int first = 0; first < 10_000; first += 100) {
        fixture.writeKeysInBursts(
            first, first + 100, 100, number -> number % 10 == 0 ? PUT : delta);
        // Until it is measured, a write is charged an upper bound for its metadata.
        measureDisk(1);
      }
    }
    fixture.writeCheckpoint();
    DiskSpace space = fixture.store.diskSpace;
    waitUntil(
        () -> {
          fixture.runMaintenance();
          fixture.writeCheckpoint();
          measureDisk(1);
          return fixture.loop.get(() -> space.getQuotaBytes(SpaceUse.CLIENT_VALUE)) > 5 << 20;
        });
  }

  @Test
  void idleStoreReclaimsGarbageThatIsSmallerThanItsSmallRoom() {
    for (KeyState delta : List.of(PUT, DELETE)) {
      for (int first = 0; first < 7_000; first += 100) {
        fixture.writeKeysInBursts(first, first + 100, 100, number -> number % 2 == 0 ? PUT : delta);
        measureDisk(1);
      }
    }
    SegmentTable segments = fixture.store.resources.segments;

    for (int round = 0; round < 5; round++) {
      fixture.writeCheckpoint();
      measureDisk(1);
      fixture.runMaintenance();
    }

    long garbageBytes =
        fixture.loop.get(
            () ->
                segments.listSegments().stream()
                    .mapToLong(it -> it.fileBytes() - it.liveBytes())
                    .sum());
    assertThat(garbageBytes).isLessThan(1 << 20);
  }

  /** The bursts of {@link #reclaimsGarbageThatExceedsTheRoomForValuesBeforeTheDiskIsLow}. */
  @Test
  @ExpectedToFail("ST-42: until a measurement, a small write is charged far more than it takes")
  void burstsOfSmallWritesNeedNoMeasurement() {
    measureDisk(2);
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.fileThread, 2);
    try {
      fixture.writeKeysInBursts(0, 10_000, 100, number -> PUT);
      fixture.writeKeysInBursts(0, 10_000, 100, number -> number % 10 == 0 ? PUT : DELETE);
    } finally {
      release.complete(null);
    }
  }

  @Test
  void burstWithinTheRoomForValuesNeedsNoMeasurement() {
    measureDisk(2);
    long quotaBytes =
        fixture.loop.get(() -> fixture.store.diskSpace.getQuotaBytes(SpaceUse.CLIENT_VALUE));
    KeyState put =
        Writes.createPut(
            Writes.createDot("writer", 1), Writes.START_MS, Version.NEVER_EXPIRES, 10_000);
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.fileThread, 2);
    try {
      fixture.writeKeysInBursts(0, (int) (quotaBytes * 3 / 4 / 10_000), 10, number -> put);
    } finally {
      release.complete(null);
    }
  }
}
