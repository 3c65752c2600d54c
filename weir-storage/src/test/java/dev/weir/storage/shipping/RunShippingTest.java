package dev.weir.storage.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.store.AgeProof;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Origin;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunStore;
import dev.weir.core.store.RunSummary;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.storage.LogStore;
import dev.weir.storage.RunTestBase;
import dev.weir.storage.StoreFixture;
import dev.weir.storage.Writes;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.run.PageWriter;
import dev.weir.storage.run.ReceivedPage;
import dev.weir.storage.state.KeyIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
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
    return readPages(/* includesValues= */ true, entry -> true);
  }

  private List<RunPage> readPages(boolean includesValues, Predicate<KeyEntry> filter) {
    var pages = new ArrayList<RunPage>();
    for (RunSummary run : listSourceRuns()) {
      byte[] next = null;
      do {
        byte[] cursor = next;
        RunPage page =
            source.loop.call(
                () ->
                    source
                        .store
                        .getRuns()
                        .readPage(0, run.id(), cursor, PAGE_BYTES, includesValues, filter));
        pages.add(RunPage.CODEC.fromBytes(RunPage.CODEC.toBytes(page)));
        next = page.nextCursor();
      } while (next != null);
    }
    return pages;
  }

  private static List<KeyEntry> listEntries(RunPage page) {
    try {
      return new ReceivedPage(page).getEntries();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Key> listKeys(List<KeyEntry> entries) {
    return entries.stream().map(KeyEntry::key).toList();
  }

  private RunPage packPage(Collection<Key> keys) {
    List<KeyEntry> entries =
        keys.stream().map(key -> new KeyEntry(key, source.read(0, key))).toList();
    return source.loop.call(() -> source.store.getRuns().packPage(entries));
  }

  private CompletableFuture<RunStore.ImportResult> startImport(RunPage page) {
    LogStore store = fixture.store;
    return fixture.loop.start(
        () -> store.getRuns().importPage(0, page, Long.MAX_VALUE, state -> true));
  }

  private RunStore.ImportResult importPage(RunPage page) {
    return fixture.loop.await(startImport(page));
  }

  private int shipRuns() {
    return readPages().stream().mapToInt(this::shipPage).sum();
  }

  /** Merges the entries that the import leaves, as a pull does. Returns the imported count. */
  private int shipPage(RunPage page) {
    RunStore.ImportResult result = importPage(page);
    result.remaining().stream()
        .map(
            entry ->
                fixture.startApply(
                    0,
                    entry.key(),
                    entry.state().isLoaded() ? entry.state() : source.read(0, entry.key()),
                    Origin.REPAIR))
        .toList()
        .forEach(applied -> assertThat(fixture.loop.await(applied)).isEqualTo(ApplyResult.DURABLE));
    return result.importedCount();
  }

  @Test
  void packedPageCarriesTheAgeOfAnUnconfirmedCopy() {
    Key key = flushUnconfirmedReport(/* ageMs= */ 20_000);

    shipPage(packPage(List.of(key)));

    assertThat(fixture.read(0, key).versions().get(0).copyAge()).isEqualTo(-20_000);
  }

  @Test
  void shippedRunCarriesTheAgeOfAnUnconfirmedCopy() {
    Key key = flushUnconfirmedReport(/* ageMs= */ 20_000);

    shipRuns();

    assertThat(fixture.read(0, key).versions().get(0).copyAge()).isEqualTo(-20_000);
  }

  /** Returns the key of a copy that is {@code ageMs} old and in a run of the source. */
  private Key flushUnconfirmedReport(long ageMs) {
    var uptimeMs = new AtomicLong(1_000_000);
    var ages =
        new AgeProof() {
          @Override
          public long getProvenStampMs(long minStampMs, long maxStampMs) {
            return UNPROVEN;
          }

          @Override
          public long encodeCopyAge(long copyAgeMs) {
            return uptimeMs.get() - copyAgeMs;
          }

          @Override
          public long decodeCopyAgeMs(long copyAge) {
            return uptimeMs.get() - copyAge;
          }
        };
    for (StoreFixture each : List.of(source, fixture)) {
      each.loop.execute(() -> each.store.setExpiryTime(new ExpiryTime(0, 0, 0, ages)));
    }
    int reportIndex = 1_000;
    Map<Key, KeyState> reports = new TreeMap<>();
    for (int vehicleId = 0; vehicleId < VEHICLE_COUNT; vehicleId++) {
      for (int index = reportIndex; index < reportIndex + 10; index++) {
        reports.put(
            getReportKey(vehicleId, index),
            createReport(vehicleId, index).mapVersions(it -> it.withUnconfirmed(true)));
      }
    }
    changeSource(() -> applyDeltas(reports));
    source.writeCheckpoint();
    uptimeMs.addAndGet(ageMs);
    Key key = getReportKey(0, reportIndex);
    assertThat(readPages().stream().flatMap(page -> listKeys(listEntries(page)).stream()))
        .contains(key);
    return key;
  }

  @Test
  void packedPageCarriesAnyState() throws IOException {
    Map<Key, KeyState> deltas = new TreeMap<>();
    IntStream.range(0, 100).forEach(i -> deltas.put(getReportKey(i, 500), createReport(i, 31)));
    deltas.put(REPORT_KEY, Writes.createPut("sibling", 1));
    deltas.put(KEY, createFirstPut(0));
    Dot dot = Writes.createDot("writer", 1);
    deltas.put(
        Key.of("deleted"),
        KeyState.ofWrite(Version.ofTombstone(dot, FIRST_MS), VersionVector.EMPTY));
    deltas.put(Key.of("empty"), Writes.createPut(dot, FIRST_MS, Version.NEVER_EXPIRES, 0));
    deltas.put(
        Key.of("large".repeat(100)),
        Writes.createPut(dot, FIRST_MS, Version.NEVER_EXPIRES, 200_000));
    changeSource(() -> applyDeltas(deltas));
    RunPage page = packPage(deltas.keySet());

    RunStore.ImportResult result = importPage(page);

    assertThat(result.importedCount()).isEqualTo(100);
    assertThat(result.oldestStampMs())
        .isEqualTo(createReport(0, 31).versions().get(0).timestampMs());
    assertThat(result.remaining()).hasSize(5).allMatch(entry -> entry.state().isLoaded());
    result.remaining().forEach(entry -> StoreFixture.verifyValues(entry.state()));
    shipPage(page);
    shipRuns();
    verifyAcrossPowerLoss();
  }

  @Test
  void leavesAFewKeysToTheLogWithTheirValues() {
    RunStore.ImportResult result = importPage(packPage(List.of(REPORT_KEY)));

    assertThat(result.importedCount()).isZero();
    assertThat(result.remaining()).singleElement().matches(entry -> entry.state().isLoaded());
  }

  /** The values that remain wait for the store without a reservation. */
  @ParameterizedTest
  @CsvSource({"0,0", "131072,4", "1966080,60"})
  void decompressesAtMostMaxValueBytes(long maxValueBytes, int expectedLoadedCount) {
    var entries = new ArrayList<KeyEntry>();
    for (int i = 0; i < 60; i++) {
      KeyState report = createReport(i, 31);
      KeyState state = report.mapVersions(it -> it.withPayload(32 << 10, new byte[32 << 10], 0));
      entries.add(new KeyEntry(getReportKey(i, 500), state));
    }
    RunPage page = PageWriter.packEntries(entries);
    LogStore store = fixture.store;

    RunStore.ImportResult result =
        fixture.loop.call(() -> store.getRuns().importPage(0, page, maxValueBytes, state -> true));

    assertThat(page.getCostBytes()).isLessThan(8 << 10);
    assertThat(result.remaining())
        .hasSize(60)
        .filteredOn(entry -> entry.state().isLoaded())
        .hasSize(expectedLoadedCount);
  }

  @Test
  void pageWithoutValuesLeavesOnlyTheEntriesThatNoRunHas() {
    Predicate<KeyEntry> isEarly =
        entry -> entry.state().versions().get(0).timestampMs() < FIRST_MS + 15_000;
    readPages(/* includesValues= */ true, isEarly).forEach(this::shipPage);
    fixture.loop.await(
        fixture.startApply(0, REPORT_KEY, Writes.createPut("sibling", 1), Origin.REPAIR));

    List<RunPage> pages = readPages(/* includesValues= */ false, entry -> true);
    List<KeyEntry> remaining =
        pages.stream().flatMap(page -> importPage(page).remaining().stream()).toList();

    assertThat(pages).allMatch(page -> page.valueBytes() == 0);
    assertThat(remaining).noneMatch(entry -> entry.state().isLoaded());
    assertThat(listKeys(remaining)).hasSize(15 * VEHICLE_COUNT + 1).contains(REPORT_KEY);
    assertThat(remaining).filteredOn(isEarly).hasSize(1);
  }

  @Test
  void sendsNoValueOfAnExpiredSegment() {
    source.advanceExpiryTime(FIRST_MS + 3 * TTL_MS);

    List<RunPage> pages = readPages();

    assertThat(pages).isNotEmpty().allMatch(page -> page.valueBytes() == 0);
    assertThat(listEntries(pages.get(0)))
        .allMatch(entry -> entry.state().versions().get(0).kind() == Version.Kind.EXPIRED);
  }

  @Test
  void removesTheLiveEntriesOfARunUnlessItsGuardRefuses() throws IOException {
    shipRuns();
    applyDeltas(Map.of(REPORT_KEY, Writes.createPut("sibling", 1)));
    List<RunSummary> runs = fixture.loop.get(() -> fixture.store.getRuns().listRuns(0));
    assertThat(
            fixture.loop.call(
                () -> fixture.store.getRuns().removeRun(0, runs.get(0).id(), () -> false)))
        .isZero();
    verifyStore();

    int removedCount =
        runs.stream()
            .mapToInt(
                run ->
                    fixture.loop.call(
                        () -> fixture.store.getRuns().removeRun(0, run.id(), () -> true)))
            .sum();

    assertThat(removedCount).isEqualTo(expected.size() - 1);
    expected.keySet().retainAll(Set.of(REPORT_KEY));
    applyDeltas(Map.of(getReportKey(3, 0), createReport(3, 0)));
    verifyStore();
    fixture.writeCheckpoint();
    verifyAcrossPowerLoss();
  }

  @Test
  void forgetsTheCachedStatesOfARemovedRun() {
    RunSummary run = listSourceRuns().get(0);
    source.loop.call(() -> source.store.getRuns().removeRun(0, run.id(), () -> true));

    assertThat(source.loop.call(() -> source.store.readMetadata(0, List.of(REPORT_KEY))))
        .containsExactly(KeyState.EMPTY);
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
                .flatMap(page -> listEntries(page).stream())
                .map(KeyEntry::key)
                .sorted()
                .toList())
        .isEqualTo(List.copyOf(expected.keySet()));
    assertThat(pages.stream().mapToLong(RunPage::valueBytes).sum())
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
    List<Key> keys = listKeys(listEntries(page));
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.importThread, 1);
    var imports = List.of(startImport(page), startImport(page));
    fixture.writeCheckpoint(); // Both imports have found the keys absent by then.
    applyDeltas(Map.of(keys.get(0), Writes.createPut("sibling", 1)));
    fixture.writeCheckpoint();
    applyDeltas(Map.of(keys.get(1), Writes.createPut("sibling", 1)));

    release.complete(null);

    List<RunStore.ImportResult> results = imports.stream().map(fixture.loop::await).toList();
    assertThat(results)
        .map(RunStore.ImportResult::importedCount)
        .containsExactlyInAnyOrder(keys.size() - 2, 0);
    assertThat(results)
        .allMatch(result -> listKeys(result.remaining()).containsAll(keys.subList(0, 2)));
    shipRuns();
    verifyAcrossPowerLoss();
  }

  @Test
  void repeatsALookupThatAnImportOvertakes() throws IOException {
    applyDeltas(Map.of(KEY, createFirstPut(0)));
    emptyCaches();
    fixture.countFilterMatches(0, 1);
    RunPage page = readPages().get(0);
    KeyEntry entry = listEntries(page).get(0);
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.backgroundReaders);
    CompletableFuture<List<KeyState>> lookup =
        fixture.loop.start(
            () ->
                fixture.store.index.loadStates(
                    KeyIndex.toPartitionKeys(0, List.of(KEY, entry.key())),
                    fixture.store.resources.backgroundReaders));

    assertThat(importPage(page).remaining()).doesNotContain(entry);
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
        CompletableFuture<RunStore.ImportResult> result = startImport(page);
        fixture.awaitAllOrPowerLoss(List.of(result.exceptionally(failure -> null)));
        isImported =
            result.isDone()
                && !result.isCompletedExceptionally()
                && !fixture.disk.powerLoss.isDone();
        if (isImported) {
          listEntries(page).stream()
              .filter(Predicate.not(Set.copyOf(result.join().remaining())::contains))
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
    pages.get(0).content()[100] ^= 1;
    assertThatThrownBy(() -> importPage(pages.get(0))).hasMessageContaining("checksum");
    fixture.disk.isFull = true;
    assertThat(importPage(pages.get(2)).importedCount()).isZero();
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

    List<KeyEntry> remaining = importPage(page).remaining();

    assertThat(remaining)
        .contains(listEntries(page).get(0))
        .noneMatch(entry -> entry.state().isLoaded())
        .hasSizeLessThan(page.entryCount());
    listEntries(page).stream()
        .filter(entry -> !remaining.contains(entry))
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
          pages.stream().map(page -> importPage(page).importedCount()).toList();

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
    for (int i = 0; i < 300; i++) {
      int reportIndex = 1_000 + i;
      List<KeyEntry> entries =
          IntStream.range(0, VEHICLE_COUNT)
              .mapToObj(id -> new KeyEntry(getReportKey(id, reportIndex), createReport(id, 0)))
              .toList();
      importPage(PageWriter.packEntries(entries));
    }

    assertThat(listRuns()).hasSizeBetween(128, 255);

    flushReports(1, 1);

    assertThat(countRows()).isZero();
  }
}
