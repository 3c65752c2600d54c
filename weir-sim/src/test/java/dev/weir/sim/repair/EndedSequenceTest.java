package dev.weir.sim.repair;

import static dev.weir.sim.repair.RepairFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.range.RangeQuery;
import dev.weir.core.range.RangeResult;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * In a partition, one side takes sequence 5 without a TTL. The other takes sequence 6, and sequence
 * 4 after the period of sequence 6. Sequence 4 may be a retry or a restart.
 */
class EndedSequenceTest extends SingleKeyScenario {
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
    fixture.waitUntil(() -> getState(first).vector().findMarker(deleteDot) != null, TIMEOUT);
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
  @ExpectedToFail(
      value = "VE-63: the empty disk of a fallback counts as proof that it never had the delete",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "VE-63: the holder that is down may have the second copy of an acknowledged write",
      withExceptions = AssertionError.class)
  void restartThatAReadHasShownSurvivesWhileAnotherHolderIsDown() {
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

  @Test
  void readBeforeRepairOmitsARetryWhoseSuccessorIsOnTwoReplicas() {
    cluster.isolateHost(first);
    fixture.storeState(KEY, createHigherSequence(), second, third);
    storeAfterEndedSequence(first);
    healWithoutRepair();

    assertThat(cluster.readValues(first, KEY)).isEmpty();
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
