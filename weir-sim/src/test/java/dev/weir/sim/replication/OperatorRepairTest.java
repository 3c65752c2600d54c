package dev.weir.sim.replication;

import static dev.weir.sim.RepairFixture.createWrite;
import static dev.weir.sim.RepairFixture.getStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.replication.VerifyResult;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorRepairTest {
  private final RepairFixture fixture = new RepairFixture(RepairFixture.configureThreeNodes());
  private final SimulatedHost first = fixture.first;
  private final SimulatedHost second = fixture.second;
  private final SimulatedHost third = fixture.third;

  @BeforeEach
  void disableExchange() {
    fixture.disableExchange();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void verifyFailsUntilRepairHasFetchedTheMissingKey(boolean isFull) {
    fixture.storeKeys("key", 2_000, first, second, third);
    fixture.storeKeys("missing", 1, first);

    assertThat(verifyHost(first).failures()).isEmpty();
    assertThat(verifyHost(third).failures())
        .containsExactly(
            new VerifyResult.Failure(
                fixture.getPartitionIndex("missing0"),
                "n0",
                "at least 1 keys lack a write that node n0 holds"));
    runRepair(third, isFull);

    assertThat(getStatus(third).treesRebuilt()).isEqualTo(isFull ? 2 : 0);
    assertThat(getStatus(third).keysRepaired()).isEqualTo(1);
    assertThat(getStatus(third).failedPartitionCount()).isZero();
    assertThat(verifyHost(third).failures()).isEmpty();
  }

  @Test
  void verifyPassesWithWritesInFlight() {
    var sequence = new AtomicLong();
    fixture.repeatTask(
        5,
        () -> {
          String key = "key" + sequence.incrementAndGet() % 500;
          KeyState write = createWrite("writer", sequence.get(), fixture.getNowMs());
          fixture.storeState(key, write, first, second);
          fixture
              .cluster
              .getSimulator()
              .scheduleMillis(300, () -> fixture.storeState(key, write, third));
        });
    fixture.runSeconds(1);

    assertThat(verifyHost(third).failures()).isEmpty();
    assertThat(getStatus(third).keysScanned()).isPositive();
  }

  @Test
  void verifyAndRepairReportReplicaThatIsDown() {
    fixture.storeKeys("key", 10, second);
    first.crash();

    runRepair(third, true);

    assertThat(getStatus(third).failedPartitionCount()).isEqualTo(2);
    assertThat(getStatus(third).keysRepaired()).isEqualTo(10);
    assertThat(verifyHost(third).failures())
        .extracting(VerifyResult.Failure::peer)
        .containsExactly("n0", "n0");
  }

  @Test
  void repairThatWaitsForStalledReplicaDoesNotBlockTheNext() {
    fixture.storeKeys("key", 10, first);
    first.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    fixture.runSeconds(4);
    third.getNode().getRepair().startRepair(true);
    fixture.runSeconds(2);
    assertThat(getStatus(third).running()).isTrue();

    fixture.storeKeys("later", 5, second);
    third.getNode().getRepair().startRepair(true);
    fixture.runSeconds(2);

    assertThat(getStatus(third).treesRebuilt()).isEqualTo(4);
    assertThat(getStatus(third).keysRepaired()).isGreaterThanOrEqualTo(5);
    first.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    fixture.cluster.runUntil(() -> !getStatus(third).running(), Duration.ofSeconds(30));
    assertThat(getStatus(third).keysRepaired()).isEqualTo(15);
  }

  @Test
  void throttledRepairDoesNotDelayTheWatermark() {
    var throttled =
        new RepairFixture(
            RepairFixture.configureThreeNodes()
                .setting("tombstone.grace_ms", Long.toString(RepairFixture.GRACE_MS))
                .setting("scheduler.max_bytes_per_second", "524288"));
    throttled.storeKeys("key", 10, throttled.first, throttled.second, throttled.third);

    for (int i = 0; i < 2_000; i++) {
      var unused =
          throttled
              .third
              .getNode()
              .getScheduler()
              .submit(
                  WorkClass.COMPARISON, 32 << 10, () -> CompletableFuture.completedFuture(true));
    }

    throttled.waitUntilWatermarkPasses("key0", throttled.getNowMs());
  }

  @Test
  void fullRepairOfRecentWriteListsNoOlderKeysOfItsTag() {
    fixture.storeKeys("{vehicle}:old", 2_000, first, second, third);
    fixture.runSeconds(20);
    fixture.storeKeys("{vehicle}:new", 1, first);

    runRepair(third, /* isFull= */ true);

    assertThat(getStatus(third).keysRepaired()).isEqualTo(1);
    // The rebuild counts each stored key once.
    assertThat(getStatus(third).keysScanned()).isBetween(2_001L, 2_010L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyFullRepairFindsKeyBelowTheWatermark(boolean isFull) {
    var aged =
        new RepairFixture(
            RepairFixture.configureThreeNodes()
                .setting("tombstone.grace_ms", Long.toString(RepairFixture.GRACE_MS)));
    long oldTimeMs = aged.getNowMs();
    aged.waitUntilWatermarkPasses("old", oldTimeMs + 5_000);
    aged.storeState("old", RepairFixture.createWrite("writer", 1, oldTimeMs), aged.first);

    aged.third.getNode().getRepair().startRepair(isFull);
    aged.runSeconds(1);

    assertThat(aged.getValues(aged.third, "old")).hasSize(isFull ? 1 : 0);
  }

  @Test
  void fullRepairKeepsACorrectTreeAndIgnoresItsHistory() {
    fixture.storeKeys("{vehicle}:", 10, first, second, third);
    int partitionIndex = fixture.getPartitionIndex("{vehicle}:5");
    Key key = Key.of("{vehicle}:5");
    var entry = new KeyEntry(key, third.getStore().getState(partitionIndex, key));
    fixture.cluster.callNode(
        third, node -> third.getStore().removeIfUnchanged(partitionIndex, List.of(entry)));
    HashTree tree = getTree(third, partitionIndex);

    runRepair(third, /* isFull= */ true);

    assertThat(getStatus(third).keysRepaired()).isEqualTo(1);
    assertThat(getTree(third, partitionIndex)).isSameAs(tree);
  }

  @Test
  void fullRepairReplacesATreeWithTheTermsOfAMissingKey() {
    fixture.storeKeys("key", 1, first, second);
    int partitionIndex = fixture.getPartitionIndex("key0");
    Key key = Key.of("key0");
    getTree(third, partitionIndex)
        .updateKey(key, KeyState.EMPTY, first.getStore().getState(partitionIndex, key));

    runRepair(third, /* isFull= */ true);

    assertThat(fixture.getValues(third, "key0")).containsExactly("writer:1");
  }

  private HashTree getTree(SimulatedHost host, int partitionIndex) {
    return fixture.cluster.callNode(
        host, node -> host.getStore().readTree(partitionIndex, tree -> tree));
  }

  private VerifyResult verifyHost(SimulatedHost host) {
    return fixture.cluster.callNode(host, node -> node.getRepair().verifyReplicas());
  }

  private void runRepair(SimulatedHost host, boolean isFull) {
    host.getNode().getRepair().startRepair(isFull);
    assertThat(getStatus(host).running()).isTrue();
    fixture.cluster.runUntil(() -> !getStatus(host).running(), Duration.ofSeconds(30));
  }
}
