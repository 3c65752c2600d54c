package dev.weir.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.loop.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class PendingRequestsTest {
  private static final long RESULT_BYTES = 10 << 20;

  /** A link of 100 Mbit/s carries this within the default timeout. */
  private static final long MAX_EXPECTED_BYTES = 16 << 20;

  private final LinkedBlockingQueue<String> replies = new LinkedBlockingQueue<>();
  private final ResultCallback<String> callback =
      new ResultCallback<>() {
        @Override
        public void onSuccess(String result) {
          replies.add(result);
        }

        @Override
        public void onFailure(ErrorCode code, String message) {
          replies.add(code.name());
        }
      };

  @Test
  @ExpectedToFail("CL-53: the proxy does not limit the result bytes in flight")
  void asksForNoMoreLargeResultsThanItsWindow() throws InterruptedException {
    long resultBytes = 1 << 20;
    int requestCount = 100;
    var sentRequests = new LinkedBlockingQueue<CompletableFuture<String>>();
    try (var loop = new NettyEventLoop("test", Settings.DEFAULTS)) {
      var requests =
          new PendingRequests(loop, new ValueBudget(1L << 40), TimeUnit.MINUTES.toNanos(2));
      Runnable starter =
          () -> {
            for (int index = 0; index < requestCount; index++) {
              var result = new CompletableFuture<String>();
              requests.startRequest(
                  () -> sentRequests.add(result) ? result : null,
                  unused -> resultBytes,
                  loop.getNanos(),
                  callback);
            }
          };
      // The first round shows the size of the results.
      for (long maxSentCount : List.of(100L, 1 + MAX_EXPECTED_BYTES / resultBytes)) {
        CompletableFuture.runAsync(starter, loop).join();

        for (int index = 0; index < requestCount; index++) {
          assertThat(sentRequests).hasSizeLessThanOrEqualTo((int) maxSentCount);
          sentRequests.take().complete("value");
          assertThat(replies.take()).isEqualTo("value");
        }
      }
    }
  }

  @Test
  void refusesTheResultsThatExceedTheBudgetWhileTheLoopIsBusy() throws InterruptedException {
    var budget = new ValueBudget(10 * RESULT_BYTES);
    try (var loop = new NettyEventLoop("test", Settings.DEFAULTS)) {
      var requests = new PendingRequests(loop, budget, TimeUnit.MINUTES.toNanos(1));

      loop.execute(
          () -> {
            for (int index = 0; index < 3; index++) {
              requests.startRequest(
                  () -> CompletableFuture.completedFuture("value"),
                  result -> RESULT_BYTES,
                  loop.getNanos(),
                  callback);
            }
          });

      List<String> received = new ArrayList<>();
      while (received.size() < 3) {
        received.add(replies.take());
      }
      assertThat(received).containsExactly("value", "value", "OVERLOADED");
      assertThat(budget.getUsedBytes()).isZero();
    }
  }
}
