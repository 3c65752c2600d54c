package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ClientWarmUpTest {
  /** A request that the stubs answer wrongly makes {@code runRequests} throw. */
  @Test
  void completesDirectAndCoordinatedRequestsUntilCancelled() {
    var remainingBatchCount = new AtomicInteger(200);

    ClientStats stats = ClientWarmUp.runRequests(() -> remainingBatchCount.decrementAndGet() >= 0);

    assertThat(remainingBatchCount).hasValue(-1);
    assertThat(stats.directCount()).isPositive();
    assertThat(stats.sentBytes()).isGreaterThan(200L * 8 * 1024);
  }
}
