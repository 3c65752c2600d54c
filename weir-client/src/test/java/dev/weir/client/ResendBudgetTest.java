package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ResendBudgetTest {
  private final ResendBudget budget = new ResendBudget();
  private final ClientOperation<?> operation =
      new ClientOperation<>(QueryCommand.create(Replies::getText, "PING"), 0, List.of());

  private int countAttempts(Predicate<ClientOperation<?>> reservation) {
    int attemptCount = 0;
    while (reservation.test(operation)) {
      attemptCount++;
    }
    return attemptCount;
  }

  @Test
  void hedgesLeaveABurstToFailover() {
    assertThat(countAttempts(budget::tryReserveAttempt)).isEqualTo(1000);
    assertThat(countAttempts(budget::tryReserveFailover)).isEqualTo(1000);
  }

  @Test
  void hedgesResumeBeforeTheReserveIsRefilled() {
    assertThat(countAttempts(budget::tryReserveFailover)).isEqualTo(2000);
    for (int index = 0; index < 100; index++) {
      budget.recordOperation(operation);
    }

    assertThat(countAttempts(budget::tryReserveAttempt)).isEqualTo(5);
  }
}
