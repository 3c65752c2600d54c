package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BackgroundTasksTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final NettyEventLoop loop = new NettyEventLoop("test", new Settings(Map.of()));

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void completionOvertakesQueuedBackgroundTasks() {
    List<String> order = new ArrayList<>();
    var finished = new CompletableFuture<List<String>>();

    loop.execute(
        () -> {
          loop.executeBackground(
              () ->
                  CompletableFuture.runAsync(() -> loop.execute(() -> order.add("completion")))
                      .join());
          loop.executeBackground(() -> order.add("first"));
          loop.executeBackground(() -> order.add("second"));
          loop.executeBackground(() -> finished.complete(order));
        });

    assertThat(finished)
        .succeedsWithin(TIMEOUT)
        .isEqualTo(List.of("completion", "first", "second"));
  }

  @Test
  void endlessBackgroundWorkLetsTheLoopReadSockets() {
    var read = new CompletableFuture<Void>();
    repeatUntilDone(loop::executeBackground, read);

    loop.executeBackground(() -> loop.executeAfterNextRead(() -> read.complete(null)));

    assertThat(read).succeedsWithin(TIMEOUT);
  }

  @Test
  void endlessForegroundWorkDoesNotStarveBackgroundTasks() {
    var finished = new CompletableFuture<Void>();
    repeatUntilDone(loop, finished);

    loop.executeBackground(() -> finished.complete(null));

    assertThat(finished).succeedsWithin(TIMEOUT);
  }

  @Test
  void passesShrinkAfterAPauseWhileClientsNeedHalfOfTheLoop() {
    long passNanos = Duration.ofMillis(40).toNanos();
    for (int index = 0; index < 20; index++) {
      long sliceNanos = NettyEventLoop.computeSliceNanos(passNanos / 2, 0, false);
      passNanos = passNanos / 2 + sliceNanos;
      assertThat(sliceNanos).isGreaterThanOrEqualTo(passNanos / 3);
    }

    assertThat(Duration.ofNanos(passNanos)).isLessThan(Duration.ofMillis(2));
  }

  private static void repeatUntilDone(Executor executor, CompletableFuture<Void> done) {
    if (!done.isDone()) {
      executor.execute(() -> repeatUntilDone(executor, done));
    }
  }
}
