package dev.weir.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ValueBudget;
import dev.weir.server.loop.DirectMemoryLimits;
import org.junit.jupiter.api.Test;

/** The limits of requests and replies add up to more than the heap can hold. */
class SharedHeapTest {
  private static final long VALUE_BYTES = 1 << 20;
  private static final long HEAP_BYTES = 100 * VALUE_BYTES;

  private final ValueBudget heap = new ValueBudget(HEAP_BYTES);
  private final RequestBudget requests = new RequestBudget(HEAP_BYTES, heap);
  private final ReplyBudget replies =
      new ReplyBudget(HEAP_BYTES, 10, new DirectMemoryLimits(1 << 30), heap);

  @Test
  void largeValuesLeaveRoomForWritesAndThenForSmallValuesAndRepair() {
    while (replies.tryAddResult(0, VALUE_BYTES)) {}
    int requestCount = 0;
    for (; requests.getAvailableBytes(0, true) >= VALUE_BYTES; requestCount++) {
      requests.resizeIncompleteRequest(0, VALUE_BYTES);
    }
    assertThat(requestCount).isGreaterThanOrEqualTo(10);
    assertThat(heap.getUsedBytes()).isLessThan(HEAP_BYTES * 2 / 3);
    assertThat(replies.tryAddResult(0, 1000)).isTrue();
    assertThat(heap.createReservation(ValueBudget.Use.CLIENT_LOAD).tryAddBytes(1000)).isTrue();
    assertThat(heap.createReservation(ValueBudget.Use.BACKGROUND_LOAD).tryAddBytes(VALUE_BYTES))
        .isTrue();
  }
}
