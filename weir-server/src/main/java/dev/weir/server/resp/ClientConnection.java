package dev.weir.server.resp;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespProtocolException;
import dev.weir.server.loop.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one client's commands, and stops reading while the client is over one of its limits.
 *
 * <p>Thread ownership: the event loop only.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /** A pipeline that makes progress gains nothing from more depth, so it gets backpressure. */
  private static final int MAX_CALL_COUNT = 1024;

  private static final long MAX_REQUEST_BYTES = 8 << 20;

  /** Behind a blocked command, later ones are read so that their deadlines run concurrently. */
  private static final int BLOCKED_LIMIT_FACTOR = 16;

  private static final long BLOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this many arguments, the other connections get their turn. */
  private static final int MAX_ARGUMENTS_PER_TURN = 8192;

  private static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 4096;
  private static final long AUTHENTICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NettyEventLoop loop;
  private final Channel channel;
  private final Session session;
  private final CommandDispatcher dispatcher;
  private final ReplyQueue replies;
  private final RequestDecoder decoder = new RequestDecoder();
  private final ArrayDeque<ByteBuf> input = new ArrayDeque<>();
  private final long connectedNanos;
  private Request.@Nullable Command waitingBarrier;
  private int turnArgumentCount;
  private boolean isPaused;
  private boolean isResumeScheduled;
  private boolean isInputEnded;
  private long lastSentBytes;
  private long lastOutputProgressNanos;

  ClientConnection(
      NettyEventLoop loop,
      Channel channel,
      long id,
      ReplyBudget budget,
      CommandDispatcher dispatcher) {
    this.loop = loop;
    this.channel = channel;
    this.dispatcher = dispatcher;
    replies = new ReplyQueue(loop, channel, budget, this::scheduleResume);
    session = new Session(id, replies, dispatcher.isPasswordRequired());
    connectedNanos = loop.getNanos();
    lastOutputProgressNanos = connectedNanos;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    input.add((ByteBuf) message);
    processInput();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    turnArgumentCount = 0;
  }

  private void processInput() {
    long nowNanos = loop.getNanos();
    try {
      boolean hasRequest = true;
      while (hasRequest && !session.isClosing && hasRoom(nowNanos)) {
        hasRequest = processRequest(nowNanos);
      }
    } catch (RespProtocolException e) {
      session.isClosing = true;
      replies.finishCall(
          replies.startCall(nowNanos, 0),
          ReplyWriter.ofError(ErrorCode.ERR, String.valueOf(e.getMessage())));
    } catch (RuntimeException | Error e) {
      loop.fail(e);
      return;
    }
    if (session.isClosing) {
      discardInput();
    }
    boolean hasInput = !input.isEmpty() || waitingBarrier != null;
    boolean isEnding = session.isClosing || isInputEnded;
    isPaused = hasInput || isEnding || replies.isOutputFull();
    channel.config().setAutoRead(!isPaused);
    if (isEnding && !hasInput && isIdle()) {
      channel.close();
    } else if (turnArgumentCount >= MAX_ARGUMENTS_PER_TURN) {
      scheduleResume();
    }
  }

  /** Returns false if there is no request that can start now. */
  private boolean processRequest(long nowNanos) {
    if (waitingBarrier != null) {
      if (replies.getCallCount() > 0) {
        return false;
      }
      byte[][] arguments = waitingBarrier.arguments();
      waitingBarrier = null;
      dispatcher.dispatchCommand(session, Command.find(arguments[0]), arguments, nowNanos);
      return true;
    }
    ByteBuf buffer = input.peek();
    if (buffer == null) {
      return false;
    }
    decoder.setMaxRequestBytes(
        session.isAuthenticated
            ? RequestDecoder.MAX_REQUEST_BYTES
            : MAX_UNAUTHENTICATED_REQUEST_BYTES);
    Request request = decoder.decode(buffer);
    if (!buffer.isReadable()) {
      input.remove().release();
    }
    if (request instanceof Request.Command parsed) {
      byte[][] arguments = parsed.arguments();
      turnArgumentCount += arguments.length;
      Command command = Command.find(arguments[0]);
      if (command != null && command.isBarrier()) {
        waitingBarrier = parsed;
      } else {
        dispatcher.dispatchCommand(session, command, arguments, nowNanos);
      }
    } else if (request instanceof Request.Refused refused) {
      turnArgumentCount++;
      replies.finishCall(
          replies.startCall(nowNanos, 0),
          session.isAuthenticated
              ? ReplyWriter.ofError(refused.code(), refused.message())
              : CommandDispatcher.AUTHENTICATION_REQUIRED);
    }
    return true;
  }

  private boolean hasRoom(long nowNanos) {
    if (turnArgumentCount >= MAX_ARGUMENTS_PER_TURN
        || replies.isOutputFull()
        || (!session.isAuthenticated && replies.hasPendingOutput())) {
      return false;
    }
    // An unordered client has its own deadlines, so admission sheds its excess instead.
    if (replies.isUnordered()) {
      return true;
    }
    int factor = replies.getHeadAgeNanos(nowNanos) > BLOCKED_NANOS ? BLOCKED_LIMIT_FACTOR : 1;
    return replies.getCallCount() < factor * MAX_CALL_COUNT
        && session.sequencer.getOperationCount() < factor * MAX_CALL_COUNT
        && replies.getRequestBytes() < factor * MAX_REQUEST_BYTES;
  }

  private void scheduleResume() {
    // Replies can fill the output while no input arrives, so this pauses too.
    isPaused |= replies.isOutputFull();
    if (isPaused && !isResumeScheduled) {
      isResumeScheduled = true;
      loop.execute(this::resume);
    }
  }

  private void resume() {
    isResumeScheduled = false;
    turnArgumentCount = 0;
    replies.writeReadyReplies();
    session.sequencer.startReadyOperations();
    processInput();
  }

  /** Enforces the timeouts, and lifts the limits behind a blocked command. */
  void runTick(long nowNanos, long outputTimeoutNanos) {
    if (!replies.hasPendingOutput() || replies.getSentBytes() != lastSentBytes) {
      lastSentBytes = replies.getSentBytes();
      lastOutputProgressNanos = nowNanos;
    }
    if (nowNanos - lastOutputProgressNanos > outputTimeoutNanos) {
      LOG.warn("closing client {}: it does not read its replies", channel.remoteAddress());
      channel.close();
    } else if (!session.isAuthenticated
        && nowNanos - connectedNanos > AUTHENTICATION_TIMEOUT_NANOS) {
      channel.close();
    } else {
      scheduleResume();
    }
  }

  boolean isIdle() {
    return replies.getCallCount() == 0 && !replies.hasPendingOutput();
  }

  /** A client may close its sending side and still wait for the replies. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputEnded = true;
      processInput();
    }
  }

  /** Commands that were already read still run; their replies are discarded. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    session.isClosing = true;
    discardInput();
    loop.execute(this::resume);
  }

  private void discardInput() {
    waitingBarrier = null;
    while (!input.isEmpty()) {
      input.remove().release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing client {}", channel.remoteAddress(), cause);
    context.close();
  }
}
