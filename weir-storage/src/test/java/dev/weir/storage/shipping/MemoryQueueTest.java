package dev.weir.storage.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.storage.ThreadLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MemoryQueueTest {
  private static final long MIB = 1 << 20;

  private final ThreadLoop loop = new ThreadLoop();

  /** Background loads get 18 MiB. */
  private final ValueBudget budget = new ValueBudget(100 * MIB);

  private final MemoryQueue queue = new MemoryQueue(loop, budget);

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void delaysOperationsBeyondHalfOfTheBudget() {
    var release = new CompletableFuture<Void>();
    List<CompletableFuture<Void>> results =
        loop.get(
            () ->
                Stream.generate(() -> queue.runOperation(4 * MIB, reservation -> release))
                    .limit(20)
                    .toList());
    assertThat(budget.getUsedBytes()).isEqualTo(8 * MIB);

    loop.execute(() -> release.complete(null));

    results.forEach(loop::await);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void failsAnOperationThatCanNeverFit() {
    assertThatThrownBy(
            () ->
                loop.call(
                    () ->
                        queue.runOperation(
                            19 * MIB, reservation -> CompletableFuture.completedFuture(0))))
        .hasCauseInstanceOf(StoreException.class);
  }
}
