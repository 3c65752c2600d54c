package dev.weir.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultWindowTest {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

  private final ResultWindow window =
      new ResultWindow(new ResultWindow.Overload(0), TIMEOUT_NANOS, 0);
  private long nowNanos;

  /** At 40 results per second, 80 unanswered requests take the whole timeout. */
  @ParameterizedTest
  @CsvSource({"1000, 100, true", "1000, 70, false", "900, 10000, false"})
  void startsOnlyIfSlowResultsHaveABacklogBeyondTheTimeout(
      long latencyMs, int unansweredCount, boolean expectsLimit) {
    receiveResults(20, /* latencyMs= */ 0, unansweredCount);
    receiveResults(20, latencyMs, unansweredCount);

    assertThat(window.hasRoom(9, nowNanos)).isTrue();
    assertThat(window.hasRoom(10, nowNanos)).isEqualTo(!expectsLimit);
  }

  /** Fast results beside unsent requests mean that reads without a quorum fill the window. */
  @ParameterizedTest
  @CsvSource({"250, true", "10, false"})
  void lastsOnlyWhileTheLinkDelaysResults(long latencyMs, boolean expectsLimit) {
    receiveResults(1, /* latencyMs= */ 1000, /* unansweredCount= */ 100);
    receiveResults(200, latencyMs, /* unansweredCount= */ 10);

    assertThat(window.isLimited(nowNanos)).isEqualTo(expectsLimit);
  }

  @Test
  void endsWithoutResults() {
    receiveResults(1, /* latencyMs= */ 1000, /* unansweredCount= */ 100);

    assertThat(window.hasRoom(100, nowNanos + TIMEOUT_NANOS - 1)).isFalse();
    assertThat(window.hasRoom(100, nowNanos + TIMEOUT_NANOS)).isTrue();
  }

  private void receiveResults(int resultCount, long latencyMs, int unansweredCount) {
    for (int index = 0; index < resultCount; index++) {
      nowNanos += MILLISECONDS.toNanos(25);
      window.recordReply(nowNanos);
      window.recordLargeResult(
          MILLISECONDS.toNanos(latencyMs),
          unansweredCount,
          /* hasUnsentRequests= */ true,
          nowNanos);
    }
  }
}
