package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Node;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.hint.HandoffStatus;
import dev.weir.core.replication.pull.KeyOffer;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandoffTest {
  private static final String KEY = "{vehicle}";
  private static final int DESCRIBE_ID = 50;
  private static final int DESCRIBE_RESPONSE_ID = DESCRIBE_ID + 128;
  private static final int DELIVER_ID = 80;
  private static final int DELIVER_RESPONSE_ID = DELIVER_ID + 128;
  private static final Duration ONE_SECOND = Duration.ofSeconds(1);

  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(5).setting("hint.spare_copy", "true").build();
  private final List<SimulatedHost> replicas = cluster.getReplicas(KEY);
  private final SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);

  @Test
  void keepsHintUntilEveryReplicaHasIt() {
    crashReplicas(1, 2);
    assertThat(cluster.writeValue(fallback, KEY, "a")).isEqualTo(WriteOutcome.HINTED);
    replicas.get(1).start();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getDurableValues(replicas.get(1), KEY)).containsExactly("a");
    assertThat(getStatus().hintCount()).isEqualTo(1);
    assertThat(getStatus().failures())
        .extracting(HandoffStatus.Failure::node)
        .containsExactly(replicas.get(2).getId());

    replicas.get(2).start();
    cluster.waitUntilConverged();
    assertThat(getStatus().removedCount()).isEqualTo(1);
    assertThat(cluster.getDurableValues(replicas.get(2), KEY)).containsExactly("a");
  }

  @Test
  void keepsHintWhileReplicaCannotSync() {
    crashReplicas(1, 2);
    cluster.writeValue(fallback, KEY, "a");
    replicas.get(2).getDisk().setCondition(SimulatedDisk.Condition.FULL);
    replicas.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(getStatus().hintCount()).isEqualTo(1);
  }

  @Test
  void deliversOnlyCopyAfterOtherHolderIsDestroyed() {
    crashReplicas(0, 1, 2);
    cluster.writeValue(fallback, KEY, "a");
    cluster.getFallbacks(KEY).get(1).replaceDisk(new DiskImage());
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.waitUntilConverged();
    assertThat(cluster.readValues(fallback, KEY)).containsExactly("a");
  }

  @Test
  void keepsNewerVersionThatArrivesDuringDelivery() {
    crashReplicas(0, 1, 2);
    cluster.writeValue(fallback, KEY, "old");
    // The confirmations reach a paused fallback, which then also has a newer write to process.
    cluster.getNetwork().setFrameFilter((from, to, id) -> id != DELIVER_ID);
    replicas.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(3));
    replicas.get(0).getDisk().setSyncLatency(Duration.ofMillis(400));
    cluster.getNetwork().heal();
    long responseCount = cluster.getNetwork().getFrameCount(DELIVER_RESPONSE_ID);
    cluster.runUntil(
        () -> cluster.getNetwork().getFrameCount(DELIVER_RESPONSE_ID) > responseCount,
        Duration.ofSeconds(20));
    cluster.getNetwork().setFrameFilter((from, to, id) -> id >= 20 || !isReplica(to));
    assertThat(cluster.writeValue(fallback, KEY, "new")).isEqualTo(WriteOutcome.HINTED);
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();
    assertThat(cluster.readValues(fallback, KEY)).containsExactly("new");
  }

  @Test
  void offersEachHintOnceToLiveReplicasDuringOutage() {
    crashReplicas(1, 2);
    writeKeys(0, 1_000);
    assertThat(countListingsOfNewHints()).isLessThanOrEqualTo(100);
    assertThat(replicas.get(0).getStore().getStatus().keyCount()).isEqualTo(1_100);
  }

  @Test
  void offersNoSpareCopyUntilTheOutageEnds() {
    var initialPlacements = cluster.getView().getPlacements();
    crashReplicas(2);
    writeKeys(0, 1_000);
    cluster.runFor(ONE_SECOND);
    assertThat(cluster.getView().getPlacements()).isEqualTo(initialPlacements);
    long countBeforeExclusion = countListedKeys();

    cluster.runUntil(
        () ->
            cluster.getView().getPlacements().stream()
                .anyMatch(it -> it.inSync().isExclusionComplete()),
        Duration.ofSeconds(30));
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(countListedKeys() - countBeforeExclusion)
        .as("the exclusion costs at most one scan: 1,000 hints for each of 2 live replicas")
        .isLessThanOrEqualTo(2 * 1_000);
    assertThat(countListingsOfNewHints()).isZero();

    replicas.get(2).start();
    assertThat(cluster.waitUntilConverged()).isLessThan(Duration.ofSeconds(5));
    assertThat(getStatus().removedCount()).isEqualTo(1_100);
  }

  /** Adds 100 hints to 1,000 older ones. */
  private long countListingsOfNewHints() {
    cluster.runFor(ONE_SECOND);
    long listedCount = countListedKeys();
    writeKeys(1_000, 1_100);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(getStatus().hintCount()).isEqualTo(1_100);
    return countListedKeys() - listedCount;
  }

  @Test
  void confirmsHintsWithoutValuesAfterTheOwnerHasPulled() {
    crashReplicas(2);
    writeKeys(0, 1_000);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNetwork().delayFrames(replicas.get(2).getId(), DESCRIBE_ID, 4_000);

    replicas.get(2).start();
    cluster.runUntil(() -> getStatus().removedCount() == 1_000, Duration.ofSeconds(60));

    assertThat(fallback.getNode().getRepair().getStatus().bytesSent()).isZero();
  }

  @Test
  void deletesHintsWhoseBucketsEqualTheOwnersWithoutListingThem() {
    crashReplicas(2);
    writeKeys(0, 1_000);
    cluster.getNetwork().setFrameFilter((from, to, id) -> id != DELIVER_ID);
    replicas.get(2).start();
    cluster.runFor(Duration.ofSeconds(20));
    long listedCount = countListedKeys();
    assertThat(getStatus().hintCount()).isEqualTo(1_000);

    cluster.getNetwork().heal();
    cluster.runUntil(() -> getStatus().removedCount() == 1_000, Duration.ofSeconds(5));

    assertThat(countListedKeys()).isEqualTo(listedCount);
  }

  @Test
  void deletesDeliveredHintsWhileNewOnesArrive() {
    crashReplicas(2);
    writeKeys(0, 1_000);
    cluster.runFor(Duration.ofSeconds(2));
    replicas.get(2).start();
    replicas.get(2).getDisk().setSyncLatency(Duration.ofMillis(700));

    for (int i = 1_000; i < 1_300; i++) {
      writeKeys(i, i + 1);
      cluster.runFor(Duration.ofMillis(100));
    }
    assertThat(getStatus().hintCount()).isBetween(1L, 150L);
    cluster.waitUntilConverged();
    assertThat(replicas.get(2).getStore().getStatus().keyCount()).isEqualTo(1_300);
  }

  @Test
  void keepsHintsThatAnOwnerLostAfterItsConfirmation() {
    crashReplicas(0, 1, 2);
    writeKeys(0, 10);
    replicas.get(0).start();
    cluster.runUntil(
        () -> replicas.get(0).getStore().getStatus().keyCount() == 10, Duration.ofSeconds(30));
    cluster.runFor(ONE_SECOND);
    replicas.get(0).replaceDisk(new DiskImage());
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> id != DESCRIBE_ID || !from.equals(replicas.get(0).getId()));

    replicas.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(getStatus().hintCount()).isEqualTo(10);
  }

  @Test
  void scansHintsOnceForARebootedOwner() {
    replicas.get(2).cutPower();
    cluster.runFor(ONE_SECOND);
    writeKeys(0, 2_000);
    cluster.runFor(Duration.ofSeconds(15));
    long earlierCount = countListedKeys();
    cluster.getNetwork().delayFrames(replicas.get(2).getId(), DESCRIBE_ID, 2_000);

    replicas.get(2).start();
    cluster.runUntil(() -> getStatus().removedCount() == 2_000, Duration.ofSeconds(60));

    assertThat(countListedKeys() - earlierCount).isLessThan(4 * 2_000);
  }

  @Test
  void deliversOnlyCopiesWhileTheOwnersPullOtherPartitions() {
    crashReplicas(0, 1, 2);
    writeKeys(0, 10);
    cluster.runFor(Duration.ofSeconds(10));
    SimulatedHost otherSource = cluster.getFallbacks(KEY).get(1);
    cluster.getNetwork().delayFrames(otherSource.getId(), DESCRIBE_RESPONSE_ID, 9_000);

    replicas.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(replicas).anyMatch(host -> host.getNode().getRepair().getCatchUp().isCatchingUp());
    assertThat(getStatus().removedCount()).isEqualTo(10);
  }

  @Test
  void deliversHintsToOwnerWhosePullsNeverEnd() {
    crashReplicas(2);
    writeKeys(0, 10);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNetwork().setFrameFilter((from, to, id) -> id != DESCRIBE_ID || !isReplica(to));

    replicas.get(2).start();
    cluster.runFor(Duration.ofSeconds(130));

    assertThat(getStatus().removedCount()).isEqualTo(10);
  }

  @Test
  void deliversHintsWhileTheOwnersPullsFail() {
    cluster.runFor(Duration.ofSeconds(60));
    crashReplicas(2);
    writeKeys(0, 1_000);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNetwork().setFrameFilter((from, to, id) -> id != DESCRIBE_ID || !isReplica(to));

    replicas.get(2).start();
    cluster.runFor(Duration.ofSeconds(45));

    assertThat(getStatus().removedCount()).isEqualTo(1_000);
  }

  @Test
  void offersSpareCopyOnceAReplicaThatWasSentTheWriteFails() {
    crashReplicas(2);
    writeKeys(0, 1);
    cluster.runFor(Duration.ofSeconds(5));
    replicas.get(1).getLoop().pause();
    assertThat(cluster.writeValue(fallback, KEY, "a")).isEqualTo(WriteOutcome.HINTED);

    crashReplicas(0, 1);
    replicas.get(1).start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getDurableValues(replicas.get(1), KEY)).containsExactly("a");
  }

  @Test
  void deliversToSlowReplica() {
    replicas.get(2).getDisk().setSyncLatency(Duration.ofMillis(100));
    writeKeys(0, 2_000);
    assertThat(getStatus().hintCount()).isPositive();
    cluster.waitUntilConverged();
    assertThat(replicas.get(2).getStore().getStatus().keyCount()).isEqualTo(2_000);
  }

  @Test
  void refusesHintsOfNodeRemovedByForce() {
    cluster.runFor(ONE_SECOND); // The new cluster's replicas save that they are caught up.
    crashReplicas(0, 1, 2);
    cluster.isolateHost(fallback);
    cluster.waitForResponse(cluster.submitWrite(fallback, KEY, "unacknowledged"));
    assertThat(cluster.getDurableValues(fallback, KEY)).containsExactly("unacknowledged");
    replicas.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.callNode(
        replicas.get(0), node -> node.getOperations().removeNode(fallback.getId(), true, false));
    cluster.waitUntilConverged();

    // The removed node never learns of its removal, and keeps offering the hint.
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter((from, to, id) -> id < 20 || id > 49 || !to.equals(fallback.getId()));
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.readValues(replicas.get(0), KEY)).isEmpty();
  }

  @Test
  void leavingNodeDoesNotCountAsCopy() {
    cluster.callNode(
        fallback, node -> node.getOperations().removeNode(fallback.getId(), false, false));
    cluster.runFor(Duration.ofMillis(100));
    cluster.isolateHost(fallback);
    cluster.getNetwork().unblockLink(fallback.getId(), replicas.get(0).getId());
    cluster.getNetwork().unblockLink(replicas.get(0).getId(), fallback.getId());
    assertThat(cluster.waitForResponse(cluster.submitWrite(fallback, KEY, "a")).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private boolean isReplica(NodeId node) {
    return cluster.getPlacement(KEY).isReplica(node);
  }

  private void crashReplicas(int... indexes) {
    IntStream.of(indexes).forEach(index -> replicas.get(index).crash());
    cluster.runFor(ONE_SECOND);
  }

  private void writeKeys(int firstIndex, int endIndex) {
    IntStream.range(firstIndex, endIndex).forEach(i -> cluster.writeValue(fallback, KEY + i, "v"));
  }

  /** Counts the keys that the running replicas have compared with a source. */
  private long countListedKeys() {
    return replicas.stream()
        .filter(SimulatedHost::isRunning)
        .mapToLong(host -> RepairFixture.getStatus(host).keysScanned())
        .sum();
  }

  private HandoffStatus getStatus() {
    return fallback.getNode().getHandoff().getStatus();
  }

  @Test
  void deletesHintsThatAllOwnersHoldWhileOneRefusesTheOthers() {
    crashReplicas(1, 2);
    for (int i = 0; i < 600; i++) {
      cluster.writeValue(fallback, KEY + i, "held");
    }
    cluster.getNetwork().setFrameFilter((from, to, id) -> id != DELIVER_ID);
    replicas.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(30));
    replicas
        .subList(1, 3)
        .forEach(host -> host.getDisk().setCondition(SimulatedDisk.Condition.FULL));
    for (int i = 0; i < 600; i += 60) {
      cluster.writeValue(fallback, KEY + i, "missing");
    }
    cluster.runFor(ONE_SECOND);
    assertThat(getStatus().hintCount()).isEqualTo(600);

    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(getStatus().hintCount()).isEqualTo(10);

    replicas.forEach(host -> host.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY));
    cluster.waitUntilConverged();
    assertThat(cluster.getDurableValues(replicas.get(2), KEY + 60)).containsExactly("missing");
  }

  @Test
  void refusesOffersBeyondItsLimitWhileItsDiskStalls() {
    cluster.writeValue(fallback, KEY, "a");
    SimulatedHost owner = replicas.get(0);
    cluster.runFor(ONE_SECOND);
    int partitionIndex = cluster.getPlacement(KEY).partitionIndex();
    var entry = new KeyEntry(Key.of(KEY), owner.getStore().getState(partitionIndex, Key.of(KEY)));
    var offer = new KeyOffer(partitionIndex, Collections.nCopies(256, entry));
    Function<Node, CompletableFuture<Long>> sendOffer =
        node -> node.getContext().rpc().call(owner.getId(), KeyOffer.METHOD, offer, 10_000);
    owner.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    var calls =
        IntStream.range(0, 100).mapToObj(i -> cluster.submitCall(fallback, sendOffer)).toList();
    cluster.runFor(ONE_SECOND);
    assertThat(calls)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeBetween(30, 40);

    owner.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.callNode(fallback, sendOffer)).isEqualTo(cluster.getPlacement(KEY).epoch());
  }
}
