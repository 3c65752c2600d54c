package dev.weir.server.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class BodyBudgetTest {
  @Test
  void refusesOnlyLargeBodiesAndOnlyWhileFull() {
    var budget = new BodyBudget(100_000);
    BodyBudget.Reservation first = budget.new Reservation();
    BodyBudget.Reservation second = budget.new Reservation();
    first.addBytes(100_000);

    assertThatCode(() -> second.addBytes(8_000)).doesNotThrowAnyException();
    assertThatThrownBy(() -> second.addBytes(8_000)).isInstanceOf(HttpError.class);
    first.release();
    assertThatCode(() -> second.addBytes(92_000)).doesNotThrowAnyException();
  }
}
