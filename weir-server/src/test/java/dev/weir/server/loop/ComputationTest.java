package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ComputationTest {
  @Test
  void runsOnAnotherThreadAndCompletesOnTheLoop() {
    try (var loop = new NettyEventLoop("loop", new Settings(Map.of()))) {
      List<Thread> threads =
          CompletableFuture.completedFuture(null)
              .thenComposeAsync(
                  unused ->
                      loop.computeAsync(Thread::currentThread)
                          .thenApply(worker -> List.of(worker, Thread.currentThread())),
                  loop)
              .join();

      assertThat(threads.get(0).getName()).startsWith("loop-compute");
      assertThat(threads.get(1).getName()).isEqualTo("loop");
    }
  }
}
