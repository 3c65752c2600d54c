package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Most or all disks are slow, so the median latency is slow too. */
class SlowDisksTest {
  private final RepairFixture fixture = new RepairFixture(RepairFixture.configureThreeNodes());

  @Test
  void reportsEachDiskOfASlowMajority() {
    runWrites(List.of(fixture.first, fixture.second), Duration.ofMillis(100));

    assertThat(fixture.cluster.getHosts())
        .filteredOn(host -> host.getNode().getAdmin().getNodeReport().diskSlow())
        .containsExactlyInAnyOrder(fixture.first, fixture.second);
  }

  @Test
  void keepsTheRecoveryFloorOnEquallySlowDisks() {
    runWrites(fixture.cluster.getHosts(), Duration.ofMillis(25));

    assertThat(fixture.first.getNode().getScheduler().getStatus().recoveryLimitBytesPerSecond())
        .isGreaterThanOrEqualTo(8 << 20);
  }

  private void runWrites(List<SimulatedHost> slowHosts, Duration syncLatency) {
    slowHosts.forEach(host -> host.getDisk().setSyncLatency(syncLatency));
    var keyNumber = new AtomicInteger();
    fixture.repeatTask(
        10,
        () ->
            fixture.cluster.submitWrite(
                fixture.first, "key" + keyNumber.incrementAndGet(), "value"));
    fixture.runSeconds(15);
  }
}
