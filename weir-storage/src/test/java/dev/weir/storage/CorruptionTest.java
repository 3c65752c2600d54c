package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Origin;
import dev.weir.core.store.SkippedWriteSink;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.storage.index.RowEditor;
import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.maintenance.SegmentScan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CorruptionTest extends StoreTestBase {
  private record ValuePosition(Path file, int offset) {}

  /** Finds the stored value of a key that {@link #createFirstPut} wrote. */
  private ValuePosition findValue(int keyNumber) throws IOException {
    return findLoggedText(
        new String(createFirstPut(keyNumber).versions().get(0).value(), ISO_8859_1));
  }

  private ValuePosition findLoggedText(String value) throws IOException {
    for (Path file : fixture.listSegments(".log")) {
      int offset = Files.readString(file, ISO_8859_1).indexOf(value);
      if (offset >= 0) {
        return new ValuePosition(file, offset);
      }
    }
    throw new IllegalStateException("no log segment holds the text: length=" + value.length());
  }

  private void corruptValue(int keyNumber) throws IOException {
    ValuePosition position = findValue(keyNumber);
    flipBit(position.file(), position.offset() + 10);
  }

  /** Returns the file with the bad sector. */
  private Path makeValueUnreadable(int keyNumber) throws IOException {
    ValuePosition position = findValue(keyNumber);
    fixture.disk.badSectorOffsets.put(position.file(), position.offset());
    return position.file();
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 4;
    Files.write(file, bytes);
  }

  private void writeSeparateCommits(int keyCount) {
    for (int number = 0; number < keyCount; number++) {
      fixture.writeKeys(number, number + 1, StoreTestBase::createFirstPut);
    }
  }

  private List<Integer> listenForDataLoss() {
    var partitions = new CopyOnWriteArrayList<Integer>();
    fixture.loop.execute(() -> fixture.store.addDataLossListener(partitions::add));
    return partitions;
  }

  @Test
  void cutsTornTailWithoutReportingLoss() throws IOException {
    writeSeparateCommits(5);
    corruptValue(4);
    for (int start = 0; start < 2; start++) {
      fixture.restart();
      assertThat(fixture.store.getRecoveredPosition().offset()).isEqualTo(4 + start);
      fixture.writeKeys(5, 6, StoreTestBase::createFirstPut);
      fixture.verifyKeys(0, 6, number -> number == 4 ? KeyState.EMPTY : createFirstPut(number));
    }
  }

  @Test
  void reportsCorruptCommitInReplayAndKeepsLaterOnes() throws IOException {
    writeSeparateCommits(5);
    fixture.setWatermarkMs(7);
    corruptValue(2);
    for (int start = 0; start < 2; start++) {
      fixture.restart();
      assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
      assertThat(fixture.loop.get(() -> fixture.store.getWatermarkMs(0))).isZero();
      fixture.verifyKeys(0, 5, number -> number == 2 ? KeyState.EMPTY : createFirstPut(number));
      fixture.writeCheckpoint(); // The next start replays nothing, and must still report the loss.
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contextOfARefusedWriteIsNeverLogged(boolean isRepairedDuringLookup) throws IOException {
    KeyState sibling = Writes.createPut("other", 1);
    KeyState higher = Writes.createPut("writer", 2);
    fixture.apply(KEY, sibling);
    if (!isRepairedDuringLookup) {
      fixture.apply(KEY, higher);
    }
    emptyCaches();
    KeyState context = Writes.createPut("only-in-the-context", 1).merge(sibling);
    KeyState delete =
        Writes.createDelete(Writes.createDot("writer", 1), Writes.START_MS, context.vector());

    var release = blockThreads(fixture.store.resources.lookupThread);
    var result = fixture.startApply(0, KEY, delete, Origin.CLIENT);
    if (isRepairedDuringLookup) {
      fixture.loop.await(fixture.startApply(0, KEY, higher, Origin.REPAIR));
    }
    release.complete(null);

    assertThat(fixture.loop.await(result).status()).isEqualTo(ApplyResult.Status.SUPERSEDED);
    fixture.apply(getKey(1), createFirstPut(1));
    assertThatThrownBy(() -> findLoggedText("only-in-the-context"))
        .hasMessageContaining("no log segment holds the text");
    fixture.restart();
    assertThat(fixture.read(0, KEY)).isEqualTo(sibling.merge(higher));
  }

  @Test
  void writeWithAContextToAnUncachedKeyIsLoggedAfterItsLookup() throws IOException {
    KeyState sibling = Writes.createPut("other", 1);
    fixture.apply(KEY, sibling);
    emptyCaches();
    KeyState context = Writes.createPut("only-in-the-context", 1).merge(sibling);
    KeyState delete =
        Writes.createDelete(Writes.createDot("writer", 1), Writes.START_MS, context.vector());

    var result = fixture.startApply(0, KEY, delete, Origin.CLIENT);

    assertThat(fixture.loop.await(result).status()).isEqualTo(ApplyResult.Status.DURABLE);
    assertThat(findLoggedText("only-in-the-context").offset()).isPositive();
    fixture.restart();
    assertThat(fixture.read(0, KEY)).isEqualTo(sibling.merge(delete));
  }

  @Test
  void repairedLossIsNotReportedAgain() throws IOException {
    writeSeparateCommits(5);
    corruptValue(2);
    fixture.restart();
    fixture.writeKeys(2, 3, StoreTestBase::createFirstPut);
    fixture.loop.execute(fixture.store::confirmRepair);
    StoreFixture.waitUntil(() -> !fixture.loop.get(fixture.store.checkpointer::isRunning));
    fixture.restart();

    assertThat(fixture.store.getRecoveredPosition()).isNotEqualTo(LogPosition.EMPTY);
    fixture.verifyKeys(0, 5, StoreTestBase::createFirstPut);
  }

  @Test
  void reportsDeletedLogSegment() throws IOException {
    writeSeparateCommits(100);
    Files.delete(fixture.listSegments(".log").get(1));
    fixture.restart();
    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
    fixture.verifyKeys(99, 100, StoreTestBase::createFirstPut);
  }

  @Test
  void dropsCorruptValueOnReadAndAcceptsItsRepair() throws IOException {
    fixture.writeKeys(0, 5, StoreTestBase::createFirstPut);
    fixture.setWatermarkMs(Writes.START_MS + 100);
    emptyCaches();
    corruptValue(3);
    List<Integer> lossPartitions = listenForDataLoss();
    fixture.verifyKeys(0, 5, number -> number == 3 ? KeyState.EMPTY : createFirstPut(number));
    assertThat(lossPartitions).containsExactly(0);
    assertThat(fixture.getStatus().corruptionCount()).isEqualTo(1);
    fixture.verifySummary(0);
    fixture.loop.await(fixture.startApply(0, getKey(3), createFirstPut(3), Origin.REPAIR));
    fixture.verifyKeys(0, 5, StoreTestBase::createFirstPut);
  }

  @Test
  void reportsTheMetadataOfACorruptValue() throws IOException {
    fixture.writeKeys(0, 5, StoreTestBase::createFirstPut);
    emptyCaches();
    corruptValue(3);
    var entries = new CopyOnWriteArrayList<KeyEntry>();
    fixture.loop.execute(
        () -> fixture.store.addCorruptionListener((index, previous) -> entries.add(previous)));

    assertThat(fixture.read(0, getKey(3))).isEqualTo(KeyState.EMPTY);

    assertThat(entries).containsExactly(new KeyEntry(getKey(3), createFirstPut(3).toMetadata()));
  }

  @Test
  void scrubFindsCorruptValueThatIsNeverRead() throws IOException {
    // The last value of the last segment, which no later commit shows to be complete.
    writeSeparateCommits(5);
    emptyCaches();
    fixture.writeKeys(5, 6, StoreTestBase::createFirstPut);
    emptyCaches();
    corruptValue(4);
    List<Integer> lossPartitions = listenForDataLoss();
    StoreFixture.waitUntil(() -> fixture.runMaintenance() >= 0 && !lossPartitions.isEmpty());
    assertThat(fixture.scanPartition(0)).hasSize(5).doesNotContainKey(getKey(4));
  }

  @Test
  void dropsValueInBadSectorOnReadAndAcceptsItsRepair() throws IOException {
    writeSeparateCommits(5);
    emptyCaches();
    Path file = makeValueUnreadable(0);
    List<Integer> lossPartitions = listenForDataLoss();
    fixture.verifyKeys(0, 5, number -> number == 0 ? KeyState.EMPTY : createFirstPut(number));
    assertThat(lossPartitions).containsExactly(0);
    assertThat(fixture.getStatus().readErrorCount()).isPositive();
    assertThat(fixture.getStatus().recentReadError()).contains(file.toString());
    fixture.loop.await(fixture.startApply(0, KEY, createFirstPut(0), Origin.REPAIR));
    fixture.verifyKeys(0, 5, StoreTestBase::createFirstPut);
  }

  @Test
  void startsWithBadSectorInLastCommitAndReportsLoss() throws IOException {
    writeSeparateCommits(5);
    makeValueUnreadable(4);
    fixture.restart();
    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
    fixture.verifyKeys(0, 5, number -> number == 4 ? KeyState.EMPTY : createFirstPut(number));
  }

  @Test
  void scrubPassesBadSectorAndDeletesItsFile() throws IOException {
    writeSeparateCommits(100);
    emptyCaches();
    Path file = makeValueUnreadable(3);
    Path link = Files.createLink(fixture.directory.resolve("link"), file);
    corruptValue(40);
    StoreFixture.waitUntil(
        () -> fixture.runMaintenance() >= 0 && fixture.getStatus().corruptionCount() == 2);
    fixture.writeCheckpoint();
    assertThat(Files.getAttribute(link, "unix:nlink")).as("neither segment nor spare").isEqualTo(1);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(
        0, 100, number -> number == 3 || number == 40 ? KeyState.EMPTY : createFirstPut(number));
  }

  @Test
  void cleanerFreesSegmentWithBadSectorInsideCommit() throws IOException {
    fixture.settings.put("storage.checkpoint_kib", "64");
    fixture.restart();
    fixture.writeKeysInBursts(0, 1000, 100, StoreTestBase::createFirstPut);
    Path file = makeValueUnreadable(10);
    for (int first = 0; first < 1000; first += 10) {
      fixture.writeKeys(
          first + 1,
          first + 10,
          number ->
              Writes.createDelete(
                  Writes.createDot("writer-" + number, 2),
                  Writes.START_MS + 2,
                  VersionVector.EMPTY));
    }
    emptyCaches();
    fixture.runMaintenance();
    fixture.writeCheckpoint();
    assertThat(file).doesNotExist();
    for (int live = 0; live < 1000; live += 10) {
      fixture.verifyKeys(
          live, live + 1, number -> number == 10 ? KeyState.EMPTY : createFirstPut(number));
    }
  }

  @Test
  void scrubResumesAfterRestart() throws IOException {
    writeSeparateCommits(100);
    fixture.writeCheckpoint();
    Path positionFile = fixture.directory.resolve("scrub-position");
    StoreFixture.waitUntil(() -> runMaintenanceStep() >= 0 && Files.exists(positionFile));
    corruptValue(0);
    corruptValue(40);
    fixture.restart();
    StoreFixture.waitUntil(
        () -> runMaintenanceStep() >= 0 && fixture.getStatus().corruptionCount() > 0);
    assertThat(fixture.scanPartition(0)).containsKey(KEY).doesNotContainKey(getKey(40));
    StoreFixture.waitUntil(
        () -> runMaintenanceStep() >= 0 && fixture.getStatus().corruptionCount() == 2);
  }

  private long runMaintenanceStep() {
    return fixture.loop.call(() -> fixture.store.runMaintenance(1 << 18));
  }

  @Test
  void dropsKeysOfMissingSegmentWithoutReads() throws IOException {
    writeSeparateCommits(100);
    fixture.writeCheckpoint();
    Files.delete(fixture.listSegments(".log").get(0));
    fixture.restart();
    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
    fixture.runMaintenance();
    // A segment holds 32 commits of one block.
    assertThat(fixture.scanPartition(0)).hasSize(68).doesNotContainKey(KEY);
    fixture.verifySummary(0);
  }

  @Test
  void stopsNodeWhenIndexBlockIsCorrupt() throws IOException {
    fixture.writeKeys(0, 500, StoreTestBase::createFirstPut);
    fixture.writeCheckpoint();
    fixture.close();
    for (Path file : DurableFiles.listFiles(fixture.directory.resolve("index"))) {
      if (file.toString().endsWith(".sst")) {
        flipBit(file, 10_000);
      }
    }
    fixture.restart();
    assertThatThrownBy(() -> fixture.verifyKeys(0, 500, StoreTestBase::createFirstPut))
        .hasMessageContaining("event loop failed")
        .cause()
        .hasMessageContaining("is corrupt");
  }

  @Test
  void refusesToStartWithoutValidIdentity() throws IOException {
    writeSeparateCommits(1);
    Path identity = fixture.directory.resolve("identity");
    flipBit(identity, 8);
    assertThatThrownBy(fixture::restart).hasMessageContaining("identity is corrupt");
    Files.delete(identity);
    assertThatThrownBy(fixture::restart).hasMessageContaining("identity is missing");
  }

  private Path writeExpiringSegments(long expiresAtMs) throws IOException {
    fixture.writeKeys(0, 300, StoreTestBase::createFirstPut);
    fixture.writeKeys(
        0,
        600,
        number ->
            number % 2 == 1
                ? Writes.createPut("other", 1)
                : Writes.createPut(
                    Writes.createDot("expiring", 1), expiresAtMs - 60_000, expiresAtMs, 1000));
    emptyCaches();
    return fixture.listSegments(".values").get(0);
  }

  @Test
  void acceptsRemovalOfExpiredSegmentWhenWallClockIsSlow() throws IOException {
    long expiresAtMs = System.currentTimeMillis() + 86_400_000;
    Path segment = writeExpiringSegments(expiresAtMs);
    fixture.advanceExpiryTime(expiresAtMs);
    StoreFixture.waitUntil(() -> Files.notExists(segment));

    fixture.restartAfterPowerLoss();
    fixture.runMaintenance();

    assertThat(fixture.getStatus().corruptionCount()).isZero();
    assertThat(fixture.read(0, KEY).versions())
        .extracting(Version::kind)
        .containsExactlyInAnyOrder(Version.Kind.EXPIRED, Version.Kind.VALUE);
    fixture.writeCheckpoint();
    assertThat(fixture.listSegments(".expired")).isEmpty();
  }

  @Test
  void reportsLostSegmentWhenWallClockIsFast() throws IOException {
    Path segment = writeExpiringSegments(System.currentTimeMillis() - 86_400_000);
    fixture.close();
    Files.delete(segment);

    fixture.restart();

    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
  }

  /** Stops a store of format 2 at the wall time {@code stopMs}, and returns an expiring segment. */
  private Path stopFormat2Store(long expiresAtMs, long stopMs) throws IOException {
    Path segment = writeExpiringSegments(expiresAtMs);
    RowEditor.convertManifestToFormat2(fixture.store.resources.database);
    fixture.close();
    for (Path file : DurableFiles.listFiles(segment.getParent())) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(stopMs));
    }
    return segment;
  }

  @Test
  void reportsLostSegmentOfFormat2WhenWallClockIsFast() throws IOException {
    long expiresAtMs = System.currentTimeMillis() - 86_400_000;
    Files.delete(stopFormat2Store(expiresAtMs, expiresAtMs - 120_000));

    fixture.restart();

    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
  }

  @Test
  @ExpectedToFail(
      value = "ST-3: a copy under a fast clock has the file times of a removal after the expiry",
      withExceptions = AssertionError.class)
  void reportsLostSegmentOfFormat2InADirectoryThatWasCopiedUnderAFastClock() throws IOException {
    long nowMs = System.currentTimeMillis();
    Files.delete(stopFormat2Store(nowMs - 86_400_000, nowMs));

    fixture.restart();

    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
  }

  @ParameterizedTest
  @CsvSource({"-10000, true", "0, false"})
  void segmentOfFormat2IsLostIfItWasRemovedBeforeItsExpiry(long removalDelayMs, boolean isLost)
      throws IOException {
    long expiresAtMs = System.currentTimeMillis() - 86_400_000;
    Path segment = stopFormat2Store(expiresAtMs, expiresAtMs - 30_000);
    Files.delete(segment);
    Files.setLastModifiedTime(
        segment.getParent(), FileTime.fromMillis(expiresAtMs + removalDelayMs));

    fixture.restart();

    assertThat(fixture.store.getRecoveredPosition().equals(LogPosition.EMPTY)).isEqualTo(isLost);
  }

  /** Returns a write of the value that {@link #corruptValue} finds for key 0. */
  private static KeyState createFirstPutWithContext(KeyState replaced) {
    return KeyState.ofWrite(createFirstPut(0).versions().get(0), replaced.vector());
  }

  private void repairKey(KeyState state) {
    fixture.loop.await(fixture.startApply(0, KEY, state, Origin.REPAIR));
  }

  @Test
  void keepsSiblingsAndDeletesOfCorruptValueAcrossRestart() throws IOException {
    KeyState deletedByWriter = Writes.createPut("first", 1);
    KeyState deletedByContext = Writes.createPut("second", 1);
    KeyState sibling = Writes.createPut("third", 1);
    KeyState delete =
        Writes.createDelete(
            Writes.createDot("first", 2), Writes.START_MS + 2, deletedByContext.vector());
    List.of(deletedByWriter, deletedByContext, createFirstPut(0), sibling, delete)
        .forEach(write -> fixture.apply(KEY, write));
    KeyState expected = fixture.read(0, KEY);
    emptyCaches();
    corruptValue(0);

    assertThat(fixture.read(0, KEY).versions()).isEqualTo(sibling.merge(delete).versions());
    emptyCaches();
    repairKey(createFirstPut(0).merge(deletedByWriter).merge(deletedByContext));

    assertThat(fixture.read(0, KEY)).isEqualTo(expected);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY)).isEqualTo(expected);
    fixture.verifySummary(0);
  }

  @Test
  void contextOfLostValueReplacesNothing() throws IOException {
    KeyState acknowledged = Writes.createPut("first", 1);
    KeyState sibling = Writes.createPut("second", 1);
    List.of(acknowledged, sibling, createFirstPutWithContext(acknowledged))
        .forEach(write -> fixture.apply(KEY, write));
    emptyCaches();
    corruptValue(0);
    fixture.read(0, KEY);

    repairKey(acknowledged);

    assertThat(fixture.read(0, KEY)).isEqualTo(acknowledged.merge(sibling));
  }

  @Test
  void corruptValueThatHasExpiredIsNoLoss() throws IOException {
    long expiresAtMs = Writes.START_MS + 60_000;
    fixture.apply(KEY, createFirstPut(0));
    fixture.apply(
        KEY, Writes.createPut(Writes.createDot("expiring", 1), Writes.START_MS, expiresAtMs, 1000));
    // This value keeps the segment.
    fixture.apply(
        getKey(1),
        Writes.createPut(Writes.createDot("later", 1), Writes.START_MS, expiresAtMs + 1, 1000));
    emptyCaches();
    flipBit(fixture.listSegments(".values").get(0), 500);
    fixture.advanceExpiryTime(expiresAtMs);

    assertThat(fixture.read(0, KEY).versions())
        .extracting(Version::kind)
        .containsExactlyInAnyOrder(Version.Kind.EXPIRED, Version.Kind.VALUE);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @Test
  void acknowledgesNoWriteToDeletedLogSegment() throws IOException {
    writeSeparateCommits(1);
    Files.delete(fixture.listSegments(".log").get(0));

    assertThatThrownBy(() -> fixture.apply(getKey(1), createFirstPut(1)))
        .hasMessageContaining("event loop failed")
        .cause()
        .hasMessageContaining("was deleted or replaced");
  }

  @Test
  void reportsSegmentThatIsDeletedWhileRunningUntilItsValuesAreMoved() throws IOException {
    writeSeparateCommits(100);
    fixture.writeCheckpoint();
    Files.delete(fixture.listSegments(".log").get(0));

    StoreFixture.waitUntil(() -> fixture.getStatus().fault() != null);
    StoreFixture.waitUntil(
        () -> fixture.runMaintenance() == 0 && fixture.getStatus().fault() == null);

    emptyCaches();
    fixture.verifyKeys(0, 100, StoreTestBase::createFirstPut);
  }

  @Test
  void replaysIntactWritesAfterCorruptValueOfTheSameCommit() throws IOException {
    fixture.writeKeysInBursts(0, 10, 10, StoreTestBase::createFirstPut);
    fixture.writeKeys(10, 11, StoreTestBase::createFirstPut);
    corruptValue(4);

    fixture.restart();

    fixture.verifyKeys(0, 11, number -> number == 4 ? KeyState.EMPTY : createFirstPut(number));
  }

  /** Writes keys 0 to 39 in the log's first commit, and zeroes one block of it. */
  private IntPredicate zeroBlockOfFirstCommit(int blockIndex, boolean isLastCommit)
      throws IOException {
    fixture.writeKeysInBursts(0, 40, 40, StoreTestBase::createFirstPut);
    assertThat(fixture.loop.get(fixture.store::getDurablePosition).offset()).isEqualTo(1);
    if (!isLastCommit) {
      fixture.writeKeys(40, 41, StoreTestBase::createFirstPut);
    }
    fixture.close();
    int start = 4096 * blockIndex;
    var unaffectedNumbers = new HashSet<Integer>();
    for (int number = 0; number < 40; number++) {
      // The value's frame header precedes it, and its delta follows it.
      int offset = findValue(number).offset();
      if (offset + 1200 < start || offset - 100 > start + 4096) {
        unaffectedNumbers.add(number);
      }
    }
    try (var channel = FileChannel.open(findValue(0).file(), StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(4096), start);
    }
    return unaffectedNumbers::contains;
  }

  private void verifyUnaffectedKeys(IntPredicate isUnaffected) {
    IntStream.range(0, 40)
        .filter(isUnaffected)
        .forEach(number -> fixture.verifyKeys(number, number + 1, StoreTestBase::createFirstPut));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void replaysWritesAroundZeroedBlockAndReportsLoss(int blockIndex) throws IOException {
    IntPredicate isUnaffected = zeroBlockOfFirstCommit(blockIndex, false);
    fixture.restart();
    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
    verifyUnaffectedKeys(isUnaffected);
    fixture.verifySummary(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void keepsIntactWritesOfLastCommitAndCleansThemWithoutReportingDamage(int blockIndex)
      throws IOException {
    IntPredicate isUnaffected = zeroBlockOfFirstCommit(blockIndex, true);
    fixture.restart();
    emptyCaches();
    verifyUnaffectedKeys(isUnaffected);
    Set<Key> storedKeys = fixture.scanPartition(0).keySet();
    storedKeys.forEach(key -> assertThat(fixture.read(0, key).versions()).hasSize(1));
    assertThat(fixture.getStatus().corruptionCount()).isZero();

    long location = fixture.scanPartition(0).get(getKey(39)).versions().get(0).location();
    var scan = new SegmentScan(fixture.store.resources);
    scan.selectSegment(Addresses.getSegmentId(location));
    assertThat(fixture.loop.call(() -> scan.readSlice(1 << 20, true)).values())
        .extracting(value -> value.owner().key())
        .containsAll(storedKeys);
  }

  @Test
  void dropsNothingWhileThePathOfTheSegmentsIsUnavailable() throws IOException {
    writeSeparateCommits(100);
    emptyCaches();
    Path segments = fixture.directory.resolve("segments");
    Files.move(segments, segments.resolveSibling("moved"));

    fixture.verifyKeys(0, 100, StoreTestBase::createFirstPut);
  }

  @Test
  void scrubFindsCorruptValueInOpenSegmentAndClosesIt() throws IOException {
    writeSeparateCommits(5);
    fixture.writeCheckpoint();
    Path segment = findValue(1).file();
    corruptValue(1);

    StoreFixture.waitUntil(() -> runMaintenanceStep() >= 0 && fixture.getStatus().fault() != null);
    fixture.runMaintenance();
    fixture.writeKeys(5, 6, StoreTestBase::createFirstPut);
    fixture.writeCheckpoint();

    assertThat(segment).doesNotExist();
    fixture.verifyKeys(2, 6, StoreTestBase::createFirstPut);
  }

  @Test
  void retriesRemovalOfExpiredSegmentsAfterFailedSync() throws IOException {
    long expiresAtMs = Writes.START_MS + 60_000;
    Path first = writeExpiringSegments(expiresAtMs);
    List<Path> segments = fixture.listSegments(".values");
    Path marker = Path.of(first.toString().replace(".values", ".expired"));
    fixture.disk.isDirectorySyncFailing = true;
    fixture.advanceExpiryTime(expiresAtMs);
    StoreFixture.waitUntil(() -> fixture.disk.failedDirectorySyncCount.get() > 0);

    fixture.disk.isDirectorySyncFailing = false;

    StoreFixture.waitUntil(
        () -> segments.stream().noneMatch(Files::exists) && marker.toFile().length() == 0);
  }

  @Test
  void stopsNodeWhenIndexTableIsDeleted() throws IOException {
    writeSeparateCommits(5);
    fixture.writeCheckpoint();
    for (Path file : DurableFiles.listFiles(fixture.directory.resolve("index"))) {
      if (file.toString().endsWith(".sst")) {
        Files.delete(file);
      }
    }

    StoreFixture.waitUntil(fixture.loop.failure::isDone);

    assertThat(fixture.loop.failure.join()).hasMessageContaining(".sst was deleted");
  }

  /** With {@code period} 0, random reads fail. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void intermittentReadErrorsDropNoValue(int period) throws IOException {
    writeSeparateCommits(200);
    emptyCaches();
    var random = new Random(1);
    var readCount = new AtomicInteger();
    fixture.disk.readFault =
        () -> period == 0 ? random.nextInt(10) < 7 : readCount.incrementAndGet() % period == 0;
    for (int number = 0; number < 200; number++) {
      fixture.read(0, getKey(number));
    }
    fixture.disk.readFault = () -> false;

    assertThat(fixture.getStatus().readErrorCount()).isPositive();
    fixture.verifyKeys(0, 200, StoreTestBase::createFirstPut);
  }

  @Test
  void cachedControlBlockProvesNoBadSector() throws IOException {
    readUnreadableValueWithBufferedIo();
    fixture.disk.badSectorOffsets.clear();

    fixture.verifyKeys(0, 5, StoreTestBase::createFirstPut);
  }

  @Test
  void replacesValueInBadSectorFromOtherReplicasWithBufferedIo() throws IOException {
    readUnreadableValueWithBufferedIo();
    var requestCount = new AtomicInteger();
    fixture.loop.execute(
        () ->
            fixture.store.setValueSource(
                request ->
                    switch (requestCount.incrementAndGet()) {
                      case 1 -> CompletableFuture.failedFuture(new OperationException("no quorum"));
                      case 2 -> CompletableFuture.completedFuture(createFirstPut(3));
                      default -> CompletableFuture.completedFuture(createFirstPut(2));
                    }));

    StoreFixture.waitUntil(() -> fixture.read(0, getKey(2)) != null);

    fixture.verifyKeys(2, 3, StoreTestBase::createFirstPut);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @Test
  void startsWithBadSectorInLastCommitWithBufferedIo() throws IOException {
    writeSeparateCommits(5);
    fixture.disk.isBuffered = true;
    makeValueUnreadable(4);

    assertThatCode(fixture::restart).doesNotThrowAnyException();
    assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
  }

  @Test
  void replayWaitsForBlockThatBecomesReadableAgain() throws IOException {
    writeSeparateCommits(5);
    fixture.settings.put("storage.read_error_timeout_ms", "60000");
    makeValueUnreadable(4);
    var readCount = new AtomicInteger();
    fixture.diskListener =
        disk ->
            disk.readFault =
                () -> {
                  if (readCount.incrementAndGet() == 400) {
                    disk.badSectorOffsets.clear();
                  }
                  return false;
                };

    fixture.restart();

    assertThat(fixture.getStatus().readErrorCount()).isPositive();
    assertThat(fixture.getStatus().corruptionCount()).isZero();
    fixture.verifyKeys(0, 5, StoreTestBase::createFirstPut);
  }

  @Test
  void keepsLastCopyThatIsUnreadableDuringWholeStart() throws IOException {
    writeSeparateCommits(5);
    fixture.isRedundant = false;
    makeValueUnreadable(4);
    fixture.settings.put("storage.checkpoint_interval_ms", "10");
    fixture.restart();
    fixture.writeKeys(5, 100, StoreTestBase::createFirstPut);
    fixture.loop.execute(fixture.store::confirmRepair); // It requests a checkpoint.
    fixture.runMaintenance();
    fixture.writeCheckpoint();
    fixture.disk.badSectorOffsets.clear();

    fixture.restart();

    fixture.verifyKeys(0, 100, StoreTestBase::createFirstPut);
    fixture.verifySummary(0);
  }

  @Test
  void startsAlthoughTheRetainedDirectoryCannotBeListed() throws IOException {
    writeSeparateCommits(5);
    Files.createFile(fixture.store.resources.files.getRetainedDirectory());

    fixture.restart();

    fixture.verifyKeys(0, 5, StoreTestBase::createFirstPut);
  }

  /** Returns the retained link of the removed segment, whose block with key 4 is unreadable. */
  private Path skipBlockAndRemoveSegment() throws IOException {
    writeSeparateCommits(5);
    fixture.isRedundant = false;
    Path file = makeValueUnreadable(4);
    Path link = fixture.store.resources.files.getRetainedDirectory().resolve(file.getFileName());
    fixture.linkBadSectors();
    assertThat(fixture.loop.get(fixture.store::hasSkippedWrites)).isFalse();
    fixture.restart();
    assertThat(fixture.loop.get(fixture.store::hasSkippedWrites)).isTrue();
    fixture.writeKeys(5, 100, StoreTestBase::createFirstPut);
    fixture.loop.execute(fixture.store::confirmRepair);
    fixture.writeCheckpoint();
    fixture.isRedundant = true;
    fixture.restart();
    fixture.writeKeys(0, 4, number -> Writes.createPut("writer", 2));
    assertThat(fixture.read(0, getKey(4))).isEqualTo(KeyState.EMPTY);
    return link;
  }

  @Test
  void mergesSkippedWriteAfterCheckpointsAndRestarts() throws IOException {
    Path link = skipBlockAndRemoveSegment();
    fixture.disk.badSectorOffsets.clear();

    fixture.restart();

    fixture.verifyKeys(4, 100, StoreTestBase::createFirstPut);
    assertThat(link).doesNotExist();
    assertThat(fixture.loop.get(fixture.store::hasSkippedWrites)).isFalse();
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(4, 100, StoreTestBase::createFirstPut);
    fixture.verifySummary(0);
  }

  @Test
  void leavesTheMergeOfASkippedWriteToTheSink() throws IOException {
    Path link = skipBlockAndRemoveSegment();
    fixture.skippedWriteSink = (partitionIndex, deltas) -> CompletableFuture.completedFuture(0);
    fixture.disk.badSectorOffsets.clear();

    fixture.restart();

    assertThat(fixture.read(0, getKey(4))).isEqualTo(KeyState.EMPTY);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
    assertThat(link).doesNotExist();
  }

  @Test
  void keepsSkippedWriteThatTheSinkOmits() throws IOException {
    Path link = skipBlockAndRemoveSegment();
    fixture.skippedWriteSink =
        (partitionIndex, deltas) -> CompletableFuture.completedFuture(deltas.size());
    fixture.disk.badSectorOffsets.clear();

    fixture.restart();

    assertThat(link).exists();
    assertThat(fixture.loop.get(fixture.store::hasSkippedWrites)).isTrue();
  }

  @Test
  void offersSkippedWriteThroughTheStoreInterface() throws Exception {
    skipBlockAndRemoveSegment();
    fixture.skippedWriteSink = (partitionIndex, deltas) -> CompletableFuture.completedFuture(1);
    fixture.disk.badSectorOffsets.clear();
    fixture.restart();
    var offered = new CompletableFuture<List<KeyEntry>>();

    fixture.loop.execute(
        () ->
            fixture.store.offerSkippedWrites(
                (partitionIndex, deltas) -> {
                  offered.complete(deltas);
                  return new CompletableFuture<>();
                }));

    assertThat(fixture.loop.call(() -> offered)).extracting(KeyEntry::key).contains(getKey(4));
  }

  @Test
  void keepsSkippedWriteUntilTheSinkAcceptsIt() throws IOException {
    skipBlockAndRemoveSegment();
    SkippedWriteSink mergingSink = fixture.skippedWriteSink;
    fixture.skippedWriteSink =
        (partitionIndex, deltas) -> CompletableFuture.failedFuture(new StoreException("refused"));
    fixture.disk.badSectorOffsets.clear();
    fixture.restart();
    fixture.writeCheckpoint();
    fixture.skippedWriteSink = mergingSink;

    fixture.restart();

    fixture.verifyKeys(4, 100, StoreTestBase::createFirstPut);
  }

  @Test
  void blockThatNeverRecoversMakesNoLaterStartReportALoss() throws IOException {
    writeSeparateCommits(5);
    fixture.isRedundant = false;
    Path file = makeValueUnreadable(2);
    Path link = fixture.store.resources.files.getRetainedDirectory().resolve(file.getFileName());
    fixture.linkBadSectors();
    fixture.diskListener = disk -> disk.badByteCount = 2 * Addresses.BLOCK_BYTES + 1;
    fixture.restart();
    assertThat(fixture.read(0, getKey(4))).isEqualTo(KeyState.EMPTY);
    fixture.loop.execute(fixture.store::confirmRepair);
    fixture.writeCheckpoint();
    fixture.diskListener = disk -> {};

    for (int start = 0; start < 2; start++) {
      fixture.restart();

      assertThat(fixture.getStatus().corruptionCount()).isZero();
      assertThat(fixture.store.getRecoveredPosition()).isNotEqualTo(LogPosition.EMPTY);
      assertThat(link).exists();
      fixture.verifyKeys(4, 5, StoreTestBase::createFirstPut);
      List<KeyEntry> hint = List.of(new KeyEntry(getKey(4), fixture.read(0, getKey(4))));
      assertThat(fixture.loop.call(() -> fixture.store.removeIfUnchanged(0, hint))).isOne();
      fixture.writeCheckpoint();
    }
  }

  @Test
  void skippedWriteThatRepairHasRestoredIsNoLoss() throws IOException {
    skipBlockAndRemoveSegment();
    fixture.writeKeys(4, 5, StoreTestBase::createFirstPut);
    fixture.disk.badSectorOffsets.clear();

    fixture.restart();

    assertThat(fixture.getStatus().corruptionCount()).isZero();
    fixture.verifyKeys(4, 100, StoreTestBase::createFirstPut);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void removalOfRetainedSegmentLeavesItsBytes(boolean shouldRecycle) throws IOException {
    Path link = skipBlockAndRemoveSegment();
    byte[] expectedBytes = Files.readAllBytes(link);
    SegmentFiles files = fixture.store.resources.files;
    int segmentId = Integer.parseInt(link.getFileName().toString().replace(".log", ""));

    files.removeExpiredSegment(segmentId, shouldRecycle);

    assertThat(link).hasBinaryContent(expectedBytes);
    assertThat(Files.getAttribute(link, "unix:nlink")).isEqualTo(1);
  }

  @Test
  void keepsValueInBadSectorUntilTheTimeout() throws IOException {
    fixture.settings.put("storage.read_error_timeout_ms", "3600000");
    writeSeparateCommits(5);
    emptyCaches();
    makeValueUnreadable(2);

    assertThat(fixture.read(0, getKey(2))).isNull();

    fixture.disk.badSectorOffsets.clear();
    fixture.verifyKeys(0, 5, StoreTestBase::createFirstPut);
    StoreFixture.waitUntil(
        () -> fixture.store.resources.files.getBadSectors().listAddresses().isEmpty());
  }

  private void readUnreadableValueWithBufferedIo() throws IOException {
    fixture.isRedundant = false;
    fixture.disk.isBuffered = true;
    writeSeparateCommits(5);
    emptyCaches();
    makeValueUnreadable(2);
    fixture.read(0, getKey(2));
  }
}
