package dev.weir.storage;

import static dev.weir.storage.Writes.createDot;
import static dev.weir.storage.Writes.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store keeps what the join decides about the attempts of one write. */
class RetryStorageTest extends RunTestBase {
  private static final long DAY_MS = 86_400_000;

  /** Without the key in the cache, a client write is logged before it is decided. */
  @ParameterizedTest
  @CsvSource({"CLIENT, false", "CLIENT, true", "REPAIR, false", "REPAIR, true"})
  void replayAddsObservedRemovalsOnlyToClientWrites(Origin origin, boolean isUncached)
      throws IOException {
    KeyState lower = createPut(createDot("writer", 4), FIRST_MS, Version.NEVER_EXPIRES, 100);
    KeyState higher = createPut(createDot("writer", 5), FIRST_MS + 1, FIRST_MS + 1_000, 100);
    fixture.apply(KEY, lower);
    if (isUncached) {
      emptyCaches();
    }
    applyDelta(KEY, higher, origin);
    KeyState expectedState = fixture.read(0, KEY);

    fixture.restartAfterPowerLoss();

    assertThat(fixture.read(0, KEY)).isEqualTo(expectedState);
    KeyState retry = lower.mapVersions(it -> it.withStamp(FIRST_MS + DAY_MS, FIRST_MS + DAY_MS));
    assertThat(fixture.apply(KEY, retry).status())
        .isEqualTo(
            origin == Origin.CLIENT ? ApplyResult.Status.SUPERSEDED : ApplyResult.Status.DURABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void valueThatInheritsALifetimeOutlastsTheOtherValuesOfItsSegment(boolean isInRun)
      throws IOException {
    flushReports(/* flushCount= */ 1, /* reportsPerFlush= */ 10);
    Key key = isInRun ? getReportKey(0, 0) : KEY;
    if (!isInRun) {
      fixture.writeKeys(0, 5_000, unused -> createReport(0, 0));
    }
    assertThat(listRuns()).isNotEmpty();
    Dot dot = fixture.read(0, key).versions().get(0).dot();
    long earlierMs = FIRST_MS - DAY_MS;
    long expiresAtMs = FIRST_MS + 10 * DAY_MS;
    KeyState higher =
        createPut(new Dot(dot.actor(), dot.sequence() + 1, 0), earlierMs, earlierMs + 1_000, 10);
    applyDelta(key, createPut(dot, earlierMs, expiresAtMs, 500).merge(higher), Origin.REPAIR);
    int fileCount = countSegmentFiles();

    fixture.advanceExpiryTime(FIRST_MS + DAY_MS);
    fixture.writeCheckpoint();
    mergeAndFreeRuns();
    fixture.restartAndCollect();

    Version version = fixture.read(0, key).findVersion(dot);
    assertThat(version.expiresAtMs()).isEqualTo(expiresAtMs);
    assertThat(version.value()).isEqualTo(Writes.createValue(dot, 500));
    if (!isInRun) {
      assertThat(countSegmentFiles()).as("other segments have expired").isLessThan(fileCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryMovesAReportOutOfItsRunOnlyAfterTheFlush(boolean isFlushed) throws IOException {
    for (int i = 0; i < 10; i++) {
      applyDeltas(createReports());
    }
    if (isFlushed) {
      fixture.writeCheckpoint();
    }
    Map<Key, KeyState> retries = new HashMap<>();
    for (int vehicleId = 0; vehicleId < VEHICLE_COUNT; vehicleId++) {
      Version first = createReport(vehicleId, 0).versions().get(0);
      long timeMs = first.timestampMs() + 1_000;
      retries.put(getReportKey(vehicleId, 0), createPut(first.dot(), timeMs, timeMs + TTL_MS, 500));
    }

    applyDeltas(retries);
    fixture.writeCheckpoint();

    assertThat(countRows()).isEqualTo(isFlushed ? VEHICLE_COUNT : 0);
    assertThat(fixture.read(0, getReportKey(0, 0)).versions())
        .isEqualTo(retries.get(getReportKey(0, 0)).versions());
    verifyAcrossPowerLoss();
  }

  private int countSegmentFiles() throws IOException {
    return fixture.listSegments(".log").size()
        + fixture.listSegments(".values").size()
        + fixture.listSegments(".runs").size();
  }

  private void applyDelta(Key key, KeyState delta, Origin origin) {
    assertThat(fixture.loop.await(fixture.startApply(0, key, delta, origin)))
        .isEqualTo(ApplyResult.DURABLE);
  }
}
