package dev.weir.core.replication.pull;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.Futures;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Bounds the repair bytes that a node has requested and not yet stored. */
class PullCreditsTest {
  private static final long REQUEST_BYTES = 32 << 10;
  private static final long MIB = 1 << 20;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedLoop loop = new SimulatedLoop(simulator, "receiver");
  private long bytesPerSecond = 1L << 30;
  private final PullCredits credits = new PullCredits(loop, workClass -> bytesPerSecond);
  private final Map<WorkClass, Long> heldBytes = new EnumMap<>(WorkClass.class);
  private LongSupplier roundTripMs = () -> 10;
  private long storeMs = 1;

  @Test
  void growsToItsMaximumAndShrinksForASlowSource() {
    startRequests("a", WorkClass.CATCH_UP);
    simulator.runFor(Duration.ofMillis(505));
    assertThat(getHeldBytes(WorkClass.CATCH_UP)).isEqualTo(4 * MIB);

    roundTripMs = () -> 4_000;
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(getHeldBytes(WorkClass.CATCH_UP)).isBetween(REQUEST_BYTES, 64L << 10);
  }

  @Test
  void keepsItsLimitWhileTheEventLoopDelaysRoundTripsAndTheStore() {
    roundTripMs = () -> 1_500;
    storeMs = 3_000;
    startRequests("a", WorkClass.CATCH_UP);

    simulator.runFor(Duration.ofSeconds(40));

    assertThat(getHeldBytes(WorkClass.CATCH_UP)).isEqualTo(4 * MIB);
  }

  @Test
  void returnsUnusedCreditsWhenAResponseArrives() {
    PullCredits.Account account = credits.getAccount(new NodeId("a"), WorkClass.CATCH_UP);
    var stored = new CompletableFuture<Void>();
    int[] callCount = {0};
    for (int i = 0; i < 10; i++) {
      Futures.detachFuture(
          loop,
          account.runRequest(
              4 * MIB,
              () -> loop.delayMillis(10).thenApply(unused -> ++callCount[0]),
              response -> 0,
              response -> stored));
    }

    simulator.runFor(Duration.ofSeconds(1));

    assertThat(callCount[0]).isEqualTo(10);
    assertThat(credits.getPeakBytes()).isEqualTo(4 * MIB);
  }

  @Test
  void limitsAStalledStoreOverAllSources() {
    for (int index = 0; index < 12; index++) {
      startRequests("source" + index, WorkClass.CATCH_UP);
    }
    simulator.runFor(Duration.ofMillis(205));
    storeMs = 1_000_000;

    simulator.runFor(Duration.ofSeconds(60));

    assertThat(getHeldBytes(WorkClass.CATCH_UP)).isBetween(24 * MIB, 24 * MIB + 12 * REQUEST_BYTES);
  }

  @Test
  void holdsOneSecondOfTheRateLimitOfASlowDisk() {
    startRequests("a", WorkClass.CATCH_UP);
    simulator.runFor(Duration.ofMillis(205));

    bytesPerSecond = MIB / 2;
    simulator.runFor(Duration.ofMillis(100));

    assertThat(getHeldBytes(WorkClass.CATCH_UP)).isEqualTo(MIB / 2);
  }

  @Test
  void queuesAFewSecondsOnALinkOfLowBandwidth() {
    long bytesPerMs = 125;
    long[] lastRoundTripMs = {0};
    roundTripMs = () -> lastRoundTripMs[0] = getHeldBytes(WorkClass.CATCH_UP) / bytesPerMs;
    startRequests("a", WorkClass.CATCH_UP);

    for (int second = 0; second < 120; second++) {
      simulator.runFor(Duration.ofSeconds(1));
      assertThat(lastRoundTripMs[0])
          .isBetween(REQUEST_BYTES / bytesPerMs, PullProtocol.TIMEOUT_MS / 2);
    }
  }

  @Test
  void givesHintsOneRequestWhileMissingKeysUseTheLimit() {
    startRequests("a", WorkClass.HANDOFF);
    simulator.runFor(Duration.ofMillis(205));
    assertThat(getHeldBytes(WorkClass.HANDOFF)).isEqualTo(4 * MIB);

    startRequests("a", WorkClass.CATCH_UP);
    simulator.runFor(Duration.ofMillis(300));

    assertThat(getHeldBytes(WorkClass.CATCH_UP)).isEqualTo(4 * MIB);
    assertThat(getHeldBytes(WorkClass.HANDOFF)).isEqualTo(REQUEST_BYTES);
  }

  @Test
  void reportsHighestSumOfPendingRequestsToOneSource() {
    CompletableFuture<Void> first = holdBytes("a", WorkClass.CATCH_UP, 100);
    CompletableFuture<Void> second = holdBytes("a", WorkClass.WATERMARK, 50);
    holdBytes("b", WorkClass.CATCH_UP, 120);
    assertThat(credits.getPeakBytes()).isEqualTo(150);

    first.complete(null);
    second.completeExceptionally(new IllegalStateException("request failed"));
    holdBytes("a", WorkClass.CATCH_UP, 140);
    assertThat(credits.getPeakBytes()).isEqualTo(150);

    holdBytes("b", WorkClass.CATCH_UP, 40);
    assertThat(credits.getPeakBytes()).isEqualTo(160);
  }

  @Test
  void keyAboveItsLimitWaitsWhileOtherClassesFillTheBound() {
    CompletableFuture<Void> first = holdBytes("a", WorkClass.CATCH_UP, 4 * MIB);
    holdBytes("a", WorkClass.TRANSFER, 3 * MIB);
    CompletableFuture<String> result =
        credits
            .getAccount(new NodeId("a"), WorkClass.WATERMARK)
            .runRequest(
                2 * MIB,
                () -> CompletableFuture.completedFuture("part"),
                CompletableFuture::completedFuture);
    assertThat(credits.getPeakBytes()).isEqualTo(7 * MIB);
    assertThat(result).isNotDone();

    first.completeExceptionally(new IllegalStateException("request failed"));
    simulator.runFor(Duration.ofMillis(1));
    assertThat(result).isCompletedWithValue("part");
  }

  @Test
  void waitsForNoOtherSourceAndNoKeyAboveTheBound() {
    holdBytes("a", WorkClass.CATCH_UP, 8 * MIB);
    holdBytes("b", WorkClass.CATCH_UP, 4 * MIB);
    holdBytes("b", WorkClass.TRANSFER, 9 * MIB);
    holdBytes("b", WorkClass.WATERMARK, 4 * MIB);

    assertThat(credits.getPeakBytes()).isEqualTo(17 * MIB);
  }

  private long getHeldBytes(WorkClass workClass) {
    return heldBytes.getOrDefault(workClass, 0L);
  }

  private void startRequests(String sourceName, WorkClass workClass) {
    PullCredits.Account account = credits.getAccount(new NodeId(sourceName), workClass);
    for (int i = 0; i < 20_000; i++) {
      account.runRequest(
          REQUEST_BYTES,
          () -> {
            heldBytes.merge(workClass, REQUEST_BYTES, Long::sum);
            return loop.delayMillis(roundTripMs.getAsLong());
          },
          response ->
              loop.delayMillis(storeMs)
                  .thenRun(() -> heldBytes.merge(workClass, -REQUEST_BYTES, Long::sum)));
    }
  }

  /** Returns the storage of the response, whose completion releases {@code costBytes}. */
  private CompletableFuture<Void> holdBytes(
      String sourceName, WorkClass workClass, long costBytes) {
    var storage = new CompletableFuture<Void>();
    credits
        .getAccount(new NodeId(sourceName), workClass)
        .runRequest(costBytes, () -> CompletableFuture.completedFuture(null), response -> storage);
    return storage;
  }
}
