package dev.weir.sim.upgrade;

import static dev.weir.sim.RepairFixture.HINT_OFFER_MESSAGE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.version.SingleKeyScenario;
import org.junit.jupiter.api.Test;

/** A coordinator of release 0.4.0 hides a restart beside a higher marker that has no flag. */
class UpgradeRestartTest extends SingleKeyScenario {
  UpgradeRestartTest() {
    super(SimulatedCluster.builder().nodeCount(5).partitionCount(8).previousRelease(6));
    fixture.runSeconds(15);
  }

  @Test
  void replicasFlagAHigherSequenceThatArrivesAfterARestartGotOk() {
    separateFallbacks();
    putSequence(fallbacks.get(0), 100, 1).getResult();
    KeyState higher = getState(fallbacks.get(0));
    Dot higherDot = higher.versions().get(0).dot();
    long boundMs = higher.getCollectionTimeMs();
    cluster.getNetwork().heal();
    dropMessages(HINT_OFFER_MESSAGE_ID);
    fixture.waitUntil(() -> getStamps(first).getState().horizonMs() > boundMs, TIMEOUT);
    assertThat(putSequence(first, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
    fallbacks.get(1).crash();

    cluster.getNetwork().heal();
    fixture.waitUntil(
        () -> replicas.stream().allMatch(it -> getState(it).hasVersion(higherDot)), TIMEOUT);

    Dot flagDot = DotGenerator.deriveDot(Version.ofTombstone(higherDot, boundMs));
    assertThat(replicas).allMatch(it -> getState(it).hasVersion(flagDot));
    fallbacks.get(1).start();
    fixture.waitUntil(
        () -> replicas.stream().allMatch(it -> getState(it).versions().size() == 1), TIMEOUT);
    assertReplicasHold("writer:1");
  }
}
