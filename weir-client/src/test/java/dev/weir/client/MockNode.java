package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.ClusterFingerprint;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Heartbeats;
import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.direct.FrameRecord;
import dev.weir.protocol.direct.ValueDictionary;
import dev.weir.protocol.direct.WriteFrame;
import dev.weir.protocol.direct.WriteFrameDecoder;
import dev.weir.protocol.direct.WriteFrameReply;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One server of a {@link MockCluster}. A read returns its own key as the value. */
final class MockNode {
  static final String OK = "+OK\r\n";

  static final int MAX_SMALL_VALUE_BYTES = 8 << 10;

  private static final Set<String> DIRECT_COMMANDS = Set.of("DIRECT.WRITE", "DIRECT.READ");

  final InetSocketAddress address;

  /** Every data command received, as its arguments joined by spaces. */
  final Queue<String> commands = new ConcurrentLinkedQueue<>();

  volatile boolean recording = true;

  volatile String clusterInfo = "cluster_state:ok\r\nweir_cluster_fingerprint:0a\r\n";

  volatile String heartbeatReply = OK;

  /** The context of {@link ClusterFingerprint#KEY}. */
  volatile String fingerprint = "0a";

  /** Data commands that match are never answered. PING still is. */
  volatile Predicate<byte[][]> dropFilter = arguments -> false;

  /** Replies to data commands are held until this completes. */
  volatile CompletableFuture<Void> replyGate = CompletableFuture.completedFuture(null);

  /** Sends the replies that were held. */
  volatile BiConsumer<Channel, ByteBuf> gatedReplyWriter = Channel::writeAndFlush;

  /** A minimum delay of the replies to data commands. It replaces {@link #replyGate}. */
  volatile long replyDelayMs;

  final AtomicLong otherCommandCount = new AtomicLong();
  volatile boolean acceptsDictionaries = true;

  /** Gets each record, and whether its frame has a compressed value. */
  volatile BiConsumer<FrameRecord, Boolean> recordListener = (record, isCompressed) -> {};

  final AtomicLong frameCount = new AtomicLong();

  /** Counts all commands after the handshakes. */
  final AtomicLong requestCount = new AtomicLong();

  /** A key for which this node alone finds no quorum. */
  volatile byte[] unavailableKey;

  /** A key whose writes this node alone refuses. */
  volatile byte[] overloadedKey;

  /** The error for {@link #unavailableKey} in a {@code KV.MGET}. */
  volatile String multiGetError = "UNAVAILABLE no quorum";

  /** If set, the raw reply to every data command. */
  volatile String fixedReply;

  /** If set, the node gives clock samples, and this is its raw vote or error. */
  volatile String directReply;

  /** If set, the value of every key. */
  volatile byte[] fixedValue;

  /** Connections that ended with an error, such as a TCP reset. */
  final AtomicLong resetCount = new AtomicLong();

  /** By the name of a command, the connections that have carried it. */
  final Map<String, Set<Channel>> connectionsByCommand = new ConcurrentHashMap<>();

  volatile long stampMs;

  /** The last field of the node's clock samples. */
  volatile boolean isStarved;

  private final MockCluster cluster;
  private final ServerBootstrap bootstrap;
  private final Set<Channel> connections = ConcurrentHashMap.newKeySet();
  private volatile boolean frozen;
  private Channel listener;

  MockNode(MockCluster cluster, EventLoopGroup eventLoops) {
    this.cluster = cluster;
    bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    connections.add(channel);
                    channel.config().setAutoRead(!frozen);
                    if (cluster.sslContext != null) {
                      channel.pipeline().addLast(cluster.sslContext.newHandler(channel.alloc()));
                    }
                    channel.pipeline().addLast(new Session());
                  }
                });
    listener =
        bootstrap
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .syncUninterruptibly()
            .channel();
    address = (InetSocketAddress) listener.localAddress();
  }

  /** Stops or resumes reading, as SIGSTOP and SIGCONT do: the kernel still accepts connections. */
  void setFrozen(boolean frozen) {
    this.frozen = frozen;
    for (Channel connection : connections) {
      connection
          .eventLoop()
          .submit(() -> connection.config().setAutoRead(!frozen))
          .syncUninterruptibly();
    }
  }

  void closeListener() {
    listener.close().syncUninterruptibly();
  }

  void kill() {
    closeListener();
    closeConnections();
  }

  void closeConnections() {
    connections.forEach(connection -> connection.close().syncUninterruptibly());
    connections.clear();
  }

  void restart() {
    // NIO releases a closed listener's port only at its next poll, which a busy loop can skip.
    ClientTestBase.waitUntil(
        () -> {
          var binding = bootstrap.bind(address).awaitUninterruptibly();
          listener = binding.channel();
          return binding.isSuccess();
        });
  }

  private final class Session extends ChannelInboundHandlerAdapter {
    private final RequestDecoder decoder = new RequestDecoder();
    private boolean authenticated = cluster.password == null;
    private boolean unordered;
    private ValueDictionary dictionary;
    private long nextIndex;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      ByteBuf output = context.alloc().buffer();
      CompletableFuture<Void> gate =
          replyDelayMs == 0
              ? replyGate
              : new CompletableFuture<Void>()
                  .completeOnTimeout(null, replyDelayMs, TimeUnit.MILLISECONDS);
      boolean isGateOpen = gate.isDone();
      ByteBuf dataOutput = isGateOpen ? output : Unpooled.buffer();
      Request request;
      while ((request = decoder.decode(input)) != null) {
        byte[][] arguments = ((Request.Command) request).arguments();
        connectionsByCommand
            .computeIfAbsent(
                new String(arguments[0], UTF_8), unused -> ConcurrentHashMap.newKeySet())
            .add(context.channel());
        handleCommand(arguments, output, dataOutput);
      }
      input.release();
      context.writeAndFlush(output);
      if (!isGateOpen && dataOutput.isReadable()) {
        gate.thenRun(() -> gatedReplyWriter.accept(context.channel(), dataOutput));
      }
    }

    private void handleCommand(byte[][] arguments, ByteBuf output, ByteBuf dataOutput) {
      String name = new String(arguments[0], UTF_8);
      if (!unordered) {
        authenticated |=
            name.equals("AUTH") && new String(arguments[1], UTF_8).equals(cluster.password);
        unordered = authenticated && name.equals("KV.UNORDERED");
        if (authenticated && name.equals("CLUSTER")) {
          RespWriter.writeBulkString(output, clusterInfo);
          return;
        }
        boolean isHeartbeatField =
            name.equals("CLIENT")
                && new String(arguments[2], UTF_8).equals(Heartbeats.CLIENT_FIELD);
        String reply = isHeartbeatField ? heartbeatReply : OK;
        output.writeCharSequence(
            authenticated ? reply : "-NOAUTH wrong or missing password\r\n", UTF_8);
        return;
      }
      long index = nextIndex++;
      requestCount.incrementAndGet();
      if (name.equals("KV.LOCAL")
          && new String(arguments[1], UTF_8).equals(ClusterFingerprint.KEY)) {
        RespWriter.writeUnorderedHeader(output, index);
        RespWriter.writeArrayHeader(output, 3);
        RespWriter.writeBulkString(output, fingerprint);
        output.writeCharSequence("*0\r\n+LOCAL\r\n", UTF_8);
        return;
      }
      if (!name.startsWith("KV.") && !DIRECT_COMMANDS.contains(name)) {
        otherCommandCount.incrementAndGet();
        RespWriter.writeUnorderedHeader(output, index);
        if (name.equals("CLUSTER")) {
          cluster.writeSlots(output);
        } else if (name.equals("DIRECT.DICTIONARY")) {
          dictionary = acceptsDictionaries ? ValueDictionary.parseBytes(arguments[1]) : null;
          output.writeCharSequence(acceptsDictionaries ? OK : "-OVERLOADED shed\r\n", UTF_8);
        } else if (name.equals("DIRECT.CLOCK") && directReply != null) {
          RespWriter.writeArrayHeader(output, 6);
          LongStream.of(0, stampMs, 0, 0, 0, isStarved ? 1 : 0)
              .forEach(field -> RespWriter.writeInteger(output, field));
        } else {
          RespWriter.writeBulkString(output, name);
        }
        return;
      }
      if (name.equals("DIRECT.WRITE")) {
        handleFrame(arguments, dictionary, index, dataOutput);
        return;
      }
      boolean dropped = dropFilter.test(arguments);
      recordCommand(arguments);
      if (!dropped) {
        RespWriter.writeUnorderedHeader(dataOutput, index);
        writeDataReply(dataOutput, name, arguments);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      resetCount.incrementAndGet();
      context.close();
    }
  }

  private void recordCommand(byte[][] arguments) {
    if (recording) {
      commands.add(
          Stream.of(arguments)
              .map(argument -> new String(argument, UTF_8))
              .collect(Collectors.joining(" ")));
    }
  }

  /** Each record counts as the command {@code DIRECT.WRITE key writer}. */
  private void handleFrame(
      byte[][] arguments, ValueDictionary dictionary, long index, ByteBuf output) {
    frameCount.incrementAndGet();
    var reply = new WriteFrameReply();
    boolean isDropped = false;
    for (FrameRecord record : WriteFrameDecoder.decodeFrame(arguments[1], dictionary)) {
      recordListener.accept(record, WriteFrame.getTotalPlainBytes(arguments[1]) > 0);
      byte[][] recordArguments = {arguments[0], record.key(), record.writer()};
      isDropped |= dropFilter.test(recordArguments);
      recordCommand(recordArguments);
      String result =
          Arrays.equals(record.key(), overloadedKey) ? "-OVERLOADED shed" : directReply.strip();
      if (result.startsWith(":")) {
        reply.addAck(Long.parseLong(result.substring(1)));
      } else {
        reply.addError(result.substring(1));
      }
    }
    if (!isDropped) {
      RespWriter.writeUnorderedHeader(output, index);
      RespWriter.writeBulkString(output, reply.toByteArray());
    }
  }

  private void writeDataReply(ByteBuf output, String name, byte[][] arguments) {
    String reply = DIRECT_COMMANDS.contains(name) ? directReply : fixedReply;
    if (name.equals("DIRECT.READ")) {
      output.writeCharSequence("*6\r\n" + reply + ":1\r\n".repeat(4), UTF_8);
      String role = new String(arguments[2], UTF_8);
      boolean isLarge = fixedValue != null && fixedValue.length > MAX_SMALL_VALUE_BYTES;
      if (role.equals("SECONDARY") || (isLarge && !role.equals("PRIMARY"))) {
        output.writeCharSequence("$-1\r\n", UTF_8);
      } else {
        writeReadResult(output, arguments[1], "QUORUM");
      }
      return;
    }
    if (reply != null) {
      output.writeCharSequence(reply, UTF_8);
      return;
    }
    switch (name) {
      case "KV.GET" ->
          writeReadResult(output, arguments[1], arguments.length == 2 ? "QUORUM" : "STALE");
      case "KV.LOCAL" -> writeReadResult(output, arguments[1], "LOCAL");
      case "KV.MGET", "KV.MGETSTALE" -> {
        RespWriter.writeArrayHeader(output, arguments.length - 1);
        for (byte[] key : Arrays.copyOfRange(arguments, 1, arguments.length)) {
          if (Arrays.equals(key, unavailableKey)) {
            RespWriter.writeError(output, multiGetError);
          } else {
            writeReadResult(output, key, name.equals("KV.MGET") ? "QUORUM" : "STALE");
          }
        }
      }
      default ->
          output.writeCharSequence(
              Arrays.equals(arguments[1], overloadedKey) ? "-OVERLOADED shed\r\n" : OK, UTF_8);
    }
  }

  private void writeReadResult(ByteBuf output, byte[] key, String source) {
    if (Arrays.equals(key, unavailableKey) || new String(key, UTF_8).endsWith("unavailable")) {
      RespWriter.writeError(output, ErrorCode.UNAVAILABLE, "no quorum");
      return;
    }
    output.writeCharSequence("*3\r\n$3\r\nctx\r\n*1\r\n*4\r\n", UTF_8);
    RespWriter.writeBulkString(output, fixedValue == null ? key : fixedValue);
    output.writeCharSequence("$-1\r\n$-1\r\n:5\r\n", UTF_8);
    RespWriter.writeBulkString(output, source);
  }
}
