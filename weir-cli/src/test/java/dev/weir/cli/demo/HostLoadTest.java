package dev.weir.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostLoadTest {
  @Test
  void countsOtherProcessesAndStealButNotOwnTime() {
    var start = new HostLoad.Sample(0, 0, List.of("cpu0 0 0 0 0 0 0 0 0", "cpu1 0 0 0 0 0 0 0 0"));
    var end =
        new HostLoad.Sample(
            10,
            4,
            List.of(
                "cpu  1400 0 100 400 0 0 0 100",
                "cpu0 1000 0 0 0 0 0 0 0",
                "cpu1 400 0 100 400 0 0 0 100",
                "intr 1"));
    assertThat(HostLoad.between(start, end, BigInteger.TWO)).isEqualTo(new HostLoad(1, 0.2, 0.6));
  }

  @Test
  void fullyBusyHostGetsSmallUnpinnedCluster() {
    DemoSizing sizing = DemoSizing.forHost(new HostLoad(32, 1, 1));
    assertThat(sizing.coreCount()).isBetween(1, 2);
    assertThat(sizing.firstPinnedCpu()).isEmpty();
  }
}
