package dev.weir.sim.dataloss;

import dev.weir.sim.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The members speak the peer protocol of release 0.4.0. */
class SkippedWriteUpgradeTest extends SkippedWriteScenario {
  SkippedWriteUpgradeTest() {
    super(SimulatedCluster.builder().nodeCount(5).partitionCount(8).previousRelease(6));
  }

  @Test
  void lastCopyReturnsAsAHint() {
    assertWriteReturns(fallbacks.get(0), writeAndLoseValue());
  }

  @Test
  @ExpectedToFail("ST-52: a partner of release 0.4.0 could confirm the node before it is checked")
  void removalOfANodeWithSkippedWritesFinishesDuringTheUpgrade() {
    startRemovalOfStoppedNode();

    first.start();

    waitUntilRemoved(first);
  }

  @Test
  void removalOfANodeWithSkippedWritesFinishesAfterTheUpgrade() {
    startRemovalOfStoppedNode();
    first.start();
    fixture.runSeconds(20);

    cluster.finishUpgrade();

    waitUntilRemoved(first);
  }

  @Test
  @ExpectedToFail("ST-49: release 0.4.0 cannot repeat the check, so the write travels as a hint")
  void replacedWriteDoesNotReturnIfAStallEndsAfterTheQuery() {
    mergeReplacedWriteDuringStall();

    assertReplicasHold();
  }
}
