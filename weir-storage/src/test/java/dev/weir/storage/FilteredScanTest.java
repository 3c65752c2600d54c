package dev.weir.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.Glob;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.core.version.ReadTime;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FilteredScanTest extends RunTestBase {
  private KeyPage readPage(String pattern, boolean isPersistentOnly, int keyCount) {
    var filter = new ScanFilter(0, 16_383, new Glob(pattern.getBytes(UTF_8)), isPersistentOnly);
    var limit = new PageLimit(keyCount, keyCount, 1 << 20, ReadTime.ofWallTime(FIRST_MS));
    return fixture.loop.call(
        () -> fixture.store.readRange(0, KeyRange.ALL.withFilter(filter), limit));
  }

  @Test
  void persistentScanExaminesNoKeyOfARun() {
    applyDeltas(Map.of(Key.of("{1}:status"), Writes.createPut("writer", 1)));
    flushReports(1, 5);

    KeyPage page = readPage("*", true, 2);

    assertThat(page.entries()).map(KeyEntry::key).containsExactly(Key.of("{1}:status"));
    assertThat(page.lastKey()).isNull();
  }

  @Test
  void globSelectsKeysFromRunsAndMemory() {
    flushReports(1, 1);
    applyDeltas(createReports());

    KeyPage page = readPage("*{7}*", false, 999);

    assertThat(page.entries())
        .map(KeyEntry::key)
        .containsExactly(getReportKey(7, 0), getReportKey(7, 1));
    page.entries().forEach(entry -> StoreFixture.verifyValues(entry.state()));
  }
}
