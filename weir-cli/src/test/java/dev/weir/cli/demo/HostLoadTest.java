package dev.weir.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostLoadTest {
  @Test
  void countsProcessAndStealTimeOfAllowedCpusOnly() {
    List<String> statLines =
        List.of(
            "cpu  9000 9000 9000 9000 9000 9000 9000 9000 0 0",
            "cpu0 7000 0 0 0 0 0 0 0 0 0",
            "cpu1 100 200 400 800 1600 3200 6400 12800 0 0",
            "intr 1");
    assertThat(HostLoad.parseBusySeconds(statLines, BigInteger.TWO)).isEqualTo(1 + 2 + 4 + 128);
  }

  @Test
  void fullyBusyHostGetsSmallUnpinnedCluster() {
    DemoSizing sizing = DemoSizing.forHost(new HostLoad(32, 1));
    assertThat(sizing.coreCount()).isBetween(1, 2);
    assertThat(sizing.firstPinnedCpu()).isEmpty();
  }
}
