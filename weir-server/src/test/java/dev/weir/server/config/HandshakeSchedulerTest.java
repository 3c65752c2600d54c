package dev.weir.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakeSchedulerTest {
  private final AtomicLong clockNanos = new AtomicLong();
  private final HandshakeScheduler scheduler = new HandshakeScheduler("test", clockNanos::get);
  private final BlockingQueue<String> finishedTasks = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> isResumed = new CompletableFuture<>();

  @AfterEach
  void closeScheduler() {
    isResumed.complete(true);
    scheduler.close();
  }

  private Executor submitFirstTask(EmbeddedChannel channel, boolean isEstablished, String name) {
    Executor executor = scheduler.createExecutor(channel, () -> isEstablished);
    executor.execute(() -> finishedTasks.add(name));
    return executor;
  }

  private void blockThread(long durationMs) {
    var isBlocked = new CompletableFuture<Boolean>();
    scheduler
        .createExecutor(new EmbeddedChannel(), () -> false)
        .execute(
            () -> {
              isBlocked.complete(true);
              isResumed.join();
              clockNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(durationMs));
            });
    isBlocked.join();
  }

  private List<String> takeFinishedTasks(int count) throws InterruptedException {
    List<String> names = new ArrayList<>();
    while (names.size() < count) {
      names.add(finishedTasks.poll(60, TimeUnit.SECONDS));
    }
    return names;
  }

  @Test
  void computesNothingForAClosedConnection() throws InterruptedException {
    blockThread(1);
    var channel = new EmbeddedChannel();
    Executor executor = submitFirstTask(channel, false, "before the close");
    channel.close();
    executor.execute(() -> finishedTasks.add("after the close"));
    submitFirstTask(new EmbeddedChannel(), false, "open");
    isResumed.complete(true);

    assertThat(takeFinishedTasks(1)).containsExactly("open");
  }

  @ParameterizedTest
  @CsvSource({"20, old, new", "60000, new, old"})
  void finishesBegunHandshakesAndServesTheNewestOnlyInOverload(
      long taskDurationMs, String expectedFirst, String expectedLast) throws InterruptedException {
    Executor begun = submitFirstTask(new EmbeddedChannel(), false, "first");
    Executor established = submitFirstTask(new EmbeddedChannel(), true, "first");
    takeFinishedTasks(2);
    blockThread(taskDurationMs);

    begun.execute(() -> finishedTasks.add("continuation"));
    submitFirstTask(new EmbeddedChannel(), false, "old");
    established.execute(() -> finishedTasks.add("renegotiation"));
    submitFirstTask(new EmbeddedChannel(), false, "new");
    isResumed.complete(true);

    assertThat(takeFinishedTasks(4))
        .containsExactly("continuation", expectedFirst, "renegotiation", expectedLast);
  }
}
