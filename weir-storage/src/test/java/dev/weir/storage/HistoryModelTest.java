package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.Origin;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.Store;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.sim.disk.MemoryStore;
import dev.weir.sim.disk.SimulatedDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives the store and the simulator's {@link MemoryStore} one seeded history: reports with two
 * TTLs, retries, siblings, overwrites, deletes, backfill, untagged keys, removals and expiry.
 * Flushes, merges, rebuilds and reads run beside the writes, and the power fails at random syncs.
 */
class HistoryModelTest {
  private static final int PARTITION_COUNT = 2;
  private static final int VEHICLE_COUNT = 60;
  private static final int ROUND_COUNT = 24;
  private static final long ROUND_MS = 25_000;
  private static final long GRACE_MS = 30_000;

  private record Write(int partitionIndex, Key key, KeyState delta) {}

  private final List<Write> writes = new ArrayList<>();
  private StoreFixture fixture;
  private ThreadLoop modelLoop;
  private MemoryStore model;
  private Random random;
  private long nowMs = Writes.START_MS;
  private long watermarkMs;
  private long sequence;
  private long maxRunEntryCount;

  @ParameterizedTest
  @MethodSource("dev.weir.storage.StoreModelTest#listSeeds")
  void matchesMemoryStore(long seed, @TempDir Path directory) throws IOException {
    random = new Random(seed);
    try (var opened = new StoreFixture(directory, seed);
        var loop = new ThreadLoop()) {
      fixture = opened;
      modelLoop = loop;
      model = new MemoryStore(loop, new SimulatedDisk(new SplittableRandom(seed)));
      fixture.settings.put("storage.checkpoint_kib", seed % 2 == 0 ? "64" : "256");
      fixture.settings.put("storage.value_cache_mib", Long.toString(seed / 2 % 2));
      fixture.settings.put("storage.state_cache_mib", "2");
      fixture.restart();
      for (int round = 0; round < ROUND_COUNT; round++) {
        advanceTime(ROUND_MS);
        runWrites();
        int partitionIndex = random.nextInt(PARTITION_COUNT);
        removeSomeKeys(partitionIndex);
        verifyPartition(partitionIndex);
        maxRunEntryCount =
            Math.max(
                maxRunEntryCount, fixture.loop.get(fixture.store.resources.runs::getLiveCount));
        assertThat(fixture.getStatus().corruptionCount()).isZero();
      }
      assertThat(maxRunEntryCount).isGreaterThan(1000);
      StoreFixture.waitUntil(() -> fixture.loop.call(() -> fixture.store.rebuildTreeStep(0, 2000)));
      advanceTime(3_600_000);
      StoreFixture.waitUntil(this::reclaimSpace);
      for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
        verifyPartition(partitionIndex);
      }
      assertThat(fixture.listSegments(".runs")).isEmpty();
    }
  }

  /** Returns whether no run is left. */
  private boolean reclaimSpace() {
    fixture.runMaintenance();
    fixture.writeCheckpoint();
    return fixture.loop.get(() -> fixture.store.resources.runs.listRuns().isEmpty());
  }

  private void advanceTime(long stepMs) {
    nowMs += stepMs;
    watermarkMs = nowMs - ROUND_MS;
    publishTime(fixture.loop, fixture.store);
    publishTime(modelLoop, model);
  }

  private void publishTime(ThreadLoop loop, Store store) {
    ExpiryTime time = StoreFixture.createExpiryTime(nowMs, nowMs);
    loop.execute(() -> store.setExpiryTime(time));
    IntStream.range(0, PARTITION_COUNT)
        .forEach(index -> loop.call(() -> store.setWatermarkMs(index, watermarkMs)));
  }

  private KeyState createPut(String writer, long stampMs, long ttlMs) {
    Dot dot = Writes.createDot(writer, ++sequence);
    Version version =
        Writes.compressValue(
            Version.ofValue(
                dot, stampMs, stampMs + ttlMs, Writes.createValue(dot, random.nextInt(500))));
    return KeyState.ofWrite(
        version, Bounds.computeBoundMs(version, stampMs, GRACE_MS), VersionVector.EMPTY);
  }

  private Write createWrite() {
    long stampMs = nowMs + random.nextLong(ROUND_MS);
    long ttlMs = random.nextInt(4) == 0 ? 70_000 : 300_000;
    int vehicleId = random.nextInt(VEHICLE_COUNT);
    String writer = (vehicleId % 4 == 0 ? "random" : Writes.VEHICLE_PREFIX) + vehicleId;
    int choice = random.nextInt(100);
    if (choice >= 16 || writes.isEmpty()) {
      String format = choice < 20 ? "v:%d:%07d" : "v:{%d}:%07d";
      long number = choice >= 95 ? random.nextLong(sequence + 1) : sequence;
      return new Write(
          vehicleId % PARTITION_COUNT,
          Key.of(format.formatted(vehicleId, number) + ":" + sequence),
          createPut(writer, stampMs, ttlMs));
    }
    Write old =
        writes.get(
            writes.size()
                - 1
                - random.nextInt(Math.min(writes.size(), random.nextBoolean() ? 400 : 8000)));
    Version version = old.delta().versions().get(0);
    KeyState delta =
        switch (choice % 4) {
          case 0 ->
              version.horizonMs() < watermarkMs ? createPut("late", stampMs, ttlMs) : old.delta();
          case 1 -> createPut(writer, stampMs, ttlMs);
          case 2 ->
              createPut(
                  new String(version.dot().actor().id(), StandardCharsets.UTF_8), stampMs, ttlMs);
          default ->
              KeyState.ofWrite(
                  Version.ofTombstone(Writes.createDot("deleter", ++sequence), stampMs),
                  stampMs + GRACE_MS,
                  old.delta().vector());
        };
    return new Write(old.partitionIndex(), old.key(), delta);
  }

  private void runWrites() throws IOException {
    boolean hasPowerLoss = random.nextInt(4) == 0;
    if (hasPowerLoss) {
      fixture.disk.schedulePowerLoss(1 + random.nextInt(100));
    }
    var unacknowledged = new ConcurrentLinkedQueue<Write>();
    for (int burst = 0; burst < 8 && !fixture.disk.powerLoss.isDone(); burst++) {
      var operations = new ArrayList<CompletableFuture<?>>();
      for (int i = 0; i < 80; i++) {
        Write write = createWrite();
        writes.add(write);
        unacknowledged.add(write);
        modelLoop.execute(
            () ->
                model.apply(
                    write.partitionIndex(),
                    write.key(),
                    write.delta(),
                    Origin.REPAIR,
                    result -> {}));
        Origin origin = random.nextInt(5) == 0 ? Origin.REPAIR : Origin.CLIENT;
        operations.add(
            startWrite(write, origin)
                .thenApply(
                    result -> result.equals(ApplyResult.DURABLE) && unacknowledged.remove(write)));
        if (i % 8 == 0) {
          operations.add(startBackgroundStep().handle((result, failure) -> checkFailure(failure)));
        }
      }
      fixture.awaitAllOrPowerLoss(operations);
    }
    if (hasPowerLoss) {
      fixture.restartAfterPowerLoss();
      publishTime(fixture.loop, fixture.store);
    }
    for (Write write : unacknowledged) {
      StoreFixture.waitUntil(
          () -> fixture.loop.await(startWrite(write, Origin.REPAIR)).equals(ApplyResult.DURABLE));
    }
    for (int i = random.nextInt(12); i > 0; i--) {
      fixture.loop.call(() -> fixture.store.runMaintenance(64 << 10));
    }
  }

  private boolean checkFailure(Throwable failure) {
    if (failure != null && !fixture.disk.powerLoss.isDone()) {
      throw new CompletionException(failure);
    }
    return true;
  }

  private CompletableFuture<ApplyResult> startWrite(Write write, Origin origin) {
    return fixture.startApply(write.partitionIndex(), write.key(), write.delta(), origin);
  }

  private CompletableFuture<?> startBackgroundStep() {
    LogStore store = fixture.store;
    Write write = writes.get(random.nextInt(writes.size()));
    return switch (random.nextInt(4)) {
      case 0 -> fixture.loop.start(() -> store.rebuildTreeStep(0, 2000));
      case 1 ->
          fixture
              .loop
              .start(() -> readTag(store, write, false, 999))
              .thenAccept(
                  page ->
                      page.entries().forEach(entry -> StoreFixture.verifyValues(entry.state())));
      default -> fixture.loop.start(() -> store.runMaintenance(32 << 10));
    };
  }

  private CompletableFuture<KeyPage> readTag(
      Store store, Write write, boolean isReversed, int liveKeyCount) {
    KeyRange range =
        KeyRange.ofPrefix(write.key().getOrderHash(), new byte[0], isReversed)
            .withTagKey(write.key());
    return store.readRange(
        write.partitionIndex(),
        liveKeyCount % 2 == 0 ? range.startAfter(write.key()) : range,
        new PageLimit(9999, liveKeyCount, 1 << 20, ReadTime.ofWallTime(nowMs)));
  }

  /** A page can end early with a cursor, if an unflushed write has deleted one of its keys. */
  private Map<Key, KeyState> readTagUntilFull(Write write, boolean isReversed, int liveKeyCount) {
    KeyPage page = fixture.loop.call(() -> readTag(fixture.store, write, isReversed, liveKeyCount));
    Map<Key, KeyState> states = new TreeMap<>(toMap(page.entries()));
    while (true) {
      int missingCount = liveKeyCount - selectLiveVersions(states, version -> true).size();
      if (page.lastKey() == null || missingCount <= 0) {
        return states;
      }
      KeyRange range =
          KeyRange.ofPrefix(write.key().getOrderHash(), new byte[0], isReversed)
              .withTagKey(write.key())
              .startAfter(page.lastKey());
      var limit = new PageLimit(9999, missingCount, 1 << 20, ReadTime.ofWallTime(nowMs));
      page = fixture.loop.call(() -> fixture.store.readRange(write.partitionIndex(), range, limit));
      states.putAll(toMap(page.entries()));
    }
  }

  private void removeSomeKeys(int partitionIndex) {
    if (random.nextInt(4) == 0) {
      int remainder = random.nextInt(8);
      removeKeys(
          fixture.loop,
          fixture.store,
          partitionIndex,
          fixture.scanPartition(partitionIndex),
          remainder);
      removeKeys(
          modelLoop,
          model,
          partitionIndex,
          modelLoop.get(() -> model.getStates(partitionIndex)),
          remainder);
      fixture.writeCheckpoint();
    }
  }

  private static void removeKeys(
      ThreadLoop loop, Store store, int partitionIndex, Map<Key, KeyState> states, int remainder) {
    List<KeyEntry> entries =
        states.keySet().stream()
            .filter(key -> (key.getHash() & 7) == remainder)
            .map(key -> new KeyEntry(key, states.get(key)))
            .toList();
    assertThat(loop.call(() -> store.removeIfUnchanged(partitionIndex, entries)))
        .isEqualTo(entries.size());
  }

  /** Returns the live values, which do not depend on when a store collects. */
  private Map<Key, List<Version>> selectLiveVersions(
      Map<Key, KeyState> states, Predicate<Version> filter) {
    var versions = new TreeMap<Key, List<Version>>();
    states.forEach(
        (key, state) ->
            versions.put(
                key, state.retainVersions(filter.and(each -> each.isLive(nowMs))).versions()));
    versions.values().removeIf(List::isEmpty);
    return versions;
  }

  private void verifySameValues(
      Map<Key, KeyState> actual, Map<Key, KeyState> expected, Predicate<Version> filter) {
    Map<Key, List<Version>> remaining = selectLiveVersions(actual, filter);
    selectLiveVersions(expected, filter)
        .forEach((key, versions) -> assertEquals(versions, remaining.remove(key), key::toString));
    assertThat(remaining).isEmpty();
  }

  private static Map<Key, KeyState> toMap(List<KeyEntry> entries) {
    entries.forEach(entry -> StoreFixture.verifyValues(entry.state()));
    return entries.stream().collect(Collectors.toMap(KeyEntry::key, KeyEntry::state));
  }

  private void verifyPartition(int partitionIndex) {
    Map<Key, KeyState> expected = modelLoop.get(() -> model.getStates(partitionIndex));
    Map<Key, KeyState> actual = fixture.scanPartition(partitionIndex);
    verifySameValues(actual, expected, version -> true);
    for (Write write : writes) {
      Version version = write.delta().versions().get(0);
      if (write.delta().getBoundMs(version) >= watermarkMs
          && write.partitionIndex() == partitionIndex) {
        assertEquals(
            expected
                .getOrDefault(write.key(), KeyState.EMPTY)
                .collect(watermarkMs)
                .vector()
                .covers(version),
            actual
                .getOrDefault(write.key(), KeyState.EMPTY)
                .collect(watermarkMs)
                .vector()
                .covers(version),
            () -> "the marker of " + write.key());
      }
    }
    fixture.verifySummary(partitionIndex);
    List<Key> keys = expected.keySet().stream().filter(key -> random.nextInt(3) == 0).toList();
    List<KeyState> loaded =
        fixture.loop.call(() -> fixture.store.readStates(partitionIndex, keys, all -> all));
    verifySameValues(
        toMap(KeyEntry.listEntries(keys, loaded)),
        keys.stream().collect(Collectors.toMap(key -> key, expected::get)),
        version -> true);
    List<KeyState> metadata =
        fixture.loop.call(() -> fixture.store.readMetadata(partitionIndex, keys));
    assertEquals(loaded, metadata);
    long fromMs = watermarkMs + random.nextLong(2 * ROUND_MS);
    long toMs = fromMs + random.nextLong(ROUND_MS);
    verifySameValues(
        fixture.scanByTime(partitionIndex, fromMs, toMs),
        expected,
        version -> version.timestampMs() >= fromMs && version.timestampMs() < toMs);
    for (int i = 0; i < 20; i++) {
      Write write = writes.get(random.nextInt(writes.size()));
      boolean isReversed = random.nextBoolean();
      int liveKeyCount = 1 + random.nextInt(40);
      verifySameValues(
          readTagUntilFull(write, isReversed, liveKeyCount),
          toMap(modelLoop.call(() -> readTag(model, write, isReversed, liveKeyCount)).entries()),
          version -> true);
    }
  }
}
