package dev.weir.server.resp;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Request;
import dev.weir.protocol.RespProtocolException;
import dev.weir.server.loop.StaleInputGuard;
import dev.weir.server.resp.DeadlinePolicy.InputWait;
import dev.weir.server.resp.DeadlinePolicy.Receipt;
import dev.weir.server.resp.InputQueue.Chunk;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Buffers one client's input, and parses it in the turns that {@link InputScheduler} grants.
 *
 * <p>An ordered connection that sends too much gets backpressure, as a bulk loader expects, unless
 * it is stalled or the node is contended: see weir-server/README.md. An unordered one multiplexes
 * independent callers with deadlines, so its input is read ahead and shed once it has waited too
 * long.
 *
 * <p>Thread ownership: the event loop only.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  private static final int MAX_ARGUMENTS_PER_TURN = 128;
  private static final int ORDERED_READ_AHEAD_BYTES = 256 << 10;

  /** With the wait below, this bounds the shedding rate, and so the CPU that it takes. */
  private static final int UNORDERED_READ_AHEAD_BYTES = 8 << 20;

  /** Brief, because a flood gets a million copies per second. */
  private static final ReplyWriter SHED = new Refusal("short of CPU");

  private static final long AUTHENTICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ConnectionResources resources;
  private final Channel channel;
  private final InputScheduler scheduler;
  private final Session session;
  private final PipelineLimits limits;
  private final CommandDispatcher dispatcher;
  private final ReplyQueue replies;
  private final RequestReader reader;
  private final InputQueue input;
  private final ReadBufferSizer readSizer = new ReadBufferSizer(this::isReadSizeLimited);
  private long authenticationStartNanos;
  private Request.@Nullable Command waitingBarrier;
  private @Nullable Runnable authenticationListener;
  private int turnArgumentCount;
  private boolean isTurnRequested;
  private long turnRequestNanos;
  private boolean isSheddingRequested;

  /** Input, replies or the close cannot proceed until the reply queue makes progress. */
  private boolean isWaiting;

  private long lastSentBytes;
  private long lastOutputProgressNanos;

  ClientConnection(ConnectionResources resources, Channel channel, long id) {
    this.resources = resources;
    this.channel = channel;
    scheduler = resources.scheduler();
    dispatcher = resources.dispatcher();
    reader = new RequestReader(resources.requestBudget());
    input = new InputQueue(scheduler);
    replies = new ReplyQueue(resources, channel, this::resumeIfWaiting, this::requestTurn);
    long connectedNanos = scheduler.getNanos();
    authenticationStartNanos = connectedNanos;
    var sequencer =
        new KeySequencer(replies::isOutputFull, resources.hasReadBacklog(), this::requestTurn);
    session =
        new Session(
            id,
            replies,
            sequencer,
            resources.writeWindows().createWindow(),
            resources.deadlines(),
            channel.remoteAddress(),
            dispatcher.sessions().createInitialCaller(channel.remoteAddress()),
            connectedNanos);
    session.heartbeatTimeoutMs = StaleInputGuard.getMaxPauseMs(channel);
    session.pauseCheck = StaleInputGuard.createPauseCheck(channel);
    limits = new PipelineLimits(resources, session);
    lastOutputProgressNanos = connectedNanos;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel.config().setRecvByteBufAllocator(readSizer);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    long nowNanos = scheduler.getNanos();
    closeIfHeartbeatsAreMissed(nowNanos);
    if (session.isClosing) {
      // Input was discarded, so these bytes may start inside a value.
      ((ByteBuf) message).release();
      return;
    }
    session.lastInputNanos = nowNanos;
    session.receivedBytes += ((ByteBuf) message).readableBytes();
    input.addChunk((ByteBuf) message, readSizer.isLastReadFull(), nowNanos);
    if (!channel.config().isAutoRead()
        && scheduler.isInputOverflowing()
        && input.getChunkCount() > 2) {
      LOG.warn("closing client {}: the node's input buffers are full", channel.remoteAddress());
      closeConnection();
      return;
    }
    requestSheddingIfExpired(nowNanos);
    updateAutoRead();
    requestTurn();
  }

  private void closeIfHeartbeatsAreMissed(long nowNanos) {
    long silenceMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - session.lastInputNanos);
    if (session.sendsHeartbeats && !session.isClosing && silenceMs >= session.heartbeatTimeoutMs) {
      LOG.info("closing client {}: no heartbeat for {} ms", channel.remoteAddress(), silenceMs);
      closeConnection();
    }
  }

  private boolean isReadSizeLimited() {
    return !isAuthenticated()
        || (scheduler.isInputFull()
            && !(scheduler.hasCapacityToShed() && isExpired(scheduler.getNanos())));
  }

  void runTurn(long nowNanos) {
    isTurnRequested = false;
    isWaiting = false;
    long readyNanos = turnRequestNanos;
    if (hasInput() && !StaleInputGuard.isInputCurrent(channel)) {
      endInput();
    }
    replies.startTurn();
    session.sequencer.startTurn();
    resources
        .loop()
        .runWithCachedTime(() -> processInput(/* isExpiredOnly= */ false, readyNanos, nowNanos));
    if (session.isClosing) {
      endInput();
    }
    boolean isEnding = session.isClosing || session.isInputEnded;
    isWaiting |= hasInput() || isEnding || replies.isOutputFull();
    updateAutoRead();
    if (isEnding && isIdle()) {
      closeConnection();
    } else if (hasInput() && turnArgumentCount >= MAX_ARGUMENTS_PER_TURN) {
      requestTurn();
    }
  }

  void shedExpiredInput(long nowNanos) {
    isSheddingRequested = false;
    processInput(/* isExpiredOnly= */ true, nowNanos, nowNanos);
    updateAutoRead();
    requestTurn();
  }

  /** In expired input, commands other than data commands still run. */
  private void processInput(boolean isExpiredOnly, long readyNanos, long nowNanos) {
    turnArgumentCount = 0;
    boolean wasReader = session.isReader();
    boolean hasRequest = true;
    while (hasRequest
        && turnArgumentCount < MAX_ARGUMENTS_PER_TURN
        && (!isExpiredOnly || isExpired(nowNanos))
        && limits.hasCapacity(nowNanos)) {
      hasRequest = processRequest(readyNanos, nowNanos);
      notifyIfAuthenticated();
      if (!wasReader && session.isReader() && !isExpiredOnly) {
        turnArgumentCount = MAX_ARGUMENTS_PER_TURN; // It continues in the readers' rotation.
      }
    }
  }

  /** Returns false if there is no request that can start now. */
  private boolean processRequest(long readyNanos, long nowNanos) {
    if (waitingBarrier != null) {
      if (replies.getCallCount() > 0) {
        return false;
      }
      byte[][] arguments = waitingBarrier.arguments();
      waitingBarrier = null;
      reader.setCountedBytes(0);
      dispatcher.dispatchCommand(
          session, Command.findByName(arguments[0]), arguments, Receipt.createFixed(nowNanos));
      return true;
    }
    Chunk chunk = input.getFirstChunk();
    if (chunk == null) {
      return false;
    }
    long ageNanos = input.getAgeNanos(nowNanos);
    long pipelineStartNanos = input.getPipelineStartNanos();
    boolean isExpired = isExpired(nowNanos);
    int skippedCount =
        isExpired && session.isAuthenticated() && !reader.isWithinRequest()
            ? scheduler.skipDataCommands(chunk.bytes())
            : 0;
    Request request = skippedCount == 0 ? decodeRequest(chunk.bytes(), nowNanos) : null;
    if (!chunk.bytes().isReadable()) {
      finishChunk(isExpired);
    }
    if (skippedCount > 0) {
      shedCommands(skippedCount, nowNanos);
    } else if (request instanceof Request.Command parsed) {
      startCommand(
          parsed,
          isExpired,
          createReceipt(chunk, ageNanos, pipelineStartNanos, readyNanos, nowNanos),
          nowNanos);
    } else {
      turnArgumentCount++;
      session.recordIncompleteCommand(reader.getIncompleteArgumentCount());
      if (request instanceof Request.Refused refused) {
        replies.refuseCommands(
            session.isAuthenticated() || session.isClosing
                ? ReplyWriter.ofError(refused.code(), refused.message())
                : CommandDispatcher.AUTHENTICATION_REQUIRED,
            1,
            nowNanos);
      }
    }
    return true;
  }

  private void finishChunk(boolean isExpired) {
    if (replies.isUnordered()) {
      // Such a client limits what it leaves in the socket, so it has no backlog.
      input.releaseFirstChunk();
    } else {
      input.finishChunk(reader.isWithinRequest(), isExpired);
    }
  }

  /** A malformed frame is refused, and closes the connection. */
  private @Nullable Request decodeRequest(ByteBuf bytes, long nowNanos) {
    try {
      return reader.readRequest(bytes, session, nowNanos);
    } catch (RespProtocolException e) {
      session.isClosing = true;
      return new Request.Refused(ErrorCode.ERR, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      resources.loop().reportRequestFailure("RESP decoding", e);
      session.isClosing = true;
      return new Request.Refused(ErrorCode.UNAVAILABLE, ResultCallback.INTERNAL_ERROR_MESSAGE);
    }
  }

  private void startCommand(
      Request.Command request, boolean isExpired, Receipt receipt, long nowNanos) {
    byte[][] arguments = request.arguments();
    Command command = Command.findByName(arguments[0]);
    boolean accessesData = command != null && command.accessesData();
    if (accessesData && isExpired) {
      shedCommands(1, nowNanos);
      return;
    }
    turnArgumentCount +=
        command != null && command.isExpensive(arguments)
            ? MAX_ARGUMENTS_PER_TURN
            : 1 + (command == null ? arguments.length : command.countWork(arguments));
    session.recordCommand(command, arguments.length);
    if (command != null && command.isBarrier(replies.isUnordered())) {
      waitingBarrier = request;
      reader.setCountedBytes(CommandDispatcher.estimateRequestBytes(command, arguments));
    } else if (accessesData && limits.isOverflowing(nowNanos)) {
      replies.refuseCommands(DataCommands.QUEUE_FULL, 1, nowNanos);
    } else {
      dispatcher.dispatchCommand(session, command, arguments, receipt);
    }
  }

  private void shedCommands(int commandCount, long nowNanos) {
    // An ordered connection's small read-ahead is shed at once; more turns would delay the errors.
    turnArgumentCount += replies.isUnordered() ? commandCount : 0;
    session.commandCount += commandCount;
    scheduler.recordShedRequests(commandCount);
    replies.refuseCommands(SHED, commandCount, nowNanos);
  }

  private void requestSheddingIfExpired(long nowNanos) {
    if (!isSheddingRequested && !input.isEmpty() && isExpired(nowNanos)) {
      isSheddingRequested = true;
      scheduler.requestShedding(this);
    }
  }

  private boolean isExpired(long nowNanos) {
    return session.deadlines.isExpired(
        input.getAgeNanos(nowNanos), replies.isUnordered(), scheduler.isContended(this, nowNanos));
  }

  /** {@code readyNanos} is when the connection asked for this turn. */
  private Receipt createReceipt(
      Chunk chunk, long ageNanos, long pipelineStartNanos, long readyNanos, long nowNanos) {
    if (replies.isUnordered()) {
      return Receipt.createFixed(chunk.receivedNanos());
    }
    var wait =
        new InputWait(
            chunk.receivedNanos(),
            ageNanos,
            readyNanos,
            session.isStalled(nowNanos),
            scheduler.isContended(this, nowNanos),
            session.getQuorumWaitNanos(pipelineStartNanos, nowNanos));
    return session.deadlines.createOrderedReceipt(wait, nowNanos);
  }

  private void updateAutoRead() {
    int maxBytes = replies.isUnordered() ? UNORDERED_READ_AHEAD_BYTES : ORDERED_READ_AHEAD_BYTES;
    boolean hasCapacity =
        input.isEmpty()
            || (isAuthenticated()
                && input.getCapacityBytes() < maxBytes
                && !scheduler.isInputFull());
    channel.config().setAutoRead(hasCapacity && !session.isInputEnded);
  }

  private void resumeIfWaiting() {
    // Replies can fill the output between turns.
    isWaiting |= replies.isOutputFull();
    if (isWaiting) {
      requestTurn();
    }
  }

  private void requestTurn() {
    if (!isTurnRequested) {
      isTurnRequested = true;
      turnRequestNanos = scheduler.getNanos();
      scheduler.requestTurn(this);
    }
  }

  /** {@code listener} runs before the next command of the authenticated session. */
  void runAfterAuthentication(Runnable listener) {
    authenticationListener = listener;
    notifyIfAuthenticated();
    requestTurn();
  }

  private void notifyIfAuthenticated() {
    Runnable listener = authenticationListener;
    if (listener != null && isAuthenticated()) {
      authenticationListener = null;
      listener.run();
    }
  }

  Session getSession() {
    return session;
  }

  boolean isAuthenticated() {
    return session.isAuthenticated();
  }

  void updateRoutingNotice(boolean isUnsuitable) {
    session.updateRoutingNotice(isUnsuitable);
  }

  Session.Role getRole() {
    return session.getRole();
  }

  long getTurnRequestNanos() {
    return turnRequestNanos;
  }

  /** Enforces the timeouts, lifts the limits behind a blocked command, and finds expired input. */
  void runTick(long nowNanos, long outputTimeoutNanos) {
    if (session.isAuthenticated()) {
      authenticationStartNanos = nowNanos;
    }
    closeIfHeartbeatsAreMissed(nowNanos);
    if (!dispatcher.sessions().refreshPrincipal(session)) {
      closeConnection();
      return;
    }
    if (!replies.hasPendingOutput() || replies.getSentBytes() != lastSentBytes) {
      lastSentBytes = replies.getSentBytes();
      lastOutputProgressNanos = nowNanos;
    }
    if (nowNanos - lastOutputProgressNanos > outputTimeoutNanos) {
      LOG.warn("closing client {}: it does not read its replies", channel.remoteAddress());
      closeConnection();
    } else if (!session.isAuthenticated()
        && nowNanos - authenticationStartNanos > AUTHENTICATION_TIMEOUT_NANOS) {
      closeConnection();
    } else {
      evictSlowRequest(nowNanos);
      session.sequencer.startExpiredReads(nowNanos);
      resumeIfWaiting();
      requestSheddingIfExpired(nowNanos);
    }
  }

  private void evictSlowRequest(long nowNanos) {
    try {
      Request.Refused refusal = reader.evictSlowRequest(session.deadlines.timeoutNanos(), nowNanos);
      if (refusal != null) {
        replies.refuseCommands(ReplyWriter.ofError(refusal.code(), refusal.message()), 1, nowNanos);
      }
    } catch (RespProtocolException e) {
      LOG.warn("closing client {}: {}", channel.remoteAddress(), e.getMessage());
      closeConnection();
    }
  }

  boolean isIdle() {
    return !hasInput() && replies.getCallCount() == 0 && !replies.hasPendingOutput();
  }

  private boolean hasInput() {
    return !input.isEmpty() || waitingBarrier != null;
  }

  /** A client may close its sending side and still wait for the replies. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      session.isInputEnded = true;
      requestTurn();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endInput();
    requestTurn();
  }

  /** Commands that have started still run; their replies are discarded. */
  void closeConnection() {
    endInput();
    channel.close();
  }

  /** The only way to discard input. The stream then has a gap, so nothing later is parsed. */
  private void endInput() {
    session.isClosing = true;
    reader.releaseMemory();
    waitingBarrier = null;
    input.releaseAllChunks();
    session.dropDictionary();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing client {}", channel.remoteAddress(), cause);
    closeConnection();
  }
}
