package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeHealthTest {
  private long nowNanos;
  private long congestionNanos;
  private final NodeHealth health = new NodeHealth(nowNanos, () -> {});

  /** Returns the number of PING requests during {@code tickCount} ticks. */
  private int advanceTicks(int tickCount, boolean awaitingReply) {
    int pingCount = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      nowNanos += NodeHealth.TICK_NANOS;
      pingCount += health.recordTick(awaitingReply, congestionNanos, nowNanos) ? 1 : 0;
    }
    return pingCount;
  }

  @Test
  void detectsSilenceAfterOnePingAnd45Ms() {
    assertThat(advanceTicks(8, true)).isEqualTo(1);
    assertThat(health.getState()).isEqualTo(NodeHealth.State.HEALTHY);
    advanceTicks(1, true);
    assertThat(health.getState()).isEqualTo(NodeHealth.State.UNRESPONSIVE);
  }

  @Test
  void extendsBothLimitsByTheCongestionAtTheStartOfTheSilence() {
    congestionNanos = 4 * NodeHealth.TICK_NANOS;
    assertThat(advanceTicks(6, true)).isZero();
    congestionNanos = 0;
    assertThat(advanceTicks(6, true)).isEqualTo(1);
    assertThat(health.getState()).isEqualTo(NodeHealth.State.HEALTHY);
    advanceTicks(1, true);
    assertThat(health.getState()).isEqualTo(NodeHealth.State.UNRESPONSIVE);
  }

  @Test
  void ignoresAPauseOfTheClient() {
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    advanceTicks(1, true);
    assertThat(health.getState()).isEqualTo(NodeHealth.State.HEALTHY);
  }

  @Test
  void extendsTheSilenceLimitByTheRoundTripTime() {
    health.recordLatency(TimeUnit.MILLISECONDS.toNanos(100));
    advanceTicks(48, true);
    assertThat(health.getState()).isEqualTo(NodeHealth.State.HEALTHY);
    advanceTicks(1, true);
    assertThat(health.getState()).isEqualTo(NodeHealth.State.UNRESPONSIVE);
  }

  @Test
  void coolsDownOnlyWhenLossesOutnumberWins() {
    for (int race = 0; race < 100; race++) {
      health.recordLoss(nowNanos);
      health.recordWin();
    }
    assertThat(health.getState()).isEqualTo(NodeHealth.State.HEALTHY);
    IntStream.range(0, 16).forEach(race -> health.recordLoss(nowNanos));
    assertThat(health.getState()).isEqualTo(NodeHealth.State.COOLING);
  }

  @Test
  void doublesTheCoolDownOnEachRecurrence() {
    List<Long> durationsMs = new ArrayList<>();
    for (int failure = 0; failure < 7; failure++) {
      long startNanos = nowNanos;
      health.recordUnresponsive(nowNanos);
      while (health.getState() != NodeHealth.State.HEALTHY) {
        if (advanceTicks(1, false) > 0) {
          health.recordBytesReceived();
          health.recordPingReply(1000, nowNanos);
        }
      }
      durationsMs.add(TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos));
    }
    assertThat(durationsMs).containsExactly(250L, 500L, 1000L, 2000L, 4000L, 8000L, 8000L);
  }
}
