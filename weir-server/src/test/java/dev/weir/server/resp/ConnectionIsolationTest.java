package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.server.loop.DeferredCloseHandler;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one request or connection does must not affect the others. */
class ConnectionIsolationTest extends ConnectionTestBase {
  /** The reply to a command that was dispatched, since there is no cluster. */
  private static final String INTERNAL_ERROR = "-UNAVAILABLE internal error";

  private static final String LARGE_VALUE = "v".repeat(1 << 19);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void neverRunsBytesOfAValueAfterItsInputOverflowed(long seed) {
    var random = new Random(seed);
    var tls = new DeferredCloseHandler();
    EmbeddedChannel channel = openConnection(tls);
    byte[] stream =
        encodeCommand("ECHO", "\r\nKV.DEL victim\r\n".repeat(50_000))
            .repeat(4)
            .getBytes(ISO_8859_1);

    for (int offset = 0; offset < stream.length; ) {
      int length = Math.min(stream.length - offset, 1 + random.nextInt(1 << 17));
      var chunk = Unpooled.copiedBuffer(stream, offset, length);
      runOnLoop(() -> channel.writeInbound(chunk));
      offset += length;
    }
    runAllPasses();

    assertThat(tls.isCloseRequested()).isTrue();
    assertThat(readReplies(channel)).isEmpty();
    assertThat(loop.getStatus().requestFailureCount()).as("dispatched deletes").isZero();
  }

  @Test
  void directWritesKeepUpAfterALongPass() {
    EmbeddedChannel direct = openConnection();
    EmbeddedChannel coordinated = openConnection();
    // Without their arguments, both are answered with an error of one line.
    sendBytes(direct, "DIRECT.WRITE\r\n");
    sendBytes(coordinated, "KV.PUT\r\n");
    runAllPasses();

    sendBytes(direct, "DIRECT.WRITE\r\n".repeat(500));
    sendBytes(coordinated, "KV.PUT\r\n".repeat(500));
    runTickAndPassAfter(0);

    assertThat(readReplies(direct).lines()).hasSize(501);
    assertThat(readReplies(coordinated).lines()).hasSizeBetween(2, 400);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void commandThatThrowsFailsAlone(long seed) {
    var random = new Random(seed);
    List<String> commands =
        List.of("PING", "GET k", "KV.MGET a b", "KV.PUT k v", "KV.LOCALSEQ k", "CLUSTER SLOTS");
    List<String> sent = random.ints(200, 0, commands.size()).mapToObj(commands::get).toList();
    EmbeddedChannel channel = openConnection();

    sendBytes(channel, String.join("\r\n", sent) + "\r\n");
    runAllPasses();

    assertThat(readReplies(channel).lines().toList())
        .zipSatisfy(
            sent,
            (reply, command) ->
                assertThat(reply).startsWith(command.equals("PING") ? "+PONG" : INTERNAL_ERROR));
    assertThat(loop.getStatus().requestFailureCount())
        .isEqualTo(sent.stream().filter(command -> !command.equals("PING")).count());
    assertThat(loop.getFailure()).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void writerRunsInTheNextPassWhateverOtherConnectionsSend(long seed) {
    var random = new Random(seed);
    List<EmbeddedChannel> others =
        Stream.generate(() -> openConnection()).limit(50 + random.nextInt(50)).toList();
    others.forEach(channel -> sendBytes(channel, PING.repeat(50)));
    runAllPasses();
    others.forEach(channel -> sendBytes(channel, PING.repeat(1 + random.nextInt(500))));

    EmbeddedChannel writer = openConnection();
    sendBytes(writer, "KV.PUT k v\r\n");
    runTickAndPassAfter(0);
    assertThat(readReplies(writer)).contains(INTERNAL_ERROR);
    for (int index = 0; index < 100; index++) {
      sendBytes(openConnection(), PING);
    }
    for (int index = 0; index < 30; index++) {
      sendBytes(writer, PING.repeat(random.nextInt(10)) + "KV.PUT k v\r\n");
      runTickAndPassAfter(random.nextInt(1_000));
      assertThat(readReplies(writer)).contains(INTERNAL_ERROR);
    }
  }

  @Test
  void largeReadRequestsLeaveMemoryForAWrite() {
    String start = "*2001\r\n$7\r\nKV.MGET\r\n";
    String keys = ("$1000\r\n" + "k".repeat(1000) + "\r\n").repeat(200);
    for (int index = 0; index < 50; index++) {
      EmbeddedChannel reader = openConnection();
      sendBytes(reader, start);
      sendBytes(reader, keys);
      runAllPasses();
    }
    EmbeddedChannel writer = openConnection();
    sendBytes(writer, encodeCommand("KV.PUT", "k", LARGE_VALUE));
    runAllPasses();
    assertThat(readReplies(writer)).startsWith(INTERNAL_ERROR);
  }

  @Test
  void smallIncompleteRequestsTakeNoMemoryFromLargeOnes() {
    for (int index = 0; index < 10_000; index++) {
      requestBudget.resizeIncompleteRequest(0, RequestBudget.GUARANTEED_BYTES);
    }
    assertThat(requestBudget.getAvailableBytes(0, true)).isEqualTo(MAX_REQUEST_BYTES);
  }

  @Test
  void evictedRequestIsRefusedAndItsConnectionStaysUsable() {
    String request = encodeCommand("ECHO", LARGE_VALUE);
    List<EmbeddedChannel> channels = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      channels.add(openConnection());
      sendBytes(channels.get(index), request.substring(0, 100));
      runAllPasses();
      runTickAfter(2_000);
      assertThat(readReplies(channels.get(0)).startsWith("-OVERLOADED")).isEqualTo(index == 4);
    }
    sendBytes(channels.get(0), request.substring(100) + PING);
    runAllPasses();
    assertThat(readReplies(channels.get(0))).isEqualTo("+PONG\r\n");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void clientsThatHoldMemoryStayWithinTheBudgetAndDisplaceNoWrite(long seed) {
    var random = new Random(seed);
    List<String> inputs =
        List.of(
            "*2\r\n$4\r\nECHO\r\n$1048576\r\n",
            "*10001\r\n",
            "x".repeat(60_000),
            "INFO\r\n" + encodeCommand("ECHO", LARGE_VALUE).repeat(2),
            "INFO\r\n" + encodeCommand("AUTH", "x".repeat(50_000)),
            "INFO\r\n" + PING.repeat(200));
    for (int index = 0; index < 150; index++) {
      sendBytes(openConnection(), inputs.get(random.nextInt(inputs.size())));
      runAllPasses();
      assertThat(requestBudget.getUsedBytes()).isLessThan(2L * MAX_REQUEST_BYTES + (4 << 20));
      runTickAfter(random.nextInt(200));
    }
    for (int index = 0; index < 16; index++) {
      sendBytes(openConnection(), encodeCommand("ECHO", LARGE_VALUE).substring(0, 100));
    }
    runAllPasses();
    assertThat(requestBudget.isExhausted()).isTrue();
    assertThat(requestBudget.getAvailableBytes(0, true)).isLessThan(LARGE_VALUE.length() + 50);
    runTickAfter(2_000);

    EmbeddedChannel writer = openConnection();
    sendBytes(writer, encodeCommand("KV.PUT", "k", LARGE_VALUE) + PING);
    runAllPasses();
    assertThat(readReplies(writer)).startsWith(INTERNAL_ERROR).endsWith("+PONG\r\n");
  }

  @Test
  void commandWhoseWorkGrowsWithTheNodeEndsItsTurn() {
    EmbeddedChannel channel = openConnection();

    sendBytes(channel, "CLIENT KILL ID 7\r\n".repeat(100));
    runOnLoop(passes.remove());

    assertThat(readReplies(channel)).isEqualTo(":0\r\n");
  }
}
