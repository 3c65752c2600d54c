package dev.weir.core.replication.pull;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Bounds the repair bytes that one sender has in flight to a slow or stalled node. */
class SourceWindowTest {
  private static final long REQUEST_BYTES = 32 << 10;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedLoop loop = new SimulatedLoop(simulator, "receiver");
  private boolean isStoreBehind;
  private final SourceWindow window = new SourceWindow(loop, 4 << 20, () -> isStoreBehind);
  private long requestDurationMs = 10;
  private long inFlightBytes;

  @Test
  void limitsBytesInFlightAndShrinksForSlowReceiver() {
    for (int i = 0; i < 20_000; i++) {
      window.runRequest(REQUEST_BYTES, this::startRequest);
    }
    simulator.runFor(Duration.ofMillis(205));
    assertThat(inFlightBytes).isBetween(1L << 20, 4L << 20);

    requestDurationMs = 2_000;
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(inFlightBytes).isBetween(1L << 20, 4L << 20);
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(inFlightBytes).isBetween(REQUEST_BYTES, 64L << 10);
  }

  @Test
  void growsOnlyToItsOwnMaximum() {
    var smallWindow = new SourceWindow(loop, 1 << 20, () -> false);
    for (int i = 0; i < 20_000; i++) {
      smallWindow.runRequest(REQUEST_BYTES, this::startRequest);
    }
    simulator.runFor(Duration.ofMillis(505));
    assertThat(inFlightBytes).isEqualTo(1 << 20);
  }

  @Test
  void shrinksToOneBatchWhileTheStoreIsBehind() {
    for (int i = 0; i < 20_000; i++) {
      window.runRequest(REQUEST_BYTES, this::startRequest);
    }
    simulator.runFor(Duration.ofMillis(205));
    isStoreBehind = true;
    simulator.runFor(Duration.ofMillis(200));
    assertThat(inFlightBytes).isEqualTo(320 << 10);
  }

  @Test
  void growsAgainIfRoundTripsAreSlowAtTheLeastLimit() {
    requestDurationMs = 1_500;
    for (int i = 0; i < 20_000; i++) {
      window.runRequest(REQUEST_BYTES, () -> window.measureRoundTrip(this::startRequest));
    }
    simulator.runFor(Duration.ofSeconds(25));
    assertThat(inFlightBytes).isEqualTo(4 << 20);
  }

  @Test
  void queuesAFewRoundTripsOnALinkOfLowBandwidth() {
    long bytesPerMs = 125;
    for (int i = 0; i < 20_000; i++) {
      window.runRequest(
          REQUEST_BYTES,
          () -> {
            requestDurationMs = (inFlightBytes + REQUEST_BYTES) / bytesPerMs;
            return window.measureRoundTrip(this::startRequest);
          });
    }
    for (int second = 0; second < 120; second++) {
      simulator.runFor(Duration.ofSeconds(1));
      assertThat(requestDurationMs)
          .isBetween(REQUEST_BYTES / bytesPerMs, PullProtocol.TIMEOUT_MS / 2);
    }
  }

  private CompletableFuture<Void> startRequest() {
    inFlightBytes += REQUEST_BYTES;
    return loop.delayMillis(requestDurationMs).thenRun(() -> inFlightBytes -= REQUEST_BYTES);
  }
}
