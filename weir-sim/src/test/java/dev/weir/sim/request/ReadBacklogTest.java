package dev.weir.sim.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadBacklogTest {
  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost host = cluster.getHost(0);

  @ParameterizedTest
  @CsvSource({
    "1, 50, 50, false",
    "1, 1100, 50, true",
    "1, 1100, 200, false", // The reads are stalled.
    "150, 100, 200, true",
    "300, 50, 50, true"
  })
  void slowWritesMakeFewerReadsABacklogForLonger(
      int syncLatencyMs, int readCount, int waitMs, boolean expectsBacklog) {
    setSyncLatency(Duration.ofMillis(syncLatencyMs));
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

  /**
   * The simulated disk has no queue, so reads that start while it is slow stand for queued ones.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowReadsAreBacklogWhileReplicasServeOtherCoordinators(boolean hasOtherReads) {
    cluster.runFor(Duration.ofSeconds(3));
    setSyncLatency(Duration.ofSeconds(9));
    var reads = new ArrayList<Response<ReadResult>>();
    for (int index = 0; index < 40; index++) {
      reads.add(cluster.submitRead(host, "key" + index, false));
    }
    cluster.runFor(Duration.ofMillis(20));
    setSyncLatency(SimulatedDisk.HEALTHY_SYNC_LATENCY);
    assertThat(host.getNode().getCoordinator().hasReadBacklog()).isFalse();

    for (int step = 0; step < 38; step++) {
      if (hasOtherReads) {
        cluster.submitRead(cluster.getHost(1), "key", false);
        cluster.submitRead(cluster.getHost(2), "key", false);
      }
      cluster.runFor(Duration.ofMillis(10));
    }

    assertThat(host.getNode().getCoordinator().hasReadBacklog()).isEqualTo(hasOtherReads);
    assertThat(reads).allMatch(read -> cluster.waitForResponse(read).isSuccess());
  }

  private void setSyncLatency(Duration latency) {
    cluster.getHosts().forEach(each -> each.getDisk().setSyncLatency(latency));
  }
}
