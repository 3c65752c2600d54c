package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.Heartbeats;
import dev.weir.server.loop.StaleInputGuard;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** No command runs after a long pause of its client or of this process. */
class PausedConnectionTest extends ConnectionTestBase {
  private static final long MAX_PAUSE_MS = 600_000;
  private static final String WRITE = "KV.PUT k v\r\n";

  @Test
  void runsNoInputThatFollowsMissedHeartbeats() {
    EmbeddedChannel channel = openConnectionWithHeartbeats();

    nowNanos += MILLISECONDS.toNanos(MAX_PAUSE_MS);
    sendBytes(channel, WRITE);
    runAllPasses();

    assertThat(loop.getStatus().requestFailureCount()).as("dispatched writes").isZero();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void closesOnlyAConnectionThatMissesItsHeartbeats() {
    EmbeddedChannel silent = openConnectionWithHeartbeats();
    EmbeddedChannel active = openConnectionWithHeartbeats();
    EmbeddedChannel stock = openGuardedConnection(MAX_PAUSE_MS);

    for (int index = 0; index <= Heartbeats.COUNT_PER_TIMEOUT; index++) {
      runTickAfter(MAX_PAUSE_MS / Heartbeats.COUNT_PER_TIMEOUT);
      sendBytes(active, PING);
      runAllPasses();
    }

    assertThat(silent.isOpen()).isFalse();
    assertThat(active.isOpen()).isTrue();
    assertThat(stock.isOpen()).isTrue();
  }

  /** The turn precedes the guard's timer, since it was queued before the pause. */
  @Test
  void runsNoInputThatWasReadBeforeAPause() {
    long maxPauseMs = 1_000;

    runOnLoop(
        () -> {
          openGuardedConnection(maxPauseMs).writeInbound(Unpooled.copiedBuffer(WRITE, ISO_8859_1));
          new CompletableFuture<Void>().completeOnTimeout(null, maxPauseMs, MILLISECONDS).join();
          passes.remove().run();
        });

    assertThat(loop.getStatus().requestFailureCount()).as("dispatched writes").isZero();
  }

  private EmbeddedChannel openGuardedConnection(long maxPauseMs) {
    return openConnection(new StaleInputGuard(loop.getGroup(), maxPauseMs, channel -> {}));
  }

  private EmbeddedChannel openConnectionWithHeartbeats() {
    EmbeddedChannel channel = openGuardedConnection(MAX_PAUSE_MS);
    sendBytes(channel, encodeCommand("CLIENT", "SETINFO", Heartbeats.CLIENT_FIELD, "1"));
    runAllPasses();
    assertThat(readReplies(channel)).isEqualTo(":" + MAX_PAUSE_MS + "\r\n");
    return channel;
  }
}
