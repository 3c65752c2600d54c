package dev.weir.sim.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.replication.VerifyResult;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Format4;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.ErrorCode;
import dev.weir.sim.RepairFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica misses a write that changes an entry of the key but not its value. */
class MissedRetryTest extends SingleKeyScenario {
  private static final long TTL_SECONDS = 40;

  MissedRetryTest() {
    super(3);
  }

  @Test
  void replicaThatMissedARetryGetsItsBound() {
    putSequence(first, 10, TTL_SECONDS).getResult();
    long firstBoundMs = getState(first).getCollectionTimeMs();
    fixture.runSeconds(25);
    runWithoutThirdReplica(() -> putSequence(first, 10, TTL_SECONDS).getResult());
    fixture.waitUntilWatermarkPasses(KEY, firstBoundMs);

    assertThat(getState(third)).isEqualTo(getState(first));
    assertThat(verifyThirdReplica()).isEmpty();
    assertThat(putSequence(third, 1, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    assertThat(getState(third).getCollectionTimeMs()).isGreaterThan(firstBoundMs + 20_000);
    fixture.runSeconds(25);
    assertReplicasHold();
  }

  @Test
  void replicaThatMissedThePermanentMarkerOfALowerSequenceGetsIt() {
    putSequence(first, 100, 20).getResult();
    long boundMs = getState(first).getCollectionTimeMs();
    waitUntilWatermarkPassesNow();
    runWithoutThirdReplica(
        () ->
            fixture.storeState(
                KEY, RepairFixture.createWrite("writer", 99, fixture.getNowMs()), first, second));
    fixture.waitUntilWatermarkPasses(KEY, boundMs);
    fixture.runSeconds(2);

    assertThat(putSequence(third, 50, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    assertReplicasHold();
  }

  /** Release 0.4.0 left such copies. */
  @Test
  void fullRepairDeliversABoundThatHasNoVersion() {
    putSequence(first, 10, TTL_SECONDS).getResult();
    KeyState firstAttempt = getState(first);
    waitUntilWatermarkPassesNow();
    Version retry =
        firstAttempt.versions().get(0).withStamp(fixture.getNowMs(), fixture.getNowMs());
    long boundMs = Bounds.computeNewWriteBoundMs(retry, RepairFixture.GRACE_MS);
    KeyState merged =
        Format4.mergeStates(
            firstAttempt, KeyState.ofDatedWrite(retry, boundMs, VersionVector.EMPTY));
    fixture.storeState(KEY, merged, first, second);
    waitUntilWatermarkPassesNow();
    assertThat(getState(third)).isEqualTo(firstAttempt);

    third.getNode().getRepair().startRepair(/* isFull= */ true);
    fixture.runSeconds(5);

    assertThat(getState(third)).isEqualTo(merged);
  }

  /** Each store measures the TTL by its own uptime, which the outage has stopped on one. */
  @Test
  void valueThatOnlyTheReturnedReplicaStillHoldsPassesTheVerification() {
    third.crash();
    fixture.runSeconds(5);
    writeKey(first, null, 0, "value", null, 35).getResult();
    fixture.runSeconds(35);
    third.start();
    waitUntilCollected(List.of(first, second));

    assertThat(getState(third).versions()).hasSize(1);
    assertThat(cluster.callNode(first, node -> node.getRepair().verifyReplicas()).failures())
        .isEmpty();
  }

  /** The permanent marker makes collection keep the key's last version, the expired value. */
  @Test
  void tombstoneThatOnlyTheSlowestReplicaStillHoldsPassesTheVerification() {
    putSequence(first, 1, 0).getResult();
    writeKey(first, null, 0, null, readContext(first), 0).getResult();
    putSequence(first, 2, 1).getResult();
    fixture.runSeconds(2);
    KeyState uncollected = getState(third);
    long boundMs =
        uncollected.versions().stream().mapToLong(uncollected::getBoundMs).max().orElseThrow();
    fixture.disableExchange();
    cluster.callNode(
        first,
        node -> first.getStore().setWatermarkMs(fixture.getPartitionIndex(KEY), boundMs + 1));
    fixture.waitUntil(() -> getState(first).versions().size() == 1, TIMEOUT);

    assertThat(cluster.callNode(first, node -> node.getRepair().verifyReplicas()).failures())
        .isEmpty();
    assertThat(getState(third).versions()).hasSize(2);
  }

  private void runWithoutThirdReplica(Runnable write) {
    third.crash();
    write.run();
    fixture.runSeconds(3);
    third.start();
    fixture.runSeconds(1);
  }

  @Test
  void replicaThatLacksALiveWriteWithATtlFailsTheVerification() {
    fixture.runSeconds(1);
    fixture.disableExchange();
    Version write = RepairFixture.createWrite("writer", 1, fixture.getNowMs()).versions().get(0);
    long expiresAtMs = write.writtenAtMs() + 1_000 * TTL_SECONDS;
    Version expiring = Version.ofValue(write.dot(), write.writtenAtMs(), expiresAtMs, new byte[1]);
    fixture.storeState(KEY, KeyState.ofWrite(expiring, VersionVector.EMPTY), first);

    assertThat(verifyThirdReplica()).singleElement().asString().contains("lack a write");
  }

  private List<VerifyResult.Failure> verifyThirdReplica() {
    return cluster.callNode(third, node -> node.getRepair().verifyReplicas()).failures();
  }
}
