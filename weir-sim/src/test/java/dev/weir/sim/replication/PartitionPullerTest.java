package dev.weir.sim.replication;

import static dev.weir.sim.RepairFixture.createWrite;
import static dev.weir.sim.RepairFixture.getStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.pull.PullResult;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionPullerTest {
  private static final PullOptions OPTIONS = PullOptions.of(WorkClass.TRANSFER);

  private final RepairFixture fixture =
      new RepairFixture(RepairFixture.configureThreeNodes().partitionCount(1));
  private final SimulatedHost source = fixture.first;
  private final SimulatedHost puller = fixture.second;

  @BeforeEach
  void disableExchange() {
    fixture.disableExchange();
  }

  /** The overwrites reach the source only. 3,000 per request overflow its overwrite log. */
  @ParameterizedTest
  @ValueSource(ints = {100, 3_000})
  void coversKeysThatMoveToOtherBucketsDuringTheSync(int overwritesPerRequest) {
    int keyCount = 1_000;
    fixture.storeKeys("key", keyCount, source);
    var sequence = new AtomicLong(1);
    fixture
        .cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> {
              if (id == RepairFixture.SCAN_MESSAGE_ID) {
                for (int i = 0; i < overwritesPerRequest; i++) {
                  long next = sequence.incrementAndGet();
                  // Each request's overwrites land in an earlier bucket than any before.
                  long timestampMs =
                      fixture.getNowMs() - 20_000 - next / overwritesPerRequest * 2_000;
                  fixture.storeState(
                      "key" + next % keyCount, createWrite("writer", next, timestampMs), source);
                }
              }
              return id != RepairFixture.SUMMARIZE_MESSAGE_ID;
            });

    runSync(OPTIONS);

    for (int i = 0; i < keyCount; i++) {
      assertThat(fixture.cluster.getDurableValues(puller, "key" + i)).as("key" + i).hasSize(1);
    }
  }

  @Test
  void learnsThatSiblingWasReplacedAlthoughTheVersionsAreEqual() {
    KeyState sibling = createWrite("other", 1, fixture.getNowMs() - 9_000);
    fixture.storeState(
        "key", createWrite("writer", 1, fixture.getNowMs() - 5_000, sibling.vector()), source);
    fixture.storeState("key", createWrite("writer", 2, fixture.getNowMs()), source, puller);

    runSync(OPTIONS);
    fixture.storeState("key", sibling, puller);

    assertThat(fixture.getValues(puller, "key")).containsExactly("writer:2");
  }

  @Test
  void failsBeforeTheSourceHasPersistedTheRequiredEpoch() {
    long epoch = fixture.cluster.getPlacement("key").epoch();

    assertThat(runSync(OPTIONS.withMinPlacementEpoch(epoch)))
        .extracting(
            PullResult::wasSourceCaughtUp,
            PullResult::wasSourceCopyLost,
            PullResult::sourcePlacementEpoch)
        .containsExactly(true, false, epoch);
    assertThatThrownBy(() -> runSync(OPTIONS.withMinPlacementEpoch(epoch + 1)))
        .hasMessageContaining("has not persisted placementEpoch=" + (epoch + 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failsWhenEitherNodeLosesDataMeanwhile(boolean isLossOnSource) {
    fixture.storeKeys("key", 3_000, source);
    SimulatedHost damaged = isLossOnSource ? source : puller;
    PullOptions options =
        OPTIONS.withProgressListener(progress -> damaged.getStore().corruptKey(0, Key.of("key1")));

    assertThatThrownBy(() -> runSync(options)).hasMessageContaining("lost data");
  }

  @Test
  void resumesAfterCancellationWithoutFetchingAgain() {
    fixture.storeKeys("key", 10_000, source);
    var isCancelled = new AtomicBoolean();
    PullOptions options =
        OPTIONS
            .withProgressListener(progress -> isCancelled.set(true))
            .withCancellation(isCancelled::get);

    assertThatThrownBy(() -> runSync(options)).hasMessageContaining("cancelled");
    assertThat(getStatus(puller).keysRepaired()).isBetween(1L, 5_000L);
    runSync(OPTIONS);
    assertThat(getStatus(puller).keysRepaired()).isEqualTo(10_000);
  }

  @Test
  void sendsAtMostEightMebibytesToNodeWhoseDiskStalls() {
    byte[] value = new byte[256 << 10];
    for (int i = 0; i < 400; i++) {
      KeyState write =
          createWrite("writer", 1, fixture.getNowMs() - 1_000L * i)
              .mapVersions(
                  version ->
                      Version.ofValue(
                          version.dot(), version.timestampMs(), Version.NEVER_EXPIRES, value));
      fixture.storeState("key" + i, write, source);
    }
    var outcome =
        fixture.cluster.submitCall(
            puller, node -> node.getRepair().getPuller().syncFrom(0, source.getId(), OPTIONS));
    fixture.cluster.runUntil(() -> getStatus(puller).keysRepaired() >= 100, Duration.ofSeconds(30));
    puller.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    fixture.runSeconds(5);

    long durableBytes = getStatus(puller).keysRepaired() * value.length;
    assertThat(getStatus(source).bytesSent() - durableBytes).isBetween(1L, 8L << 20);
    puller.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    fixture.cluster.runUntil(outcome::isDone, Duration.ofSeconds(30));
    assertThat(outcome).isCompleted();
    assertThat(puller.getStore().getKeyCount(0)).isEqualTo(400);
  }

  @Test
  void concurrentSyncsFetchMostKeysOnce() {
    fixture.storeKeys("key", 3_000, source, fixture.third);
    fixture.cluster.submitCall(
        puller, node -> node.getRepair().getPuller().syncFrom(0, fixture.third.getId(), OPTIONS));

    runSync(OPTIONS);
    fixture.runSeconds(2);

    assertThat(getStatus(puller).keysRepaired()).isBetween(3_000L, 3_300L);
  }

  @Test
  void sendsOldValuesWithTheirListingToCopyThatHasOnlyRecentWrites() {
    for (int i = 0; i < 8_000; i++) {
      fixture.storeState("old" + i, createWrite("writer", 1, fixture.getNowMs() - 20_000), source);
    }
    fixture.storeKeys("recent", 1_500, source, puller);
    var fetchCount = new AtomicLong();
    fixture
        .cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> {
              fetchCount.addAndGet(id == RepairFixture.FETCH_MESSAGE_ID ? 1 : 0);
              return id != RepairFixture.SUMMARIZE_MESSAGE_ID;
            });

    runHashPass();

    assertThat(getStatus(puller).keysRepaired()).isEqualTo(8_000);
    assertThat(fixture.cluster.getDurableValues(puller, "old7")).containsExactly("writer:1");
    assertThat(fetchCount).as("pages of up to 2,048 keys, in 4 streams").hasValueBetween(1, 8);
    assertThat(getStatus(source).bytesSent()).isLessThan(8_200L * "writer:1".length());
  }

  @Test
  void sendsNoOtherValuesWhenFewKeysAreMissing() {
    fixture.storeKeys("shared", 10_000, source, puller);
    fixture.storeKeys("missing", 1_000, source);

    runHashPass();

    assertThat(getStatus(source).bytesSent() / "writer:1".length())
        .as("the missing keys, and at most half of the oldest bucket with one")
        .isBetween(1_000L, 1_100L);
  }

  @Test
  void requestsNoValuesOfASourceWhoseVersionsItHasReplaced() {
    for (int i = 0; i < 1_000; i++) {
      fixture.storeState("key" + i, createWrite("writer", 1, fixture.getNowMs() - 20_000), source);
      fixture.storeState("key" + i, createWrite("writer", 2, fixture.getNowMs()), puller);
    }

    runSync(OPTIONS);

    assertThat(getStatus(puller).keysScanned()).isEqualTo(1_000);
    assertThat(getStatus(source).bytesSent()).isZero();
  }

  /** A source that has resumed a memory snapshot repeats its change sequences. */
  @Test
  void discardsItsCursorWhenTheSourceConnectsAgain() {
    fixture.storeKeys("shared", 1_000, source, puller);
    fixture.storeKeys("other", 1_000, puller);
    runSync(OPTIONS);

    puller
        .getNode()
        .getContext()
        .messenger()
        .onPeerIdentified(source.getNode().getContext().self());
    runSync(OPTIONS);

    assertThat(getStatus(puller).keysScanned()).isEqualTo(2_000);
  }

  @Test
  void listsOnlyTheBucketsThatChangedAfterItsCursor() {
    fixture.storeKeys("shared", 1_000, source, puller);
    fixture.storeKeys("other", 1_000, puller);
    runSync(OPTIONS);
    fixture.runSeconds(2);
    long scannedCount = getStatus(puller).keysScanned();
    assertThat(scannedCount).isEqualTo(1_000);
    fixture.storeKeys("missing", 10, source);

    runSync(OPTIONS);

    assertThat(getStatus(puller).keysScanned() - scannedCount).isEqualTo(10);
    assertThat(getStatus(puller).keysRepaired()).isEqualTo(10);
  }

  @Test
  void copiesMoreSiblingsThanClientsMayCreate() {
    for (int i = 0; i < 100; i++) {
      fixture.storeState(
          "key", createWrite("writer" + i, 1, fixture.getNowMs()), i % 2 == 0 ? source : puller);
    }

    runSync(OPTIONS);

    assertThat(fixture.getValues(puller, "key")).hasSize(100);
  }

  @Test
  void passByKeyHashEndsAlthoughATagGrowsFasterThanItIsListed() {
    fixture.storeKeys("{log}:a", 1_000, source);
    fixture.storeKeys("other", 10_000, source);
    var appendCount = new AtomicLong(1_000_000);
    fixture
        .cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> {
              for (int i = 0; id == RepairFixture.SCAN_MESSAGE_ID && i < 300; i++) {
                assertThat(appendCount.incrementAndGet()).isLessThan(1_100_000);
                fixture.storeState(
                    "{log}:b" + appendCount,
                    createWrite("writer", 1, fixture.getNowMs()),
                    source,
                    puller);
              }
              return id != RepairFixture.SUMMARIZE_MESSAGE_ID;
            });

    runHashPass();

    assertThat(puller.getStore().getKeyCount(0)).isEqualTo(source.getStore().getKeyCount(0));
  }

  /** A copy that is not complete to its source's watermark compares by key hash. */
  private void runHashPass() {
    fixture.cluster.callNode(source, node -> source.getStore().setWatermarkMs(0, 1));
    runSync(OPTIONS);
  }

  private PullResult runSync(PullOptions options) {
    return fixture.cluster.callNode(
        puller, node -> node.getRepair().getPuller().syncFrom(0, source.getId(), options));
  }
}
