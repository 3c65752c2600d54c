package dev.weir.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Key;
import dev.weir.storage.RunTestBase;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilterZonesTest extends RunTestBase {
  private long countMatches(List<Key> keys) {
    fixture.loop.call(() -> fixture.store.resources.checkpointThread.run(() -> {}));
    return fixture.loop.get(
        () ->
            keys.stream()
                .filter(key -> fixture.store.resources.filters.mayContain(new PartitionKey(0, key)))
                .count());
  }

  private List<Key> listKeys(int reportIndex) {
    return IntStream.range(VEHICLE_COUNT, 20_000)
        .mapToObj(vehicleId -> getReportKey(vehicleId, reportIndex))
        .toList();
  }

  private void verifyFilter() {
    assertThat(countMatches(List.copyOf(expected.keySet()))).isEqualTo(expected.size());
    assertThat(countMatches(listKeys(reportCount))).isZero();
    // Only the Bloom filter excludes absent keys inside a zone.
    assertThat(countMatches(listKeys(reportCount - 1))).isPositive();
  }

  @Test
  void laterReportNeedsNoLookupAfterGrowthRestartAndRebuild() throws IOException {
    applyDeltas(Map.of(Key.of("vehicle:{1}:status"), createFirstPut(1), KEY, createFirstPut(2)));
    flushReports(3, 10);
    assertThat(listRuns()).isNotEmpty();
    verifyFilter();

    fixture.restartAfterPowerLoss();
    verifyFilter();

    flushReports(2, 40);
    fixture.rebuildFilters();
    verifyFilter();
    emptyCaches();
    verifyFilter();
  }

  @Test
  void storesZoneOfKeyThatSetsNoBit() throws IOException {
    flushReports(1, 1);
    Key collidingKey = findCollidingKey();
    applyDeltas(Map.of(collidingKey, createFirstPut(1)));

    emptyCaches();

    assertThat(fixture.read(0, collidingKey)).isEqualTo(createFirstPut(1));
  }

  /** Returns a key beyond all zones whose bits are set in a filter of the least size. */
  private Key findCollidingKey() {
    var filter = new KeyFilter(/* wordCount= */ 128);
    filter.zones = null;
    expected.keySet().forEach(key -> filter.addHash(key.getHash()));
    return IntStream.range(0, 1_000_000)
        .mapToObj(vehicleId -> getReportKey(vehicleId, reportCount))
        .filter(filter::mayContain)
        .findFirst()
        .orElseThrow();
  }
}
