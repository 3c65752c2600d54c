package dev.weir.storage;

import static dev.weir.storage.StoreFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Version;
import dev.weir.storage.index.Rows;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFiltersTest extends StoreTestBase {
  private static final int ABSENT_KEY_COUNT = 10_000;

  private void writeKeys(int first, int end) {
    fixture.writeKeys(
        first,
        end,
        number ->
            Writes.createPut(
                Writes.createDot("writer", 2), Writes.START_MS, Version.NEVER_EXPIRES, 0));
  }

  private void verifyFilter(int keyCount) {
    assertThat(fixture.countFilterMatches(0, keyCount)).isEqualTo(keyCount);
    assertThat(fixture.countFilterMatches(keyCount, keyCount + ABSENT_KEY_COUNT))
        .isLessThan(ABSENT_KEY_COUNT / 10);
  }

  @Test
  void loadsFilterWithoutScanAfterEachStepOfGrowth() throws IOException {
    int keyCount = 0;
    for (int newKeyCount : new int[] {100, 100, 3000, 100, 2000, 100, 40_000, 100}) {
      writeKeys(keyCount, keyCount + newKeyCount);
      keyCount += newKeyCount;
      fixture.writeCheckpoint();
      fixture.rebuildFilters();
      fixture.writeCheckpoint();
      fixture.restartAfterPowerLoss();

      verifyFilter(keyCount);
      assertThat(fixture.store.resources.filters.needsRebuild()).isFalse();
    }
  }

  @Test
  void storesHashesOfCheckpointThatWasRetried() throws IOException {
    writeKeys(0, 1000);
    fixture.writeCheckpoint();
    writeKeys(1000, 1200);
    // The checkpoint fails after it has filled its file.
    Path indexDirectory = fixture.directory.resolve("index");
    Path movedDirectory = Files.move(indexDirectory, fixture.directory.resolve("moved"));
    var checkpoint = fixture.loop.start(fixture.store::writeCheckpoint);
    waitUntil(() -> fixture.loop.get(fixture.store.checkpointer::getError) != null);
    Files.move(movedDirectory, indexDirectory);
    fixture.loop.await(checkpoint);

    fixture.restartAfterPowerLoss();

    verifyFilter(1200);
  }

  @Test
  void rebuildIncludesKeysWrittenBehindItsCursor() throws IOException {
    // 1.2 MB of filter is more than the next start allows, so that start has to scan.
    int keyCount = 300_000;
    fixture.settings.put("storage.state_cache_mib", "128");
    fixture.settings.put("storage.segment_kib", "16384");
    fixture.restart();
    for (int first = 0; first < keyCount; first += 50_000) {
      writeKeys(first, first + 50_000);
    }
    fixture.settings.put("storage.key_filter_mib", "1");
    emptyCaches();
    assertThat(fixture.countFilterMatches(keyCount, keyCount + 100)).isEqualTo(100);
    StoreResources resources = fixture.store.resources;
    fixture.loop.call(
        () ->
            resources.checkpointThread.call(
                () -> resources.filters.runRebuildStep(keyCount / 2, () -> {})));

    writeKeys(keyCount, keyCount + 500);
    fixture.writeCheckpoint();
    fixture.rebuildFilters();

    verifyFilter(keyCount + 500);
    emptyCaches();
    verifyFilter(keyCount + 500);
  }

  @Test
  void oversizedCheckpointAdvancesRebuildByLimitedStep() throws IOException {
    // At a checkpoint threshold of 1 MiB of states, a step is about 65,000 keys.
    int keyCount = 100_000;
    fixture.settings.put("storage.state_cache_mib", "128");
    fixture.settings.put("storage.segment_kib", "16384");
    fixture.restart();
    writeKeys(0, 100);
    fixture.writeCheckpoint();
    writeKeys(100, keyCount / 2);
    writeKeys(keyCount / 2, keyCount);
    // The replay leaves several times that threshold to one checkpoint, which fills the filter.
    fixture.settings.put("storage.checkpoint_kib", "1024");
    fixture.restart();

    fixture.writeCheckpoint();

    StoreResources resources = fixture.store.resources;
    long remainingKeyCount =
        fixture.loop.call(
            () ->
                resources.checkpointThread.call(
                    () -> resources.filters.runRebuildStep(Long.MAX_VALUE, () -> {})));
    assertThat(remainingKeyCount).isBetween(keyCount / 4L, keyCount / 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void filterOfAnnouncedFillNeedsNoRebuild(int storedKeyCount) throws IOException {
    writeKeys(0, storedKeyCount);
    fixture.writeCheckpoint();
    LogStore store = fixture.store;
    fixture.loop.execute(() -> store.prepareFill(0, 20_000, 0));

    int first = storedKeyCount;
    for (int end : new int[] {200, 3000, 20_000}) {
      writeKeys(first, end);
      first = end;
      fixture.writeCheckpoint();
      assertThat(fixture.loop.get(store.resources.filters::needsRebuild)).isFalse();
    }

    fixture.restartAfterPowerLoss();
    assertThat(fixture.countFilterMatches(0, 20_000)).isEqualTo(20_000);
    assertThat(fixture.countFilterMatches(20_000, 20_000 + ABSENT_KEY_COUNT))
        .isLessThan(ABSENT_KEY_COUNT / 200);
  }

  @Test
  void deletesStoredFilterOfEmptiedPartition() throws IOException {
    writeKeys(0, 1000);
    emptyCaches();
    fixture.removeAllKeys();
    fixture.writeCheckpoint();

    var rows = new ArrayList<Rows.Row>();
    fixture.store.resources.database.scanRows(
        Rows.encodePrefix(Rows.FILTER, 0), Rows.encodePrefix(Rows.FILTER, 1), rows::add);
    assertThat(rows).isEmpty();
    writeKeys(0, 10);
    emptyCaches();
    verifyFilter(10);
  }
}
