package dev.weir.sim.version;

import static dev.weir.sim.RepairFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.feed.ChangeFeedTest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * In a partition, one side takes sequence 5 without a TTL. The other takes sequence 6, and sequence
 * 4 after the period of sequence 6. Sequence 4 may be a retry or a restart.
 */
class EndedSequenceTest extends SingleKeyScenario {
  enum Fault {
    DOWN,
    EMPTY_DISK,
    OLD_DISK,
    REMOVED
  }

  private static final int DELIVERY_RECORDS_MESSAGE_ID = 66;

  private final SimulatedHost fallback = fallbacks.get(0);
  private final SimulatedHost otherFallback = fallbacks.get(1);

  EndedSequenceTest() {
    super(5);
    fixture.runSeconds(15);
  }

  @Test
  void hintOfADeleteThatGotOkRemovesTheRetryBeforeRepairDoes() {
    separateHosts(List.of(first, otherFallback));
    fixture.runSeconds(3);
    assertThat(writeKey(second, "writer", 5, null, null, 0).getResult()).isEqualTo(WriteOutcome.OK);
    Dot deleteDot = getState(second).versions().get(0).dot();
    fixture.storeState(KEY, getState(second), fallback);
    fallback.getNode().getHandoff().recordHint(fixture.getPartitionIndex(KEY), Key.of(KEY), false);
    storeAfterEndedSequence(first);

    cluster.getNetwork().heal();
    dropMessages(RepairFixture.DESCRIBE_MESSAGE_ID, RepairFixture.SUMMARIZE_MESSAGE_ID);
    fixture.waitUntil(() -> getState(first).vector().findEntry(deleteDot) != null, TIMEOUT);
    cluster.getNetwork().heal();

    assertReplicasHold();
  }

  @Test
  void hintedDeleteRemovesTheRetry() {
    separateFallbacks();
    assertThat(writeKey(fallback, "writer", 5, null, null, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    storeAfterEndedSequence(first, second, third);

    cluster.getNetwork().heal();

    assertReplicasHold();
  }

  @Test
  void hintedDeleteRemovesTheRetryWhileOneOfItsHoldersIsDown() {
    separateFallbacks();
    writeKey(fallback, "writer", 5, null, null, 0).getResult();
    storeAfterEndedSequence(first, second, third);
    otherFallback.crash();

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  void hintedDeleteRemovesTheRetryAfterTheLossOfOneOfItsDisks() {
    separateFallbacks();
    writeKey(fallback, "writer", 5, null, null, 0).getResult();
    storeAfterEndedSequence(first, second, third);
    otherFallback.replaceDisk(new DiskImage());
    otherFallback.start();

    cluster.getNetwork().heal();
    cluster.isolateHost(fallback);
    fixture.runSeconds(10);
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  /** A replica that has caught up from the two others still lacks its hinted writes. */
  @ParameterizedTest
  @CsvSource({"true, EMPTY_DISK", "true, OLD_DISK", "false, OLD_DISK", "false, REMOVED"})
  void hintedDeleteRemovesTheRetryAfterTheLossOfItsOtherCopy(boolean isReplica, Fault fault) {
    SimulatedHost holder = isReplica ? third : otherFallback;
    DiskImage oldImage = holder.getDisk().getImage().copy();
    restartHost(holder);
    separateHosts(List.of(fallback, holder));
    fixture.runSeconds(3);
    assertThat(writeKey(fallback, "writer", 5, null, null, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    storeAfterEndedSequence(first, second);
    holder.crash();
    cluster.getNetwork().heal();
    cluster.isolateHost(fallback);
    injectFault(holder, fault, oldImage);

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "false, DOWN",
    "false, EMPTY_DISK",
    "false, OLD_DISK",
    "false, REMOVED",
    "true, DOWN",
    "true, EMPTY_DISK"
  })
  void restartSurvivesAnUnacknowledgedHintAfterAFaultOfAHolderThatHadDelivered(
      boolean isReplica, Fault fault) {
    SimulatedHost holder = isReplica ? third : otherFallback;
    DiskImage oldImage = holder.getDisk().getImage().copy();
    restartHost(holder);
    storeUnacknowledgedHint();
    storeAfterEndedSequence(first, second, third);
    holder.crash();
    injectFault(holder, fault, oldImage);
    restartHost(first);
    restartHost(second);

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(getState(first).vector().hasOrigins()).as("a preserved copy").isTrue();
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:4");
  }

  @Test
  @ExpectedToFail(
      value = "VE-63: a retry leaves no trace on the node that has stored the first attempt",
      withExceptions = AssertionError.class)
  void retriedDeleteRemovesTheRetryWhileOneOfItsHoldersIsDown() {
    storeUnacknowledgedHint();
    fixture.runSeconds(10);
    cluster.getNetwork().heal();
    separateFallbacks();
    fixture.runSeconds(5);

    hintedDeleteRemovesTheRetryWhileOneOfItsHoldersIsDown();
  }

  /** The added node cannot hear from the isolated one, so its disk check does not finish. */
  @Test
  void restartSurvivesAnUnacknowledgedHintWhileAnAddedHolderIsDown() {
    storeUnacknowledgedHint();
    storeAfterEndedSequence(first, second, third);
    SimulatedHost added = cluster.addHost();
    cluster.isolateHost(fallback);
    fixture.runSeconds(3);
    cluster.callNode(
        first, node -> node.getOperations().addNodes(List.of(added.getId()), /* dryRun= */ false));
    fixture.runSeconds(20);
    ClusterView view = first.getNode().getTopology().getView();
    assertThat(view.getHolders().getListedNodes(view.getPlacement(fixture.getPartitionIndex(KEY))))
        .contains(added.getId());
    added.crash();

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:4");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false"})
  void hintedDeleteRemovesTheRetryAfterARollbackThatOnlyItsOtherHolderCanDetect(
      int startCount, boolean isDown) {
    rollBackHolderOfHintedDelete(startCount, /* reportSeconds= */ 2);
    if (isDown) {
      otherFallback.crash();
    }

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "VE-81: the holder has reported no position that its snapshot lacks",
      withExceptions = AssertionError.class)
  void hintedDeleteRemovesTheRetryAfterARollbackThatNoPeerCanDetect() {
    rollBackHolderOfHintedDelete(/* startCount= */ 1, /* reportSeconds= */ 0);

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  /** The holder fails {@code reportSeconds} after the delete, and rejoins without the source. */
  private void rollBackHolderOfHintedDelete(int startCount, int reportSeconds) {
    separateFallbacks();
    fixture.runSeconds(4);
    DiskImage oldImage = otherFallback.getDisk().getImage().copy();
    assertThat(writeKey(fallback, "writer", 5, null, null, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    fixture.runSeconds(reportSeconds);
    otherFallback.cutPower();
    otherFallback.replaceDisk(oldImage);
    cluster.getNetwork().heal();
    cluster.isolateHost(fallback);
    otherFallback.start();
    for (int i = 1; i < startCount; i++) {
      fixture.runSeconds(3);
      restartHost(otherFallback);
    }
    storeAfterEndedSequence(first, second, third);
  }

  /** The holder's reports after the rollback are no evidence, but those before it still are. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartSurvivesAnUnacknowledgedHintAfterARollbackThatOnlyItsSourceCanDetect(
      boolean hasRollback) {
    storeUnacknowledgedHint();
    storeAfterEndedSequence(first, second, third);
    cluster.getNetwork().heal();
    separateFallbacks();
    fixture.runSeconds(4);
    DiskImage oldImage = otherFallback.getDisk().getImage().copy();
    fixture.storeState("{" + KEY + "}other", createHigherSequence(), otherFallback);
    fixture.runSeconds(2);
    otherFallback.cutPower();
    if (hasRollback) {
      otherFallback.replaceDisk(oldImage);
    }
    cluster.getNetwork().heal();
    cluster.isolateHost(fallback);
    otherFallback.start();
    fixture.runSeconds(20);

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:4");
  }

  /** A congested link delays each frame of the check and of the fetch by 1.5 s. */
  @Test
  void hintWithAConflictIsDeliveredOverASlowLink() {
    storeUnacknowledgedHint();
    storeAfterEndedSequence(first, second, third);

    cluster.getNetwork().heal();
    for (SimulatedHost replica : replicas) {
      for (int messageId : List.of(RepairFixture.FETCH_MESSAGE_ID, DELIVERY_RECORDS_MESSAGE_ID)) {
        cluster.getNetwork().delayFrames(replica.getId(), messageId, 1_500);
      }
    }
    fixture.runSeconds(60);

    assertThat(fallback.getNode().getHandoff().getStatus().hintCount()).isZero();
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:4");
  }

  /** That holder keeps hints for the isolated node, and its last report precedes the restart. */
  @Test
  void restartSurvivesAnUnacknowledgedHintWhileAHolderWithOtherHintsIsDown() {
    storeUnacknowledgedHint();
    fixture.runSeconds(2);
    for (int i = 0; i < 50; i++) {
      cluster.submitWrite(
          otherFallback, new WriteRequest(Key.of("key" + i), new byte[1], new byte[1], 1, null, 0));
    }
    fixture.storeExpiringDelete(KEY, 6, replicas);
    fixture.runSeconds(10);
    assertThat(otherFallback.getNode().getHandoff().getStatus().hintCount()).isPositive();
    otherFallback.crash();
    fixture.runSeconds(10);
    fixture.storeState(
        KEY, createWrite("writer", 4, getStamps(first).getMillis()), first, second, third);
    fixture.runSeconds(5);

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:4");
  }

  @Test
  void deleteThatGotOkRemovesTheRetryAfterTheLossOfOneOfItsDisks() {
    cluster.isolateHost(first);
    fixture.storeState(KEY, createHigherSequence(), second, third);
    storeAfterEndedSequence(first);
    second.replaceDisk(new DiskImage());
    second.start();

    healWithFetchesFrom(first, third);

    assertReplicasHold();
  }

  @Test
  void restartThatAReadHasShownSurvivesAnUnacknowledgedSequenceOfTheThirdReplica() {
    showRestartWithoutThirdReplica();

    cluster.getNetwork().heal();

    assertReplicasHold("writer:4");
  }

  @Test
  void restartThatAReadHasShownSurvivesWhileAnotherHolderIsDown() {
    showRestartWithoutThirdReplica();
    fallback.crash();

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:4");
  }

  @Test
  @ExpectedToFail(
      value = "VE-63: the holder that is down may have the second copy of an acknowledged write",
      withExceptions = AssertionError.class)
  void restartThatAReadHasShownSurvivesWhileAHolderIsDownThatHasNotDeliveredSince() {
    cluster.isolateHost(fallback);
    showRestartWithoutThirdReplica();
    fallback.crash();

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:4");
  }

  /** Only repair asks all holders, so no read may decide from the third replica and one other. */
  @ParameterizedTest
  @EnumSource(names = {"COORDINATOR", "DIRECT"})
  void readBeforeRepairShowsTheRestartAndRemovesItNowhere(ReadPath path) {
    showRestartAndHealWithoutRepair();

    for (SimulatedHost other : List.of(first, second)) {
      assertThat(readValues(path, List.of(third, other))).contains("writer:4");
      assertThat(readValues(path, List.of(other, third))).contains("writer:4");
    }
    cluster.getNetwork().heal();

    assertReplicasHold("writer:4", "other:1");
  }

  @Test
  void bulkReadsBeforeRepairRemoveTheRestartNowhere() {
    showRestartAndHealWithoutRepair();
    separateHosts(List.of(second));
    var range = new Response<RangeResult>();
    var query = new RangeQuery(Key.of(KEY), KeyRange.ALL, 3);

    third.getNode().getRanges().readRange(query, third.getLoop().getNanos(), range);

    assertThat(cluster.waitForResponse(range).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.getNetwork().heal();
    assertReplicasHold("writer:4", "other:1");
    assertThat(readValues(ReadPath.RANGE, replicas)).contains("writer:4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupBeforeRepairIsRefusedUntilTheRestartIsDecided(boolean readsPart) {
    showRestartAndHealWithoutRepair();
    var part = new PartRequest(Key.of(KEY), KeyState.EMPTY, KeyState.EMPTY);
    Supplier<KeyState> export =
        () ->
            cluster.callNode(
                third,
                node ->
                    readsPart
                        ? node.getBackup().readPart(cluster.getView(), part)
                        : node.getBackup()
                            .readPage(cluster.getView(), fixture.getPartitionIndex(KEY), null)
                            .thenApply(page -> page.entries().get(0).state()));

    assertThatThrownBy(export::get).hasMessageContaining("awaits repair");
    cluster.getNetwork().heal();
    assertReplicasHold("writer:4", "other:1");

    assertThat(SimulatedCluster.decodeValues(export.get().versions()))
        .containsExactlyInAnyOrder("writer:4", "other:1");
  }

  /** A backup's query serves increments and links. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void feedBeforeRepairSkipsNoKeyAndResumesAfterTheDecision(
      boolean startsWithScan, boolean isBackup) {
    var query = new ChangeQuery(ChangeFeedTest.ALL_KEYS, null, startsWithScan, 100, 0, isBackup);
    Map<String, List<String>> values = new HashMap<>();
    if (!startsWithScan) {
      query = applyPages(query, values);
    }
    showRestartAndHealWithoutRepair();
    String laterKey = "{" + KEY + "}later";
    cluster.writeValue(first, laterKey, "later");

    query = applyPages(query, values);

    assertThat(values).doesNotContainKey(KEY);
    assertThat(cluster.waitForResponse(ChangeFeedTest.submitQuery(third, query)).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.getNetwork().heal();
    assertReplicasHold("writer:4", "other:1");
    assertThat(applyPages(query, values).cursor().isCaughtUp()).isTrue();
    assertThat(values.get(KEY)).containsExactlyInAnyOrder("writer:4", "other:1");
    assertThat(values.get(laterKey)).containsExactly("later");
  }

  /** Returns the query that follows the caught-up page, or the query that has failed. */
  private ChangeQuery applyPages(ChangeQuery firstQuery, Map<String, List<String>> values) {
    ChangeQuery query = firstQuery;
    for (int pageIndex = 0; pageIndex < 100; pageIndex++) {
      Response<ChangeResult> response =
          cluster.waitForResponse(ChangeFeedTest.submitQuery(third, query));
      if (!response.isSuccess()) {
        break;
      }
      ChangeResult page = response.getResult();
      page.entries()
          .forEach(
              it ->
                  values.put(
                      it.key().toString(), SimulatedCluster.decodeValues(it.result().siblings())));
      page.states()
          .forEach(
              it ->
                  values.put(
                      it.key().toString(), SimulatedCluster.decodeValues(it.state().versions())));
      query = query.withCursor(page.cursor(), 0);
      if (page.cursor().isCaughtUp()) {
        break;
      }
    }
    return query;
  }

  @Test
  void readBeforeRepairOmitsARetryWhoseSuccessorIsOnTwoReplicas() {
    cluster.isolateHost(first);
    fixture.storeState(KEY, createHigherSequence(), second, third);
    storeAfterEndedSequence(first);
    healWithoutRepair();

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  void restartThatAReadHasShownSurvivesOnAReplicaThatHadMissedTheEndedSequence() {
    storeRestartWithoutEndedSequenceOnSecondReplica();
    cluster.getNetwork().heal();
    cluster.isolateHost(third);
    dropMessages(RepairFixture.DESCRIBE_MESSAGE_ID, RepairFixture.SUMMARIZE_MESSAGE_ID);
    fixture.runSeconds(3);
    assertSecondReplicaHasOnlyTheRestart();
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:4");
    fixture.runSeconds(1);

    healWithFetchesFrom(second, third);

    assertReplicasHold("writer:4");
  }

  @Test
  @ExpectedToFail(
      value = "VE-88: a replica asks the other holders only if it has the ended sequence",
      withExceptions = AssertionError.class)
  void restartSurvivesRepairOfAReplicaThatMissedTheEndedSequence() {
    storeRestartWithoutEndedSequenceOnSecondReplica();

    healWithFetchesFrom(second, third);

    assertReplicasHold("writer:4");
  }

  @Test
  @ExpectedToFail(
      value = "VE-88: a read asks the third replica only if a copy has the ended sequence",
      withExceptions = AssertionError.class)
  void restartSurvivesReadOfAReplicaThatMissedTheEndedSequence() {
    storeRestartWithoutEndedSequenceOnSecondReplica();
    cluster.getNetwork().heal();
    dropMessages(RepairFixture.DESCRIBE_MESSAGE_ID, RepairFixture.SUMMARIZE_MESSAGE_ID);
    fixture.runSeconds(3);
    assertSecondReplicaHasOnlyTheRestart();

    assertThat(readValues(ReadPath.DIRECT, List.of(second, third))).containsExactly("writer:4");
    cluster.getNetwork().heal();

    assertReplicasHold("writer:4");
  }

  /** Without sequence 6, the two other replicas have the same states as after a restart. */
  @Test
  void readBeforeRepairShowsAnAcknowledgedSequenceAboveADelayedRetryWhileAReplicaIsDown() {
    cluster.isolateHost(second);
    assertThat(putSequence(first, 5, 0).getResult()).isEqualTo(WriteOutcome.OK);
    fixture.runSeconds(20);
    fixture.storeState(KEY, createWrite("writer", 4, getStamps(first).getMillis()), second);
    cluster.getNetwork().heal();
    dropMessages(
        RepairFixture.DESCRIBE_MESSAGE_ID,
        RepairFixture.FETCH_MESSAGE_ID,
        RepairFixture.SUMMARIZE_MESSAGE_ID);
    first.crash();
    fixture.runSeconds(3);

    assertThat(cluster.readValues(second, KEY)).containsExactly("writer:5");
  }

  private void assertSecondReplicaHasOnlyTheRestart() {
    assertThat(getState(second).vector().countMarkers()).isEqualTo(1);
    assertThat(fixture.getValues(second, KEY)).containsExactly("writer:4");
  }

  private void storeRestartWithoutEndedSequenceOnSecondReplica() {
    cluster.isolateHost(second);
    cluster.isolateHost(third);
    fixture.storeState(KEY, createHigherSequence(), third);
    storeAfterEndedSequence(first);
    long stampMs = getState(first).versions().get(0).timestampMs();
    fixture.storeState(KEY, createWrite("writer", 4, stampMs), second);
    fixture.runSeconds(0.1);
    assertSecondReplicaHasOnlyTheRestart();
  }

  @Test
  void hintedDeleteRemovesTheRetryAfterALossOfOneOfItsDisksBeforeTheUpgrade() {
    separateFallbacks();
    writeKey(fallback, "writer", 5, null, null, 0).getResult();
    storeAfterEndedSequence(first, second, third);
    cluster.getNetwork().heal();
    cluster.isolateHost(fallback);
    injectFault(otherFallback, Fault.EMPTY_DISK, new DiskImage());
    restartWithoutIntactPeriod(otherFallback);

    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  void restartSurvivesAnUnacknowledgedHintBetweenALossAndTheUpgrade() {
    injectFault(otherFallback, Fault.EMPTY_DISK, new DiskImage());
    // Release 0.4.0 keeps no delivery records.
    cluster.isolateHost(otherFallback);
    storeUnacknowledgedHint();
    storeAfterEndedSequence(first, second, third);
    restartWithoutIntactPeriod(otherFallback);
    cluster.getNetwork().heal();
    cluster.isolateHost(fallback);
    fixture.runSeconds(10);

    cluster.getNetwork().heal();

    assertReplicasHold("writer:4");
  }

  /** Release 0.4.0 does not save that blob. */
  private void restartWithoutIntactPeriod(SimulatedHost host) {
    host.crash();
    host.replaceDisk(host.getDisk().getImage().withoutBlob("intact-period"));
    host.start();
    fixture.runSeconds(10);
  }

  /** The other writer's value makes a read repair the key. */
  private void showRestartAndHealWithoutRepair() {
    showRestartWithoutThirdReplica();
    fixture.storeState(KEY, createWrite("other", 1, getStamps(second).getMillis() - 1_000), third);
    healWithoutRepair();
  }

  private void healWithoutRepair() {
    cluster.getNetwork().heal();
    dropMessages(RepairFixture.FETCH_MESSAGE_ID);
    fixture.runSeconds(5);
  }

  private void showRestartWithoutThirdReplica() {
    cluster.isolateHost(third);
    fixture.storeState(KEY, createHigherSequence(), third);
    storeAfterEndedSequence(first, second);
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:4");
  }

  private void storeUnacknowledgedHint() {
    cluster.isolateHost(fallback);
    fixture.runSeconds(3);
    assertThat(writeKey(fallback, "writer", 5, null, null, 0).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(getState(fallback).isEmpty()).isFalse();
  }

  private void restartHost(SimulatedHost host) {
    host.crash();
    host.start();
    fixture.runSeconds(5);
  }

  /** {@code host} is down. */
  private void injectFault(SimulatedHost host, Fault fault, DiskImage oldImage) {
    if (fault == Fault.REMOVED) {
      cluster.callNode(
          first,
          node ->
              node.getOperations()
                  .removeNode(
                      host.getId(),
                      /* force= */ true,
                      /* acceptDataLoss= */ true,
                      /* dryRun= */ false));
    } else if (fault != Fault.DOWN) {
      host.replaceDisk(fault == Fault.OLD_DISK ? oldImage : new DiskImage());
      host.start();
    }
    fixture.runSeconds(15);
  }

  private KeyState createHigherSequence() {
    return createWrite("writer", 5, getStamps(second).getMillis());
  }

  /** Replicas refuse sequence 4, but take it from a fallback's hint. */
  private void storeAfterEndedSequence(SimulatedHost... hosts) {
    fixture.runSeconds(1);
    fixture.storeExpiringDelete(KEY, 6, List.of(hosts));
    fixture.runSeconds(20);
    fixture.storeState(KEY, createWrite("writer", 4, getStamps(first).getMillis()), hosts);
    fixture.runSeconds(1);
  }

  /** For the first 10 s, only {@code receiver} and {@code source} fetch from each other. */
  private void healWithFetchesFrom(SimulatedHost receiver, SimulatedHost source) {
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != RepairFixture.FETCH_MESSAGE_ID
                    || Stream.of(from, to)
                        .allMatch(List.of(receiver.getId(), source.getId())::contains));
    fixture.runSeconds(10);
    cluster.getNetwork().heal();
  }
}
