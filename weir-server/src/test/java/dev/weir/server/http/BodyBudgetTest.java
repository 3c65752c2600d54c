package dev.weir.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.store.ValueBudget;
import org.junit.jupiter.api.Test;

class BodyBudgetTest {
  @Test
  void refusesOnlyLargeBodiesAndOnlyWhileFull() {
    var budget = new BodyBudget(100_000, new ValueBudget(1 << 30), ValueBudget.Use.REQUEST);
    BodyBudget.Reservation first = budget.new Reservation();
    BodyBudget.Reservation second = budget.new Reservation();
    first.addBytes(100_000);

    assertThatCode(() -> second.addBytes(8_000)).doesNotThrowAnyException();
    assertThatThrownBy(() -> second.addBytes(8_000)).isInstanceOf(HttpError.class);
    first.release();
    assertThatCode(() -> second.addBytes(92_000)).doesNotThrowAnyException();
  }

  @Test
  void sharesTheHeapWithOtherHoldersOfValues() {
    var heap = new ValueBudget(100 << 20);
    var results = heap.createReservation(ValueBudget.Use.RESULT);
    results.addBytes(results.getFreeBytes());
    BodyBudget.Reservation reply =
        new BodyBudget(80 << 20, heap, ValueBudget.Use.RESULT).new Reservation();
    BodyBudget.Reservation upload =
        new BodyBudget(80 << 20, heap, ValueBudget.Use.REQUEST).new Reservation();
    assertThatThrownBy(() -> reply.addBytes(1 << 20)).isInstanceOf(HttpError.class);
    upload.addBytes(15 << 20);
    assertThatThrownBy(() -> upload.addBytes(1 << 20)).isInstanceOf(HttpError.class);
    upload.release();
    results.release();
    assertThat(heap.getUsedBytes()).isZero();
  }
}
