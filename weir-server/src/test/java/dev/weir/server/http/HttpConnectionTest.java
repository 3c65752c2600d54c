package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.Credentials;
import dev.weir.sim.SimulatedCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpConnectionTest {
  /** Counts the decoded requests, and completes no write, like a client that does not read. */
  private static final class BlockedOutput extends ChannelDuplexHandler {
    int requestCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      requestCount += message instanceof HttpRequest ? 1 : 0;
      context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {}
  }

  private final BodyBudget budget =
      new BodyBudget(1 << 20, new ValueBudget(1 << 30), ValueBudget.Use.REQUEST);
  private final HttpResources resources =
      new HttpResources(
          new Router(),
          null,
          null,
          null,
          new ConnectionSlots(512, 512, 1_650_000),
          budget,
          budget,
          budget,
          0);

  private EmbeddedChannel openChannel() {
    var channel = new EmbeddedChannel();
    HttpConnection.addHandlers(channel, resources);
    return channel;
  }

  private EmbeddedChannel openChannel(SimulatedCluster cluster, Route route) {
    var channel = new EmbeddedChannel();
    HttpConnection.addHandlers(
        channel,
        new HttpResources(
            new Router()
                .addRoute("GET", "/key", Access.CLIENT, route)
                .addRoute("GET", ChangeRoute.PATH, Access.CLIENT, route)
                .addRoute("DELETE", "/key", Access.CLIENT, route),
            new RequestGuard(new Authenticator(() -> Credentials.UNSET), "localhost"),
            cluster.getHost(0).getLoop(),
            null,
            resources.slots(),
            budget,
            budget,
            budget,
            Duration.ofSeconds(1).toNanos()));
    return channel;
  }

  /** Returns the buffers that the connection writes until it closes. */
  private List<String> requestEvents(Route route, String lastEventId) {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(1).buildUninitialized();
    EmbeddedChannel channel = openChannel(cluster, route);
    channel.writeInbound(
        Unpooled.copiedBuffer(
            "GET /v1/changes HTTP/1.0\r\nAccept: text/event-stream\r\nLast-Event-ID: %s\r\n\r\n"
                .formatted(lastEventId),
            US_ASCII));
    cluster.runUntil(
        () -> {
          channel.runPendingTasks();
          return !channel.isOpen();
        },
        SimulatedCluster.REQUEST_TIMEOUT);
    List<String> parts = new ArrayList<>();
    for (ByteBuf part; (part = channel.readOutbound()) != null; part.release()) {
      parts.add(part.toString(US_ASCII));
    }
    return parts;
  }

  private static Route createEventRoute(String event, long valueBytes) {
    return call ->
        CompletableFuture.completedFuture(
            new HttpReply(
                200, HttpReply.EVENT_STREAM_TYPE, () -> event.getBytes(US_ASCII), valueBytes));
  }

  @Test
  void answersAnEventStreamAboveTheBudgetWithAFailureEvent() {
    budget.new Reservation().addBytes(1 << 20);

    assertThat(String.join("", requestEvents(createEventRoute("data: 1\n\n", 1 << 20), "")))
        .startsWith("HTTP/1.1 200 OK")
        .contains("retry: 500\nevent: failure\n", "OVERLOADED");
  }

  @Test
  void answersAnEventStreamAboveTheConnectionLimitWithAFailureEvent() {
    for (int i = 0; i < resources.slots().getMaxClientCount(); i++) {
      resources.slots().tryClassify(new EmbeddedChannel(), Access.CLIENT, /* isWrite= */ false);
    }

    assertThat(String.join("", requestEvents(createEventRoute("data: 1\n\n", 0), "")))
        .startsWith("HTTP/1.1 200 OK")
        .contains("event: failure\n", "http.max_connections");
  }

  /** The idle timeout counts only completed writes. */
  @Test
  void writesALargeEventInParts() {
    String event = "data: " + "x".repeat(1 << 20) + "\n\n";

    List<String> parts = requestEvents(createEventRoute(event, 0), "");

    assertThat(parts).allMatch(part -> part.length() <= 64 * 1024);
    assertThat(String.join("", parts).replace(event, "EVENT")).endsWith("\r\n\r\nEVENT");
  }

  @Test
  void turnsOffTheBufferingOfAReverseProxyForEvents() {
    assertThat(requestEvents(createEventRoute("data: 1\n\n", 0), "").get(0))
        .contains("x-accel-buffering: no\r\n");
  }

  @Test
  void acceptsTheCursorOf2000NodesAsLastEventId() {
    assertThat(requestEvents(createEventRoute("data: 1\n\n", 0), "x".repeat(2_000 * 54)).get(0))
        .startsWith("HTTP/1.1 200 OK");
  }

  @Test
  void writesALargeBodyInParts() {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(1).buildUninitialized();
    String body = "0123456789".repeat(400_000);
    HttpReply reply = HttpReply.ofBytes(200, "text/plain", body.getBytes(US_ASCII));
    EmbeddedChannel channel =
        openChannel(cluster, call -> CompletableFuture.completedFuture(reply));

    channel.writeInbound(
        Unpooled.copiedBuffer(
            "GET /key HTTP/1.1\r\n\r\nGET /key HTTP/1.1\r\nConnection: close\r\n\r\n", US_ASCII));
    cluster.runUntil(
        () -> {
          channel.runPendingTasks();
          return !channel.isOpen();
        },
        SimulatedCluster.REQUEST_TIMEOUT);

    var output = new StringBuilder();
    for (ByteBuf part; (part = channel.readOutbound()) != null; part.release()) {
      assertThat(part.readableBytes()).isLessThanOrEqualTo(1 << 20);
      output.append(part.toString(US_ASCII));
    }
    assertThat(output.toString().replace(body, "BODY"))
        .matches("(HTTP/1.1 200 OK\r\n(.+\r\n)+\r\nBODY){2}");
  }

  @ParameterizedTest
  @CsvSource({"GET, 0", "DELETE, 1"})
  void runsOnlyTheWriteOfAClientThatHasDisconnected(String method, int expectedCallCount) {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(1).buildUninitialized();
    List<HttpCall> calls = new ArrayList<>();
    EmbeddedChannel channel =
        openChannel(
            cluster,
            call -> {
              calls.add(call);
              return new CompletableFuture<>();
            });

    channel.writeInbound(Unpooled.copiedBuffer(method + " /key HTTP/1.1\r\n\r\n", US_ASCII));
    channel.close();
    cluster.runFor(Duration.ofMillis(10));

    assertThat(calls).hasSize(expectedCallCount);
  }

  @Test
  void decodesLittleOfAPipelineWhoseRepliesAreUnread() {
    EmbeddedChannel channel = openChannel();
    var output = new BlockedOutput();
    channel
        .pipeline()
        .addAfter(channel.pipeline().context(HttpServerCodec.class).name(), null, output);
    String request = "GET /x HTTP/1.1\r\n" + "a:b\r\n".repeat(100) + "\r\n";

    channel.writeInbound(Unpooled.copiedBuffer(request.repeat(100), US_ASCII));

    assertThat(output.requestCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /%s",
        "GET /key HTTP/1.1\r\nA: %s",
        "DELETE /key HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nA: %s"
      })
  void boundsTheUnfinishedHeadsAndTrailersOfAllConnections(String template) {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(1).buildUninitialized();
    List<EmbeddedChannel> channels =
        Stream.generate(() -> openChannel(cluster, call -> new CompletableFuture<>()))
            .limit(100)
            .toList();

    for (EmbeddedChannel channel : channels) {
      channel.writeInbound(Unpooled.copiedBuffer(template.formatted("x".repeat(54_500)), US_ASCII));
    }

    assertThat(channels).filteredOn(EmbeddedChannel::isOpen).isEqualTo(channels.subList(70, 100));
  }

  @Test
  void fewConnectionsBufferALongRequestLine() {
    List<EmbeddedChannel> channels = Stream.generate(this::openChannel).limit(40).toList();

    for (EmbeddedChannel channel : channels) {
      channel.writeInbound(Unpooled.copiedBuffer("GET /" + "x".repeat(100_000), US_ASCII));
    }

    assertThat(channels).filteredOn(EmbeddedChannel::isOpen).isEqualTo(channels.subList(24, 40));
  }

  /**
   * The pipeline's arrival time is older than the timeout. Both delays are lower bounds: a longer
   * one can only remove the charge, and fails no assertion.
   */
  @Test
  void expiredPipelineGetsAnAttemptWhoseSuccessEndsTheCharge() throws InterruptedException {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(1).buildUninitialized();
    List<Duration> charges = new ArrayList<>();
    List<CompletableFuture<HttpReply>> replies = new ArrayList<>();
    EmbeddedChannel channel =
        openChannel(
            cluster,
            call -> {
              charges.add(Duration.ofNanos(call.receivedNanos() - call.deadlineStartNanos()));
              replies.add(new CompletableFuture<>());
              return replies.get(replies.size() - 1);
            });
    IntConsumer waitForCallCount =
        callCount ->
            cluster.runUntil(
                () -> {
                  channel.runPendingTasks();
                  return replies.size() == callCount;
                },
                SimulatedCluster.REQUEST_TIMEOUT);
    String write = "DELETE /key HTTP/1.1\r\n\r\n";
    HttpReply success = HttpReply.ofBytes(200, "text/plain", new byte[0]);

    channel.writeInbound(
        Unpooled.copiedBuffer(write + "GET /key HTTP/1.1\r\n\r\n" + write.repeat(400), US_ASCII));
    waitForCallCount.accept(1);
    Thread.sleep(1_200);
    replies.get(0).complete(HttpError.of(ErrorCode.UNAVAILABLE, "no quorum").toReply());
    waitForCallCount.accept(2);
    Thread.sleep(70);
    replies.get(1).complete(success);
    waitForCallCount.accept(3);
    replies.get(2).complete(success);
    waitForCallCount.accept(4);

    assertThat(charges.get(2)).isLessThan(Duration.ofSeconds(1));
    assertThat(charges.get(3)).isZero();
  }

  /** The delay is a lower bound of the failure's duration, so a slow host changes no result. */
  @ParameterizedTest
  @CsvSource({
    "GET /key, UNAVAILABLE, false",
    "DELETE /key?writer=w&seq=1&context=c, OVERLOADED, false",
    "DELETE /key?writer=w&seq=1&context=c, UNAVAILABLE, true"
  })
  void onlyAFailureToStoreSpendsTimeOfThePipelinedWriteBehindIt(
      String request, ErrorCode code, boolean expectsCharge) throws InterruptedException {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(1).buildUninitialized();
    List<HttpCall> calls = new ArrayList<>();
    Route route =
        call -> {
          calls.add(call);
          throw HttpError.of(code, "no quorum");
        };
    EmbeddedChannel channel = openChannel(cluster, route);

    channel.writeInbound(
        Unpooled.copiedBuffer(request + " HTTP/1.1\r\n\r\nDELETE /key HTTP/1.1\r\n\r\n", US_ASCII));
    Thread.sleep(250);
    cluster.runUntil(
        () -> {
          channel.runPendingTasks();
          return calls.size() == 2;
        },
        SimulatedCluster.REQUEST_TIMEOUT);

    assertThat(calls.get(1).deadlineStartNanos() != calls.get(1).receivedNanos())
        .isEqualTo(expectsCharge);
  }
}
