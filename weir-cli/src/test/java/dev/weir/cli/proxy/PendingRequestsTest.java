package dev.weir.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.coordinator.ResultCallback;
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

@Timeout(60)
class PendingRequestsTest {
  private static final long RESULT_BYTES = 10 << 20;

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
