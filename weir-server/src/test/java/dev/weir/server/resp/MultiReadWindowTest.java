package dev.weir.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MultiReadWindowTest {
  private final MultiReadWindow window = new MultiReadWindow();

  private int startAllowedReads() {
    int startedCount = 0;
    for (; window.canStartRead(); startedCount++) {
      window.startRead();
    }
    return startedCount;
  }

  @Test
  void slidesTheWindowPastUnfinishedReads() {
    assertThat(startAllowedReads()).isEqualTo(256);
    window.releaseRead(0);
    assertThat(startAllowedReads()).isZero();

    window.releaseRead(255);
    assertThat(startAllowedReads()).isEqualTo(128);
  }
}
