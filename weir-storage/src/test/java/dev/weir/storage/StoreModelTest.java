package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.storage.index.PartitionKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random writes, removals, maintenance and power losses against a map. Segments and caches are
 * tiny, so checkpoints, eviction, garbage collection and recycling run throughout. {@code
 * -Dweir.seedCount=N} runs more seeds.
 */
class StoreModelTest {
  /** The values of the last one are compressed. */
  private static final List<String> WRITERS =
      List.of("writer-0", "writer-1", Writes.VEHICLE_PREFIX);

  private static final int PARTITION_COUNT = 3;
  private static final int ROUND_COUNT = 14;

  /** The join of the acknowledged deltas, which is the exact state between crashes. */
  private final Map<PartitionKey, KeyState> acknowledged = new ConcurrentHashMap<>();

  /** The join of everything that the disk may hold. */
  private final Map<PartitionKey, KeyState> attempted = new HashMap<>();

  /** The tombstone that the store derives from a write if it keeps only the write's marker. */
  private final Map<PartitionKey, Map<Dot, KeyState>> derivableTombstones = new HashMap<>();

  private StoreFixture fixture;
  private Random random;
  private long nowMs = Writes.START_MS;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesMapModelAcrossPowerLosses(long seed, @TempDir Path directory) throws IOException {
    random = new Random(seed);
    try (var opened = new StoreFixture(directory, seed)) {
      fixture = opened;
      fixture.settings.put("storage.checkpoint_kib", seed % 2 == 0 ? "128" : "1024");
      fixture.settings.put("storage.value_cache_mib", Long.toString(seed / 2 % 2));
      fixture.settings.put("storage.state_cache_mib", "3");
      fixture.restart();
      for (int round = 0; round < ROUND_COUNT; round++) {
        boolean hasPowerLoss = random.nextInt(3) == 0;
        if (hasPowerLoss) {
          fixture.disk.schedulePowerLoss(1 + random.nextInt(60));
        }
        runWrites();
        if (hasPowerLoss) {
          restartAndCheckBounds();
        } else {
          removeSomeKeys();
        }
        verifyPartition(random.nextInt(PARTITION_COUNT));
      }
      restartAndCheckBounds();
      for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
        verifyPartition(partitionIndex);
      }
      assertThat(fixture.getStatus().corruptionCount()).isZero();
    }
  }

  private void runWrites() {
    for (int burst = 0; burst < 6 && !fixture.disk.powerLoss.isDone(); burst++) {
      var operations = new ArrayList<CompletableFuture<?>>();
      for (int i = random.nextInt(300); i >= 0; i--) {
        operations.add(startRandomWrite());
        if (random.nextInt(30) == 0) {
          operations.add(startBackgroundStep());
        }
      }
      fixture.awaitAllOrPowerLoss(operations);
    }
  }

  private CompletableFuture<?> startBackgroundStep() {
    LogStore store = fixture.store;
    int partitionIndex = random.nextInt(PARTITION_COUNT);
    return random.nextBoolean()
        ? fixture.loop.start(() -> store.runMaintenance(64 << 10))
        : fixture.loop.start(() -> store.rebuildTreeStep(partitionIndex, 200));
  }

  private CompletableFuture<?> startRandomWrite() {
    nowMs += random.nextInt(40);
    int number = random.nextInt(random.nextBoolean() ? 30 : 6000);
    // Long keys fill the state cache quickly. Two keys in five share a hash tag.
    String tag = number % 5 < 2 ? "{tag}" : "";
    var key =
        new PartitionKey(number % PARTITION_COUNT, Key.of(tag + number + "-".repeat(number % 900)));
    String writer = WRITERS.get(random.nextInt(WRITERS.size()));
    Dot dot = Writes.createDot(writer, (nowMs - Writes.START_MS) / 500 + random.nextInt(3));
    KeyState known = attempted.getOrDefault(key, KeyState.EMPTY);
    // Equal dots get equal lengths, so that every copy of a write has the same bytes.
    int valueLength =
        dot.digest() % 499 == 0 ? 150_000 : (int) Math.floorMod(dot.digest() * 977, 1500L);
    long timestampMs = nowMs - random.nextInt(20_000);
    KeyState delta =
        random.nextInt(10) == 0
            ? Writes.createDelete(Writes.createDot("deleter", nowMs), timestampMs, known.vector())
            : Writes.createPut(
                dot,
                timestampMs,
                number % 2 == 0 ? Version.NEVER_EXPIRES : nowMs + 3_600_000,
                valueLength);
    attempted.put(key, known.merge(delta));
    delta.versions().forEach(write -> recordDerivableTombstone(key, write));
    Origin origin = Origin.values()[random.nextInt(Origin.values().length)];
    return fixture
        .startApply(key.partitionIndex(), key.key(), delta, origin)
        .thenAccept(
            result -> {
              if (result.equals(ApplyResult.DURABLE)) {
                acknowledged.merge(key, delta, KeyState::merge);
              }
            });
  }

  private void recordDerivableTombstone(PartitionKey key, Version write) {
    Version tombstone =
        Version.ofTombstone(DotGenerator.deriveAbsorbedWriteDot(write), write.writtenAtMs())
            .withStamp(write.timestampMs(), write.horizonMs());
    derivableTombstones
        .computeIfAbsent(key, unused -> new HashMap<>())
        .put(
            tombstone.dot(), KeyState.ofWrite(tombstone, write.timestampMs(), VersionVector.EMPTY));
  }

  /** Which tombstones are derived depends on the order of the merges, so {@code stored} selects. */
  private KeyState addDerivedTombstones(PartitionKey key, KeyState model, KeyState stored) {
    return stored.versions().stream()
        .map(version -> derivableTombstones.get(key).getOrDefault(version.dot(), KeyState.EMPTY))
        .reduce(model, KeyState::merge);
  }

  private void removeSomeKeys() {
    int partitionIndex = random.nextInt(PARTITION_COUNT);
    var entries = new ArrayList<KeyEntry>();
    getExpectedStates(partitionIndex)
        .forEach(
            (key, state) -> {
              if (random.nextInt(20) == 0) {
                entries.add(new KeyEntry(key, state));
                acknowledged.remove(new PartitionKey(partitionIndex, key));
              }
            });
    StoreFixture.waitUntil(() -> fixture.getStatus().error() == null);
    assertThat(fixture.loop.call(() -> fixture.store.removeIfUnchanged(partitionIndex, entries)))
        .isEqualTo(entries.size());
  }

  private void restartAndCheckBounds() throws IOException {
    LogPosition durablePosition = fixture.loop.get(fixture.store::getDurablePosition);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.getRecoveredPosition()).isGreaterThanOrEqualTo(durablePosition);
    var recovered = new HashMap<PartitionKey, KeyState>();
    for (int i = 0; i < PARTITION_COUNT; i++) {
      int partitionIndex = i;
      fixture
          .scanPartition(partitionIndex)
          .forEach((key, state) -> recovered.put(new PartitionKey(partitionIndex, key), state));
    }
    acknowledged.forEach(
        (key, state) -> {
          KeyState stored = recovered.getOrDefault(key, KeyState.EMPTY);
          assertThat(stored.merge(state)).as("acknowledged writes survive").isEqualTo(stored);
        });
    recovered.forEach(
        (key, state) -> {
          KeyState possible = addDerivedTombstones(key, attempted.get(key), state);
          assertThat(possible.merge(state)).as("nothing is invented").isEqualTo(possible);
        });
    acknowledged.clear();
    acknowledged.putAll(recovered);
  }

  private Map<Key, KeyState> getExpectedStates(int partitionIndex) {
    Map<Key, KeyState> stored = fixture.scanPartition(partitionIndex);
    var states = new TreeMap<Key, KeyState>();
    acknowledged.forEach(
        (key, state) -> {
          if (key.partitionIndex() == partitionIndex) {
            states.put(
                key.key(),
                addDerivedTombstones(key, state, stored.getOrDefault(key.key(), KeyState.EMPTY)));
          }
        });
    return states;
  }

  private void verifyPartition(int partitionIndex) {
    Map<Key, KeyState> expected = getExpectedStates(partitionIndex);
    assertThat(fixture.scanPartition(partitionIndex)).isEqualTo(expected);
    fixture.verifySummary(partitionIndex);

    List<Key> keys = List.copyOf(expected.keySet());
    List<KeyState> states =
        fixture.loop.call(() -> fixture.store.readStates(partitionIndex, keys, all -> all));
    assertThat(states).isEqualTo(List.copyOf(expected.values()));
    states.forEach(StoreFixture::verifyValues);
    for (int i = 0; i < keys.size(); i += 50) {
      assertThat(fixture.read(partitionIndex, keys.get(i))).isEqualTo(states.get(i));
    }

    long firstHash = random.nextLong() >>> 1;
    long lastHash = firstHash + (random.nextLong() >>> 1);
    var inRange = new TreeMap<>(expected);
    inRange
        .keySet()
        .removeIf(
            key -> Long.compareUnsigned(key.getOrderHash() - firstHash, lastHash - firstHash) > 0);
    assertThat(
            fixture.collectPages(
                cursor -> fixture.store.scanByHash(partitionIndex, firstHash, lastHash, cursor, 7)))
        .isEqualTo(inRange);

    long fromMs = random.nextLong(Writes.START_MS - 30_000, nowMs);
    long toMs = fromMs + random.nextInt(200_000);
    expected
        .values()
        .removeIf(
            state ->
                state.versions().stream()
                    .noneMatch(each -> each.timestampMs() >= fromMs && each.timestampMs() < toMs));
    assertThat(fixture.scanByTime(partitionIndex, fromMs, toMs)).isEqualTo(expected);
  }
}
