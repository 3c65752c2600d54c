package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class CachedTimeTest {
  @Test
  void timeIsCachedOnlyWithinTheBatchAndOnTheLoop() {
    List<Long> readingsNanos = new ArrayList<>();
    try (var loop = new NettyEventLoop("test-loop", Settings.DEFAULTS)) {
      Runnable batch =
          () -> {
            readingsNanos.add(loop.getNanos());
            while (System.nanoTime() == readingsNanos.get(0)) {
              LockSupport.parkNanos(1);
            }
            loop.runWithCachedTime(() -> {});
            readingsNanos.add(loop.getNanos());
            readingsNanos.add(CompletableFuture.supplyAsync(loop::getNanos).join());
          };
      CompletableFuture.runAsync(
              () -> {
                loop.runWithCachedTime(batch);
                readingsNanos.add(loop.getNanos());
              },
              loop)
          .join();
    }

    long cachedNanos = readingsNanos.get(0);
    assertThat(readingsNanos.get(1)).as("after a nested batch").isEqualTo(cachedNanos);
    assertThat(readingsNanos.get(2) - cachedNanos).as("on another thread").isPositive();
    assertThat(readingsNanos.get(3) - cachedNanos).as("after the batch").isPositive();
  }
}
