package dev.weir.core.replication.pull;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnacknowledgedBytesTest {
  private final UnacknowledgedBytes bytes = new UnacknowledgedBytes();

  private CompletableFuture<Void> startRequest(String sourceName, long costBytes) {
    var request = new CompletableFuture<Void>();
    bytes.runRequest(new NodeId(sourceName), costBytes, () -> request);
    return request;
  }

  @Test
  void reportsHighestSumOfPendingRequestsToOneSource() {
    CompletableFuture<Void> first = startRequest("a", 100);
    CompletableFuture<Void> second = startRequest("a", 50);
    startRequest("b", 120);
    assertThat(bytes.getPeakBytes()).isEqualTo(150);

    first.complete(null);
    second.completeExceptionally(new IllegalStateException("request failed"));
    startRequest("a", 140);
    assertThat(bytes.getPeakBytes()).isEqualTo(150);

    startRequest("b", 40);
    assertThat(bytes.getPeakBytes()).isEqualTo(160);
  }

  @Test
  void keyAboveItsWindowWaitsWhileTheOtherWindowsAreFull() {
    CompletableFuture<Void> first = startRequest("a", 4 << 20);
    startRequest("a", 3 << 20);
    CompletableFuture<String> result =
        bytes.runRequest(new NodeId("a"), 2 << 20, () -> CompletableFuture.completedFuture("part"));
    assertThat(bytes.getPeakBytes()).isEqualTo(7 << 20);
    assertThat(result).isNotDone();

    first.completeExceptionally(new IllegalStateException("request failed"));
    assertThat(result).isCompletedWithValue("part");
  }

  @Test
  void fullWindowsWaitForNoOtherSourceAndNoKeyAboveTheLimit() {
    startRequest("a", 8 << 20);
    startRequest("b", 4 << 20);
    startRequest("b", 9 << 20);
    startRequest("b", 4 << 20);

    assertThat(bytes.getPeakBytes()).isEqualTo(17 << 20);
  }
}
