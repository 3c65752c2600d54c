package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replay must reach the values of the running store. Writers here reuse low sequences, and
 * watermarks follow closely.
 */
class ReplayTest extends StoreTestBase {
  private static final int KEY_COUNT = 40;
  private static final long ROUND_MS = Writes.RETENTION_MS;

  /** A replay may store a refused write, which then replaces what its vector covers. */
  private final Map<Key, VersionVector> refusedVectors = new ConcurrentHashMap<>();

  private Random random;
  private long nowMs = Writes.START_MS;
  private Map<Key, KeyState> contexts = Map.of();

  static LongStream listSeeds() {
    return StoreModelTest.listSeeds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replayKeepsEveryValue(long seed) throws IOException {
    random = new Random(seed);
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      for (int round = 0; round < 5; round++) {
        runRound();
      }
      fixture.loop.call(fixture.store::sync);
      Map<Key, KeyState> expectedStates = fixture.scanPartition(0);
      fixture.restartAfterPowerLoss();
      expectedStates.forEach(this::verifyValuesSurvived);
      refusedVectors.clear();
      emptyCaches();
    }
  }

  @Test
  void mergesSupersededRepairDeltaBeforeLaterCollection() throws IOException {
    KeyState sibling = Writes.createPut("other", 2);
    KeyState delete =
        Writes.createDelete(Writes.createDot("writer", 30), nowMs, VersionVector.EMPTY);
    KeyState superseded =
        KeyState.ofWrite(Writes.createPut("other", 1).versions().get(0), delete.vector());
    KeyState restarted =
        Writes.createPut(
            Writes.createDot("writer", 25), nowMs + ROUND_MS, Version.NEVER_EXPIRES, 10);
    fixture.apply(KEY, sibling);
    fixture.loop.await(fixture.startApply(0, KEY, superseded, Origin.REPAIR));
    fixture.setWatermarkMs(nowMs + ROUND_MS);
    fixture.runMaintenance();
    assertThat(fixture.apply(KEY, restarted)).isEqualTo(ApplyResult.DURABLE);
    fixture.restartAndCollect();

    assertThat(fixture.read(0, KEY)).isEqualTo(sibling.merge(restarted));
  }

  @Test
  void uncheckedWriteWithAContextHasNoEffectAfterAPowerLoss() throws IOException {
    KeyState replaced = Writes.createPut("other", 1);
    long timestampMs = nowMs + ROUND_MS;
    KeyState superseded =
        Writes.createDelete(Writes.createDot("writer", 1), timestampMs, replaced.vector());
    fixture.apply(KEY, replaced);
    fixture.apply(KEY, Writes.createPut("writer", 2));
    KeyState expected = fixture.read(0, KEY);
    emptyCaches();
    var release = blockThreads(fixture.store.resources.lookupThread);
    fixture.startApply(0, KEY, superseded, Origin.CLIENT);
    fixture.loop.await(fixture.startApply(0, getKey(1), createFirstPut(1), Origin.REPAIR));
    fixture.loop.close();
    release.complete(null);
    fixture.restartAfterPowerLoss();

    assertThat(fixture.read(0, KEY)).isEqualTo(expected);
  }

  @Test
  void skipsWriteThatWasRefusedForARepairDuringItsLookup() throws IOException {
    KeyState sibling = Writes.createPut("other", 1);
    KeyState higher = Writes.createPut("writer", 2);
    KeyState delete = Writes.createDelete(Writes.createDot("writer", 1), nowMs, sibling.vector());
    fixture.apply(KEY, sibling);
    emptyCaches();
    var release = blockThreads(fixture.store.resources.lookupThread);
    var result = fixture.startApply(0, KEY, delete, Origin.CLIENT);
    fixture.loop.await(fixture.startApply(0, KEY, higher, Origin.REPAIR));
    release.complete(null);
    assertThat(fixture.loop.await(result).status()).isEqualTo(ApplyResult.Status.SUPERSEDED);
    fixture.restartAfterPowerLoss();

    assertThat(fixture.read(0, KEY)).isEqualTo(sibling.merge(higher));
  }

  /** Only a write without a context is logged before its lookup. */
  @Test
  void uncheckedSupersededWriteLeavesTombstoneAtItsTimestamp() throws IOException {
    long timestampMs = nowMs + ROUND_MS;
    KeyState superseded =
        Writes.createPut(Writes.createDot("writer", 1), timestampMs, Version.NEVER_EXPIRES, 10);
    Dot higherDot = Writes.createDot("writer", 2);
    fixture.apply(KEY, Writes.createPut(higherDot, nowMs, nowMs + ROUND_MS, 10));
    emptyCaches();
    var release = blockThreads(fixture.store.resources.lookupThread);
    fixture.startApply(0, KEY, superseded, Origin.CLIENT);
    waitUntilUnmergedWritesAreDurable(1);
    fixture.loop.close();
    release.complete(null);
    fixture.restartAfterPowerLoss();

    KeyState state = fixture.read(0, KEY);
    assertThat(state.hasVersion(higherDot)).isTrue();
    assertThat(state.versions())
        .filteredOn(version -> version.kind() == Version.Kind.TOMBSTONE)
        .extracting(Version::timestampMs)
        .containsExactly(timestampMs);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY)).isEqualTo(state);
  }

  /** The refused write outlasts the higher sequence, so a replay of it would leave its entry. */
  @Test
  void skipsWriteThatWasRefusedForARepairWhichFollowsItInTheLog() throws IOException {
    KeyState sibling = Writes.createPut("other", 1);
    KeyState higher = Writes.createPut(Writes.createDot("writer", 2), nowMs, nowMs + ROUND_MS, 10);
    KeyState lower = Writes.createPut("writer", 1);
    fixture.apply(KEY, sibling);
    emptyCaches();
    var release = blockThreads(fixture.store.resources.lookupThread);
    var result = fixture.startApply(0, KEY, lower, Origin.CLIENT);
    waitUntilUnmergedWritesAreDurable(1);
    fixture.loop.await(fixture.startApply(0, KEY, higher, Origin.REPAIR));
    release.complete(null);
    assertThat(fixture.loop.await(result).status()).isEqualTo(ApplyResult.Status.SUPERSEDED);
    fixture.restartAfterPowerLoss();

    assertThat(fixture.read(0, KEY)).isEqualTo(sibling.merge(higher));
  }

  @Test
  void doesNotMergeCheckpointedDeltaAgain() throws IOException {
    KeyState delete =
        Writes.createDelete(Writes.createDot("writer", 30), nowMs, VersionVector.EMPTY);
    KeyState restarted =
        Writes.createPut(
            Writes.createDot("writer", 25), nowMs + ROUND_MS, Version.NEVER_EXPIRES, 10);
    fixture.apply(getKey(1), createFirstPut(1));
    emptyCaches();
    var release = blockThreads(fixture.store.resources.lookupThread);
    // This write stays unmerged, so the replay starts before the records of KEY.
    fixture.startApply(0, getKey(1), createFirstPut(1), Origin.CLIENT);
    fixture.read(0, KEY);
    fixture.apply(KEY, delete);
    fixture.setWatermarkMs(nowMs + ROUND_MS);
    fixture.runMaintenance();
    assertThat(fixture.apply(KEY, restarted)).isEqualTo(ApplyResult.DURABLE);
    fixture.writeCheckpoint();
    release.complete(null);
    fixture.restartAfterPowerLoss();

    assertThat(fixture.read(0, KEY)).isEqualTo(restarted);
  }

  @Test
  void keepsLaterWriteOfKeyWhenCheckpointStartsBetweenItsMerges() throws IOException {
    fixture.apply(KEY, createFirstPut(0));
    emptyCaches();
    var release = blockThreads(fixture.store.resources.lookupThread);
    fixture.startApply(0, KEY, createFirstPut(1), Origin.CLIENT);
    waitUntilUnmergedWritesAreDurable(1);
    var checkpoint = fixture.loop.start(fixture.store::writeCheckpoint);
    var result = fixture.startApply(0, KEY, createFirstPut(2), Origin.CLIENT);
    waitUntilUnmergedWritesAreDurable(2);
    release.complete(null);
    assertThat(fixture.loop.await(result)).isEqualTo(ApplyResult.DURABLE);
    fixture.loop.await(checkpoint);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY).versions()).hasSize(3);
  }

  private void verifyValuesSurvived(Key key, KeyState expectedState) {
    VersionVector refused = refusedVectors.getOrDefault(key, VersionVector.EMPTY);
    KeyState required = expectedState.retainVersions(it -> it.isLive(nowMs) && !refused.covers(it));
    assertThat(fixture.read(0, key).versions())
        .as("versions of %s", expectedState)
        .containsAll(required.versions());
  }

  private void runRound() {
    fixture.setWatermarkMs(nowMs - ROUND_MS / 2);
    nowMs += ROUND_MS;
    var release = blockThreads(fixture.store.resources.lookupThread);
    var writes = new ArrayList<CompletableFuture<?>>();
    for (int i = 0; i < KEY_COUNT; i++) {
      Key key = getKey(random.nextInt(KEY_COUNT));
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> fixture.runMaintenance();
        default -> writes.add(startRandomWrite(key));
      }
    }
    if (random.nextInt(4) == 0) {
      fixture.writeCheckpoint();
    }
    release.complete(null);
    writes.forEach(fixture.loop::await);
    contexts = fixture.scanPartition(0);
  }

  private CompletableFuture<?> startRandomWrite(Key key) {
    Dot dot = Writes.createDot("writer-" + random.nextInt(3), random.nextInt(50));
    Version version =
        dot.sequence() % 2 == 0
            ? Version.ofTombstone(dot, nowMs)
            : Version.ofValue(dot, nowMs, Version.NEVER_EXPIRES, Writes.createValue(dot, 10));
    VersionVector context = contexts.getOrDefault(key, KeyState.EMPTY).vector();
    if (random.nextInt(4) > 0 || context.covers(version)) {
      context = VersionVector.EMPTY;
    }
    Origin origin = random.nextInt(4) == 0 ? Origin.REPAIR : Origin.CLIENT;
    KeyState delta = KeyState.ofWrite(version, context);
    return fixture
        .startApply(0, key, delta, origin)
        .thenAccept(
            result -> {
              if (!result.equals(ApplyResult.DURABLE)) {
                refusedVectors.merge(key, delta.vector(), VersionVector::merge);
              }
            });
  }

  /** The removal of a delivered hint is not logged, so a replay merges the next hint into it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedHintReplacesNoLaterHintOfRestartedSequence(boolean isCheckpointed)
      throws IOException {
    fixture.apply(KEY, Writes.createPut(Writes.createDot("writer", 100), nowMs, nowMs + 1000, 10));
    if (isCheckpointed) {
      emptyCaches();
    }
    fixture.removeAllKeys();
    KeyState restarted =
        Writes.createPut(
            Writes.createDot("writer", 1), nowMs + ROUND_MS, Version.NEVER_EXPIRES, 10);
    assertThat(fixture.apply(KEY, restarted)).isEqualTo(ApplyResult.DURABLE);

    fixture.restartAfterPowerLoss();

    assertThat(fixture.read(0, KEY).versions()).containsAll(restarted.versions());
  }
}
