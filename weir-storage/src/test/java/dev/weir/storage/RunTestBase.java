package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.run.StoredRun;
import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;

/** Writes tagged history to partition 0, and checks the store against a map. */
public abstract class RunTestBase extends StoreTestBase {
  public static final int VEHICLE_COUNT = 100;
  public static final long TTL_MS = 3_600_000;

  /** Reports of the next 8 minutes expire in one window. */
  public static final long FIRST_MS = (Writes.START_MS & -(1 << 19)) - TTL_MS;

  public final NavigableMap<Key, KeyState> expected = new TreeMap<>();
  public int reportCount;

  @BeforeEach
  void enlargeSegments() throws IOException {
    fixture.settings.put("storage.segment_kib", "2048");
    fixture.restart();
  }

  public static Key getReportKey(int vehicleId, int reportIndex) {
    return Key.of("vehicle:{%d}:report:%05d".formatted(vehicleId, reportIndex));
  }

  public static KeyState createReport(int vehicleId, int reportIndex) {
    long timeMs = FIRST_MS + 1000L * reportIndex + vehicleId;
    return Writes.createPut(
        Writes.createDot(Writes.VEHICLE_PREFIX + vehicleId, reportIndex + 1),
        timeMs,
        timeMs + TTL_MS,
        500);
  }

  /** Returns the next report of each vehicle. */
  Map<Key, KeyState> createReports() {
    var reports = new HashMap<Key, KeyState>();
    for (int vehicleId = 0; vehicleId < VEHICLE_COUNT; vehicleId++) {
      reports.put(getReportKey(vehicleId, reportCount), createReport(vehicleId, reportCount));
    }
    reportCount++;
    return reports;
  }

  public void applyDeltas(Map<Key, KeyState> deltas) {
    fixture
        .startApplyAtOnce(deltas)
        .values()
        .forEach(result -> assertThat(fixture.loop.await(result)).isEqualTo(ApplyResult.DURABLE));
    deltas.forEach((key, delta) -> expected.merge(key, delta, KeyState::merge));
  }

  public void flushReports(int flushCount, int reportsPerFlush) {
    for (int i = 0; i < flushCount; i++) {
      for (int j = 0; j < reportsPerFlush; j++) {
        applyDeltas(createReports());
      }
      fixture.writeCheckpoint();
    }
  }

  public void mergeAndFreeRuns() {
    fixture.runMaintenance();
    fixture.writeCheckpoint();
  }

  public List<StoredRun> listRuns() {
    return fixture.loop.get(() -> List.copyOf(fixture.store.resources.runs.listRuns()));
  }

  public long countRows() {
    return fixture.loop.get(fixture.store.index::getRowCount);
  }

  public long sumRunFileBytes() {
    File[] files =
        fixture
            .directory
            .resolve("segments")
            .toFile()
            .listFiles((parent, name) -> name.endsWith(".runs"));
    return Arrays.stream(files).mapToLong(File::length).sum();
  }

  public void verifyStore() {
    assertThat(fixture.scanPartition(0)).isEqualTo(expected);
    fixture.verifySummary(0);
    List<Key> keys = List.copyOf(expected.keySet());
    List<KeyState> states = fixture.loop.call(() -> fixture.store.readStates(0, keys, all -> all));
    assertThat(states).isEqualTo(List.copyOf(expected.values()));
    states.forEach(StoreFixture::verifyValues);
    assertThat(states.stream().mapToLong(KeyState::getValueBytes).sum())
        .isEqualTo(expected.values().stream().mapToLong(KeyState::getValueBytes).sum());
  }

  public void verifyAcrossPowerLoss() throws IOException {
    verifyStore();
    fixture.restartAfterPowerLoss();
    verifyStore();
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }
}
