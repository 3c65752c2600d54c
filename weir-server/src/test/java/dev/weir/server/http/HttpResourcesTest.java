package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.ValueBudget;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.Credentials;
import dev.weir.server.loop.StaleInputGuard;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponse;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real HTTP connections without sockets or threads. */
class HttpResourcesTest {
  private static final int SLOT_COUNT = 8;
  private static final int BODY_BYTES = 40_000;
  private static final String BODY = "v".repeat(BODY_BYTES);
  private static final String READ = "GET /data HTTP/1.1\r\n\r\n";

  private final List<Object> reportedSteps = new ArrayList<>();
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final HttpResources resources = createResources();

  private HttpResources createResources() {
    HttpReply reply = HttpReply.ofJson(200, Map.of());
    var router =
        new Router()
            .addRoute("PUT", "/data", Access.CLIENT, call -> completedFuture(reply))
            .addRoute(
                "GET",
                "/data",
                Access.CLIENT,
                call ->
                    completedFuture(
                        new HttpReply(
                            reply.status(), reply.contentType(), reply.body(), BODY_BYTES)))
            .addRoute("GET", "/public", Access.PUBLIC, call -> completedFuture(reply))
            .addRoute(
                "GET",
                "/stream",
                Access.CLIENT,
                call ->
                    completedFuture(
                        new HttpReply(
                            reply.status(),
                            HttpReply.EVENT_STREAM_TYPE,
                            reply.body(),
                            0,
                            nextCall -> new CompletableFuture<>())))
            .addRoute("PUT", "/operator", Access.OPERATOR, call -> completedFuture(reply))
            .addRoute(
                "GET",
                "/bug",
                Access.CLIENT,
                call -> {
                  throw new IllegalStateException();
                });
    var inlineLoop =
        (EventLoop)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (proxy, method, arguments) -> {
                  switch (method.getName()) {
                    case "execute" -> ((Runnable) arguments[0]).run();
                    case "reportRequestFailure" -> reportedSteps.add(arguments[0]);
                    default -> throw new AssertionError(method);
                  }
                  return null;
                });
    return new HttpResources(
        router,
        new RequestGuard(new Authenticator(() -> Credentials.UNSET), "localhost"),
        inlineLoop,
        Runnable::run,
        new ConnectionSlots(SLOT_COUNT, SLOT_COUNT, 50_000),
        createBudget(),
        createBudget(),
        createBudget(),
        0);
  }

  @AfterEach
  void releaseChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  private EmbeddedChannel openConnection() {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    HttpConnection.addHandlers(channel, resources);
    channels.add(channel);
    return channel;
  }

  private EmbeddedChannel openConnectionThatNeverReads() {
    EmbeddedChannel channel = openConnection();
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    return channel;
  }

  private static String formatPut(String path, int missingBytes) {
    return "PUT %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, BODY_BYTES + missingBytes, BODY);
  }

  private static String sendRequest(EmbeddedChannel channel, String request) {
    channel.writeInbound(Unpooled.copiedBuffer(request, ISO_8859_1));
    channel.runPendingTasks();
    var response = new StringBuilder();
    for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
      response.append(bytes.toString(ISO_8859_1));
    }
    return response.toString();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void operatorIsServedWhateverClientsHold(long seed) {
    var random = new Random(seed);
    EmbeddedChannel persistentOperator = openConnection();
    for (int index = 0; index < 100; index++) {
      assertThat(sendRequest(persistentOperator, formatPut("/operator", 0))).contains(" 200 ");
      switch (random.nextInt(4)) {
        case 0 -> openConnection();
        case 1 -> sendRequest(openConnection(), READ);
        case 2 -> sendRequest(openConnection(), formatPut("/data", 1));
        default -> sendRequest(openConnectionThatNeverReads(), READ);
      }
      EmbeddedChannel operator = openConnection();
      assertThat(sendRequest(operator, formatPut("/operator", 0))).contains(" 200 ");
      operator.close();
      assertThat(channels)
          .filteredOn(EmbeddedChannel::isOpen)
          .hasSizeLessThanOrEqualTo(2 * SLOT_COUNT + 1);
    }
    EmbeddedChannel excess = openConnection();
    assertThat(sendRequest(excess, READ)).contains(" 429 ", "http.max_connections=8");
    assertThat(excess.isOpen()).isFalse();
  }

  @Test
  void unreadRepliesAndSlowBodiesDisplaceNoWrite() {
    for (int index = 0; index < 2; index++) {
      sendRequest(openConnectionThatNeverReads(), READ);
    }
    EmbeddedChannel writer = openConnection();
    assertThat(sendRequest(writer, READ)).contains(" 429 ");
    assertThat(sendRequest(writer, formatPut("/data", 0))).contains(" 200 ");

    List<EmbeddedChannel> slowSenders = List.of(openConnection(), openConnection());
    slowSenders.forEach(channel -> sendRequest(channel, formatPut("/data", 1)));
    for (EmbeddedChannel channel : slowSenders) {
      channel.advanceTimeBy(2, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
    assertThat(sendRequest(writer, formatPut("/data", 0))).contains(" 200 ");
    assertThat(sendRequest(slowSenders.get(0), "v")).contains(" 429 ");
    assertThat(sendRequest(slowSenders.get(1), "v")).contains(" 200 ");
  }

  @Test
  void writeDisplacesTheLeastRecentlyUsedReader() {
    sendRequest(openConnection(), formatPut("/data", 0));
    for (int index = 1; index < SLOT_COUNT; index++) {
      sendRequest(openConnection(), READ);
    }
    sendRequest(channels.get(1), READ);

    assertThat(sendRequest(openConnection(), formatPut("/data", 0))).contains(" 200 ");
    assertThat(channels).filteredOn(it -> !it.isOpen()).containsExactly(channels.get(2));
  }

  @Test
  void writeIsAdmittedBesideIdleConnectionsThatHaveWritten() {
    for (int index = 0; index < SLOT_COUNT; index++) {
      assertThat(sendRequest(openConnection(), formatPut("/data", 0))).contains(" 200 ");
    }

    assertThat(sendRequest(openConnection(), formatPut("/data", 0)))
        .as("response to a write on a new connection")
        .contains(" 200 ", "connection: close");
    assertThat(channels).filteredOn(it -> !it.isOpen()).containsExactly(channels.get(SLOT_COUNT));
  }

  @Test
  void writesWithoutASlotAreBoundedAndSurviveFurtherWrites() {
    for (int index = 0; index < SLOT_COUNT; index++) {
      sendRequest(openConnection(), formatPut("/data", 0));
    }
    String head = "PUT /data HTTP/1.1\r\nContent-Length: 1\r\n\r\n";
    List<EmbeddedChannel> excessWriters =
        Stream.generate(this::openConnection).limit(SLOT_COUNT / 2).toList();
    excessWriters.forEach(channel -> sendRequest(channel, head));

    for (int index = 0; index < SLOT_COUNT; index++) {
      assertThat(sendRequest(openConnection(), head + "v")).contains(" 429 ");
    }

    for (EmbeddedChannel channel : excessWriters) {
      assertThat(sendRequest(channel, "v" + head + "v"))
          .containsOnlyOnce("HTTP/1.1")
          .contains(" 200 ");
    }
    assertThat(sendRequest(openConnection(), head + "v")).contains(" 200 ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"?context=%s HTTP/1.1", " HTTP/1.1\r\nCookie: %s"})
  void longHeadsAreBoundedAndDisplaceNoSmallWrite(String template) {
    String format = "PUT /data" + template + "\r\nContent-Length: 1\r\n\r\n";
    String longHead = format.formatted("A".repeat(20_000));
    EmbeddedChannel slowWriter = openConnection();
    sendRequest(slowWriter, longHead);

    assertThat(sendRequest(openConnection(), longHead + "v")).contains(" 429 ");
    assertThat(sendRequest(openConnection(), format.formatted("A") + "v")).contains(" 200 ");

    assertThat(sendRequest(slowWriter, "v")).contains(" 200 ");
    assertThat(sendRequest(openConnection(), longHead + "v")).contains(" 200 ");
  }

  @Test
  void boundsTheLineBuffersOfPersistentConnections() {
    String request = "PUT /data?context=%s HTTP/1.1\r\n\r\n".formatted("A".repeat(20_000));
    assertThat(sendRequest(openConnection(), request)).contains(" 200 ", "keep-alive");
    assertThat(sendRequest(openConnection(), request)).contains(" 200 ", "keep-alive");

    assertThat(sendRequest(openConnection(), request)).contains(" 200 ", "connection: close");

    channels.get(0).close();
    assertThat(sendRequest(openConnection(), request)).contains(" 200 ", "keep-alive");
  }

  @Test
  void streamKeepsTheReservationOfItsHead() {
    String request = "GET /stream?cursor=%s HTTP/1.1\r\n\r\n".formatted("A".repeat(20_000));
    assertThat(sendRequest(openConnection(), request)).contains(" 200 ");

    assertThat(sendRequest(openConnection(), request)).contains(" 429 ");
  }

  @Test
  void publicRequestWithALongHeadHasNoBody() {
    String format = "GET /public?a=%s HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n";

    assertThat(sendRequest(openConnection(), format.formatted("A"))).contains(" 200 ");
    assertThat(sendRequest(openConnection(), format.formatted("A".repeat(20_000))))
        .contains(" 413 ");
  }

  /** The write is already decoded, and waits for the reply of the read. */
  @Test
  void runsNoPipelinedWriteAfterAPause() {
    long maxPauseMs = 1_000;
    EmbeddedChannel channel = openConnection();
    var guard = new StaleInputGuard(channel.eventLoop(), maxPauseMs, unused -> {});
    var responses = new ArrayList<Object>();
    var pause =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (message instanceof HttpResponse response
                && responses.add(response.status().code())) {
              new CompletableFuture<Void>()
                  .completeOnTimeout(null, maxPauseMs, TimeUnit.MILLISECONDS)
                  .join();
            }
            context.write(message, promise);
          }
        };
    String lastName = channel.pipeline().lastContext().name();
    // The guard is last, so that it sees no read before the connection does.
    channel.pipeline().addBefore(lastName, "pause", pause).addLast(guard);

    channel
        .pipeline()
        .fireChannelRead(Unpooled.copiedBuffer(READ + "PUT /data HTTP/1.1\r\n\r\n", ISO_8859_1));
    channel.runPendingTasks();

    assertThat(responses).containsOnlyOnce(200);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void routeThatThrowsFailsAlone() {
    EmbeddedChannel channel = openConnection();
    assertThat(sendRequest(channel, "GET /bug HTTP/1.1\r\n\r\n" + READ))
        .containsSubsequence(" 500 ", " 200 ");
    assertThat(reportedSteps).containsExactly("HTTP route");
  }

  private static BodyBudget createBudget() {
    return new BodyBudget(100_000, new ValueBudget(1 << 30), ValueBudget.Use.REQUEST);
  }
}
