package dev.weir.cli.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchRun;
import dev.weir.bench.ProxiedTarget;
import dev.weir.bench.Verdict;
import dev.weir.bench.WeirStore;
import dev.weir.cli.api.Polling;
import dev.weir.cli.local.Ports;
import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import dev.weir.client.RangeQuery;
import dev.weir.client.ScanQuery;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Heartbeats;
import dev.weir.protocol.WriteOutcome;
import dev.weir.server.ProxyServer;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import dev.weir.server.resp.Upstream;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A proxy in front of three nodes, all in this process. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProxyTest {
  private static final Map<String, String> ENVIRONMENT =
      Map.of("WEIR_PASSWORD", "secret", "WEIR_READ_ONLY_PASSWORD", "reader");
  private static final String OK = "+OK\r\n";
  private static final String ACKNOWLEDGED = "\\+(OK|HINTED)\r\n";

  private final int nodePort = Ports.findBasePort(4);
  private final int proxyPort = nodePort + 30;
  private final List<WeirServer> nodes = new ArrayList<>();
  private ProxyServer proxy;
  private EventLoop proxyLoop;
  private Upstream upstream;

  @BeforeAll
  @Timeout(120)
  void startClusterAndProxy(@TempDir Path directory) throws IOException {
    List<String> overrides =
        StorageSettings.SMALL_FOOTPRINT.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .toList();
    for (int index = 0; index < 3; index++) {
      String name = "n" + index;
      nodes.add(
          WeirServer.start(
              ServerOptions.builder(
                      directory.resolve(name), name, "127.0.0.1:" + (nodePort + 10 * index))
                  .seeds(List.of("127.0.0.1:" + nodePort))
                  .overrides(overrides)
                  .environment(ENVIRONMENT)
                  .build()));
    }
    nodes.get(0).queryNode(node -> node.getOperations().initCluster(3, 8, false)).join();
    String[] reads =
        IntStream.range(0, 128).mapToObj(index -> "GET probe" + index).toArray(String[]::new);
    for (int index = 0; index < 3; index++) {
      waitForReplies(nodePort + 10 * index, "(\\$-1\r\n)+", reads);
    }
    proxy =
        startProxy(
            "127.0.0.1:" + proxyPort,
            ENVIRONMENT,
            (loop, connected) -> {
              proxyLoop = loop;
              upstream = connected;
              return connected;
            });
    assertThat(
            sendCommands(
                proxyPort,
                "KV.PUT {t}a first WRITER w SEQ 7 EPOCH 2 TTL 3600",
                "KV.PUT {t}a second",
                "KV.PUT {j}a {\"lat\":1.50,\"lon\":2}",
                "KV.PUT {t}b third"))
        .matches(ACKNOWLEDGED.repeat(4));
    waitForReplies(nodePort, "(?s).*lat.*", "KV.RANGE j");
    waitForReplies(nodePort, "(?s)(?=.*first)(?=.*second).*third.*", "KV.RANGE t");
  }

  @AfterAll
  void stopClusterAndProxy() {
    if (proxy != null) {
      proxy.close();
    }
    nodes.forEach(WeirServer::close);
  }

  static Stream<String> listCommands() {
    return Stream.of(
        "KV.GET {t}a",
        "KV.GET {t}a STALE",
        "KV.GET absent",
        "GET {t}a",
        "GET {t}b",
        "GET absent",
        "KV.MGET {t}a absent " + "k".repeat(1025),
        "KV.RANGE t",
        "kv.range t LIMIT 1 ORDER DESC",
        "KV.RANGE t LIMIT 0",
        "KV.RANGE j FIELDS lat",
        "KV.MGET {j}a {t}b absent FIELDS lat",
        "KV.MGET {j}a FIELDS lat,",
        "KV.SCAN SLOTS 15891 15891 LIMIT 1",
        "KV.SCAN CURSOR 0",
        "KV.CHANGES 0 BLOCK 1",
        "KV.REPLICAS k",
        "KV.DEL k",
        "KV.PUT k v WRITER w",
        "KV.PUT k v TTL 9223372036854775807",
        "KV.PUT k v CONTEXT \u00ff",
        "KV.PUT k v SEQ 1 WRITER " + "w".repeat(129),
        "KV.PUT k " + "v".repeat((1 << 20) + 1),
        "KV.PUT {r}1 v WRITER w SEQ 1 LATEST {s}",
        "KV.PUT {r}1 v WRITER w SEQ 1 LATEST {r}" + "k".repeat(1024),
        "KV.PUT low v WRITER w SEQ 1 PRIORITY LOW",
        "KV.PUT low v PRIORITY HIGH",
        "SET k v",
        "PING",
        "COMMAND",
        "CLUSTER KEYSLOT k",
        "UNKNOWN");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listCommands")
  void repliesAsANode(String command) throws IOException {
    for (String hello : List.of("HELLO 2", "HELLO 3")) {
      assertThat(readComparableReply(proxyPort, hello, command))
          .isEqualTo(readComparableReply(nodePort, hello, command));
    }
  }

  @Test
  void projectsFieldsForTheJavaClient() {
    try (WeirClient client =
        WeirClient.builder().seeds("127.0.0.1:" + nodePort).password("secret").build()) {
      List<byte[]> keys = List.of("{j}a".getBytes(UTF_8), "{t}b".getBytes(UTF_8));
      assertThat(client.multiGetFields(keys, "lat", "absent"))
          .map(read -> new String(read.join().siblings().get(0).value(), UTF_8))
          .containsExactly("{\"lat\":1.50}", "");
      assertThat(
              List.of(
                  client.getRange(RangeQuery.ofTag("j").fields("lon")).join().entries(),
                  client.scan(ScanQuery.ALL.match("{j}*").fields("lon")).join().entries(),
                  client
                      .getChanges(ChangeQuery.START.match("{j}*").fields("lon"))
                      .join()
                      .entries()))
          .map(entries -> new String(entries.get(0).result().siblings().get(0).value(), UTF_8))
          .containsOnly("{\"lon\":2}");
      assertThat(client.multiGet(Collections.nCopies(100, "FIELDS".getBytes(UTF_8))))
          .allSatisfy(read -> assertThat(read.join().siblings()).isEmpty());
    }
  }

  /** The client sends the small value directly, and the large one through a coordinator. */
  @ParameterizedTest
  @ValueSource(ints = {10, 20_000})
  void storesAReportUnderBothKeys(int valueBytes) throws IOException {
    String value = "v".repeat(valueBytes);
    String tag = "{report" + valueBytes + "}";
    String put = "KV.PUT %1$s1 %2$s WRITER w SEQ 1 TTL 60 LATEST %1$ss".formatted(tag, value);

    assertThat(sendCommands(proxyPort, put, "GET " + tag + "s", "GET " + tag + "1"))
        .isEqualTo(OK + ("$" + valueBytes + "\r\n" + value + "\r\n").repeat(2));
  }

  /** A context includes the time of its read. */
  private static String readComparableReply(int port, String hello, String command)
      throws IOException {
    String replies = sendCommands(port, hello, "ECHO separator", command);
    return replies
        .substring(replies.indexOf("separator"))
        .replaceAll("\\*3\r\n\\$\\d+\r\n\\S+\r\n\\*", "*3 context *");
  }

  /** The client sends a large value through a coordinator, and a small one directly. */
  @Test
  void keepsTheOrderOfWritesAndReadsOnOneKey() throws IOException {
    List<String> commands = new ArrayList<>();
    for (int sequence = 0; sequence < 20; sequence++) {
      commands.add(
          "KV.PUT order "
              + (sequence % 2 == 0 ? "v".repeat(100_000) : sequence)
              + " WRITER w SEQ "
              + sequence);
    }
    commands.add("GET order");
    assertThat(sendCommands(proxyPort, commands.toArray(String[]::new)))
        .matches(ACKNOWLEDGED.repeat(20) + "\\$2\r\n19\r\n");
  }

  @Test
  void deletesWithTheContextOfARead() throws IOException {
    String context = sendCommands(proxyPort, "KV.PUT c v", "KV.GET c").lines().toList().get(3);
    assertThat(sendCommands(proxyPort, "KV.DEL c CONTEXT " + context, "GET c"))
        .matches(ACKNOWLEDGED + "\\$-1\r\n");
  }

  @Test
  void waitsForAChangeThroughTheProxyAndTheJavaClient() throws IOException {
    assertThat(
            sendCommands(proxyPort, "KV.PUT fed first", "KV.CHANGES START BLOCK 30000 MATCH fed"))
        .matches(ACKNOWLEDGED + "(?s).*fed.*first.*");
    try (WeirClient client =
        WeirClient.builder().seeds("127.0.0.1:" + proxyPort).password("secret").build()) {
      ChangeQuery query = ChangeQuery.NOW.match("changed");
      CompletableFuture<ChangePage> page =
          client.getChanges(
              query.after(client.getChanges(query).join().cursor()).block(Duration.ofSeconds(30)));
      sendCommands(proxyPort, "KV.PUT changed second");
      assertThat(page.join().entries().get(0).result().siblings().get(0).value())
          .asString(ISO_8859_1)
          .isEqualTo("second");
    }
  }

  @Test
  void javaClientGetsTheExpiryTimeOfAChange() throws IOException {
    sendCommands(proxyPort, "KV.PUT expiring value TTL 3600");
    try (WeirClient client =
        WeirClient.builder().seeds("127.0.0.1:" + proxyPort).password("secret").build()) {
      ChangeQuery query = ChangeQuery.START.match("expiring").block(Duration.ofSeconds(30));

      Sibling sibling = client.getChanges(query).join().entries().get(0).result().siblings().get(0);

      assertThat(sibling.expiresAtMs()).isEqualTo(sibling.timestampMs() + 3_600_000);
    }
  }

  @Test
  void ownsEverySlotAndStoresNoCopy() throws IOException {
    assertThat(sendCommands(proxyPort, "CLUSTER SLOTS"))
        .startsWith("*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n$9\r\n127.0.0.1\r\n:" + proxyPort);
    assertThat(sendCommands(proxyPort, "KV.LOCAL k", "KV.LOCALSEQ k", "DIRECT.CLOCK 2"))
        .matches("(-ERR a proxy stores no copy.*\r\n){3}");
  }

  @Test
  void servesTheJavaClient() {
    byte[] key = "java".getBytes(ISO_8859_1);
    try (WeirClient client =
        WeirClient.builder().seeds("127.0.0.1:" + proxyPort).password("secret").build()) {
      client.put(key, key, WriteOptions.ofWriter("w", 1)).join();
      assertThat(client.get(key).join().siblings().get(0).value()).isEqualTo(key);
    }
  }

  @Test
  void closesItsConnectionsAfterAPause() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), proxyPort)) {
      socket.getOutputStream().write("AUTH secret\r\n".getBytes(ISO_8859_1));
      assertThat(socket.getInputStream().readNBytes(OK.length()))
          .asString(ISO_8859_1)
          .isEqualTo(OK);

      proxyLoop.execute(() -> Polling.sleep(Duration.ofMillis(Bounds.MIN_GRACE_MS)));

      socket.setSoTimeout(30_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET queued", "KV.PUT queued v WRITER w SEQ 1"})
  void sendsNoWriteThatWaitedBehindACommandDuringAPause(String firstCommand) throws IOException {
    var requestCount = new AtomicInteger();
    var pauseEnd = new CompletableFuture<Void>();
    ProxyServer pausedProxy =
        startProxy(
            "127.0.0.1:" + (proxyPort + 1),
            ENVIRONMENT,
            (loop, connected) ->
                interceptRequests(
                    connected,
                    callback -> {
                      boolean isFirst = requestCount.incrementAndGet() == 1;
                      loop.execute(
                          () -> {
                            Polling.sleep(Duration.ofMillis(isFirst ? Bounds.MIN_GRACE_MS : 0));
                            callback.onFailure(ErrorCode.UNAVAILABLE, "no quorum");
                            loop.execute(() -> pauseEnd.complete(null));
                          });
                    }));

    try (pausedProxy;
        var socket = new Socket(InetAddress.getLoopbackAddress(), proxyPort + 1)) {
      String pipeline = "AUTH secret\r\n" + firstCommand + "\r\nKV.PUT queued v WRITER w SEQ 2\r\n";
      socket.getOutputStream().write(pipeline.getBytes(ISO_8859_1));
      pauseEnd.join();
    }

    assertThat(requestCount).hasValue(1);
  }

  /** The write waits in the proxy's client, whose timeout exceeds the pause. */
  @Test
  void sendsNoWriteThatWaitedInItsClientDuringAPause() throws IOException {
    Duration timeout = Duration.ofMinutes(1);
    WeirClient client =
        WeirClient.builder()
            .seeds("127.0.0.1:" + nodePort)
            .password("secret")
            .eventLoopThreadCount(1)
            .timeout(timeout)
            .build();
    var pauseEnd = new CompletableFuture<Void>();
    ProxyServer pausedProxy =
        startProxy(
            "127.0.0.1:" + (proxyPort + 1),
            ENVIRONMENT,
            (loop, connected) -> {
              connected.close();
              Upstream target =
                  ClientUpstream.start(loop, new ValueBudget(1L << 30), client, timeout);
              return createUpstream(
                  (instance, method, arguments) -> {
                    if (method.getName().equals("write")) {
                      loop.execute(() -> Polling.sleep(Duration.ofMillis(Bounds.MIN_GRACE_MS)));
                    }
                    return method.invoke(target, arguments);
                  });
            });

    try (pausedProxy;
        var socket = new Socket(InetAddress.getLoopbackAddress(), proxyPort + 1)) {
      blockEventLoop(client, pauseEnd);
      String pipeline = "AUTH secret\r\nKV.PUT passed v WRITER w SEQ 1\r\n";
      socket.getOutputStream().write(pipeline.getBytes(ISO_8859_1));
      try {
        socket.getInputStream().readAllBytes(); // The proxy closes the connection after its pause.
      } finally {
        pauseEnd.complete(null);
      }
    } // Closing the proxy waits for the result of the write.

    assertThat(sendCommands(nodePort, "GET passed")).isEqualTo("$-1\r\n");
  }

  /** Returns once the only event loop of {@code client} waits for {@code end}. */
  private static void blockEventLoop(WeirClient client, CompletableFuture<Void> end) {
    Thread caller = Thread.currentThread();
    for (boolean isBlocked = false; !isBlocked; ) {
      var result = new CompletableFuture<Boolean>();
      // The callback of a read that has already completed runs on the caller's thread.
      client
          .get(new byte[] {'k'})
          .whenComplete(
              (read, failure) -> {
                boolean isEventLoop = !Thread.currentThread().equals(caller);
                result.complete(isEventLoop);
                if (isEventLoop) {
                  end.join();
                }
              });
      isBlocked = result.join();
    }
  }

  /** Passes the callback of each read and write to {@code handler}, instead of {@code target}. */
  private static Upstream interceptRequests(Upstream target, Consumer<ResultCallback<?>> handler) {
    return createUpstream(
        (instance, method, arguments) -> {
          if (!List.of("read", "write").contains(method.getName())) {
            return method.invoke(target, arguments);
          }
          handler.accept((ResultCallback<?>) arguments[arguments.length - 1]);
          return null;
        });
  }

  private static Upstream createUpstream(InvocationHandler handler) {
    return (Upstream)
        Proxy.newProxyInstance(
            Upstream.class.getClassLoader(), new Class<?>[] {Upstream.class}, handler);
  }

  /** The successes of earlier commands postpone a deadline without limit. */
  @Test
  void sendsNoWriteThatWasReceivedAGracePeriodAgo() throws IOException {
    long ageNanos = Duration.ofMillis(Bounds.DEFAULT_GRACE_MS).toNanos();
    var result = new CompletableFuture<String>();

    proxyLoop.execute(() -> startWrite("old", proxyLoop.getNanos() - ageNanos, result));

    assertThat(result.join()).isNotIn("OK", "HINTED");
    assertThat(sendCommands(nodePort, "GET old")).isEqualTo("$-1\r\n");
  }

  /** A turn reads the clock once, so its check of the deadline misses a pause within it. */
  @Test
  void sendsNoWriteAfterAPauseWithinItsTurn() throws IOException {
    var result = new CompletableFuture<String>();

    proxyLoop.execute(
        () ->
            proxyLoop.runWithCachedTime(
                () -> {
                  Polling.sleep(Duration.ofSeconds(2));
                  startWrite("paused", proxyLoop.getNanos(), result);
                  Polling.sleep(Duration.ofSeconds(1));
                }));

    assertThat(result.join()).isNotIn("OK", "HINTED");
    assertThat(sendCommands(nodePort, "GET paused")).isEqualTo("$-1\r\n");
  }

  /** {@code result} gets the outcome or the error message. */
  private void startWrite(String keyText, long receivedNanos, CompletableFuture<String> result) {
    byte[] key = keyText.getBytes(ISO_8859_1);
    var request = new WriteRequest(new Key(key), key, null, 0, 0, null, 0);
    var callback =
        new ResultCallback<WriteOutcome>() {
          @Override
          public void onSuccess(WriteOutcome outcome) {
            result.complete(outcome.name());
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            result.complete(message);
          }
        };
    upstream.write(request, receivedNanos, proxyLoop.getNanos(), callback);
  }

  @Test
  void announcesTheHeartbeatTimeout() throws IOException {
    String command = "CLIENT SETINFO " + Heartbeats.CLIENT_FIELD + " 1";
    assertThat(sendCommands(nodePort, command)).isEqualTo(":" + Bounds.DEFAULT_GRACE_MS + "\r\n");
    assertThat(sendCommands(proxyPort, command)).isEqualTo(":" + Bounds.MIN_GRACE_MS + "\r\n");
  }

  @Test
  void enforcesThePasswords() throws IOException {
    assertThat(
            sendWithoutPassword(
                proxyPort, Stream.of("GET k", "AUTH wrong", "AUTH reader", "GET k", "KV.PUT k v")))
        .matches(
            "-NOAUTH Auth.*\r\n-NOAUTH invalid.*\r\n\\+OK\r\n\\$-1\r\n-NOAUTH the read-only.*\r\n");
    assertThatThrownBy(
            () -> startProxy("127.0.0.1:" + (proxyPort + 1), Map.of("WEIR_PASSWORD", "wrong")))
        .hasMessageContaining("NOAUTH");
    assertThatThrownBy(() -> startProxy("0.0.0.0:" + (proxyPort + 1), Map.of()))
        .hasMessageEndingWith("needs credentials; set WEIR_PASSWORD or auth.password_file");
  }

  /** It follows the tests that list all keys. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void benchmarkChecksTheAnswersOfTheProxy() {
    var config = new BenchConfig();
    config.writeRate = 300;
    config.readRate = 300;
    config.vehicleCount = 50;
    config.sharedShare = 0.2;
    config.threadCount = 1;
    var proxyAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), proxyPort);

    try (var target =
            new ProxiedTarget(
                WeirStore.connect("127.0.0.1:" + nodePort, "secret"), proxyAddress, "secret");
        BenchRun run = BenchRun.start(config, target, "healthy", progress -> {})) {
      run.waitUntilElapsed(2);
      run.verifyWrites();

      assertThat(IntStream.of(1, 2).mapToObj(run.getReport()::getVerdict))
          .allMatch(verdict -> verdict.status() == Verdict.Status.PASS);
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void failsOverFromItsSeedAndThenReportsTheLossOfTheQuorum() throws IOException {
    waitForReplies(proxyPort, "(?s).*cluster_state:ok.*role:master.*", "CLUSTER INFO", "INFO");
    nodes.get(0).close();
    String[] writes =
        IntStream.range(0, 100)
            .mapToObj(index -> "KV.PUT f" + index + " v WRITER w SEQ 1")
            .toArray(String[]::new);
    assertThat(sendCommands(proxyPort, writes)).matches(ACKNOWLEDGED.repeat(100));

    nodes.get(1).close();
    assertThat(
            sendCommands(
                proxyPort,
                "KV.PUT lost v WRITER w SEQ 1",
                "GET lost",
                "KV.PUT lost v WRITER w SEQ 2"))
        .matches("(-(UNAVAILABLE|OVERLOADED) .*\r\n){3}");
    waitForReplies(proxyPort, "(?s).*cluster_state:fail.*role:none.*", "CLUSTER INFO", "INFO");
  }

  private ProxyServer startProxy(String listen, Map<String, String> environment) {
    return startProxy(listen, environment, (loop, connected) -> connected);
  }

  private ProxyServer startProxy(
      String listen,
      Map<String, String> environment,
      BiFunction<EventLoop, Upstream, Upstream> decorator) {
    ProxyServer.Options options =
        CommandLine.populateCommand(
                new ProxyCommand(), "--listen", listen, "--host", "127.0.0.1:" + nodePort)
            .createOptions(environment);
    return ProxyServer.start(
        new ProxyServer.Options(
            options.listen(),
            options.advertisedHost(),
            options.settings(),
            options.environment(),
            options.metricsListen(),
            (loop, budget) -> decorator.apply(loop, options.connector().apply(loop, budget))));
  }

  private static void waitForReplies(int port, String pattern, String... commands)
      throws IOException {
    while (!sendCommands(port, commands).matches(pattern)) {
      Polling.sleep(Duration.ofMillis(50));
    }
  }

  /** Splits each command at spaces, sends all as one pipeline, and returns the raw replies. */
  private static String sendCommands(int port, String... commands) throws IOException {
    String replies =
        sendWithoutPassword(port, Stream.concat(Stream.of("AUTH secret"), Stream.of(commands)));
    assertThat(replies).startsWith(OK);
    return replies.substring(OK.length());
  }

  private static String sendWithoutPassword(int port, Stream<String> commands) throws IOException {
    var pipeline = new StringBuilder();
    for (String[] arguments : commands.map(command -> command.split(" ", -1)).toList()) {
      pipeline.append('*').append(arguments.length).append("\r\n");
      for (String argument : arguments) {
        pipeline.append('$').append(argument.length()).append("\r\n" + argument + "\r\n");
      }
    }
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(pipeline.toString().getBytes(ISO_8859_1));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
