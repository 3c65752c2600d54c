package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ValueBudget;
import dev.weir.server.TestSupport;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.Credentials;
import dev.weir.server.load.RequestLog;
import dev.weir.server.loop.DirectMemoryLimits;
import dev.weir.server.loop.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;

/**
 * Runs real connections without sockets or a cluster. The scheduler's passes run by hand, on a
 * clock that allows one turn per pass. {@code INFO} never finishes, and a command that needs the
 * cluster throws.
 */
abstract class ConnectionTestBase {
  /** A data command that needs no cluster: if it runs, its reply is {@code -ERR}. */
  static final String SET = "*3\r\n$3\r\nset\r\n$1\r\nk\r\n$1\r\nv\r\n";

  static final int MAX_REQUEST_BYTES = 8 << 20;
  static final String PING = "*1\r\n$4\r\nPING\r\n";
  static final String SHED = "-OVERLOADED short of CPU\r\n";

  final NettyEventLoop loop = new NettyEventLoop("test", Settings.DEFAULTS);
  final ArrayDeque<Runnable> passes = new ArrayDeque<>();
  final InputScheduler scheduler = new InputScheduler(this::advanceClock, passes::add, 1 << 20);
  final List<ClientConnection> connections = new ArrayList<>();
  final RequestBudget requestBudget =
      new RequestBudget(MAX_REQUEST_BYTES, new ValueBudget(1 << 30));
  long nowNanos;

  private long advanceClock() {
    nowNanos += MILLISECONDS.toNanos(1);
    return nowNanos;
  }

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  void runOnLoop(Runnable task) {
    TestSupport.runOnLoop(loop, task);
  }

  EmbeddedChannel openConnection(ChannelHandler... precedingHandlers) {
    var channel = new EmbeddedChannel(precedingHandlers);
    var replyBudget =
        new ReplyBudget(8 << 20, 100, new DirectMemoryLimits(1 << 30), new ValueBudget(1 << 30));
    var info = new InfoCommand(null, loop, null, task -> {}, () -> 0);
    var cluster = new NodeClusterCommands(null, null, new FixedHealth(node -> true), loop, false);
    var dispatcher =
        new CommandDispatcher(
            null,
            null,
            new SessionCommands(
                new Authenticator(() -> Credentials.UNSET), new ClientAdministration(List.of())),
            cluster,
            info,
            new RequestLog(loop, new Settings(Map.of())));
    var deadlines = new DeadlinePolicy(MILLISECONDS.toNanos(1_500));
    var resources =
        new ConnectionResources(
            loop,
            scheduler,
            requestBudget,
            replyBudget,
            dispatcher,
            deadlines,
            new WriteWindows(() -> 8, 32 << 20, nowNanos),
            () -> false);
    var connection = new ClientConnection(resources, channel, 1);
    connections.add(connection);
    channel.pipeline().addLast(connection);
    return channel;
  }

  void runAllPasses() {
    runOnLoop(
        () -> {
          while (!passes.isEmpty()) {
            passes.remove().run();
          }
        });
  }

  static String encodeCommand(String... arguments) {
    var command = new StringBuilder("*" + arguments.length + "\r\n");
    for (String argument : arguments) {
      command.append('$').append(argument.length()).append("\r\n").append(argument).append("\r\n");
    }
    return command.toString();
  }

  void sendBytes(EmbeddedChannel channel, String text) {
    runOnLoop(() -> channel.writeInbound(Unpooled.wrappedBuffer(text.getBytes(ISO_8859_1))));
  }

  String readReplies(EmbeddedChannel channel) {
    var replies = new StringBuilder();
    runOnLoop(
        () -> {
          for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
            replies.append(bytes.toString(ISO_8859_1));
          }
        });
    return replies.toString();
  }

  void runTickAfter(long delayMs) {
    runOnLoop(
        () -> {
          nowNanos += MILLISECONDS.toNanos(delayMs);
          connections.forEach(connection -> connection.runTick(nowNanos, Long.MAX_VALUE));
        });
  }

  void runTickAndPassAfter(long delayMs) {
    runTickAfter(delayMs);
    runOnLoop(
        () -> {
          nowNanos += MILLISECONDS.toNanos(100);
          passes.remove().run();
        });
  }
}
