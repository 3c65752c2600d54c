package dev.weir.cli.fault;

import dev.weir.cli.api.CommandException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Repeats an action on its own thread. A failure ends the repetition and is thrown by close. */
public final class PeriodicTask implements AutoCloseable {
  private final CountDownLatch closed = new CountDownLatch(1);
  private final CompletableFuture<Void> finished;

  public PeriodicTask(String name, Duration interval, Runnable action) {
    finished =
        CompletableFuture.runAsync(
            () -> repeatAction(interval, action),
            task -> {
              Thread thread = new Thread(task, name);
              thread.setDaemon(true);
              thread.start();
            });
  }

  private void repeatAction(Duration interval, Runnable action) {
    try {
      do {
        action.run();
      } while (!closed.await(interval.toMillis(), TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      throw new CommandException("interrupted", e);
    }
  }

  /** Waits for the action in progress, so that its effects are visible to the caller. */
  @Override
  public void close() {
    closed.countDown();
    try {
      finished.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
