package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
  private final HedgePolicy policy = new HedgePolicy();
  private final Operation<?> operation =
      new Operation<>(QueryCommand.create(Replies::getText, "PING"), 0, List.of());

  private int countAttempts(Predicate<Operation<?>> reservation) {
    int attemptCount = 0;
    while (reservation.test(operation)) {
      attemptCount++;
    }
    return attemptCount;
  }

  @Test
  void hedgesLeaveABurstToFailover() {
    assertThat(countAttempts(policy::tryReserveAttempt)).isEqualTo(1000);
    assertThat(countAttempts(policy::tryReserveFailover)).isEqualTo(1000);
  }

  @Test
  void hedgesResumeBeforeTheReserveIsRefilled() {
    assertThat(countAttempts(policy::tryReserveFailover)).isEqualTo(2000);
    for (int index = 0; index < 100; index++) {
      policy.recordOperation(operation);
    }

    assertThat(countAttempts(policy::tryReserveAttempt)).isEqualTo(5);
  }
}
