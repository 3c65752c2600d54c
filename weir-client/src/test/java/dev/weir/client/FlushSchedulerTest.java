package dev.weir.client;

import static dev.weir.client.FlushScheduler.WINDOW_FLUSH_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FlushSchedulerTest {
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final int TICKS_PER_ROUND = 5;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final FlushScheduler scheduler = new FlushScheduler(tasks::add);
  private final List<Link> links = new ArrayList<>();

  /** The parts of a connection that flushing needs. */
  private final class Link {
    final EmbeddedChannel channel = new EmbeddedChannel();
    final InFlightTable inFlight = new InFlightTable();
    final NodeHealth health = new NodeHealth(0, () -> {});
    final WriteBatcher batcher;

    Link(long maxBatchDelayNanos) {
      channel.freezeTime();
      batcher =
          new WriteBatcher(
              channel,
              inFlight,
              health,
              scheduler,
              new ClientCounters(),
              maxBatchDelayNanos,
              unused -> {});
      links.add(this);
    }

    void appendRequest(Urgency urgency) {
      var request = new ClockPoller(0);
      inFlight.add(request, System.nanoTime());
      batcher.append(request, urgency, System.nanoTime());
    }

    void answerFlushedRequests() {
      while (batcher.isAwaitingReply()) {
        inFlight.remove(inFlight.getOldestIndex());
      }
      scheduler.requestFlushes();
    }

    int getFlushCount() {
      return channel.outboundMessages().size();
    }
  }

  private void createLinks(int count) {
    IntStream.range(0, count).forEach(unused -> new Link(0));
  }

  private void appendToAll() {
    links.forEach(link -> link.appendRequest(Urgency.BATCHED));
  }

  /** Returns the number of socket writes so far. */
  private int finishPass() {
    links.forEach(link -> link.channel.runPendingTasks());
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    return links.stream().mapToInt(Link::getFlushCount).sum();
  }

  /** Each connection gets a request in each tick. Returns the number of socket writes so far. */
  private int runBusyTicks(int tickCount, List<Link> answeringLinks) {
    for (int index = 0; index < tickCount; index++) {
      answeringLinks.forEach(Link::answerFlushedRequests);
      appendToAll();
      scheduler.runTick();
      finishPass();
    }
    return finishPass();
  }

  @AfterEach
  void releaseBuffers() {
    links.forEach(link -> link.batcher.discardBatch());
    links.forEach(link -> link.channel.finishAndReleaseAll());
  }

  @Test
  void connectionsShareTheWindowOfEachTickEqually() {
    createLinks(TICKS_PER_ROUND * WINDOW_FLUSH_COUNT);

    assertThat(runBusyTicks(3 * TICKS_PER_ROUND, links)).isEqualTo(3 * links.size());
    assertThat(links).extracting(Link::getFlushCount).containsOnly(3);
  }

  @Test
  void sequentialCallerNeverWaitsForATick() {
    createLinks(3);

    for (int count = 1; count <= 10 * WINDOW_FLUSH_COUNT; count++) {
      appendToAll();
      assertThat(finishPass()).isEqualTo(3 * count);
      links.forEach(Link::answerFlushedRequests);
    }
  }

  @Test
  void congestedPathGetsOneFlushPerConnectionAndPerReply() {
    createLinks(TICKS_PER_ROUND * WINDOW_FLUSH_COUNT);

    assertThat(runBusyTicks(100, List.of())).isEqualTo(links.size());
    links.get(70).answerFlushedRequests();

    assertThat(finishPass()).isEqualTo(links.size() + 1);
    assertThat(links.get(70).getFlushCount()).isEqualTo(2);
  }

  @Test
  void silentNodesDelayNoOtherConnection() {
    createLinks(TICKS_PER_ROUND * WINDOW_FLUSH_COUNT);
    runBusyTicks(TICKS_PER_ROUND, List.of());
    List<Link> answeringLinks = links.subList(links.size() - WINDOW_FLUSH_COUNT, links.size());

    runBusyTicks(10, answeringLinks);

    assertThat(answeringLinks).extracting(Link::getFlushCount).containsOnly(11);
  }

  @Test
  void longRoundTripDoesNotLengthenTheWait() {
    createLinks(TICKS_PER_ROUND * WINDOW_FLUSH_COUNT);
    links.forEach(link -> link.health.recordLatency(HOUR_NANOS));

    assertThat(runBusyTicks(3 * TICKS_PER_ROUND, List.of())).isEqualTo(3 * links.size());
  }

  @Test
  void fewConnectionsDoNotWaitForTheirOwnReplies() {
    createLinks(6);

    assertThat(runBusyTicks(10, List.of())).isEqualTo(60);
  }

  @Test
  void immediateRequestPassesAFullWindowAndTakesItsBatchAlong() {
    createLinks(TICKS_PER_ROUND * WINDOW_FLUSH_COUNT);
    runBusyTicks(1, List.of());
    Link last = links.get(links.size() - 1);

    last.appendRequest(Urgency.IMMEDIATE);

    assertThat(finishPass()).isEqualTo(WINDOW_FLUSH_COUNT + 1);
    for (int index = 0; index < TICKS_PER_ROUND; index++) {
      scheduler.runTick();
      finishPass();
    }
    assertThat(last.getFlushCount()).isEqualTo(1);
  }

  @Test
  void deferredRequestSharesTheNextFlushOrGetsItsOwnAtATick() {
    Link link = new Link(0);

    link.appendRequest(Urgency.DEFERRED);
    assertThat(finishPass()).isZero();
    assertThat(link.batcher.isAwaitingReply()).isFalse();
    link.appendRequest(Urgency.BATCHED);
    assertThat(finishPass()).isEqualTo(1);

    link.appendRequest(Urgency.DEFERRED);
    link.batcher.runTick(System.nanoTime());
    assertThat(finishPass()).isEqualTo(2);
  }

  @Test
  void configuredDelayAppliesOnlyBehindAnUnansweredRequest() {
    Link link = new Link(HOUR_NANOS);

    appendToAll();
    assertThat(finishPass()).isEqualTo(1);
    assertThat(runBusyTicks(3, List.of())).isEqualTo(1);
    link.channel.advanceTimeBy(HOUR_NANOS, TimeUnit.NANOSECONDS);
    assertThat(finishPass()).isEqualTo(2);

    assertThat(runBusyTicks(1, links)).isEqualTo(3);
  }
}
