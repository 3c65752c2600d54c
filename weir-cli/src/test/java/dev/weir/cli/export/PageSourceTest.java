package dev.weir.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.client.RefusedException;
import dev.weir.protocol.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PageSourceTest {
  @Test
  void countsAPauseAsOneSecondOfTheRetryTimeout() throws ReflectiveOperationException {
    var clockNanos = new AtomicLong();
    var attemptCount = new AtomicInteger();
    var constructor = RefusedException.class.getDeclaredConstructor(ErrorCode.class, String.class);
    constructor.setAccessible(true);
    RefusedException failure = constructor.newInstance(ErrorCode.UNAVAILABLE, "no reply");

    CompletableFuture<String> page =
        PageSource.readWithRetries(
            () -> {
              boolean isPaused = attemptCount.incrementAndGet() == 1;
              clockNanos.addAndGet(Duration.ofMillis(isPaused ? 60_000 : 500).toNanos());
              return CompletableFuture.failedFuture(failure);
            },
            Duration.ofSeconds(3),
            clockNanos::get);

    assertThat(page.handle((result, thrown) -> thrown).join()).hasCause(failure);
    assertThat(attemptCount).hasValue(5);
  }
}
