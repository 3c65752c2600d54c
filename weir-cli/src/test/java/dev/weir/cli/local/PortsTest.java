package dev.weir.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void rangeStaysReservedBeforeItsNodesStart() {
    int firstPort = Ports.findBasePort(2);
    int secondPort = Ports.findBasePort(2);
    assertThat(Math.abs(secondPort - firstPort))
        .isGreaterThanOrEqualTo(2 * ClusterOptions.PORT_STRIDE);
  }
}
