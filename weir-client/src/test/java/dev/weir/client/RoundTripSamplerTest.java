package dev.weir.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundTripSamplerTest {
  private final OperationDispatcher dispatcher =
      new OperationDispatcher(
          null,
          WeirClient.builder().createConfig(/* isInProcess= */ false),
          new ClientCounters(),
          null,
          new SlowReplies(),
          () -> {});
  private final List<ServerNode> nodes =
      IntStream.range(0, 3)
          .mapToObj(
              port -> new ServerNode(InetSocketAddress.createUnresolved("node", port), dispatcher))
          .toList();
  private final RoundTripSampler sampler = new RoundTripSampler(0);
  private long nowNanos;

  private void runInterval(long... latenciesMs) {
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).health.recordLatency(MILLISECONDS.toNanos(latenciesMs[index]));
    }
    nowNanos += PathDelay.INTERVAL_NANOS;
    sampler.runTick(nodes, nowNanos);
  }

  private long getRoundTripMs(int nodeIndex) {
    return nodes.get(nodeIndex).health.getRoundTripNanos() / MILLISECONDS.toNanos(1);
  }

  @Test
  void followsALastingRiseOfAllRoundTripsAndItsEnd() {
    runInterval(1, 1, 1);
    for (int count = 0; count < 10; count++) {
      runInterval(150, 151, 152);
      assertThat(getRoundTripMs(2)).isEqualTo(150);
    }
    runInterval(1, 1, 1);
    assertThat(getRoundTripMs(2)).isEqualTo(1);
  }

  @Test
  void ignoresARiseOfSomeRoundTrips() {
    runInterval(1, 1, 1);
    runInterval(1, 150, 150);
    assertThat(getRoundTripMs(2)).isEqualTo(1);
  }

  @Test
  void doesNotFollowTheQueueThatItsOwnWindowCauses() {
    runInterval(1, 1, 1);
    int raisedCount = 0;
    for (int count = 0; count < 100; count++) {
      long queueMs = 50 + 2 * getRoundTripMs(0);
      runInterval(queueMs, queueMs, queueMs);
      assertThat(getRoundTripMs(0)).isLessThan(60);
      raisedCount += getRoundTripMs(0) > 1 ? 1 : 0;
    }
    assertThat(raisedCount).isLessThanOrEqualTo(10);
  }

  @Test
  void nodeThatIsFarSlowerFromTheStartNeverAnswersInTime() {
    runInterval(1, 300, 1000);

    assertThat(nodes.get(1).health.isInTime(MILLISECONDS.toNanos(300))).isTrue();
    assertThat(nodes.get(2).health.isInTime(MILLISECONDS.toNanos(1000))).isFalse();
  }
}
