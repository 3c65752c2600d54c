package dev.weir.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class MultiReadProgressTest {
  private final MultiReadProgress progress = new MultiReadProgress(10);

  private int startAllowedReads() {
    int startedCount = 0;
    for (; progress.canStartRead(); startedCount++) {
      progress.startRead();
    }
    return startedCount;
  }

  @Test
  void renewsTheDeadlineUntilAKeyIsUnavailable() {
    startAllowedReads();
    progress.recordFailure(0, ErrorCode.TOOLARGE);
    progress.recordSuccess(1, 20);
    assertThat(progress.getDeadlineStartNanos()).isEqualTo(20);

    progress.recordFailure(2, ErrorCode.UNAVAILABLE);
    progress.recordSuccess(3, 30);
    assertThat(progress.getDeadlineStartNanos()).isEqualTo(10);
  }

  @Test
  void slidesTheWindowPastUnfinishedReads() {
    assertThat(startAllowedReads()).isEqualTo(256);
    progress.recordSuccess(0, 20);
    assertThat(startAllowedReads()).isZero();

    progress.recordSuccess(255, 30);
    assertThat(startAllowedReads()).isEqualTo(128);
  }
}
