package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SheddingTest extends ConnectionTestBase {
  /** Returns a connection whose turn comes after those of {@code waitingCount} others. */
  private EmbeddedChannel openConnectionBehind(int waitingCount) {
    for (int index = 0; index < waitingCount; index++) {
      sendBytes(openConnection(), PING);
    }
    return openConnection();
  }

  @Test
  void shedsAnExpiredPipelineInOrderBeforeItsTurn() {
    EmbeddedChannel channel = openConnectionBehind(40);
    sendBytes(channel, SET.repeat(1_000) + PING + "SET k v\r\n" + SET.substring(0, 9));
    sendBytes(channel, SET.substring(9) + SET + PING);

    runTickAndPassAfter(500);
    assertThat(readReplies(channel)).isEmpty();
    runTickAndPassAfter(200);
    assertThat(readReplies(channel))
        .isEqualTo(SHED.repeat(1_000) + "+PONG\r\n" + SHED.repeat(3) + "+PONG\r\n");
    assertThat(scheduler.getShedRequestCount()).isEqualTo(1_003);
  }

  /** Each turn takes 1 ms of the test's clock. */
  private long countTurnsInPassAfter(long delayMs) {
    List<EmbeddedChannel> channels = Stream.generate(() -> openConnection()).limit(10).toList();
    runOnLoop(
        () -> {
          channels.forEach(
              channel -> channel.writeInbound(Unpooled.copiedBuffer(PING, ISO_8859_1)));
          nowNanos += MILLISECONDS.toNanos(delayMs);
          passes.remove().run();
        });
    return channels.stream().filter(channel -> !readReplies(channel).isEmpty()).count();
  }

  @Test
  void givesInputABoundedShareOfALongPass() {
    assertThat(countTurnsInPassAfter(100)).isBetween(2L, 5L);
  }

  @Test
  void numbersTheRefusalsOfAnUnorderedConnection() {
    EmbeddedChannel channel = openConnection();
    sendBytes(channel, "KV.UNORDERED\r\n" + SET.repeat(2));
    runTickAndPassAfter(600);
    assertThat(readReplies(channel))
        .isEqualTo("+OK\r\n*2\r\n:0\r\n" + SHED + "*2\r\n:1\r\n" + SHED);
  }

  @Test
  void shedsOnlyTheUnorderedCommandsThatHaveWaited() {
    EmbeddedChannel channel = openConnection();
    sendBytes(channel, "KV.UNORDERED\r\n" + SET.repeat(1_000));
    runTickAndPassAfter(0);
    runTickAndPassAfter(500);
    sendBytes(channel, SET);
    while (!passes.isEmpty()) {
      runOnLoop(passes.remove());
    }
    String outcomes =
        readReplies(channel)
            .lines()
            .filter(line -> line.startsWith("-"))
            .map(line -> line.startsWith("-ERR SET") ? "r" : SHED.startsWith(line) ? "s" : line)
            .collect(Collectors.joining());
    assertThat(outcomes).hasSize(1_001).matches("r+s+r");
  }

  @Test
  void refusesTheExcessOfAPipelineBehindAStalledCommand() {
    EmbeddedChannel channel = openConnection();
    sendBytes(channel, "INFO\r\n" + SET.repeat(60_000));
    runTickAndPassAfter(400);
    runAllPasses();
    assertThat(channel.config().isAutoRead()).as("all input is parsed").isTrue();
    long heldBytes = requestBudget.getUsedBytes();
    assertThat(heldBytes).isBetween(16_384L * 256, 16_385L * 400);

    sendBytes(channel, SET.repeat(1_000));
    runAllPasses();
    assertThat(requestBudget.getUsedBytes()).isEqualTo(heldBytes);
  }

  @Test
  void runsOldCommandsIfFewConnectionsWait() {
    EmbeddedChannel channel = openConnection();
    sendBytes(channel, SET);
    runTickAndPassAfter(1_000);
    assertThat(readReplies(channel)).startsWith("-ERR SET");
  }

  @Test
  void shedsTheRestOfAPipelineThatWaitedInTheSocket() {
    EmbeddedChannel channel = openConnectionBehind(40);
    sendBytes(channel, SET + SET.substring(0, 9));
    runTickAndPassAfter(800);
    assertThat(readReplies(channel)).isEqualTo(SHED);

    sendBytes(channel, SET.substring(9) + SET);
    runTickAndPassAfter(0);
    assertThat(readReplies(channel)).isEqualTo(SHED.repeat(2));

    sendBytes(channel, SET);
    runTickAndPassAfter(0);
    assertThat(readReplies(channel)).isEmpty();
  }

  @Test
  void unorderedAuthenticationWaitsForNoEarlierCommand() {
    EmbeddedChannel channel = openConnection();
    sendBytes(channel, "KV.UNORDERED\r\nINFO\r\nAUTH password\r\n" + PING);
    runAllPasses();

    assertThat(readReplies(channel)).endsWith(":2\r\n+PONG\r\n");
  }
}
