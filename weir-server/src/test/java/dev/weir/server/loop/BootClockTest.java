package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class BootClockTest {
  @Test
  void runningTimeIsNoSuspension() throws InterruptedException {
    long suspendedMs = BootClock.readSuspendedMillis();
    Thread.sleep(300);

    assertThat(BootClock.readSuspendedMillis()).isCloseTo(suspendedMs, within(100L));
  }
}
