package dev.weir.indexer.resp;

import dev.weir.indexer.feed.LiveIndex;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespProtocolException;
import dev.weir.protocol.RespWriter;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.loop.EvictingChannelSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.timeout.WriteTimeoutHandler;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The RESP port of an indexer. Thread ownership: the one thread of its channels. */
public final class IndexRespServer {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRespServer.class);
  private static final int MAX_CONNECTION_COUNT = 1_024;
  private static final int MAX_REQUEST_BYTES = 256 << 10;
  private static final int MAX_LOGIN_BYTES = 4 << 10;
  private static final int LOGIN_TIMEOUT_SECONDS = 10;
  private static final int REVOCATION_CHECK_SECONDS = 1;
  private static final int OUTPUT_TIMEOUT_SECONDS = 30;

  /** Clients that do not read can hold this much. A small reply always passes. */
  private static final long MAX_UNSENT_BYTES = 128 << 20;

  private static final int MAX_SMALL_REPLY_BYTES = 128 << 10;

  private final LiveIndex live;
  private final Authenticator authenticator;
  private final Executor queryExecutor;

  /** A flood of connections without a password displaces only its own kind. */
  private final EvictingChannelSet anonymousChannels = new EvictingChannelSet(MAX_CONNECTION_COUNT);

  private int admittedCount;
  private long unsentBytes;

  public IndexRespServer(LiveIndex live, Authenticator authenticator, Executor queryExecutor) {
    this.live = live;
    this.authenticator = authenticator;
    this.queryExecutor = queryExecutor;
  }

  public void acceptChannel(Channel channel) {
    anonymousChannels.addChannel(channel);
    channel.config().setAutoRead(false);
    channel
        .pipeline()
        .addLast(new WriteTimeoutHandler(OUTPUT_TIMEOUT_SECONDS), new Connection(channel));
  }

  /** Reads a command only once the previous reply has left, so it holds one of each. */
  private final class Connection extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final IndexSession session;
    private final RequestDecoder decoder = new RequestDecoder();
    private final ArrayDeque<ByteBuf> input = new ArrayDeque<>();
    private boolean isRunning;
    private boolean isAdmitted;

    Connection(Channel channel) {
      this.channel = channel;
      session = new IndexSession(live, authenticator, channel.remoteAddress());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      startTimer(this::closeIfAnonymous, LOGIN_TIMEOUT_SECONDS);
      channel.read();
    }

    private void startTimer(Runnable task, int intervalSeconds) {
      Future<?> timer =
          channel
              .eventLoop()
              .scheduleWithFixedDelay(task, intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
      channel.closeFuture().addListener(unused -> timer.cancel(false));
    }

    private void closeIfRevoked() {
      if (!session.isAuthenticated()) {
        channel.close();
      }
    }

    private void closeIfAnonymous() {
      if (!isRunning && !session.isAuthenticated()) {
        channel.close();
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      input.add((ByteBuf) bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (!isRunning) {
        startNextCommand();
      }
    }

    private void startNextCommand() {
      isRunning = false;
      if (session.isClosing() || !tryAdmit()) {
        channel.close();
        return;
      }
      decoder.setMaxRequestBytes(session.isAuthenticated() ? MAX_REQUEST_BYTES : MAX_LOGIN_BYTES);
      try {
        while (!input.isEmpty()) {
          Request request = decoder.decode(input.element());
          if (request != null) {
            isRunning = true;
            answerRequest(request);
            return;
          }
          input.remove().release();
        }
        channel.read();
      } catch (RespProtocolException e) {
        closeWithError(ErrorCode.ERR, String.valueOf(e.getMessage()));
      }
    }

    private boolean tryAdmit() {
      if (!isAdmitted && channel.isOpen() && session.isAuthenticated()) {
        if (admittedCount == MAX_CONNECTION_COUNT) {
          closeWithError(
              ErrorCode.OVERLOADED, "this indexer has " + admittedCount + " connections");
          return false;
        }
        isAdmitted = true;
        admittedCount++;
        anonymousChannels.removeChannel(channel);
        startTimer(this::closeIfRevoked, REVOCATION_CHECK_SECONDS);
      }
      return true;
    }

    private void closeWithError(ErrorCode code, String message) {
      isRunning = true;
      ByteBuf output = Unpooled.buffer();
      RespWriter.writeError(output, code, message);
      channel.writeAndFlush(output).addListener(ChannelFutureListener.CLOSE);
    }

    private void answerRequest(Request request) {
      ByteBuf output = Unpooled.buffer();
      if (request instanceof Request.Refused refusal) {
        RespWriter.writeError(output, refusal.code(), refusal.message());
        sendReply(output);
        return;
      }
      byte[][] arguments = ((Request.Command) request).arguments();
      CompletableFuture.runAsync(
              () -> session.runCommand(arguments, output),
              session.isQuery(arguments) ? queryExecutor : Runnable::run)
          .whenCompleteAsync(
              (unused, failure) -> {
                if (failure != null) {
                  LOG.error("failed one command", failure);
                  RespWriter.writeError(output.clear(), ErrorCode.ERR, "internal error");
                }
                sendReply(output);
              },
              channel.eventLoop());
    }

    private void sendReply(ByteBuf output) {
      if (output.readableBytes() > MAX_SMALL_REPLY_BYTES
          && unsentBytes + output.readableBytes() > MAX_UNSENT_BYTES) {
        RespWriter.writeError(
            output.clear(), ErrorCode.OVERLOADED, "too many large replies are buffered");
      }
      int replyBytes = output.readableBytes();
      unsentBytes += replyBytes;
      channel
          .writeAndFlush(output)
          .addListener(
              result -> {
                unsentBytes -= replyBytes;
                if (result.isSuccess()) {
                  channel.eventLoop().execute(this::startNextCommand);
                } else {
                  channel.close();
                }
              });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      admittedCount -= isAdmitted ? 1 : 0;
      input.forEach(ByteBuf::release);
      input.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("closing RESP connection from {}", channel.remoteAddress(), cause);
      context.close();
    }
  }
}
