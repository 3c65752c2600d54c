package dev.weir.storage.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Origin;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunSummary;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.storage.LogStore;
import dev.weir.storage.RunTestBase;
import dev.weir.storage.StoreFixture;
import dev.weir.storage.Writes;
import dev.weir.storage.log.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ships the runs of a second store to the store of the fixture. */
class RunShippingTest extends RunTestBase {
  private static final long PAGE_BYTES = 256 << 10;
  private static final Key REPORT_KEY = getReportKey(7, 0);

  private StoreFixture source;

  @BeforeEach
  void fillSource(@TempDir Path directory) throws IOException {
    flushReports(3, 10);
    source = fixture;
    fixture = new StoreFixture(directory.resolve("target"), 2);
    Files.createDirectories(fixture.directory);
    fixture.settings.putAll(source.settings);
    fixture.restart();
  }

  @AfterEach
  void closeSource() throws IOException {
    source.close();
  }

  private void changeSource(Runnable change) {
    StoreFixture target = fixture;
    fixture = source;
    change.run();
    fixture = target;
  }

  private List<RunSummary> listSourceRuns() {
    return source.loop.get(() -> source.store.getRuns().listRuns(0));
  }

  private List<RunPage> readPages() {
    var pages = new ArrayList<RunPage>();
    for (RunSummary run : listSourceRuns()) {
      byte[] next = null;
      do {
        byte[] cursor = next;
        RunPage page =
            source.loop.call(
                () -> source.store.getRuns().readPage(0, run.id(), cursor, PAGE_BYTES));
        pages.add(
            new RunPage(
                page.entries().stream()
                    .map(KeyEntry.METADATA_CODEC::toBytes)
                    .map(KeyEntry.METADATA_CODEC::fromBytes)
                    .toList(),
                page.values(),
                null));
        next = page.nextCursor();
      } while (next != null);
    }
    return pages;
  }

  private CompletableFuture<BitSet> startImport(RunPage page) {
    var indexes = new BitSet();
    indexes.set(0, page.entries().size());
    LogStore store = fixture.store;
    return fixture.loop.start(() -> store.getRuns().importPage(0, page, indexes));
  }

  /** Repairs the keys that an import leaves out, as a pull does. Returns the imported count. */
  private int shipRuns() {
    int importedCount = 0;
    for (RunPage page : readPages()) {
      BitSet imported = fixture.loop.await(startImport(page));
      importedCount += imported.cardinality();
      IntStream.range(0, page.entries().size())
          .filter(i -> !imported.get(i))
          .mapToObj(i -> page.entries().get(i).key())
          .map(key -> fixture.startApply(0, key, source.read(0, key), Origin.REPAIR))
          .toList()
          .forEach(result -> assertThat(fixture.loop.await(result)).isEqualTo(ApplyResult.DURABLE));
    }
    return importedCount;
  }

  @Test
  void keepsImportedRunWhoseRecordIsUnreadableDuringWholeStart() throws IOException {
    assertThat(shipRuns()).isEqualTo(expected.size());
    fixture.isRedundant = false;
    long logEnd = fixture.loop.get(fixture.store.log::getPosition).address();
    fixture.disk.badSectorOffsets.put(
        fixture.listSegments(".log").get(0), Addresses.getOffset(logEnd) - 1);
    fixture.restart();
    assertThat(fixture.scanPartition(0)).hasSizeLessThan(expected.size());
    fixture.disk.badSectorOffsets.clear();

    fixture.restart();

    verifyStore();
  }

  @Test
  void keepsImportedRunThatIsUnreadableDuringWholeStart() throws IOException {
    assertThat(shipRuns()).isEqualTo(expected.size());
    fixture.isRedundant = false;
    long address = listRuns().get(0).getLayout().directory().address();
    String fileName = "%010d.runs".formatted(Addresses.getSegmentId(address));
    fixture.disk.badSectorOffsets.put(
        fixture.directory.resolve("segments").resolve(fileName), Addresses.getOffset(address));
    fixture.restart();
    assertThat(countKeys()).isLessThan(expected.size());
    fixture.writeCheckpoint();
    fixture.disk.badSectorOffsets.clear();

    fixture.restart();

    verifyStore();
  }

  private long countKeys() {
    return fixture.loop.get(() -> fixture.store.getKeyCount(0));
  }

  @Test
  void importedKeysSurviveReplayCheckpointAndMerge() throws IOException {
    assertThat(shipRuns()).isEqualTo(expected.size());
    assertThat(countRows()).isZero();
    assertThat(sumRunFileBytes()).isLessThan(250L * expected.size());
    for (int sequence = 1; sequence <= 3; sequence++) {
      applyDeltas(Map.of(getReportKey(sequence, 0), Writes.createPut("sibling", sequence)));
      verifyAcrossPowerLoss();
      applyDeltas(Map.of(getReportKey(sequence, 1), Writes.createPut("sibling", sequence)));
      mergeAndFreeRuns();
    }
    verifyAcrossPowerLoss();
    assertThat(fixture.scanByTime(0, FIRST_MS, Long.MAX_VALUE / 2)).isEqualTo(expected);
    assertThat(shipRuns()).isZero();
  }

  @Test
  void servesRangeReadsFromImportedRuns() {
    shipRuns();
    KeyRange range =
        KeyRange.ofPrefix(REPORT_KEY.getOrderHash(), new byte[0], false).withTagKey(REPORT_KEY);
    var limit = new PageLimit(999, 999, 1 << 20, ReadTime.ofWallTime(FIRST_MS));

    KeyPage page = fixture.loop.call(() -> fixture.store.readRange(0, range, limit));

    assertThat(page.entries()).hasSize(reportCount);
    page.entries().forEach(entry -> StoreFixture.verifyValues(entry.state()));
  }

  @Test
  void sendsEachEntryOnceAndMostBlocksOnceOfARunWithInterleavedValues() throws IOException {
    source.settings.put("storage.segment_kib", "512");
    source.restart();
    changeSource(
        () -> {
          flushReports(4, 10);
          mergeAndFreeRuns();
        });
    assertThat(listSourceRuns()).hasSize(1);

    List<RunPage> pages = readPages();

    assertThat(
            pages.stream()
                .flatMap(page -> page.entries().stream())
                .map(KeyEntry::key)
                .sorted()
                .toList())
        .isEqualTo(List.copyOf(expected.keySet()));
    assertThat(pages.stream().mapToLong(page -> page.values().length).sum())
        .isLessThan(200L * expected.size());
    assertThat(shipRuns()).isEqualTo(expected.size());
    verifyAcrossPowerLoss();
  }

  @Test
  void scansSkipOnlyTheLiveEntriesOfSkippedRuns() {
    changeSource(() -> applyDeltas(Map.of(REPORT_KEY, Writes.createPut("sibling", 1))));
    Set<Long> runIds = listSourceRuns().stream().map(RunSummary::id).collect(Collectors.toSet());

    for (int i = 0; i < 2; i++) {
      assertThat(
              source.collectPages(cursor -> source.store.scanByHash(0, 0, -1, cursor, 100, runIds)))
          .containsOnlyKeys(REPORT_KEY);
      assertThat(
              source.collectPages(
                  cursor ->
                      source.store.scanByTime(
                          0, FIRST_MS, FIRST_MS + TTL_MS / 2, cursor, 100, runIds)))
          .containsOnlyKeys(REPORT_KEY);
      source.writeCheckpoint();
    }
    assertThat(shipRuns()).isEqualTo(expected.size() - 1);
  }

  @Test
  void leavesOutKeysThatAppearWhileThePageIsWritten() throws IOException {
    RunPage page = readPages().get(0);
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.importThread, 1);
    CompletableFuture<BitSet> first = startImport(page);
    CompletableFuture<BitSet> second = startImport(page);
    applyDeltas(Map.of(page.entries().get(0).key(), Writes.createPut("sibling", 1)));
    fixture.writeCheckpoint();
    applyDeltas(Map.of(page.entries().get(1).key(), Writes.createPut("sibling", 1)));
    release.complete(null);

    assertThat(fixture.loop.await(first).nextSetBit(0)).isEqualTo(2);
    assertThat(fixture.loop.await(second).cardinality()).isZero();
    shipRuns();
    verifyAcrossPowerLoss();
  }

  @Test
  void repeatsALookupThatAnImportOvertakes() throws IOException {
    applyDeltas(Map.of(KEY, createFirstPut(0)));
    emptyCaches();
    fixture.countFilterMatches(0, 1);
    RunPage page = readPages().get(0);
    KeyEntry entry = page.entries().get(0);
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.backgroundReaders);
    CompletableFuture<List<KeyState>> lookup =
        fixture.loop.start(() -> fixture.store.readMetadata(0, List.of(KEY, entry.key())));

    assertThat(fixture.loop.await(startImport(page)).get(0)).isTrue();
    release.complete(null);

    assertThat(fixture.loop.await(lookup)).containsExactly(expected.get(KEY), entry.state());
  }

  @Test
  void keepsEveryAcknowledgedPageWhereverThePowerFails() throws IOException {
    var acknowledged = new HashMap<Key, KeyState>();
    int syncCount = 0;
    for (RunPage page : readPages()) {
      for (boolean isImported = false; !isImported; ) {
        fixture.disk.schedulePowerLoss(1 + syncCount++ % 16);
        CompletableFuture<BitSet> result = startImport(page);
        fixture.awaitAllOrPowerLoss(List.of(result.exceptionally(failure -> null)));
        isImported =
            result.isDone()
                && !result.isCompletedExceptionally()
                && !fixture.disk.powerLoss.isDone();
        if (isImported) {
          result.join().stream()
              .mapToObj(page.entries()::get)
              .forEach(entry -> acknowledged.put(entry.key(), entry.state()));
        }
        fixture.restartAfterPowerLoss();
        assertThat(fixture.scanPartition(0).entrySet().containsAll(acknowledged.entrySet()))
            .isTrue();
        assertThat(fixture.getStatus().corruptionCount()).isZero();
      }
    }
    assertThat(acknowledged).isNotEmpty();
    shipRuns();
    verifyAcrossPowerLoss();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "0, false"})
  void reportsALoggedRunWhoseFileIsDamaged(int fileIndex, boolean isDeleted) throws IOException {
    shipRuns();
    fixture.close();
    Path file = fixture.listSegments(".runs").get(fileIndex);
    if (isDeleted) {
      Files.delete(file);
    } else {
      Files.write(file, new byte[(int) Files.size(file)]);
    }

    fixture.restart();

    assertThat(fixture.loop.get(fixture.store::getRecoveredPosition)).isEqualTo(LogPosition.EMPTY);
    assertThat(shipRuns()).isEqualTo(expected.size());
    fixture.restartAfterPowerLoss();
    verifyStore();
  }

  @Test
  void importsNothingOfADamagedPageOrOnAFailingDisk() throws IOException {
    List<RunPage> pages = readPages();
    pages.get(0).values()[100] ^= 1;
    var reversedEntries = new ArrayList<>(pages.get(1).entries());
    Collections.reverse(reversedEntries);

    assertThat(fixture.loop.await(startImport(pages.get(0))).cardinality()).isZero();
    assertThat(
            fixture
                .loop
                .await(startImport(new RunPage(reversedEntries, pages.get(1).values(), null)))
                .cardinality())
        .isZero();
    fixture.disk.isFull = true;
    assertThat(fixture.loop.await(startImport(pages.get(2))).cardinality()).isZero();
    fixture.disk.isFull = false;

    shipRuns();
    verifyAcrossPowerLoss();
  }

  @Test
  void leavesOutTheKeysOfACorruptSourceBlock() throws IOException {
    Path file = source.listSegments(".runs").get(1);
    byte[] content = Files.readAllBytes(file);
    content[100] ^= 1;
    Files.write(file, content);
    RunPage page = readPages().get(0);

    BitSet imported = fixture.loop.await(startImport(page));

    assertThat(imported.nextSetBit(0)).isPositive();
    imported.stream()
        .mapToObj(page.entries()::get)
        .forEach(entry -> assertThat(fixture.read(0, entry.key())).isEqualTo(entry.state()));
  }

  @Test
  void listsImportedKeysInTheChangeLogAfterAReplay() throws IOException {
    long lastStampMs =
        createReport(VEHICLE_COUNT - 1, reportCount - 1).versions().get(0).timestampMs();
    assertThat(fixture.loop.get(() -> fixture.store.getChangeLog().getMaxStampMs()))
        .isLessThan(lastStampMs);
    shipRuns();
    for (int i = 0; i < 2; i++) {
      assertThat(fixture.loop.get(() -> fixture.store.getChangeLog().getMaxStampMs()))
          .isEqualTo(lastStampMs);
      fixture.restartAfterPowerLoss();
    }
  }

  @Test
  void freesImportedRunsOnceTheyExpire() throws IOException {
    shipRuns();
    fixture.restartAfterPowerLoss();
    fixture.advanceExpiryTime(FIRST_MS + TTL_MS - 1_000);
    mergeAndFreeRuns();
    verifyStore();

    fixture.advanceExpiryTime(FIRST_MS + 3 * TTL_MS);
    fixture.setWatermarkMs(FIRST_MS + 3 * TTL_MS);
    StoreFixture.waitUntil(
        () -> {
          mergeAndFreeRuns();
          return sumRunFileBytes() == 0;
        });

    expected.clear();
    verifyAcrossPowerLoss();
  }

  @Test
  void importDeclinesPagesWhileItsCheckpointIsStalled() throws IOException {
    fixture.settings.put("storage.checkpoint_kib", "64");
    fixture.restart();
    List<RunPage> pages = readPages();
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.checkpointThread, 1);
    try {
      List<Integer> importedCounts =
          pages.stream().map(page -> fixture.loop.await(startImport(page)).cardinality()).toList();

      assertThat(importedCounts.get(0)).isPositive();
      assertThat(importedCounts).last().isEqualTo(0);
    } finally {
      release.complete(null);
    }
    shipRuns();
    verifyAcrossPowerLoss();
  }

  @Test
  void importsLeaveFlushesRoomBelowTheLimitOfUnmergedRuns() {
    RunPage page = readPages().get(0);
    LogStore store = fixture.store;
    var imports = new ArrayList<CompletableFuture<BitSet>>();
    for (int i = 0; i < 300; i++) {
      var indexes = new BitSet();
      indexes.set(i);
      imports.add(fixture.loop.start(() -> store.getRuns().importPage(0, page, indexes)));
    }
    imports.forEach(fixture.loop::await);
    assertThat(listRuns()).hasSizeBetween(128, 255);

    flushReports(1, 1);

    assertThat(countRows()).isZero();
  }
}
