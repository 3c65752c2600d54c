package dev.weir.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadBacklogTest {
  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost host = cluster.getHost(0);

  @ParameterizedTest
  @CsvSource({
    "1, 100, 50, false",
    "1, 1100, 50, true",
    "1, 1100, 200, false", // The reads are stalled.
    "150, 100, 200, true"
  })
  void slowWritesMakeFewerReadsABacklogForLonger(
      int syncLatencyMs, int readCount, int waitMs, boolean expectsBacklog) {
    cluster
        .getHosts()
        .forEach(each -> each.getDisk().setSyncLatency(Duration.ofMillis(syncLatencyMs)));
    for (int index = 0; index < 200; index++) {
      cluster.submitWrite(host, "key" + index, "value");
      cluster.runFor(Duration.ofMillis(10));
    }
    cluster.getHost(1).getLoop().pause();
    cluster.getHost(2).getLoop().pause();

    for (int index = 0; index < readCount; index++) {
      cluster.submitRead(host, "key" + index, false);
    }
    cluster.runFor(Duration.ofMillis(waitMs));

    assertThat(host.getNode().getCoordinator().hasReadBacklog()).isEqualTo(expectsBacklog);
  }
}
