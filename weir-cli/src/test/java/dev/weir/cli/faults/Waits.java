package dev.weir.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.client.WeirException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits that fail the test at their timeout. */
final class Waits {
  /** The limit of the convergence promise. */
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private Waits() {}

  static void waitUntil(String description, BooleanSupplier condition) {
    waitForAssertion(() -> assertThat(condition.getAsBoolean()).as(description).isTrue());
  }

  static void waitForAssertion(Runnable assertion) {
    waitForAssertion(TIMEOUT, assertion);
  }

  static void waitForAssertion(Duration timeout, Runnable assertion) {
    waitForResult(
        timeout,
        () -> {
          assertion.run();
          return true;
        });
  }

  /** Repeats {@code action} until it returns; throws its last failure after {@code timeout}. */
  static <T> T waitForResult(Duration timeout, Supplier<T> action) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return action.get();
      } catch (AssertionError | CommandException | WeirException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new AssertionError("after " + timeout.toSeconds() + " s: " + e.getMessage(), e);
        }
      }
      Polling.sleep(Duration.ofMillis(250));
    }
  }
}
