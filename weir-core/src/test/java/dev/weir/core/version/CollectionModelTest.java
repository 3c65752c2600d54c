package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.store.tree.HashTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs one key on three replicas that collect at random moments, beside a reference that neither
 * collects nor uses floors. Both must give every write the same answer, and show the same values.
 */
class CollectionModelTest {
  private static final int SEED_COUNT = Integer.getInteger("weir.model_seed_count", 3_000);
  private static final int STEP_COUNT = 80;
  private static final long GRACE_MS = 3;
  private static final Key KEY = Key.of("key");

  /** One read's context, with and without the effects of collection and floors. */
  private record Context(VersionVector actual, VersionVector reference) {}

  /** A client's request, which it may repeat once. {@code ttlMs} is 0 for a delete. */
  private record Request(Dot dot, long ttlMs, Context context) {}

  @Test
  void collectionChangesNoAnswerAndNoVisibleValue() {
    int emptiedCount = 0;
    int floorCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var model = new Model(seed);
      for (int step = 0; step < STEP_COUNT; step++) {
        model.runStep();
      }
      KeyState last = model.converge();
      emptiedCount += last.isEmpty() ? 1 : 0;
      floorCount += last.vector().floors.isEmpty() ? 0 : 1;
    }
    assertThat(emptiedCount).isGreaterThan(SEED_COUNT / 10);
    assertThat(floorCount).isGreaterThan(SEED_COUNT / 10);
  }

  private static final class Model {
    private final int seed;
    private final Random random;
    private final boolean isHistory;
    private final List<KeyState> replicas = new ArrayList<>(Collections.nCopies(3, KeyState.EMPTY));
    private final List<KeyState> hints = new ArrayList<>();

    /** Old disks and delivered hints, which can return at any time. */
    private final List<KeyState> snapshots = new ArrayList<>(List.of(KeyState.EMPTY));

    private final List<Context> contexts =
        new ArrayList<>(List.of(new Context(VersionVector.EMPTY, VersionVector.EMPTY)));
    private final List<Request> requests = new ArrayList<>();
    private DotGenerator generator;
    private KeyState reference = KeyState.EMPTY;
    private long nowMs = 1;
    private long watermarkMs;

    Model(int seed) {
      this.seed = seed;
      random = new Random(seed);
      isHistory = seed % 4 == 0;
      generator = new DotGenerator(random);
    }

    void runStep() {
      int index = random.nextInt(replicas.size());
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> sendWrite(createRequest());
        case 3 ->
            sendWrite(
                requests.isEmpty()
                    ? createRequest()
                    : requests.remove(random.nextInt(requests.size())));
        case 4, 5 -> nowMs += random.nextInt(8);
        case 6 -> {
          syncReplicas();
          watermarkMs = nowMs;
          contexts.add(
              new Context(
                  ReadContext.createContext(
                      replicas.get(index), watermarkMs, ReadTime.ofWallTime(nowMs)),
                  ReadContext.createContext(reference, 0, ReadTime.ofWallTime(nowMs))));
        }
        case 7, 8 -> replicas.set(index, replicas.get(index).collect(watermarkMs));
        case 9 -> snapshots.add(replicas.get(index));
        case 10 -> replicas.set(index, replicas.get(index).merge(pickItem(snapshots)));
        default -> generator = new DotGenerator(random);
      }
      assertThat(listLiveVersions(mergeAllCopies()))
          .as("seed=%d", seed)
          .isEqualTo(listLiveVersions(reference));
    }

    private Request createRequest() {
      Context context =
          random.nextBoolean()
              ? contexts.get(0)
              : random.nextBoolean() ? pickItem(contexts) : contexts.get(contexts.size() - 1);
      long ttlMs =
          isHistory || random.nextBoolean() ? random.nextInt(4) * 4L : Version.NEVER_EXPIRES;
      if (random.nextBoolean()) {
        DotGenerator.Generated generated = generator.generateDot(KEY, ttlMs, nowMs);
        return new Request(
            generated.dot(),
            ttlMs,
            new Context(context.actual().merge(generated.expired()), context.reference()));
      }
      var writer = new Actor(true, new byte[] {(byte) random.nextInt(2)});
      var request =
          new Request(new Dot(writer, random.nextInt(6), random.nextLong()), ttlMs, context);
      requests.add(request);
      return request;
    }

    private void sendWrite(Request request) {
      KeyState write = createWrite(request, request.context().actual());
      KeyState referenceWrite = createWrite(request, request.context().reference());
      if (write.versions().isEmpty() || referenceWrite.versions().isEmpty()) {
        return; // The coordinator refuses a write that its own context covers.
      }
      if (random.nextInt(3) == 0) {
        hints.add(write);
        snapshots.add(write);
      } else {
        KeyState collected = mergeAllCopies().collect(watermarkMs);
        ApplyResult result =
            WriteRule.decideWrite(collected, write, Origin.CLIENT, watermarkMs).result();
        assertThat(result)
            .as("seed=%d", seed)
            .isEqualTo(
                WriteRule.decideWrite(reference, referenceWrite, Origin.CLIENT, watermarkMs)
                    .result());
        if (result.status() != ApplyResult.Status.DURABLE) {
          return;
        }
        int index = random.nextInt(replicas.size());
        replicas.set(index, replicas.get(index).merge(write));
      }
      reference = reference.merge(referenceWrite);
    }

    private KeyState createWrite(Request request, VersionVector context) {
      long ttlMs = request.ttlMs();
      Version version =
          ttlMs == 0
              ? Version.ofTombstone(request.dot(), nowMs)
              : Version.ofValue(
                  request.dot(),
                  nowMs,
                  ttlMs == Version.NEVER_EXPIRES ? ttlMs : nowMs + ttlMs,
                  new byte[1]);
      return KeyState.ofWrite(version, Bounds.computeBoundMs(version, nowMs, GRACE_MS), context);
    }

    /** Lets every TTL end, and returns the state on which the replicas then agree. */
    KeyState converge() {
      syncReplicas();
      nowMs += 100;
      KeyState last = replicas.get(0).collect(nowMs);
      assertThat(last.getCollectionTimeMs()).as("seed=%d", seed).isEqualTo(Long.MAX_VALUE);
      assertThat(last.isEmpty() || !isHistory).as("seed=%d leaves %s", seed, last).isTrue();
      var tree = new HashTree();
      tree.updateKey(KEY, KeyState.EMPTY, last);
      assertThat(Arrays.stream(tree.copyLeaves()).allMatch(leaf -> leaf == 0))
          .as("seed=%d leaves %s", seed, last)
          .isEqualTo(last.isEmpty());
      assertThat(KeyStateCodec.METADATA.fromBytes(KeyStateCodec.METADATA.toBytes(last)))
          .isEqualTo(last);
      for (KeyState snapshot : snapshots) {
        assertThat(listLiveVersions(last.merge(snapshot)))
            .as("seed=%d", seed)
            .isEqualTo(listLiveVersions(reference));
      }
      return last;
    }

    private void syncReplicas() {
      Collections.fill(replicas, mergeAllCopies());
      hints.clear();
    }

    private KeyState mergeAllCopies() {
      return Stream.concat(replicas.stream(), hints.stream())
          .reduce(KeyState.EMPTY, KeyState::merge);
    }

    private List<Version> listLiveVersions(KeyState state) {
      return state.versions().stream().filter(version -> version.isLive(nowMs)).toList();
    }

    private <T> T pickItem(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
