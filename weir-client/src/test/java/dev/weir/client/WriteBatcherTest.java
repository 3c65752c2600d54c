package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WriteBatcherTest {
  private static final long LONG_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final OutboundRequest.Encodable request = new ClockPoller(0);
  private CongestionControl congestion;
  private WriteBatcher batcher;

  private void createBatcher(long intervalNanos) {
    channel.freezeTime();
    congestion = new CongestionControl(intervalNanos, System.nanoTime());
    batcher = new WriteBatcher(channel, congestion, new ClientCounters(), System.nanoTime());
  }

  /** Returns the number of socket writes so far. */
  private int appendRequest(Urgency urgency) {
    batcher.append(request, urgency, System.nanoTime());
    return advanceTime(0);
  }

  private int advanceTime(long nanos) {
    channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
    channel.runPendingTasks();
    return channel.outboundMessages().size();
  }

  @AfterEach
  void releaseBuffers() {
    channel.finishAndReleaseAll();
  }

  @Test
  void preferredRequestsEndTheIntervalOnlyWhileTheyAreRare() {
    createBatcher(LONG_INTERVAL_NANOS);
    IntStream.range(0, 200).forEach(unused -> congestion.recordRequest());
    appendRequest(Urgency.IMMEDIATE);

    assertThat(appendRequest(Urgency.BATCHED)).isEqualTo(1);
    assertThat(appendRequest(Urgency.PREFERRED)).isEqualTo(2);
    assertThat(appendRequest(Urgency.PREFERRED)).isEqualTo(2);
    assertThat(advanceTime(LONG_INTERVAL_NANOS)).isEqualTo(3);
    assertThat(batcher.getUnflushedCount()).isZero();
  }

  @Test
  void deferredRequestSharesTheNextFlushOrGetsItsOwn() {
    createBatcher(0);
    long deferredNanos = System.nanoTime() + LONG_INTERVAL_NANOS;

    batcher.append(request, Urgency.DEFERRED, deferredNanos);
    assertThat(advanceTime(0)).isZero();
    assertThat(appendRequest(Urgency.BATCHED)).isEqualTo(1);
    assertThat(batcher.getUnflushedCount()).isZero();

    appendRequest(Urgency.DEFERRED);
    assertThat(advanceTime(TimeUnit.MILLISECONDS.toNanos(5))).isEqualTo(2);
  }
}
