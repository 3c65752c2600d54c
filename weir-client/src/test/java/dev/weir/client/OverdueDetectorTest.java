package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OverdueDetectorTest {
  private final InFlightTable inFlight = new InFlightTable();
  private final List<Boolean> reports = new ArrayList<>();
  private final OverdueDetector detector =
      new OverdueDetector(
          InetSocketAddress.createUnresolved("node", 1),
          inFlight,
          (node, wasResponsive) -> reports.add(wasResponsive));
  private long nowNanos;

  @Test
  void reportsRequestOnceThatResponsiveNodeLeavesUnanswered() {
    sendRequest();
    long answeredIndex = sendRequest();
    advanceTime(2000, true);
    answerRequest(answeredIndex);
    assertThat(reports).isEmpty();

    advanceTime(1000, true);
    assertThat(reports).containsExactly(true);
  }

  @Test
  void pauseAppliesOnlyToRequestsInFlightDuringIt() {
    sendRequest();
    advanceTime(100, true);
    long pingIndex = sendRequest();
    advanceTime(500, false);
    answerRequest(pingIndex);
    sendRequest();
    advanceTime(2100, true);

    assertThat(reports).containsExactly(false, true);
  }

  private long sendRequest() {
    var command = QueryCommand.create(Replies::getText, "PING");
    inFlight.add(new ClientOperation<>(command, ClientOperation.NO_SLOT, List.of()), nowNanos);
    return inFlight.getNextIndex() - 1;
  }

  private void answerRequest(long index) {
    inFlight.remove(index);
  }

  private void advanceTime(long durationMs, boolean answersPings) {
    long endNanos = nowNanos + durationMs * 1_000_000;
    while (nowNanos < endNanos) {
      nowNanos += NodeHealth.TICK_NANOS;
      if (answersPings) {
        answerRequest(sendRequest());
      }
      detector.runTick(nowNanos);
    }
  }

  @Test
  void continuesAfterExceptionOfListener() {
    var table = new InFlightTable();
    var callCount = new AtomicInteger();
    OverdueListener listener =
        (node, isResponsive) -> {
          throw new IllegalStateException("call " + callCount.incrementAndGet());
        };
    table.add(new ClockPoller(0), 0);
    table.add(new ClockPoller(0), 0);

    new OverdueDetector(null, table, listener).runTick(2 * OverdueListener.REPLY_LIMIT.toNanos());

    assertThat(callCount).hasValue(2);
  }
}
