package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * History that expires as it is written, with overwrites, collection and power losses. Bursts
 * alternate between small and large commits, so values are both staged and kept in the log.
 */
class ExpiryModelTest {
  /** In the past, because a start accepts a missing segment only if it has really expired. */
  private static final long START_MS = 1_600_000_000_000L;

  private static final long ROUND_MS = 20_000;
  private static final long TTL_MS = 3 * ROUND_MS;
  private static final int ROUND_COUNT = 12;

  private final Map<Key, Version> acknowledged = new ConcurrentHashMap<>();
  private StoreFixture fixture;
  private Random random;
  private long nowMs = START_MS;
  private int keyCount;
  private long sequence;

  @ParameterizedTest
  @MethodSource("dev.weir.storage.StoreModelTest#listSeeds")
  void keepsLiveValuesAndCollectsTheRestAcrossPowerLosses(long seed, @TempDir Path directory)
      throws IOException {
    random = new Random(seed);
    try (var opened = new StoreFixture(directory, seed)) {
      fixture = opened;
      fixture.settings.put("storage.checkpoint_kib", seed % 2 == 0 ? "128" : "1024");
      fixture.settings.put("storage.checkpoint_interval_ms", seed % 3 == 0 ? "10" : "3600000");
      fixture.restart();

      for (int round = 0; round < ROUND_COUNT; round++) {
        boolean hasPowerLoss = random.nextBoolean();
        if (hasPowerLoss) {
          fixture.disk.schedulePowerLoss(1 + random.nextInt(40));
        }
        runRound();
        if (hasPowerLoss) {
          fixture.restartAfterPowerLoss();
          verifyAcknowledgedWrites();
        }
      }

      nowMs += 10 * TTL_MS + Bounds.DEFAULT_GRACE_MS;
      fixture.advanceExpiryTime(nowMs);
      fixture.setWatermarkMs(nowMs);
      fixture.runMaintenance();
      fixture.writeCheckpoint();
      fixture.restartAfterPowerLoss();
      verifyAcknowledgedWrites();
      assertThat(fixture.scanPartition(0).values())
          .allMatch(state -> state.versions().get(0).expiresAtMs() == Version.NEVER_EXPIRES);
    }
  }

  private void runRound() {
    nowMs += ROUND_MS;
    long watermarkMs = nowMs - ROUND_MS;
    LogStore store = fixture.store;
    fixture.advanceExpiryTime(nowMs);
    fixture.loop.start(() -> store.setWatermarkMs(0, watermarkMs));
    int burstSize = random.nextBoolean() ? 30 : 300;

    for (int burst = 0; burst < 4 && !fixture.disk.powerLoss.isDone(); burst++) {
      var deltas = new HashMap<Key, KeyState>();
      for (int i = 0; i < burstSize; i++) {
        int number = random.nextInt(10) == 0 ? random.nextInt(keyCount + 1) : keyCount++;
        long expiresAtMs = number % 20 == 0 ? Version.NEVER_EXPIRES : nowMs + TTL_MS;
        deltas.put(
            getKey(number),
            Writes.createPut(Writes.createDot("writer", ++sequence), nowMs, expiresAtMs, 1000));
      }
      var operations = new ArrayList<CompletableFuture<?>>();
      operations.add(fixture.loop.start(() -> store.runMaintenance(32 << 10)));
      fixture
          .startApplyAtOnce(deltas)
          .forEach(
              (key, result) ->
                  operations.add(result.thenAccept(each -> recordResult(key, deltas, each))));
      fixture.awaitAllOrPowerLoss(operations);
    }
  }

  private void recordResult(Key key, Map<Key, KeyState> deltas, ApplyResult result) {
    if (result.equals(ApplyResult.DURABLE)) {
      acknowledged.put(key, deltas.get(key).versions().get(0));
    }
  }

  private void verifyAcknowledgedWrites() {
    acknowledged.values().removeIf(version -> version.expiresAtMs() < nowMs - ROUND_MS);
    List<Key> keys = List.copyOf(acknowledged.keySet());
    List<KeyState> states = fixture.loop.call(() -> fixture.store.readStates(0, keys, all -> all));

    for (int i = 0; i < keys.size(); i++) {
      Version expected = acknowledged.get(keys.get(i));
      assertThat(states.get(i).versions()).as("%s", keys.get(i)).hasSize(1);
      Version stored = states.get(i).versions().get(0);
      assertThat(stored.dot().sequence()).isGreaterThanOrEqualTo(expected.dot().sequence());
      assertThat(stored.isLive(nowMs)).isEqualTo(stored.expiresAtMs() > nowMs);
      StoreFixture.verifyValues(states.get(i));
    }
    fixture.verifySummary(0);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }
}
