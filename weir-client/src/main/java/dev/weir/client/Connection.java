package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Heartbeats;
import dev.weir.protocol.Reply;
import dev.weir.protocol.ReplyDecoder;
import dev.weir.protocol.RespProtocolException;
import dev.weir.protocol.RetryAdvice;
import dev.weir.protocol.RoutingNotice;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection in {@code KV.UNORDERED} mode. Operations wait unsent until the handshake has
 * succeeded and the window is open; until then even a write with no writer can move to another
 * node. Event loop only.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final ClientCommand<String> UNORDERED =
      QueryCommand.create(Replies::getText, "KV.UNORDERED");
  private static final ClientCommand<String> RETRIES_KEYS =
      QueryCommand.create(
          Replies::getText, "CLIENT", "SETINFO", RetryAdvice.RETRIES_KEYS_FIELD, "1");
  private static final ClientCommand<String> ACCEPTS_NOTICES =
      QueryCommand.create(Replies::getText, "CLIENT", "SETINFO", RoutingNotice.CLIENT_FIELD, "1");
  private static final ClientCommand<String> SENDS_HEARTBEATS =
      QueryCommand.create(Replies::getText, "CLIENT", "SETINFO", Heartbeats.CLIENT_FIELD, "1");
  private static final ClientCommand<String> PING = QueryCommand.create(Replies::getText, "PING");

  /** A live server answers every request within 2 s. */
  private static final long MIN_STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** After a pause of the client, the replies that wait in its sockets get this long. */
  private static final int MAX_STALL_TICK_COUNT = 20;

  /** A node that is only short of CPU time gives results more often than this. */
  private static final long RESULT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A duplicate reply that ends sooner costs less than a new connection. */
  private static final int MAX_DUPLICATE_TICK_COUNT = 4;

  /** Half of the keys that a node admits on one connection. The rest is for single operations. */
  private static final int MAX_BATCH_KEY_COUNT = 8192;

  private static final long NO_INDEX = Long.MAX_VALUE;

  /** Completes when the handshake has succeeded or the connection has closed. */
  final CompletableFuture<Void> handshakeEnd = new CompletableFuture<>();

  final SendQueue unsentOperations;

  /** In order of priority. Batches have their own queue, so that no write waits behind them. */
  final List<SendQueue> sendQueues;

  final InFlightTable inFlight = new InFlightTable();
  final ClockPoller clockPoller;
  final ReplyReader replyReader;

  /** Whether the latest reply to a direct request had a full vote. */
  boolean isVoting = true;

  /** Whether the latest reply to a direct write had a vote, which may be provisional. */
  boolean isStoringCopies = true;

  /** The node's latest {@link RoutingNotice}. */
  boolean isUnsuitable;

  /** The next command index to consider for a hedge. */
  long hedgeCursor;

  /** The next command index at which to stop waiting for a direct request. */
  long abandonCursor;

  long lastDirectReplyNanos;

  /** The next command index to consider for failover. */
  long failoverCursor;

  final ServerNode node;
  private final OperationDispatcher dispatcher;
  private final ClientOperation<String> ping =
      new ClientOperation<>(PING, ClientOperation.NO_SLOT, List.of());
  private final ClientOperation<String> fingerprintQuery =
      new ClientOperation<>(ClusterIdentity.CONTEXT_QUERY, ClientOperation.NO_SLOT, List.of());
  private final SendWindow window;
  private final SendQueue unsentBatches;
  private final Authentication authentication;
  private final OverdueDetector overdueDetector;
  private final Channel channel;
  private final WriteBatcher batcher;
  private final DictionaryOffer dictionaryOffer = new DictionaryOffer();

  /** On a clock that stops while the event loop is blocked, since a handshake needs the loop. */
  private final long openNanos;

  private long handshakeStartNanos;
  private long lastResultNanos;
  private long heartbeatIntervalNanos = Long.MAX_VALUE;
  private long lastRequestNanos;

  /** The index of the unanswered PING that followed the client's latest pause. */
  private long resumePingIndex = NO_INDEX;

  private int handshakeReplyCount = 5;
  private int inFlightBatchKeyCount;
  private int pendingReadCount;
  private long lastReadNanos;
  private long replyStartNanos;
  private int duplicateTickCount;
  private int stallTickCount;

  /** The latest read completed no reply. */
  private boolean isWithinReply;

  private boolean carriesProxyWrites;
  private boolean pingPending;
  private boolean closed;

  /** Why this connection closed. Its node learns that in a later task. */
  @Nullable RefusedException closeFailure;

  Connection(ServerNode node, OperationDispatcher dispatcher, long nowNanos) {
    this.node = node;
    this.dispatcher = dispatcher;
    openNanos = nowNanos - dispatcher.getBlockedNanos();
    lastResultNanos = nowNanos;
    lastDirectReplyNanos = nowNanos;
    clockPoller = new ClockPoller(nowNanos);
    replyReader = new ReplyReader(inFlight, dispatcher.config.resultBudget());
    window = new SendWindow(inFlight, nowNanos);
    unsentOperations = new SendQueue(window, nowNanos);
    unsentBatches = new SendQueue(window, nowNanos);
    sendQueues = List.of(unsentOperations, unsentBatches);
    overdueDetector =
        new OverdueDetector(node.address, inFlight, dispatcher.config.overdueListener());
    ping.done = true;
    authentication = new Authentication(dispatcher.config.credentials(), nowNanos);
    ChannelFuture connecting =
        Transport.connect(dispatcher.eventLoop, dispatcher.config, node.address, this);
    channel = connecting.channel();
    batcher =
        new WriteBatcher(
            channel,
            inFlight,
            node.health,
            dispatcher.flushScheduler,
            dispatcher.counters,
            dispatcher.config.maxBatchDelayNanos(),
            this::closeIfBatchIsStale);
    connecting.addListener(
        result -> {
          if (!result.isSuccess()) {
            // If no socket could be created, this listener runs on another thread.
            String reason =
                node.address.isUnresolved() ? "unknown host" : result.cause().toString();
            dispatcher.eventLoop.execute(() -> close(reason));
          }
        });
  }

  /** A connection that closed after a pause passes its queued operations to its replacement. */
  boolean canAccept(long nowNanos) {
    return (!closed || mayHaveMissedHeartbeats()) && !isFull(nowNanos);
  }

  boolean isFull(long nowNanos) {
    return isReady() && unsentOperations.isFull(nowNanos);
  }

  /** Returns whether a new operation would have to wait for the window. */
  boolean isBacklogged() {
    return isReady() && !(window.isOpen() && unsentOperations.isEmpty());
  }

  /** A request that waits for its flush does not count, or each batch would cause a PING. */
  boolean isAwaitingReply() {
    return !isReady() || batcher.isAwaitingReply();
  }

  /** Returns whether the node has coordinated nothing for long, while it had this request. */
  boolean isRequestLost(long index, long nowNanos) {
    return Math.min(nowNanos - inFlight.getSendNanos(index), nowNanos - lastResultNanos)
        >= RESULT_TIMEOUT_NANOS;
  }

  boolean hasLostRequest(long nowNanos) {
    long index = Math.max(failoverCursor, inFlight.getOldestIndex());
    return index < inFlight.getNextIndex() && isRequestLost(index, nowNanos);
  }

  /**
   * Returns whether {@code other} has given a result since {@code sendNanos}, and after this node.
   */
  boolean isOvertakenBy(@Nullable Connection other, long sendNanos) {
    return other != null
        && other.lastResultNanos - sendNanos > 0
        && other.lastResultNanos - lastResultNanos > 0;
  }

  /** Returns whether this node stopped coordinating requests while {@code other} went on. */
  boolean hasStoppedBefore(@Nullable Connection other) {
    return other != null && other.lastResultNanos - lastResultNanos >= RESULT_TIMEOUT_NANOS;
  }

  /** Returns whether a request was sent within {@code intervalNanos}. */
  boolean wasUsedWithin(long intervalNanos, long nowNanos) {
    return inFlight.getNextIndex() > 0
        && nowNanos - inFlight.getSendNanos(inFlight.getNextIndex() - 1) < intervalNanos;
  }

  boolean isReceivingReply() {
    return isWithinReply && !closed;
  }

  boolean isEstablished() {
    return isReady() && !closed;
  }

  private boolean isReady() {
    return handshakeReplyCount == 0;
  }

  boolean hasUnsentOperations() {
    return !unsentOperations.isEmpty() || !unsentBatches.isEmpty();
  }

  /**
   * If the node may have closed this connection during a pause of the client, holds back operations
   * until it answers a new PING. Their outcome would otherwise be unknown.
   */
  void handlePause(long pauseNanos, long nowNanos) {
    if (isReady() && pauseNanos >= heartbeatIntervalNanos) {
      resumePingIndex = inFlight.getNextIndex();
      if (!closed) {
        writePing(nowNanos); // The reply to a pending PING may precede the close.
      }
    }
  }

  /** A proxy's long pause has failed its writes, so those that it had encoded must not leave. */
  private void closeIfBatchIsStale(long batchStartNanos) {
    long nowNanos = System.nanoTime();
    if (carriesProxyWrites
        && nowNanos - batchStartNanos
            >= TimeUnit.MILLISECONDS.toNanos(Heartbeats.MAX_PROXY_PAUSE_MS)
        && dispatcher.hadLongPauseAfter(batchStartNanos, nowNanos)) {
      resumePingIndex = inFlight.getNextIndex();
      close("the client was paused before it flushed a request");
    }
  }

  boolean mayHaveMissedHeartbeats() {
    return resumePingIndex != NO_INDEX;
  }

  void moveUnsentOperations(Connection replacement, long nowNanos) {
    for (SendQueue queue : sendQueues) {
      for (ClientOperation<?> operation; (operation = queue.poll()) != null; ) {
        if (!operation.done) {
          replacement.send(operation, nowNanos);
        }
      }
    }
  }

  void send(ClientOperation<?> operation, long nowNanos) {
    SendQueue queue = operation.command.getBatchKeyCount() == 0 ? unsentOperations : unsentBatches;
    if (!queue.isEmpty() || !trySend(operation, nowNanos)) {
      queue.add(operation, nowNanos);
      probeWindow(nowNanos);
    }
  }

  private void sendQueued(long nowNanos) {
    for (SendQueue queue : sendQueues) {
      ClientOperation<?> operation;
      while (!closed
          && isReady()
          && (operation = queue.peek()) != null
          && (operation.done || trySend(operation, nowNanos))) {
        queue.poll();
      }
    }
    if (hasUnsentOperations()) {
      probeWindow(nowNanos);
    }
  }

  private boolean trySend(ClientOperation<?> operation, long nowNanos) {
    if (dispatcher.isExpired(operation, nowNanos)) {
      return false; // After a pause, input can precede the tick that fails the operation.
    }
    if (tryRefuseStaleWrite(operation, nowNanos)) {
      return true;
    }
    int batchKeyCount = inFlightBatchKeyCount + operation.command.getBatchKeyCount();
    if (mayHaveMissedHeartbeats()
        || !isReady()
        || batchKeyCount > MAX_BATCH_KEY_COUNT
        || !window.hasRoomForOperation()) {
      return false;
    }
    inFlightBatchKeyCount = batchKeyCount;
    operation.recordCoordinatorSend(nowNanos);
    writeRequest(
        operation, operation.sentAttemptCount == 1 ? Urgency.BATCHED : Urgency.IMMEDIATE, nowNanos);
    return true;
  }

  /**
   * Ends the attempt of a write that is too old for this connection, and returns whether it did.
   */
  boolean tryRefuseStaleWrite(ClientOperation<?> operation, long nowNanos) {
    if (!(operation.command instanceof WriteCommand write
        && isStaleWrite(write.options().receivedNanos, operation.startNanos, nowNanos))) {
      return false;
    }
    dispatcher.refuseAttempt(
        operation,
        new RefusedException(
            ErrorCode.UNAVAILABLE,
            "this write has waited for tombstone.grace_ms, or the client was paused or its clock was set"));
    return true;
  }

  /** Only a proxy's write has {@code receivedNanos}. A long pause has closed its connection. */
  private boolean isStaleWrite(@Nullable Long receivedNanos, long startNanos, long nowNanos) {
    carriesProxyWrites |= receivedNanos != null;
    return receivedNanos == null
        ? mayBeTooOld(startNanos, nowNanos)
        : mayBeTooOld(receivedNanos, nowNanos)
            || dispatcher.hadLongPauseAfter(startNanos, nowNanos);
  }

  /**
   * Returns whether a write from {@code sinceNanos} may have waited for the heartbeat timeout.
   * After a suspension its age is unknown, and only a connection from before the suspension has
   * missed heartbeats.
   */
  private boolean mayBeTooOld(long sinceNanos, long nowNanos) {
    ClientSuspensionDetector suspensions = dispatcher.suspensionDetector;
    return nowNanos - sinceNanos >= dispatcher.maxWriteAgeNanos
        || (suspensions.wasSuspendedAfter(sinceNanos)
            && (!isReady() || !suspensions.wasSuspendedAfter(handshakeStartNanos)));
  }

  /** A node answers a PING as soon as it reads it, however long the earlier requests take. */
  void probeWindow(long nowNanos) {
    if (window.needsReply()) {
      sendPing(nowNanos);
    }
  }

  /** Asks for a clock sample if one is due, and returns whether the latest is current. */
  boolean refreshClock(long nowNanos) {
    if (!closed && isReady() && clockPoller.tryStartPoll(nowNanos)) {
      boolean isCurrent = clockPoller.clock.isCurrent(nowNanos);
      writeRequest(clockPoller, isCurrent ? Urgency.BATCHED : Urgency.IMMEDIATE, nowNanos);
    }
    return !closed && !mayHaveMissedHeartbeats() && clockPoller.clock.isCurrent(nowNanos);
  }

  /** Sends the batch now, because the client is closing. */
  void flushBatch() {
    batcher.flushBatch();
  }

  long getFlushDelayNanos(long nowNanos) {
    return batcher.getDelayNanos(nowNanos);
  }

  /** Returns the number of unanswered direct reads. */
  int getPendingReadCount() {
    return pendingReadCount;
  }

  boolean hasRoomForCopy() {
    return window.hasRoomForCopy();
  }

  long getUnreadAgeNanos(long nowNanos) {
    return window.getUnreadAgeNanos(nowNanos);
  }

  void sendCopy(DirectAttempt.Copy copy, Urgency urgency, long nowNanos) {
    if (closed) {
      copy.abandonReply(nowNanos);
    } else if (copy.isRead) {
      pendingReadCount++;
      writeRequest(copy, urgency, nowNanos);
    } else {
      writeRecord(copy, urgency, nowNanos);
    }
  }

  private void writeRecord(DirectAttempt.Copy copy, Urgency urgency, long nowNanos) {
    byte[] compressedValue = selectCompressedValue(copy, nowNanos);
    PendingFrame frame = batcher.findOpenFrame();
    if (frame == null) {
      frame = new PendingFrame();
      inFlight.add(frame, nowNanos);
    }
    frame.addCopy(copy);
    recordSend(copy, nowNanos);
    try {
      batcher.appendCopy(frame, copy, compressedValue, urgency, nowNanos);
    } catch (RuntimeException | OutOfMemoryError failure) {
      close(failure.toString());
    }
  }

  /** Returns null unless the node has the value's dictionary, and offers one that it lacks. */
  private byte @Nullable [] selectCompressedValue(DirectAttempt.Copy copy, long nowNanos) {
    DictionaryTrainer.CompressedValue value = copy.getCompressedValue();
    if (value == null) {
      return null;
    }
    if (dictionaryOffer.tryStartOffer(value.compressor(), nowNanos)) {
      writeRequest(dictionaryOffer, Urgency.BATCHED, nowNanos);
    }
    return dictionaryOffer.isConfirmed(value.compressor()) ? value.bytes() : null;
  }

  private void writeRequest(OutboundRequest.Encodable request, Urgency urgency, long nowNanos) {
    inFlight.add(request, nowNanos);
    recordSend(request, nowNanos);
    try {
      batcher.append(request, urgency, nowNanos);
    } catch (RuntimeException | OutOfMemoryError failure) {
      // After a missing or partial request, replies would be matched to the wrong operations.
      close(failure.toString());
    }
  }

  private void recordSend(OutboundRequest request, long nowNanos) {
    lastRequestNanos = nowNanos;
    window.recordSend(request);
  }

  void sendPing(long nowNanos) {
    if (isReady() && !pingPending) {
      writePing(nowNanos);
    }
  }

  private void writePing(long nowNanos) {
    pingPending = true;
    writeRequest(ping, Urgency.IMMEDIATE, nowNanos);
  }

  void runTick(long nowNanos) {
    // What is sent has half of its timeout left, so that the node's work is not wasted.
    long maxWaitNanos = dispatcher.config.timeoutNanos() / (isReady() ? 2 : 1);
    for (SendQueue queue : sendQueues) {
      ClientOperation<?> expired;
      while ((expired = queue.pollExpired(maxWaitNanos, nowNanos)) != null) {
        dispatcher.refuseAttempt(expired, node.overloadRefusal);
      }
    }
    ClientOperation<String> renewal =
        isReady() && !closed ? authentication.pollRenewal(nowNanos) : null;
    if (renewal != null) {
      writeRequest(renewal, Urgency.IMMEDIATE, nowNanos);
    }
    window.recordTick(node.health.getRoundTripNanos(), nowNanos);
    sendQueued(nowNanos);
    batcher.runTick(nowNanos);
    if (!closed && nowNanos - lastRequestNanos >= heartbeatIntervalNanos) {
      sendPing(nowNanos);
    }
    overdueDetector.runTick(nowNanos);
    checkStall(nowNanos);
    if (isWithinReply) {
      handleIncompleteReply(nowNanos);
    }
  }

  /**
   * Makes each read's reply cross the link once. The connection on which it starts first defers the
   * resends, for longer than a TCP retransmission. One that carries only duplicates is closed,
   * which is the only way to stop a reply.
   */
  private void handleIncompleteReply(long nowNanos) {
    long transferEndNanos = lastReadNanos + RESULT_TIMEOUT_NANOS;
    if (lastReadNanos - replyStartNanos > NodeHealth.TICK_NANOS) {
      dispatcher.slowReplies.extendUntil(transferEndNanos);
    }
    boolean hasDuplicate = false;
    boolean isNeeded = false;
    for (long index = inFlight.getOldestIndex(); index < inFlight.getNextIndex(); index++) {
      OutboundRequest request = inFlight.get(index);
      ClientOperation<?> operation = OperationDispatcher.findOperation(request);
      isNeeded |= request instanceof PendingFrame;
      if (operation == null || operation == ping) {
        continue;
      }
      if (operation.command instanceof WriteCommand) {
        isNeeded = true;
      } else if (request instanceof DirectAttempt.Copy copy && !copy.isPrimary()) {
        // Its own reply is small, but waits behind the incomplete one.
        operation.replyTransferEndNanos = transferEndNanos;
        isNeeded |= !operation.done;
      } else if (operation.tryClaimReply(this, transferEndNanos, nowNanos)) {
        isNeeded = true;
      } else {
        hasDuplicate = true;
      }
    }
    if (hasDuplicate && !isNeeded && ++duplicateTickCount >= MAX_DUPLICATE_TICK_COUNT) {
      close("another node sends the same reply");
    }
  }

  /** Closes a stalled connection, which bounds the memory that a frozen node retains. */
  private void checkStall(long nowNanos) {
    long stallTimeoutNanos = Math.max(MIN_STALL_TIMEOUT_NANOS, dispatcher.config.timeoutNanos());
    long oldestNanos =
        isReady()
            ? inFlight.getSendNanos(inFlight.getOldestIndex())
            : openNanos + dispatcher.getBlockedNanos();
    boolean isStalled = isAwaitingReply() && nowNanos - oldestNanos > stallTimeoutNanos;
    stallTickCount = isStalled ? stallTickCount + 1 : 0;
    if (stallTickCount > MAX_STALL_TICK_COUNT) {
      close("no reply within " + TimeUnit.NANOSECONDS.toMillis(stallTimeoutNanos) + " ms");
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    handshakeStartNanos = System.nanoTime();
    lastRequestNanos = handshakeStartNanos;
    ByteBuf output = context.alloc().ioBuffer();
    ClientCommand<String> authCommand = authentication.pollCommand();
    if (authCommand != null) {
      authCommand.encode(output);
      handshakeReplyCount++;
    }
    ClusterIdentity.QUERY.encode(output);
    RETRIES_KEYS.encode(output);
    ACCEPTS_NOTICES.encode(output);
    SENDS_HEARTBEATS.encode(output);
    UNORDERED.encode(output);
    context.writeAndFlush(output, context.voidPromise());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      long nowNanos = System.nanoTime();
      boolean wasReady = hasRoomForCopy() && clockPoller.clock.isCurrent(nowNanos);
      Reply reply;
      lastReadNanos = nowNanos;
      replyStartNanos = isWithinReply ? replyStartNanos : nowNanos;
      isWithinReply = true;
      while (!closed && (reply = replyReader.readReply(input)) != null) {
        isWithinReply = false;
        duplicateTickCount = 0;
        if (isReady() || reply instanceof Reply.Array) {
          handleReply(reply, nowNanos);
        } else {
          handleHandshakeReply(reply, nowNanos);
        }
        replyReader.releaseReply();
      }
      if (!closed) {
        node.health.recordBytesReceived();
        dispatcher.stallDetector.recordInput();
        dispatcher.flushScheduler.requestFlushes();
        sendQueued(nowNanos);
        if (!wasReady) {
          dispatcher.directRouter.sendWaitingOperations(node, nowNanos);
        }
      }
    } finally {
      input.release();
    }
  }

  private void handleHandshakeReply(Reply reply, long nowNanos) {
    if (reply instanceof Reply.BulkString) {
      checkClusterInfo(ClusterIdentity.QUERY.parseReply(reply), nowNanos);
    } else if (reply instanceof Reply.Array) {
      checkFingerprint(ClusterIdentity.CONTEXT_QUERY.parseReply(reply));
    } else if (reply instanceof Reply.Int timeoutMs) {
      long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs.value());
      heartbeatIntervalNanos = timeoutNanos / Heartbeats.COUNT_PER_TIMEOUT;
      dispatcher.maxWriteAgeNanos = Math.min(dispatcher.maxWriteAgeNanos, timeoutNanos);
    }
    if (reply instanceof Reply.SimpleError error) {
      WeirException failure = WeirException.fromReply(error);
      close(
          failure.getCode() == ErrorCode.NOAUTH ? ErrorCode.NOAUTH : ErrorCode.UNAVAILABLE,
          "handshake refused: " + error.text());
    } else if (!closed && --handshakeReplyCount == 0) {
      node.health.recordLatency(nowNanos - handshakeStartNanos);
      dispatcher
          .config
          .cluster()
          .recordRelease(node.address, heartbeatIntervalNanos != Long.MAX_VALUE);
      handshakeEnd.complete(null);
    }
  }

  private void checkClusterInfo(String info, long nowNanos) {
    String fingerprint = ClusterIdentity.findFingerprint(info);
    if (fingerprint == null && info.contains("cluster_state:fail")) {
      // It can still join any cluster.
      close("this node is not in a cluster yet; see weir cluster init");
    } else if (fingerprint == null) {
      handshakeReplyCount++;
      writeRequest(fingerprintQuery, Urgency.IMMEDIATE, nowNanos);
    } else {
      checkFingerprint(fingerprint);
    }
  }

  private void checkFingerprint(String fingerprint) {
    if (!dispatcher.config.cluster().tryBindCluster(fingerprint)) {
      close(
          "this node is not in the cluster that the client reached first; a new cluster needs a new client");
    }
  }

  private void handleReply(Reply envelope, long nowNanos) {
    if (!(envelope instanceof Reply.Array pair
        && pair.elements().size() == 2
        && pair.elements().get(0) instanceof Reply.Int index)) {
      throw new RespProtocolException("expected [index, reply], got " + envelope);
    }
    if (index.value() == RoutingNotice.INDEX) {
      isUnsuitable = Replies.getInteger(pair.elements().get(1)) != 0;
      return;
    }
    OutboundRequest request = inFlight.get(index.value());
    if (request == null) {
      throw new RespProtocolException("no request is in flight for index=" + index.value());
    }
    long latencyNanos = nowNanos - inFlight.getSendNanos(index.value());
    Reply reply = pair.elements().get(1);
    boolean isOverloaded =
        reply != ReplyDecoder.DISCARDED
            && reply instanceof Reply.SimpleError error
            && error.text().startsWith(ErrorCode.OVERLOADED.name());
    window.recordReply(index.value(), request, isOverloaded);
    inFlight.remove(index.value());
    if (index.value() >= resumePingIndex) {
      resumePingIndex = NO_INDEX;
    }
    node.health.recordLatency(latencyNanos);
    if (request instanceof ClientOperation<?> answered) {
      inFlightBatchKeyCount -= answered.command.getBatchKeyCount();
      if (answered.slot != ClientOperation.NO_SLOT && !(reply instanceof Reply.SimpleError)) {
        lastResultNanos = nowNanos;
      }
    }
    if (request instanceof PendingFrame frame) {
      lastDirectReplyNanos = nowNanos;
      frame.handleReply(this, reply, nowNanos);
    } else if (request instanceof DirectAttempt.Copy copy) {
      lastDirectReplyNanos = nowNanos;
      pendingReadCount--;
      copy.handleReply(this, reply, nowNanos);
    } else if (request == dictionaryOffer) {
      dictionaryOffer.handleReply(reply);
    } else if (!(request instanceof ClientOperation<?> operation)) {
      clockPoller.handleReply(reply, nowNanos - latencyNanos, nowNanos);
    } else if (operation == fingerprintQuery) {
      handleHandshakeReply(reply, nowNanos);
    } else if (operation == ping) {
      pingPending = false;
      node.health.recordPingReply(latencyNanos, nowNanos);
    } else if (operation.done) {
      authentication.handleReply(operation, node, reply, nowNanos);
    } else if (reply == ReplyDecoder.DISCARDED) {
      dispatcher.handleDiscardedReply(operation);
    } else {
      dispatcher.handleReply(operation, node, reply, latencyNanos, nowNanos);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    boolean mayLackTls = !isReady() && dispatcher.config.credentials().getSslContext() == null;
    close(
        "connection closed by the peer" + (mayLackTls ? "; if it uses TLS, set a trust file" : ""));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.toString());
  }

  void close(String reason) {
    close(ErrorCode.UNAVAILABLE, reason);
  }

  private void close(ErrorCode code, String reason) {
    if (closed) {
      return;
    }
    closed = true;
    replyReader.close();
    var failure = new RefusedException(code, node + ": " + reason);
    closeFailure = failure;
    if (channel.isActive()) {
      // Otherwise the kernel retransmits the abandoned requests, for minutes after a partition.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    if (channel.isRegistered()) {
      channel.close();
    }
    batcher.discardBatch();
    handshakeEnd.complete(null);
    if (!dispatcher.eventLoop.isShuttingDown()) {
      // A separate task, because a write or a connect can fail inside a call from the dispatcher.
      dispatcher.eventLoop.execute(() -> node.handleClose(this, failure));
    }
  }
}
