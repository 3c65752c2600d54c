package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock rules in a cluster whose nodes exchange frames with only a few of the members. */
class LargeClusterClockTest extends SingleKeyScenario {
  private static final int STOP_SECONDS = 40;

  /** Two fallbacks, neither of which is a clock source or replication peer of the other. */
  private final List<SimulatedHost> pair = findUnconnectedFallbacks();

  LargeClusterClockTest() {
    super(SimulatedCluster.builder().nodeCount(120).partitionCount(128).seedNodeCount(3));
    fixture.runSeconds(20);
  }

  @Test
  void lagUnderClocksThatAreSlowByTheStopProlongsNoValueOfTheOtherNodes() {
    pair.forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(2);
    writeKey(third, "other", 1, "other:1", null, STOP_SECONDS + 10).getResult();
    fixture.runSeconds(STOP_SECONDS);
    separateHosts(pair);
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    long lagMs = getStamps(third).getMillis() - getStamps(pair.get(0)).getMillis();
    pair.forEach(host -> host.setClockSkewMs(-lagMs));
    fixture.runSeconds(0.5);
    putSequence(pair.get(0), 1, STOP_SECONDS).getResult();
    pair.forEach(host -> host.setClockSkewMs(0));
    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hintOfTwoUnconnectedNodesIsStoredForItsTtlAfterAHiddenPause(boolean rebootsSecondNode) {
    List<SimulatedHost> paused = rebootsSecondNode ? pair.subList(0, 1) : pair;
    paused.forEach(host -> host.getLoop().suspend());
    if (rebootsSecondNode) {
      pair.get(1).crashAndResetMonotonicClock();
    }
    separateHosts(pair);
    fixture.runSeconds(STOP_SECONDS);
    paused.forEach(host -> host.setClockSkewMs(-STOP_SECONDS * 1_000));
    paused.forEach(host -> host.getLoop().resume());
    pair.get(1).start();
    fixture.runSeconds(3);
    assertThat(putSequence(pair.get(0), 1, 120).getResult()).isEqualTo(WriteOutcome.HINTED);
    fixture.runSeconds(70);
    cluster.getNetwork().heal();
    fixture.runSeconds(48);
    assertThat(cluster.getDurableValues(third, KEY)).containsExactly("writer:1");

    fixture.runSeconds(4);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  private List<SimulatedHost> findUnconnectedFallbacks() {
    return fallbacks.stream()
        .flatMap(
            left ->
                fallbacks.stream()
                    .filter(
                        right ->
                            left != right
                                && !cluster
                                    .getView()
                                    .getPeers(left.getId())
                                    .contains(right.getId()))
                    .map(right -> List.of(left, right)))
        .max(
            Comparator.comparingInt(
                it ->
                    cluster.getView().getMemberList().getIndex(it.get(1).getId())
                        - cluster.getView().getMemberList().getIndex(it.get(0).getId())))
        .orElseThrow();
  }
}
