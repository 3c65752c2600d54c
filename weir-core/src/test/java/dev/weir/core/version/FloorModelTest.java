package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs one key with tiny limits on an up-to-date replica. Old disks, fallbacks and lagging replicas
 * merge the same writes in any order and grouping, and must never change what that replica shows.
 */
@Execution(ExecutionMode.CONCURRENT)
class FloorModelTest {
  private static final int SEED_COUNT = Integer.getInteger("weir.model_seed_count", 1_000);
  private static final int FIRST_SEED = Integer.getInteger("weir.model_first_seed", 0);
  private static final int STEP_COUNT = 150;
  private static final long GRACE_MS = 3;
  private static final Key KEY = Key.of("key");
  private static final KeyLimits LIMITS = new KeyLimits(3, 4, 12);
  private static final List<Long> TTLS_MS =
      List.of(0L, 0L, 8L, 60L, 1_000L, Version.NEVER_EXPIRES, Version.NEVER_EXPIRES);

  private enum Event {
    WRITER_FLOOR,
    GENERATED_FLOOR,
    RESTART_AFTER_FLOOR,
    SIBLING_LIMIT,
    METADATA_LIMIT
  }

  /** A read's context, and the dots of the values that it returned. */
  private record Read(VersionVector context, Set<Dot> dots) {}

  /** {@code ttlMs} is 0 for a delete. */
  private record Request(Dot dot, long ttlMs, Read read) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeOrderChangesNoValueAndAContextRemovesOnlyWhatItSaw(boolean hasLegacyContexts) {
    Map<Event, Integer> seedCounts = new EnumMap<>(Event.class);
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      var model = new Model(seed, /* hasRetries= */ false, hasLegacyContexts);
      model.runSteps();
      model.checkMergeLaws();
      model.events.forEach(event -> seedCounts.merge(event, 1, Integer::sum));
    }
    Set<Event> expectedEvents = EnumSet.allOf(Event.class);
    if (!hasLegacyContexts) {
      expectedEvents.removeAll(Set.of(Event.WRITER_FLOOR, Event.RESTART_AFTER_FLOOR));
    }
    assertThat(seedCounts)
        .containsOnlyKeys(expectedEvents)
        .allSatisfy(
            (event, count) -> assertThat(count).as("%s", event).isGreaterThan(SEED_COUNT / 10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriesLeaveOnlyStatesThatCanBeCollectedAndStored(boolean hasLegacyContexts) {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      new Model(seed, /* hasRetries= */ true, hasLegacyContexts).runSteps();
    }
  }

  @Test
  @ExpectedToFail(
      value = "VE-93: a writer floor drops the entry of a restart that preceded the watermark",
      withExceptions = AssertionError.class)
  void legacyContextRevivesNoRestartThatPrecededTheWatermark() {
    var model = new Model(/* seed= */ 736, /* hasRetries= */ false, /* hasLegacyContexts= */ true);
    model.delaysRestarts = false;

    model.runSteps();
    model.checkMergeLaws();
  }

  private static final class Model {
    final Set<Event> events = new HashSet<>();
    private final int seed;
    private final boolean hasRetries;
    private final boolean hasLegacyContexts;
    private final Random random;

    /** Writes, earlier states of {@link #replica}, and merges of both. */
    private final List<KeyState> copies = new ArrayList<>(List.of(KeyState.EMPTY));

    private final List<KeyState> writes = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();
    private final List<Read> reads =
        new ArrayList<>(List.of(new Read(VersionVector.EMPTY, Set.of())));
    private DotGenerator generator;
    private KeyState replica = KeyState.EMPTY;
    private long nowMs = 1;
    private long watermarkMs;
    private boolean delaysRestarts;

    Model(int seed, boolean hasRetries, boolean hasLegacyContexts) {
      this.seed = seed;
      this.hasRetries = hasRetries;
      this.hasLegacyContexts = hasLegacyContexts;
      delaysRestarts = hasLegacyContexts;
      random = new Random(seed);
      generator = new DotGenerator(random);
    }

    void runSteps() {
      for (int step = 0; step < STEP_COUNT; step++) {
        nowMs += random.nextInt(2);
        switch (random.nextInt(14)) {
          case 0, 1, 2, 3, 4 -> sendWrite(createRequest(pickRead()));
          case 5 -> sendWriteWithCurrentContext();
          case 6 -> retryWrite();
          case 7 -> watermarkMs = nowMs;
          case 8 -> reads.add(readState(replica, watermarkMs));
          case 9 -> replica = addCopy(replica.collect(watermarkMs));
          case 10 -> generator = new DotGenerator(random);
          case 11 -> deliverCopy();
          default -> addCopy(pickItem(copies).merge(pickItem(copies)));
        }
      }
    }

    void checkMergeLaws() {
      for (int round = 0; round < 30; round++) {
        KeyState first = pickItem(copies);
        KeyState second = pickItem(copies);
        KeyState third = pickItem(copies);
        assertThat(first.merge(first)).as("seed=%d", seed).isSameAs(first);
        assertThat(first.merge(second)).as("seed=%d", seed).isEqualTo(second.merge(first));
        assertThat(first.collect(random.nextLong(nowMs)).collect(nowMs).versions())
            .as("seed=%d, state=%s", seed, first)
            .isEqualTo(first.collect(nowMs).versions());
        List<KeyState> operands = List.of(first, second, third);
        KeyState left = first.merge(second).merge(third);
        KeyState right = first.merge(second.merge(third));
        if (!hasLegacyContexts) {
          assertThat(listObservableParts(left))
              .as("seed=%d, operands=%s", seed, operands)
              .isEqualTo(listObservableParts(right));
        }
        assertThat(redeliverWrites(left, operands).versions())
            .as("seed=%d, operands=%s", seed, operands)
            .isEqualTo(redeliverWrites(right, operands).versions());
      }
      Collections.shuffle(writes, random);
      KeyState shuffled = writes.stream().reduce(KeyState.EMPTY, KeyState::merge);
      assertThat(getLiveDots(redeliverWrites(shuffled, writes)))
          .as("seed=%d", seed)
          .isEqualTo(getLiveDots(replica));
    }

    /** Leaves out whether a range repeats counters that the generated floor covers. */
    private List<Object> listObservableParts(KeyState state) {
      VersionVector vector = state.vector();
      return List.of(
          state.versions(),
          vector.floors,
          vector.coverages.stream().filter(it -> it.actor().isWriter()).toList(),
          writes.stream().map(it -> it.versions().get(0)).filter(vector::covers).toList());
    }

    /** Repair does this for a write that met a higher marker before the floor above that marker. */
    private static KeyState redeliverWrites(KeyState state, List<KeyState> sources) {
      return state.vector().floors.getLocalFloor().writerMs() == 0
          ? state
          : sources.stream().reduce(state, KeyState::merge);
    }

    private void deliverCopy() {
      KeyState copy = pickItem(copies);
      KeyState merged = addCopy(replica.merge(copy));
      if (!hasRetries) {
        assertThat(getLiveDots(merged))
            .as("seed=%d, replica=%s, copy=%s", seed, replica, copy)
            .isEqualTo(getLiveDots(replica));
      }
      replica = merged;
    }

    private void sendWriteWithCurrentContext() {
      assertThat(sendWrite(createRequest(readState(replica, watermarkMs))))
          .as("seed=%d", seed)
          .isNotIn(ApplyResult.Status.TOO_MANY_SIBLINGS, ApplyResult.Status.TOO_MUCH_METADATA);
    }

    private void retryWrite() {
      if (hasRetries && !requests.isEmpty()) {
        Request request = pickItem(requests);
        boolean hasTtl = request.ttlMs() != 0 && request.ttlMs() != Version.NEVER_EXPIRES;
        long ttlMs = request.ttlMs() + (hasTtl ? random.nextInt(2) : 0);
        sendWrite(new Request(request.dot(), ttlMs, request.read()));
      }
    }

    private Read pickRead() {
      return random.nextInt(3) == 0 ? pickItem(reads) : reads.get(0);
    }

    private Read readState(KeyState state, long readWatermarkMs) {
      ReadTime time = ReadTime.ofWallTime(nowMs);
      return new Read(
          hasLegacyContexts
              ? LegacyContexts.createContext(state, readWatermarkMs, time, LIMITS)
              : ReadContext.createContext(state, readWatermarkMs, time, LIMITS),
          getLiveDots(state));
    }

    private Request createRequest(Read read) {
      long ttlMs = pickItem(TTLS_MS);
      if (random.nextInt(4) == 0) {
        return new Request(generator.generateDot(KEY, ttlMs, nowMs).dot(), ttlMs, read);
      }
      var writer = new Actor(true, new byte[] {(byte) ('a' + random.nextInt(6))});
      var request = new Request(new Dot(writer, random.nextInt(5), requests.size()), ttlMs, read);
      requests.add(request);
      return request;
    }

    private ApplyResult.Status sendWrite(Request request) {
      KeyState write = createWrite(request);
      if (write.versions().isEmpty()) {
        return ApplyResult.Status.SUPERSEDED; // By its own context.
      }
      // Release 0.2.0, whose contexts these are, accepted a restart only below the watermark.
      if (delaysRestarts
          && !replica.hasVersion(request.dot())
          && replica.vector().findCoveringDot(request.dot(), watermarkMs) != null) {
        return ApplyResult.Status.SUPERSEDED;
      }
      WriteRule.Decision decision =
          WriteRule.decideWrite(replica, write, Origin.CLIENT, watermarkMs, LIMITS);
      switch (decision.result().status()) {
        case DURABLE -> acceptWrite(request, write, decision.state());
        case TOO_MANY_SIBLINGS -> events.add(Event.SIBLING_LIMIT);
        case TOO_MUCH_METADATA -> events.add(Event.METADATA_LIMIT);
        default -> {}
      }
      return decision.result().status();
    }

    private void acceptWrite(Request request, KeyState write, KeyState state) {
      Dot dot = request.dot();
      if (!hasRetries) {
        Set<Dot> expected = new HashSet<>(getLiveDots(replica));
        expected.removeAll(request.read().dots());
        expected.removeIf(it -> isLowerSequence(it, dot));
        expected.addAll(getLiveDots(write));
        assertThat(getLiveDots(state))
            .as("seed=%d, replica=%s, write=%s", seed, replica, write)
            .isEqualTo(expected);
      }
      recordEvent(Event.WRITER_FLOOR, state.vector().floors.getLocalFloor().writerMs() > 0);
      recordEvent(Event.GENERATED_FLOOR, state.vector().floors.getLocalFloor().generatedMs() > 0);
      recordEvent(
          Event.RESTART_AFTER_FLOOR,
          writes.stream().anyMatch(it -> it.vector().findCoveringDot(dot, nowMs) != null));
      writes.add(addCopy(write));
      addCopy(pickItem(copies).merge(write));
      replica = addCopy(state);
    }

    private static boolean isLowerSequence(Dot dot, Dot other) {
      return dot.actor().isWriter()
          && dot.actor().equals(other.actor())
          && dot.comparePosition(other) < 0;
    }

    private KeyState createWrite(Request request) {
      long ttlMs = request.ttlMs();
      long expiresAtMs = ttlMs == Version.NEVER_EXPIRES ? ttlMs : nowMs + ttlMs;
      Version version =
          ttlMs == 0
              ? Version.ofTombstone(request.dot(), nowMs)
              : Version.ofValue(request.dot(), nowMs, expiresAtMs, new byte[1]);
      return KeyState.ofWrite(
          version, Bounds.computeBoundMs(version, nowMs, GRACE_MS), request.read().context());
    }

    /** Checks that a store could hold {@code state}, also after any collection. */
    private KeyState addCopy(KeyState state) {
      for (KeyState stored : List.of(state, state.collect(nowMs + random.nextInt(20)))) {
        assertThat(KeyStateCodec.METADATA.fromBytes(KeyStateCodec.METADATA.toBytes(stored)))
            .as("seed=%d", seed)
            .isEqualTo(stored);
      }
      copies.add(state);
      return state;
    }

    private void recordEvent(Event event, boolean hasOccurred) {
      if (hasOccurred) {
        events.add(event);
      }
    }

    private Set<Dot> getLiveDots(KeyState state) {
      return state.versions().stream()
          .filter(version -> version.isLive(nowMs))
          .map(Version::dot)
          .collect(Collectors.toSet());
    }

    private <T> T pickItem(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
