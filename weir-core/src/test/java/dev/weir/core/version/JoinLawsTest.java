package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/**
 * Checks the join on every state of a small universe: three sequences of one writer, each with
 * three stamps and three TTLs, as writes and as contexts. Random states add what that universe
 * lacks.
 */
class JoinLawsTest {
  private static final Key KEY = Key.of("key");
  private static final long GRACE_MS = 4;
  private static final long FIRST_STAMP_MS = 100;
  private static final Actor WRITER = new Actor(true, new byte[1]);
  private static final List<KeyState> DELTAS = createDeltas();
  private static final List<KeyState> STATES = listReachableStates();

  @Test
  void joinIsIdempotentAndCommutative() {
    assertThat(STATES).hasSizeGreaterThan(1_000);
    for (KeyState state : STATES) {
      assertThat(state.merge(state)).isSameAs(state);
      for (KeyState delta : DELTAS) {
        assertEqualStates(state.merge(delta), delta.merge(state));
      }
    }
  }

  @Test
  void joinIsAssociative() {
    for (KeyState first : DELTAS) {
      List<KeyState> pairs = DELTAS.stream().map(first::merge).toList();
      for (KeyState state : STATES) {
        KeyState joined = state.merge(first);
        for (int i = 0; i < DELTAS.size(); i++) {
          assertEqualStates(joined.merge(DELTAS.get(i)), state.merge(pairs.get(i)));
        }
      }
    }
  }

  @Test
  void dotIsCurrentIfNoOtherDeltaCoversOneOfItsAttempts() {
    checkSpecification(new ArrayList<>(), KeyState.EMPTY, /* firstIndex= */ 0);
  }

  @Test
  void collectionChangesNoReadAfterAnyDeltaAboveTheWatermark() {
    int collectedCount = 0;
    for (long watermarkMs : List.of(FIRST_STAMP_MS + 6, FIRST_STAMP_MS + 8)) {
      for (KeyState state : STATES) {
        KeyState collected = state.collect(watermarkMs);
        collectedCount += collected.equals(state) ? 0 : 1;
        for (KeyState delta : DELTAS) {
          if (delta.versions().stream().allMatch(it -> it.horizonMs() >= watermarkMs)) {
            assertThat(listLiveVersions(collected.merge(delta), watermarkMs))
                .isEqualTo(listLiveVersions(state.merge(delta), watermarkMs));
          }
        }
      }
    }
    assertThat(collectedCount).isGreaterThan(100);
  }

  @Test
  void everyStateHasItsOwnEncodingAndHash() {
    Set<Long> hashes = new HashSet<>();
    for (KeyState state : STATES) {
      assertEqualStates(roundTrip(state), state);
      hashes.add(StateSummaries.summarizeState(KEY, state).digest());
    }
    assertThat(hashes).hasSameSizeAs(STATES);
  }

  @Property(seed = "1", tries = 20_000)
  void lawsHoldWithRoundedBoundsTrailingStampsAndImports(@ForAll long seed) {
    var random = new Random(seed);
    KeyState first = createRandomState(random);
    KeyState second = createRandomState(random);
    KeyState third = createRandomState(random);
    KeyState joined = first.merge(second).merge(third);

    assertEqualStates(first.merge(second), second.merge(first));
    assertEqualStates(first.merge(second.merge(third)), joined);
    assertThat(joined.merge(first)).isSameAs(joined);
    assertEqualStates(roundTrip(joined), joined);
  }

  /** Visits every set of up to four deltas. */
  private static void checkSpecification(List<KeyState> deltas, KeyState joined, int firstIndex) {
    Set<Dot> expectedDots =
        deltas.stream()
            .flatMap(it -> it.versions().stream())
            .filter(attempt -> deltas.stream().noneMatch(it -> coversAttempt(it, attempt)))
            .map(Version::dot)
            .collect(Collectors.toSet());
    assertThat(joined.versions().stream().map(Version::dot).collect(Collectors.toSet()))
        .isEqualTo(expectedDots);
    for (int i = firstIndex; i < DELTAS.size() && deltas.size() < 4; i++) {
      deltas.add(DELTAS.get(i));
      checkSpecification(deltas, joined.merge(DELTAS.get(i)), i + 1);
      deltas.remove(deltas.size() - 1);
    }
  }

  private static boolean coversAttempt(KeyState delta, Version attempt) {
    WriterEntry entry = ((WriterCoverage) delta.vector().getCoverages().get(0)).getEntries().get(0);
    boolean isContext = delta.versions().isEmpty();
    return attempt.horizonMs() <= entry.boundMs()
        && (entry.dot().sequence() > attempt.dot().sequence()
            || (isContext && entry.dot().equals(attempt.dot())));
  }

  private static List<KeyState> createDeltas() {
    List<KeyState> deltas = new ArrayList<>();
    for (long sequence = 1; sequence <= 3; sequence++) {
      for (long stampMs = FIRST_STAMP_MS; stampMs <= FIRST_STAMP_MS + 8; stampMs += 4) {
        for (long ttlMs : List.of(1L, 6L, Version.NEVER_EXPIRES)) {
          Version version = createVersion(new Dot(WRITER, sequence, 0), stampMs, ttlMs);
          long boundMs =
              ttlMs == Version.NEVER_EXPIRES ? Bounds.PERMANENT : stampMs + ttlMs + GRACE_MS;
          KeyState write = KeyState.ofWrite(version, boundMs, VersionVector.EMPTY);
          deltas.add(write);
          deltas.add(new KeyState(write.vector(), List.of()));
        }
      }
    }
    return deltas;
  }

  private static List<KeyState> listReachableStates() {
    Set<KeyState> states = new LinkedHashSet<>(List.of(KeyState.EMPTY));
    Deque<KeyState> frontier = new ArrayDeque<>(states);
    while (!frontier.isEmpty()) {
      KeyState state = frontier.remove();
      DELTAS.stream().map(state::merge).filter(states::add).forEach(frontier::add);
    }
    return List.copyOf(states);
  }

  private static KeyState createRandomState(Random random) {
    KeyState state = KeyState.EMPTY;
    for (int remaining = random.nextInt(5); remaining > 0; remaining--) {
      var dot = new Dot(WRITER, random.nextInt(3), random.nextInt(4) / 3);
      long stampMs = FIRST_STAMP_MS + random.nextInt(200);
      long ttlMs = random.nextInt(5) == 0 ? Version.NEVER_EXPIRES : 1 + random.nextInt(200);
      Version version =
          createVersion(dot, stampMs, ttlMs)
              .withStamp(stampMs, stampMs - random.nextInt(10))
              .withUnconfirmed(random.nextBoolean());
      long boundMs = Bounds.computeBoundMs(version, stampMs, GRACE_MS);
      KeyState write = KeyState.ofDatedWrite(version, boundMs, VersionVector.EMPTY);
      state =
          state.merge(
              switch (random.nextInt(6)) {
                case 0 -> new KeyState(write.vector(), List.of());
                case 1 -> write.mapVersions(it -> it.withArrival(stampMs + random.nextInt(500)));
                default -> write;
              });
    }
    return state;
  }

  private static Version createVersion(Dot dot, long stampMs, long ttlMs) {
    return Version.ofValue(
        dot, stampMs, ttlMs == Version.NEVER_EXPIRES ? ttlMs : stampMs + ttlMs, new byte[1]);
  }

  private static List<Version> listLiveVersions(KeyState state, long nowMs) {
    return state.versions().stream().filter(it -> it.isLive(nowMs)).toList();
  }

  private static KeyState roundTrip(KeyState state) {
    return KeyStateCodec.WITH_VALUES.fromBytes(KeyStateCodec.WITH_VALUES.toBytes(state));
  }

  /** An assertion object for each of millions of comparisons would dominate the test's time. */
  private static void assertEqualStates(KeyState actual, KeyState expected) {
    if (!actual.equals(expected)) {
      assertThat(actual).isEqualTo(expected);
    }
  }
}
