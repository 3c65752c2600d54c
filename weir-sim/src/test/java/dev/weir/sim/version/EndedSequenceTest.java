package dev.weir.sim.version;

import static dev.weir.sim.RepairFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In a partition, one side takes sequence 5 without a TTL. The other takes sequence 6, and sequence
 * 4 after the period of sequence 6. Sequence 5 replaces it whether or not it was acknowledged, and
 * whichever holders have failed.
 */
class EndedSequenceTest extends SingleKeyScenario {
  enum Fault {
    DOWN,
    EMPTY_DISK,
    OLD_DISK,
    REMOVED
  }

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
    fallback.getNode().getHandoff().recordHint(fixture.getPartitionIndex(KEY), false);
    storeAfterEndedSequence(first);

    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != RepairFixture.SUMMARIZE_MESSAGE_ID
                    && (id != RepairFixture.DESCRIBE_MESSAGE_ID || to.equals(fallback.getId())));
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
  void unacknowledgedHintRemovesTheRestartAfterAFaultOfAnotherHolder(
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

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  void retriedDeleteRemovesTheRetryWhileOneOfItsHoldersIsDown() {
    storeUnacknowledgedHint();
    fixture.runSeconds(10);
    cluster.getNetwork().heal();
    separateFallbacks();
    fixture.runSeconds(5);

    hintedDeleteRemovesTheRetryWhileOneOfItsHoldersIsDown();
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

  /** A congested link delays each fetch by 1.5 s. */
  @Test
  void hintWithAConflictIsDeliveredOverASlowLink() {
    storeUnacknowledgedHint();
    storeAfterEndedSequence(first, second, third);

    cluster.getNetwork().heal();
    for (SimulatedHost replica : replicas) {
      cluster.getNetwork().delayFrames(replica.getId(), RepairFixture.FETCH_MESSAGE_ID, 1_500);
    }
    fixture.runSeconds(60);

    assertThat(fallback.getNode().getHandoff().getStatus().hintCount()).isZero();
    assertThat(cluster.readValues(first, KEY)).isEmpty();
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
  void unacknowledgedSequenceOfTheThirdReplicaRemovesARestartThatAReadHasShown() {
    showRestartWithoutThirdReplica();

    cluster.getNetwork().heal();

    assertReplicasHold();
  }

  @ParameterizedTest
  @EnumSource
  void readBeforeRepairJoinsTheCopiesOfItsQuorum(ReadPath path) {
    showRestartAndHealWithoutRepair();
    separateHosts(List.of(second));

    assertThat(readValues(path, List.of(third, first))).containsExactly("other:1");
    cluster.getNetwork().heal();

    assertReplicasHold("other:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupBeforeRepairJoinsTheCopiesOfItsQuorum(boolean readsPart) {
    showRestartAndHealWithoutRepair();
    var part = new PartRequest(Key.of(KEY), KeyState.EMPTY, KeyState.EMPTY);

    KeyState state =
        cluster.callNode(
            third,
            node ->
                readsPart
                    ? node.getBackup().readPart(cluster.getView(), part)
                    : node.getBackup()
                        .readPage(cluster.getView(), fixture.getPartitionIndex(KEY), null)
                        .thenApply(page -> page.entries().get(0).state()));

    assertThat(SimulatedCluster.decodeValues(state.versions())).containsExactly("other:1");
  }

  /** A backup's query serves increments and links. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void feedBeforeRepairJoinsTheCopiesOfItsQuorum(boolean startsWithScan, boolean isBackup) {
    var query = new ChangeQuery(ChangeFeedTest.ALL_KEYS, null, startsWithScan, 100, 0, isBackup);
    Map<String, List<String>> values = new HashMap<>();
    if (!startsWithScan) {
      query = applyPages(query, values);
    }
    showRestartAndHealWithoutRepair();
    String laterKey = "{" + KEY + "}later";
    cluster.writeValue(first, laterKey, "later");

    assertThat(applyPages(query, values).cursor().isCaughtUp()).isTrue();

    assertThat(values.get(KEY)).containsExactly("other:1");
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
  void repairGivesTheSameResultOnAReplicaThatMissedTheEndedSequence() {
    storeRestartWithoutEndedSequenceOnSecondReplica();

    healWithFetchesFrom(second, third);

    assertReplicasHold();
  }

  @Test
  void readOfAReplicaThatMissedTheEndedSequenceShowsTheHigherOneUntilRepair() {
    storeRestartWithoutEndedSequenceOnSecondReplica();
    cluster.getNetwork().heal();
    dropMessages(RepairFixture.DESCRIBE_MESSAGE_ID, RepairFixture.SUMMARIZE_MESSAGE_ID);
    fixture.runSeconds(3);
    assertSecondReplicaHasOnlyTheRestart();

    assertThat(readValues(ReadPath.DIRECT, List.of(second, third))).containsExactly("writer:5");
    cluster.getNetwork().heal();

    assertReplicasHold();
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
    assertThat(getState(second).vector().countWriterEntries()).isEqualTo(1);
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
