package dev.weir.sim.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.repair.VerifyResult;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A retry raises the bound of its marker, which repair by write time does not deliver. */
class MissedRetryTest extends SingleKeyScenario {
  private static final long TTL_SECONDS = 40;

  MissedRetryTest() {
    super(3);
  }

  @Test
  void replicaThatHasCollectedAnExpiredWritePassesTheVerification() {
    putSequence(first, 1, TTL_SECONDS).getResult();
    fixture.runSeconds(25);
    third.crash();
    putSequence(first, 1, TTL_SECONDS).getResult();
    fixture.runSeconds(3);
    third.start();
    fixture.runSeconds(1);
    waitUntilCollected(List.of(third));

    assertThat(verifyThirdReplica()).isEmpty();
    assertThat(getState(first).versions()).hasSize(1);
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
