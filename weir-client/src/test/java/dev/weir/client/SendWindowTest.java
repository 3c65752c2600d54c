package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final InFlightTable inFlight = new InFlightTable();
  private final SendWindow window = new SendWindow(inFlight, 0);
  private final ClientOperation<?> operation =
      new ClientOperation<>(
          new WriteCommand(new byte[1], new byte[1 << 20], WriteOptions.NONE), 0, List.of());

  private void exchangeRequest(boolean isOverloaded) {
    long index = inFlight.getNextIndex();
    inFlight.add(operation, 0);
    window.recordSend(operation);
    window.recordReply(index, operation, isOverloaded);
    inFlight.remove(index);
  }

  @Test
  void risesToTheServedBytesAndFallsSlowly() {
    for (int count = 0; count < 8; count++) {
      exchangeRequest(false);
    }
    window.recordTick(0, SendWindow.TARGET_DELAY_NANOS);
    assertThat(window.getLimitBytes()).isEqualTo(8L * operation.weightBytes);
    window.recordTick(0, 2 * SendWindow.TARGET_DELAY_NANOS);
    assertThat(window.getLimitBytes()).isEqualTo(7L * operation.weightBytes);
  }

  @Test
  void lagsFromTheOldestUnreadRequestUntilAnyLaterReply() {
    for (long sendNanos : List.of(10L, 20L)) {
      inFlight.add(operation, sendNanos);
      window.recordSend(operation);
    }
    assertThat(window.getUnreadAgeNanos(100)).isEqualTo(90);
    window.recordReply(1, operation, true);
    assertThat(window.getUnreadAgeNanos(100)).isZero();
  }

  @Test
  void coordinatedRequestsLeaveRoomForDirectOnes() {
    inFlight.add(operation, 0);
    window.recordSend(operation);

    assertThat(window.hasRoomForOperation()).isFalse();
    assertThat(window.hasRoomForCopy()).isTrue();
  }

  @Test
  void staysClosedAfterRefusalsUntilTheIntervalEnds() {
    exchangeRequest(true);
    assertThat(window.isOpen() || window.needsReply()).isFalse();
    window.recordTick(0, SendWindow.TARGET_DELAY_NANOS);
    assertThat(window.isOpen()).isTrue();
  }

  @Test
  void keepsAFailoverThatWaitedHalfOfItsTimeoutForAnotherNode() {
    var queue = new SendQueue(window, operation.startNanos);
    long failoverNanos = operation.startNanos + 950;
    operation.recordCoordinatorSend(operation.startNanos);
    queue.add(operation, failoverNanos);

    assertThat(queue.pollExpired(950, failoverNanos + 5)).isNull();
    assertThat(queue.isOverloaded(failoverNanos + 5)).isFalse();
  }

  @Test
  void shortensTheQueueAfterAnOverflowUntilTheOverloadHasEnded() {
    var queue = new SendQueue(window, 0);
    while (!queue.isFull(0)) {
      queue.add(operation, 0);
    }
    assertThat(queue.getCount()).isEqualTo(16);
    while (queue.getCount() > 1) {
      queue.poll();
    }
    assertThat(queue.isFull(SendQueue.RECOVERY_NANOS - 1)).isTrue();
    assertThat(queue.isFull(SendQueue.RECOVERY_NANOS)).isFalse();
  }
}
