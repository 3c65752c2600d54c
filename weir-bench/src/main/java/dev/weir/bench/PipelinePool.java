package dev.weir.bench;

import dev.weir.protocol.Reply;
import dev.weir.protocol.ReplyDecoder;
import dev.weir.protocol.RespWriter;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends commands as a stock Redis library does: those of one millisecond form a pipeline, which has
 * a pooled connection to itself and gets its replies in order. Thread-safe.
 */
final class PipelinePool implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 256;

  /** Longer pipelines form only after a pause of this process. */
  private static final int MAX_PIPELINE_COMMAND_COUNT = 256;

  private static final Reply CONNECTION_LOST =
      new Reply.SimpleError("UNAVAILABLE the connection to the proxy failed");

  private record Command(List<byte[]> arguments, Consumer<Reply> onReply) {}

  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("bench-pipelines", true), NioIoHandler.newFactory());
  private final InetSocketAddress address;
  private final @Nullable String password;
  private final Queue<Command> commands = new ConcurrentLinkedQueue<>();

  // Event loop only.
  private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();
  private int connectionCount;

  PipelinePool(InetSocketAddress address, @Nullable String password) {
    this.address = address;
    this.password = password;
    eventLoop.scheduleWithFixedDelay(this::sendPipelines, 0, 1, TimeUnit.MILLISECONDS);
  }

  static byte[] encodeArgument(Object argument) {
    return argument.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Calls {@code onReply} once, with an error if the connection fails. */
  void sendCommand(List<byte[]> arguments, Consumer<Reply> onReply) {
    commands.add(new Command(arguments, onReply));
  }

  private void sendPipelines() {
    while (!commands.isEmpty()
        && (!idleConnections.isEmpty() || connectionCount < MAX_CONNECTION_COUNT)) {
      Objects.requireNonNullElseGet(idleConnections.pollLast(), Connection::new).sendPipeline();
    }
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private final ReplyDecoder decoder = new ReplyDecoder();
    private final ArrayDeque<Consumer<Reply>> callbacks = new ArrayDeque<>();
    private final ChannelFuture connecting;
    private boolean needsPassword = password != null;

    Connection() {
      connectionCount++;
      connecting =
          new Bootstrap()
              .group(eventLoop)
              .channel(NioSocketChannel.class)
              .handler(this)
              .connect(address);
      // A task, because a connect can fail before the first pipeline is encoded.
      connecting
          .channel()
          .closeFuture()
          .addListener(unused -> eventLoop.execute(this::handleClose));
    }

    void sendPipeline() {
      Channel channel = connecting.channel();
      ByteBuf output = channel.alloc().ioBuffer();
      if (needsPassword) {
        needsPassword = false;
        List<byte[]> arguments =
            List.of(encodeArgument("AUTH"), encodeArgument(Objects.requireNonNull(password)));
        appendCommand(output, new Command(arguments, reply -> {}));
      }
      while (!commands.isEmpty() && callbacks.size() < MAX_PIPELINE_COMMAND_COUNT) {
        appendCommand(output, commands.remove());
      }
      connecting.addListener(unused -> channel.writeAndFlush(output));
    }

    private void appendCommand(ByteBuf output, Command command) {
      callbacks.add(command.onReply());
      RespWriter.writeArrayHeader(output, command.arguments().size());
      command.arguments().forEach(argument -> RespWriter.writeBulkString(output, argument));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      for (Reply reply; (reply = decoder.decode(input)) != null; ) {
        callbacks.remove().accept(reply);
        if (callbacks.isEmpty()) {
          idleConnections.add(this);
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void handleClose() {
      connectionCount--;
      idleConnections.remove(this);
      while (!callbacks.isEmpty()) {
        callbacks.remove().accept(CONNECTION_LOST);
      }
    }
  }
}
