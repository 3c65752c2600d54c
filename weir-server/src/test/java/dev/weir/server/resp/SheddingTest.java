package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import dev.weir.server.config.Secret;
import dev.weir.server.loop.DirectMemoryLimits;
import dev.weir.server.loop.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs the scheduler's passes by hand, on a clock that allows one turn per pass. */
class SheddingTest {
  /** A data command that needs no cluster: if it runs, its reply is {@code -ERR}. */
  private static final String SET = "*3\r\n$3\r\nset\r\n$1\r\nk\r\n$1\r\nv\r\n";

  private static final String PING = "*1\r\n$4\r\nPING\r\n";
  private static final String SHED = "-OVERLOADED short of CPU\r\n";

  private final NettyEventLoop loop = new NettyEventLoop("test", Settings.DEFAULTS);
  private final ArrayDeque<Runnable> passes = new ArrayDeque<>();
  private final InputScheduler scheduler =
      new InputScheduler(this::advanceClock, passes::add, 1 << 20);
  private final List<ClientConnection> connections = new ArrayList<>();
  private long nowNanos;

  private long advanceClock() {
    nowNanos += MILLISECONDS.toNanos(1);
    return nowNanos;
  }

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  /** The real loop flushes the output at the end of its pass, which the second task waits for. */
  private void runOnLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop)
        .thenRunAsync(() -> {}, next -> loop.execute(() -> loop.executeAfterNextRead(next)))
        .join();
  }

  private EmbeddedChannel openConnection() {
    var channel = new EmbeddedChannel();
    var budget = new ReplyBudget(1 << 20, 100, new DirectMemoryLimits(1 << 30));
    var dispatcher = new CommandDispatcher(null, new SessionCommands(new Secret("")), null, null);
    var connection =
        new ClientConnection(
            loop,
            channel,
            1,
            scheduler,
            budget,
            dispatcher,
            new DeadlinePolicy(MILLISECONDS.toNanos(1_500)),
            () -> 8);
    connections.add(connection);
    channel.pipeline().addLast(connection);
    return channel;
  }

  private void sendBytes(EmbeddedChannel channel, String text) {
    runOnLoop(() -> channel.writeInbound(Unpooled.wrappedBuffer(text.getBytes(ISO_8859_1))));
  }

  private String readReplies(EmbeddedChannel channel) {
    var replies = new StringBuilder();
    runOnLoop(
        () -> {
          for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
            replies.append(bytes.toString(ISO_8859_1));
          }
        });
    return replies.toString();
  }

  /** Returns a connection whose turn comes after those of {@code waitingCount} others. */
  private EmbeddedChannel openConnectionBehind(int waitingCount) {
    for (int index = 0; index < waitingCount; index++) {
      sendBytes(openConnection(), PING);
    }
    return openConnection();
  }

  private void runTickAndPassAfter(long delayMs) {
    runOnLoop(
        () -> {
          nowNanos += MILLISECONDS.toNanos(delayMs);
          connections.forEach(connection -> connection.runTick(nowNanos, Long.MAX_VALUE));
          nowNanos += MILLISECONDS.toNanos(100);
          passes.remove().run();
        });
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
    List<EmbeddedChannel> channels = Stream.generate(this::openConnection).limit(10).toList();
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
}
