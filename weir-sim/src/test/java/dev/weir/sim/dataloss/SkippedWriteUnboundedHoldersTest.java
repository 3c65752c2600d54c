package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The members speak the peer protocol of release 0.3.0, so the voters track a forced removal. */
class SkippedWriteUnboundedHoldersTest extends SkippedWriteScenario {
  private final SimulatedHost voter =
      cluster.getHosts().stream()
          .filter(it -> it != third && cluster.getView().getControl().isVoter(it.getId()))
          .findFirst()
          .orElseThrow();
  private final SimulatedHost removedHost =
      fallbacks.stream().filter(it -> it != voter).findFirst().orElseThrow();

  SkippedWriteUnboundedHoldersTest() {
    super(SimulatedCluster.builder().nodeCount(5).partitionCount(8).previousRelease(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedRemovalRaisesNoLossOnceThePartnersAreConfirmed(boolean restartsVoter) {
    voter.replaceDisk(createDiskWithSkippedWrites());
    startHosts(List.of(voter));
    fixture.waitUntil(() -> !voter.getNode().getLastCopyTracker().isTrackingLoss(), TIMEOUT);
    removedHost.cutPower();

    forceRemoval();
    if (restartsVoter) {
      fixture.runSeconds(1);
      assertThat(voter.getNode().getLastCopyTracker().isTrackingLoss()).isTrue();
      voter.crash();
      voter.start();
    }

    fixture.runSeconds(60);
    assertThat(listLostPartitions(third)).isEmpty();
  }

  @Test
  void forcedRemovalOfAnUnconfirmedPartnerRaisesALoss() {
    removedHost.cutPower();
    voter.replaceDisk(createDiskWithSkippedWrites());
    voter.start();

    forceRemoval();

    fixture.runSeconds(60);
    assertThat(listLostPartitions(third)).hasSize(8);
  }

  private void forceRemoval() {
    fixture.runSeconds(10);
    cluster.callNode(
        third, it -> it.getOperations().removeNode(removedHost.getId(), true, true, false));
  }
}
