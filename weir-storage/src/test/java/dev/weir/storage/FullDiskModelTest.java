package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fills a bounded disk again and again, with client writes, hints, repair and another process's
 * file. The store must start, serve reads, accept deletes, and turn deletes and expiry into room
 * for new values.
 */
class FullDiskModelTest extends StoreTestBase {
  private static final long CAPACITY_BYTES = 24 << 20;
  private static final long TTL_MS = 600_000;
  private static final int BATCH_SIZE = 50;

  /** A key's index rows, and the room to compact them. No watermark collects them here. */
  private static final long KEY_BYTES = 250;

  /** The acknowledged state of each key, by its number. */
  private final Map<Integer, KeyState> model = new TreeMap<>();

  private SplittableRandom random;
  private int meanValueBytes;
  private int nextKeyNumber;
  private long nowMs = System.currentTimeMillis() - 10 * TTL_MS;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reclaimsSpaceAndResumesWrites(long seed) throws IOException {
    random = new SplittableRandom(seed);
    meanValueBytes = 1000 << random.nextInt(4);
    fixture.volume = new BoundedVolume(fixture.directory, CAPACITY_BYTES);
    fixture.settings.remove("storage.reserved_disk_mib");
    fixture.settings.put("storage.checkpoint_interval_ms", random.nextBoolean() ? "50" : "300");
    fixture.restart();
    for (int round = 0; round < 2; round++) {
      boolean isExpiring = random.nextBoolean();
      fillDisk(isExpiring ? nowMs + TTL_MS : Version.NEVER_EXPIRES);
      assertThat(fixture.volume.minFreeBytes.get()).as("least free bytes").isPositive();
      boolean hasForeignFile = random.nextBoolean();
      if (hasForeignFile) {
        fixture.volume.writeForeignBytes(fixture.volume.getFreeBytes());
      }
      restartAtRandom();
      verifyKeys(10);

      long fullBytes = estimateLiveBytes();
      if (isExpiring && random.nextBoolean()) {
        nowMs += TTL_MS;
      }
      deleteKeys(0.3 + random.nextDouble() / 4);
      restartAtRandom();
      // The foreign file has taken up to the reserved tenth.
      long expectedBytes = fullBytes - CAPACITY_BYTES / (hasForeignFile ? 5 : 10);
      runUntil(() -> writeBatch(Version.NEVER_EXPIRES) && estimateLiveBytes() >= expectedBytes);
      if (hasForeignFile) {
        fixture.close(); // No measurement may span the deletion.
        fixture.volume.deleteForeignBytes();
        fixture.volume.minFreeBytes.reset();
        fixture.restart();
      }
    }
    assertThat(fixture.volume.minFreeBytes.get()).as("least free bytes").isPositive();
    fixture.restartAfterPowerLoss();
    verifyKeys(1);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  private void restartAtRandom() throws IOException {
    if (random.nextBoolean()) {
      fixture.restartAfterPowerLoss();
    }
  }

  /** Gives the store the time and its maintenance steps, as a node does. */
  private void runUntil(BooleanSupplier condition) {
    try {
      StoreFixture.waitUntil(
          () -> {
            fixture.advanceExpiryTime(nowMs);
            fixture.runMaintenance();
            return condition.getAsBoolean();
          });
    } catch (AssertionError e) {
      throw new AssertionError(
          "liveBytes=%d, meanValueBytes=%d, segmentBytes=%d, %s"
              .formatted(
                  estimateLiveBytes(),
                  meanValueBytes,
                  fixture.loop.get(fixture.store.resources.segments::getTotalFileBytes),
                  fixture.getStatus()),
          e);
    }
  }

  private void fillDisk(long expiresAtMs) {
    runUntil(() -> !writeBatch(expiresAtMs) && estimateLiveBytes() > CAPACITY_BYTES * 0.6);
    fixture.loop.call(fixture.store.diskSpace::awaitMeasurement);
  }

  /** Returns false if a client's value was refused. */
  private boolean writeBatch(long expiresAtMs) {
    Origin origin = random.nextBoolean() ? Origin.CLIENT : drawOrigin();
    var deltas = new TreeMap<Integer, KeyState>();
    while (deltas.size() < BATCH_SIZE) {
      int number = nextKeyNumber++;
      deltas.put(
          number,
          Writes.createPut(
              Writes.createDot("writer-" + number, 1),
              nowMs,
              expiresAtMs,
              random.nextInt(2 * meanValueBytes)));
    }
    return applyDeltas(deltas, origin) || origin != Origin.CLIENT;
  }

  private Origin drawOrigin() {
    return List.of(Origin.CLIENT, Origin.HINT, Origin.REPAIR).get(random.nextInt(3));
  }

  /** Moves the acknowledged deltas to the model, and returns whether none is left. */
  private boolean applyDeltas(Map<Integer, KeyState> deltas, Origin origin) {
    var results = new HashMap<Integer, CompletableFuture<ApplyResult>>();
    deltas.forEach(
        (number, delta) ->
            results.put(number, fixture.startApply(0, getKey(number), delta, origin)));
    results.forEach(
        (number, result) -> {
          if (fixture.loop.await(result).equals(ApplyResult.DURABLE)) {
            KeyState current = model.getOrDefault(number, KeyState.EMPTY);
            model.put(
                number, WriteRule.decideWrite(current, deltas.remove(number), origin, 0).state());
          }
        });
    return deltas.isEmpty();
  }

  private void deleteKeys(double fraction) {
    var deltas = new TreeMap<Integer, KeyState>();
    for (int number : new ArrayList<>(model.keySet())) {
      if (isLive(model.get(number)) && random.nextDouble() < fraction) {
        deltas.put(
            number,
            Writes.createDelete(
                Writes.createDot("writer-" + number, 2), nowMs + 1, VersionVector.EMPTY));
      }
      if (deltas.size() == BATCH_SIZE) {
        Origin origin = drawOrigin();
        // Without a refusal the cleaner runs after all deletes, and finds garbage in every segment.
        if (!applyDeltas(deltas, origin)) {
          runUntil(() -> applyDeltas(deltas, origin));
        }
      }
    }
  }

  private boolean isLive(KeyState state) {
    Version version = state.versions().get(0);
    return version.kind() == Version.Kind.VALUE && version.expiresAtMs() > nowMs;
  }

  private long estimateLiveBytes() {
    return model.values().stream().filter(this::isLive).mapToLong(KeyState::getValueBytes).sum()
        + KEY_BYTES * model.size();
  }

  private void verifyKeys(int stride) {
    model.forEach(
        (number, expected) -> {
          if (number % stride == 0) {
            KeyState actual = fixture.read(0, getKey(number));
            assertThat(actual.vector()).as("key %d", number).isEqualTo(expected.vector());
            assertThat(isLive(actual)).as("key %d", number).isEqualTo(isLive(expected));
          }
        });
  }
}
