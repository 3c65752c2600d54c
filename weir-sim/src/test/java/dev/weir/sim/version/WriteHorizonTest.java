package dev.weir.sim.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes whose horizons differ from those of the nodes that merge them. */
class WriteHorizonTest extends SingleKeyScenario {
  private static final int TTL_SECONDS = 30;
  private static final int PAUSE_SECONDS = 100;

  WriteHorizonTest() {
    super(
        SimulatedCluster.builder()
            .nodeCount(5)
            .partitionCount(2)
            .setting("node.absence_timeout_ms", "40000"));
    fixture.runSeconds(10);
  }

  /** In the second history, the lower sequence is a restart, whose removal would be a loss. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lowerSequenceStaysBesideThatOfAPausedPairWithoutAnOverdueMember(boolean isHigherLater) {
    List<SimulatedHost> pair = List.of(first, second);
    dropMessages(RAFT_MESSAGE_ID);
    separateHosts(pair);
    if (!isHigherLater) {
      assertThat(putSequence(first, 2, TTL_SECONDS).getResult()).isEqualTo(WriteOutcome.OK);
    }
    pair.forEach(host -> host.getLoop().suspend());
    fixture.runSeconds(PAUSE_SECONDS);
    assertThat(putSequence(third, 1, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    pair.forEach(host -> host.setClockSkewMs(-PAUSE_SECONDS * 1_000L));
    pair.forEach(host -> host.getLoop().resume());
    if (isHigherLater) {
      assertThat(putSequence(first, 2, TTL_SECONDS).getResult()).isEqualTo(WriteOutcome.OK);
    }
    assertThat(cluster.getView().getOverdueNodes()).isEmpty();

    cluster.getNetwork().heal();

    cluster.waitUntilConverged();
    // Both clocks of the other hosts have passed the expiry of the higher sequence.
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
    putSequence(third, 3, 0).getResult();
    assertReplicasHold("writer:3");
  }

  @Test
  void unacknowledgedValueOfAnOldDiskKeepsItsWriter() {
    SimulatedHost restored = fallbacks.get(0);
    putSequence(first, 100, 1).getResult();
    long stampMs = getStamps(first).getMillis();
    third.getStore().pauseCollection();
    fixture.waitUntil(() -> getStamps(restored).getWriteTime().horizonMs() > stampMs, TIMEOUT);
    cluster.isolateHost(restored);
    assertThat(putSequence(restored, 1, 0).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    DiskImage backup = restored.getDisk().getImage().copy();
    restored.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    restored.start();
    waitUntilCollected(List.of(first, second));

    restored.replaceDisk(backup);
    restored.start();
    fixture.runSeconds(15);
    putSequence(first, 101, 0).getResult();

    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:101");
  }

  @Test
  @ExpectedToFail("CK-1: a generated dot that one node has stored cannot get a higher horizon")
  void writeWithoutAWriterSurvivesAFloorThatOnlyOneHolderLacks() {
    long floorMs = getStamps(first).getMillis() - 1_000;
    for (SimulatedHost host : List.of(second, third, fallbacks.get(1))) {
      getStamps(host).raiseWriteHorizon(floorMs);
      getStamps(host).raiseHorizonFloor(floorMs);
    }

    assertThat(writeKey(fallbacks.get(0), null, 0, "value", null, 0).isSuccess()).isTrue();
  }
}
