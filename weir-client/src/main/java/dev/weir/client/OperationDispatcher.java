package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Heartbeats;
import dev.weir.protocol.Limits;
import dev.weir.protocol.Reply;
import dev.weir.protocol.RetryAdvice;
import dev.weir.protocol.Slots;
import dev.weir.protocol.SupersededTerm;
import io.netty.channel.SingleThreadEventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs operations on one event loop: first attempts, hedges, retries, failover and deadlines.
 *
 * <p>Invariants: an operation completes exactly once. One that is not idempotent is sent at most
 * once. One that fails with {@link RefusedException} had every sent attempt refused.
 *
 * <p>Thread ownership: {@link #submit}, {@link #installTopology} and {@link #startTimer} are
 * thread-safe; everything else runs on the event loop.
 */
final class OperationDispatcher {
  private static final int MAX_SENT_ATTEMPT_COUNT = 4;
  private static final long MAX_TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(1);
  private final RefusedException fallBackRefusal =
      new RefusedException(
          ErrorCode.OVERLOADED, "the replicas gave no quorum, and no node accepts another attempt");

  private final RefusedException resultRefusal =
      new RefusedException(
          ErrorCode.OVERLOADED, "the client's heap has no room for the result of this read");

  final SingleThreadEventLoop eventLoop;
  final ClientConfig config;
  final ClientCounters counters;
  private final ClientAdmission admission;
  final SlowReplies slowReplies;
  final Runnable refreshRequester;
  final FlushScheduler flushScheduler;
  private final RoundTripSampler roundTripSampler = new RoundTripSampler(System.nanoTime());
  final StallDetector stallDetector = new StallDetector(System.nanoTime());

  final ClientSuspensionDetector suspensionDetector =
      new ClientSuspensionDetector(System.currentTimeMillis(), System.nanoTime());

  /** The shortest heartbeat timeout of any handshake. It can be below the operations' timeout. */
  long maxWriteAgeNanos = Long.MAX_VALUE;

  /** The middle of the latest pause of {@link Heartbeats#MAX_PROXY_PAUSE_MS}, or null. */
  private @Nullable Long longPauseNanos;

  private final SubmissionQueue submissions;
  private final PendingOperations pending = new PendingOperations();
  final DictionaryTrainer dictionaries = new DictionaryTrainer();
  final HedgePolicy hedgePolicy = new HedgePolicy();
  final ResendBudget hedgedResends = new ResendBudget();
  private final LateAttempts lateAttempts = new LateAttempts(this);

  /** The retry budget of the commands that are not hedged. */
  private final ResendBudget unhedgedRetries = new ResendBudget();

  final CoordinatorRouter router = new CoordinatorRouter(address -> new ServerNode(address, this));

  final DirectRouter directRouter;
  private final ClientFlows flows;

  /** The other dispatcher of this event loop: one runs the writes, and one the reads. */
  private @Nullable OperationDispatcher sibling;

  private volatile long lastTickNanos = System.nanoTime();
  private final AtomicLong blockedNanos = new AtomicLong();

  OperationDispatcher(
      SingleThreadEventLoop eventLoop,
      ClientConfig config,
      ClientCounters counters,
      ClientAdmission admission,
      SlowReplies slowReplies,
      Runnable refreshRequester) {
    this.eventLoop = eventLoop;
    this.config = config;
    this.counters = counters;
    this.admission = admission;
    this.slowReplies = slowReplies;
    this.refreshRequester = refreshRequester;
    this.flushScheduler = new FlushScheduler(eventLoop);
    this.directRouter = new DirectRouter(this, router);
    this.flows = new ClientFlows(this, admission, this::startFirstAttempt);
    this.submissions = new SubmissionQueue(eventLoop, admission, config, this::startOperation);
  }

  /** Must precede {@link #startTimer}. */
  void pairWith(OperationDispatcher other) {
    sibling = other;
    other.sibling = this;
  }

  void startTimer() {
    eventLoop.scheduleWithFixedDelay(
        this::runTick, NodeHealth.TICK_NANOS, NodeHealth.TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  /** Returns for how long the event loop has been too busy to tick, in total. Thread-safe. */
  long getBlockedNanos() {
    // An operation can fail before the tick that records the delay. In this order, none is missed.
    return getTickDelayNanos(System.nanoTime()) + blockedNanos.get();
  }

  private long getTickDelayNanos(long nowNanos) {
    return Math.max(0, nowNanos - lastTickNanos - 2 * NodeHealth.TICK_NANOS);
  }

  <T> CompletableFuture<T> submit(ClientOperation<T> operation) {
    RefusedException refusal = flows.findEarlyRefusal(operation.command);
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    byte[] value = operation.command instanceof WriteCommand write ? write.value() : null;
    if (value != null && directRouter.isEligible(operation)) {
      operation.compressedValue = dictionaries.compressValue(value);
    }
    return submissions.submit(operation);
  }

  /**
   * Installs {@code topology} and connects to the replicas of this loop's slots, so that failover
   * needs no handshake. The future completes when those handshakes have ended.
   */
  CompletableFuture<Void> installTopology(ClientTopology topology, int eventLoopIndex) {
    return CompletableFuture.supplyAsync(
            () -> {
              router.installTopology(topology);
              long nowNanos = System.nanoTime();
              return CompletableFuture.allOf(
                  IntStream.range(0, Slots.SLOT_COUNT)
                      .filter(
                          slot ->
                              topology.getEventLoopIndex(slot, config.eventLoopThreadCount())
                                  == eventLoopIndex)
                      .mapToObj(router::getReplicas)
                      .distinct()
                      .flatMap(Stream::of)
                      .distinct()
                      .filter(node -> node.canAccept(nowNanos))
                      .map(node -> node.ensureConnection(nowNanos).handshakeEnd)
                      .toArray(CompletableFuture<?>[]::new));
            },
            eventLoop)
        .thenCompose(Function.identity());
  }

  /** Runs before an operation starts, a connection is replaced, or a tick sends a heartbeat. */
  void detectPause(long nowNanos) {
    if (!suspensionDetector.hasReadingSince(nowNanos)) {
      handlePause(suspensionDetector.recordClocks(System.currentTimeMillis(), nowNanos), nowNanos);
    }
  }

  /** Returns whether {@code startNanos} precedes a pause that closes a proxy's connections. */
  boolean hadLongPauseAfter(long startNanos, long nowNanos) {
    detectPause(nowNanos);
    return longPauseNanos != null && longPauseNanos - startNanos > 0;
  }

  private void handlePause(long pauseNanos, long nowNanos) {
    if (pauseNanos >= TimeUnit.MILLISECONDS.toNanos(Heartbeats.MAX_PROXY_PAUSE_MS)) {
      // An operation can start after the last reading before the pause, or before the next one.
      longPauseNanos = nowNanos - pauseNanos / 2;
    }
    if (pauseNanos >= maxWriteAgeNanos / Heartbeats.COUNT_PER_TIMEOUT) {
      for (ServerNode node : router.getNodes()) {
        Connection connection = node.getConnection();
        if (connection != null) {
          connection.handlePause(pauseNanos, nowNanos);
        }
      }
    }
  }

  private void startOperation(ClientOperation<?> operation, long nowNanos) {
    detectPause(nowNanos);
    pending.add(operation);
    getBudget(operation).recordOperation(operation);
    if (isExpired(operation, nowNanos)) {
      failWithTimeout(operation);
    } else {
      flows.submitOperation(operation, nowNanos);
    }
  }

  private void startFirstAttempt(ClientOperation<?> operation, long nowNanos) {
    if (directRouter.isEligible(operation)) {
      operation.activeAttemptCount++; // Also while it waits.
      if (!(operation.command instanceof GetCommand
          && sibling != null
          && sibling.directRouter.trySendSharedRead(operation, this, nowNanos))) {
        directRouter.submitOperation(operation, nowNanos);
      }
    } else {
      ServerNode node = router.selectNode(operation, nowNanos);
      startCoordinated(operation, node, CoordinationReason.INELIGIBLE, nowNanos);
    }
  }

  /** Starts the first coordinated attempt, or fails {@code operation} if {@code node} is null. */
  void startCoordinated(
      ClientOperation<?> operation,
      @Nullable ServerNode node,
      CoordinationReason reason,
      long nowNanos) {
    if (node == null) {
      failOperation(operation, router.getRefusal(operation, nowNanos));
      return;
    }
    if (operation.slot != ClientOperation.NO_SLOT) {
      counters.recordCoordination(reason);
    }
    startAttempt(operation, node, nowNanos);
  }

  ResendBudget getBudget(ClientOperation<?> operation) {
    return operation.command.isHedged() ? hedgedResends : unhedgedRetries;
  }

  static void startAttempt(ClientOperation<?> operation, ServerNode node, long nowNanos) {
    operation.addAttempt(node);
    node.ensureConnection(nowNanos).send(operation, nowNanos);
  }

  void startRetry(ClientOperation<?> operation, ServerNode node, long nowNanos) {
    counters.retries.increment();
    startAttempt(operation, node, nowNanos);
  }

  /** Returns the node for another attempt, or null if none may or can be made. */
  @Nullable ServerNode selectNextNode(ClientOperation<?> operation, long nowNanos) {
    int maxSentCount = operation.command.isIdempotent() ? MAX_SENT_ATTEMPT_COUNT : 1;
    return operation.done
            || operation.conflictError != null
            || operation.sentAttemptCount >= maxSentCount
        ? null
        : router.selectNode(operation, nowNanos);
  }

  <T> void handleReply(
      ClientOperation<T> operation,
      ServerNode node,
      Reply reply,
      long latencyNanos,
      long nowNanos) {
    operation.recordCoordinatorReply();
    if (reply instanceof Reply.SimpleError error) {
      handleError(operation, node, WeirException.fromReply(error), nowNanos);
      return;
    }
    T result;
    try {
      result = operation.command.parseReply(reply);
    } catch (RuntimeException malformed) {
      failOperation(
          operation,
          new OutcomeUnknownException(
              ErrorCode.ERR, node + " sent a malformed reply: " + malformed));
      return;
    }
    if (operation.activeAttemptCount > 0
        && result instanceof MultiGetBatch.Results results
        && results.areAllUnavailable()) {
      return; // Like an error reply, it does not discard an attempt that can still succeed.
    }
    if (operation.command.isHedged()) {
      recordLatency(operation, node, latencyNanos, nowNanos);
    }
    boolean isResend =
        operation.getSendCount() > 1
            && (operation.directAttemptCount > 0 || node != operation.firstNode);
    if (isResend
        && operation.isRefundable
        && latencyNanos < hedgePolicy.getDelayNanos() + getTransferNanos(operation)) {
      getBudget(operation).refundAttempt(operation);
    }
    if (result instanceof MultiGetBatch.Results results) {
      retryKeys(operation, node, results, nowNanos);
    }
    finishOperation(operation, result).complete(result);
  }

  /**
   * Ends an attempt whose result did not fit the {@link ResultBudget}. A retry would not either.
   */
  void handleDiscardedReply(ClientOperation<?> operation) {
    operation.recordCoordinatorReply();
    if (operation.activeAttemptCount == 0) {
      operation.possiblyStoredCount = 0; // Only a read has a result of that size.
      failOperation(operation, resultRefusal);
    }
  }

  /** Records no latency, which would put the hedge delay below that of a coordinator. */
  <T> void completeDirectly(ClientOperation<T> operation, T result) {
    counters.directResults.increment();
    finishOperation(operation, result).complete(result);
  }

  /** Replaces a direct attempt with a coordinated one. */
  void fallBack(ClientOperation<?> operation, CoordinationReason reason, long nowNanos) {
    counters.recordCoordination(reason);
    handleLostAttempt(operation, fallBackRefusal, nowNanos);
  }

  private void recordLatency(
      ClientOperation<?> operation, ServerNode node, long latencyNanos, long nowNanos) {
    hedgePolicy.recordLatency(latencyNanos);
    ServerNode firstNode = operation.firstNode;
    if (firstNode != null && firstNode != node) {
      firstNode.health.recordLoss(nowNanos);
    } else if (operation.sentAttemptCount > 1 || latencyNanos < hedgePolicy.getDelayNanos()) {
      node.health.recordWin();
    }
  }

  /** Reads the failed keys of {@code batch} in smaller batches, within the same deadline. */
  private void retryKeys(
      ClientOperation<?> batch, ServerNode node, MultiGetBatch.Results results, long nowNanos) {
    Map<ServerNode, MultiGetBatch> retriesByNode = new HashMap<>();
    results.retryFailedKeys(
        (key, failure) -> {
          int slot = Slots.getSlot(key);
          ServerNode next = null;
          if (failure.hasAdvice(RetryAdvice.READ_FEWER_KEYS) && results.getKeyCount() > 1) {
            next = node;
          } else if (failure.getCode() == ErrorCode.UNAVAILABLE
              || (failure.isTemporary() && hedgedResends.tryReserveAttempt(batch))) {
            next =
                router.findResponsiveReplica(
                    slot, replica -> replica != node && !results.hasTried(replica), nowNanos);
          }
          if (next == null) {
            return CompletableFuture.failedFuture(failure);
          }
          MultiGetBatch retry =
              retriesByNode.computeIfAbsent(
                  next,
                  target -> results.createRetry(slot, target == node ? List.of() : List.of(node)));
          CompletableFuture<ReadResult> read = retry.addKey(key);
          if (retry.isFull()) {
            retriesByNode.remove(next);
            startBatchRetry(batch, retry, next, nowNanos);
          }
          return read;
        });
    retriesByNode.forEach((next, retry) -> startBatchRetry(batch, retry, next, nowNanos));
  }

  private void startBatchRetry(
      ClientOperation<?> batch, MultiGetBatch retry, ServerNode node, long nowNanos) {
    var operation =
        new ClientOperation<>(
            retry.createCommand(), retry.getFirstSlot(), List.of(), batch.startNanos);
    operation.getFuture().whenComplete(retry::completeFutures);
    admission.reserveContinuation(operation.command.getSizeBytes());
    pending.addAfter(batch, operation);
    startRetry(operation, node, nowNanos);
  }

  private void handleError(
      ClientOperation<?> operation, ServerNode node, WeirException failure, long nowNanos) {
    if (failure instanceof RefusedException) {
      operation.possiblyStoredCount--;
    }
    // A write without a context may still appear after SIBLINGS.
    if (failure.getCode() == ErrorCode.SUPERSEDED
        || (failure instanceof ConflictException && operation.hasContext())) {
      operation.possiblyStoredCount--;
      if (failure.getDetail().startsWith(SupersededTerm.QUORUM_PREFIX)) {
        operation.recordQuorumRefusal(SupersededTerm.parseMessage(failure.getDetail()));
      }
      operation.refusingNode = node;
      handleConflict(operation, failure);
      return;
    }
    if (failure.hasAdvice(RetryAdvice.USE_ANOTHER_NODE)) {
      node.health.startCoolDown(nowNanos);
      handleLostAttempt(operation, failure, nowNanos);
      return;
    }
    if (failure.isUnknownOption()
        && operation.command instanceof QueryCommand
        && !node.isCurrentRelease()
        && router.hasMemberOfCurrentRelease()) {
      retryOnCurrentRelease(operation, node, nowNanos);
      return;
    }
    if (failure.getCode() == ErrorCode.UNAVAILABLE && operation.command instanceof WriteCommand) {
      refreshRequester.run(); // The node may be cut off from its peers.
    }
    if (operation.activeAttemptCount > 0 && !(failure instanceof ConflictException)) {
      return;
    }
    ServerNode next = failure.isTemporary() ? selectNextNode(operation, nowNanos) : null;
    if (next != null
        && (next.health.getState() != NodeHealth.State.UNRESPONSIVE || next.health.mayBePaused())
        && tryReserveRetry(operation, failure, node, next)) {
      startRetry(operation, next, nowNanos);
    } else {
      failOperation(operation, failure);
    }
  }

  /** {@link ChangeQuery} drops a refused option, so only a cluster of old nodes may refuse it. */
  private void retryOnCurrentRelease(
      ClientOperation<?> operation, ServerNode oldNode, long nowNanos) {
    if (operation.activeAttemptCount > 0) {
      return;
    }
    ServerNode next = router.selectMemberOfCurrentRelease(operation, nowNanos);
    if (next == null) {
      failOperation(
          operation,
          new RefusedException(
              ErrorCode.UNAVAILABLE,
              oldNode + " lacks an option of this query, and no upgraded node answers"));
    } else {
      startRetry(operation, next, nowNanos);
    }
  }

  /** Asks for an answer that covers the other attempts too. It runs once, so it needs no budget. */
  private boolean tryStartFinalAttempt(ClientOperation<?> operation, long nowNanos) {
    if (operation.hasFinalAttempt
        || operation.activeAttemptCount > 0
        || operation.hasContext()
        || isExpired(operation, nowNanos)) {
      return false;
    }
    // This attempt has no failover, so it prefers a node that has just answered.
    ServerNode next = operation.refusingNode;
    if (next == null || !next.canAccept(nowNanos)) {
      next = router.findResponsiveReplica(operation.slot, replica -> true, nowNanos);
    }
    if (next == null) {
      return false;
    }
    operation.hasFinalAttempt = true;
    startRetry(operation, next, nowNanos);
    return true;
  }

  private boolean tryReserveRetry(
      ClientOperation<?> operation, WeirException failure, ServerNode node, ServerNode next) {
    // If a replica is cut off from the other two, either of those has the quorum.
    boolean mayBeCutOff =
        failure.getCode() == ErrorCode.UNAVAILABLE && operation.sentAttemptCount == 1;
    ResendBudget budget = getBudget(operation);
    Connection connection = node.getConnection();
    if (mayBeCutOff
        && (!(operation.command instanceof WriteCommand)
            || node.isUnsuitable()
            || (connection != null && connection.hasStoppedBefore(next.getConnection())))) {
      // This retry needs no budget, and leaves the reserve to the failover of writes.
      operation.isRefundable = budget.tryReserveAttempt(operation);
      return true;
    }
    return (mayBeCutOff || isHealthier(next, node))
        ? budget.tryReserveFailover(operation)
        : budget.tryReserveAttempt(operation);
  }

  /** Moves every operation that may be sent again. */
  void handleConnectionLoss(Connection connection, RefusedException failure, long nowNanos) {
    InFlightTable inFlight = connection.inFlight;
    for (long index = inFlight.getOldestIndex(); index < inFlight.getNextIndex(); index++) {
      if (inFlight.get(index) instanceof PendingFrame frame) {
        frame.abandonReplies(nowNanos);
      } else if (inFlight.get(index) instanceof DirectAttempt.Copy copy) {
        copy.abandonReply(nowNanos);
      } else if (inFlight.get(index) instanceof ClientOperation<?> operation) {
        handleLostAttempt(operation, failure, nowNanos);
      }
    }
    for (SendQueue queue : connection.sendQueues) {
      while (!queue.isEmpty()) {
        handleLostAttempt(queue.poll(), failure, nowNanos);
      }
    }
  }

  /** Ends an attempt that no other replaces. */
  void refuseAttempt(ClientOperation<?> operation, WeirException refusal) {
    if (!operation.done && --operation.activeAttemptCount == 0) {
      failOperation(operation, refusal);
    }
  }

  /** Replaces an attempt that can give no result, even if the budget is spent. */
  private void handleLostAttempt(
      @Nullable ClientOperation<?> operation, WeirException failure, long nowNanos) {
    if (operation == null || operation.done || --operation.activeAttemptCount > 0) {
      return;
    }
    ServerNode next = selectNextNode(operation, nowNanos);
    if (next == null) {
      failOperation(operation, failure);
      return;
    }
    if (operation.getSendCount() > 0) {
      getBudget(operation).tryReserveFailover(operation);
    }
    startRetry(operation, next, nowNanos);
  }

  void recordCoolDown() {
    counters.coolDowns.increment();
    refreshRequester.run();
  }

  /** An idle connection gets no PING, so the sibling would otherwise lose a request to find out. */
  void reportUnresponsive(ServerNode node, long nowNanos) {
    ServerNode siblingNode =
        sibling == null ? null : sibling.router.findNode(new Endpoint(node.address));
    Connection connection = siblingNode == null ? null : siblingNode.getConnection();
    if (connection != null && connection.closeFailure == null) {
      connection.sendPing(nowNanos);
    }
  }

  private void runTick() {
    long nowNanos = System.nanoTime();
    blockedNanos.addAndGet(getTickDelayNanos(nowNanos));
    lastTickNanos = nowNanos;
    detectPause(nowNanos);
    ClientOperation<?> oldest;
    while ((oldest = pending.getOldest()) != null && isExpired(oldest, nowNanos)) {
      failWithTimeout(oldest);
    }
    directRouter.runTick(nowNanos);
    flows.runTick(nowNanos);
    List<ServerNode> nodes = router.getNodes();
    roundTripSampler.runTick(nodes, nowNanos);
    boolean isPathStalled = stallDetector.runTick(nodes, nowNanos);
    ServerNode healthiest = null;
    for (ServerNode node : nodes) {
      node.runTick(isPathStalled, nowNanos);
      if (node.canAccept(nowNanos) && (healthiest == null || isHealthier(node, healthiest))) {
        healthiest = node;
      }
    }
    lateAttempts.resendOperations(nodes, healthiest, nowNanos);
    flushScheduler.runTick();
  }

  /** Returns about how long a request can wait for its flush. */
  long getFlushIntervalNanos() {
    return config.maxBatchDelayNanos() + flushScheduler.getWaitNanos();
  }

  /** Sends the copies that no operation has waited for, before the client closes. Thread-safe. */
  void flushBatches() {
    eventLoop.execute(
        () ->
            router.getNodes().stream()
                .map(ServerNode::getConnection)
                .filter(Objects::nonNull)
                .forEach(Connection::flushBatch));
  }

  /** Assumes the slowest link that carries the largest value twice within the timeout. */
  long getTransferNanos(ClientOperation<?> operation) {
    return Math.min(config.timeoutNanos() / 2, MAX_TRANSFER_NANOS)
        * operation.weightBytes
        / Limits.MAX_VALUE_BYTES;
  }

  static @Nullable ClientOperation<?> findOperation(@Nullable OutboundRequest request) {
    if (request instanceof DirectAttempt.Copy copy) {
      return copy.getOperation();
    }
    return request instanceof ClientOperation<?> operation ? operation : null;
  }

  static boolean isHealthier(ServerNode node, ServerNode other) {
    return node.health.getState().isBetterThan(other.health.getState());
  }

  boolean isExpired(ClientOperation<?> operation, long nowNanos) {
    return nowNanos - operation.startNanos >= config.timeoutNanos();
  }

  private void failWithTimeout(ClientOperation<?> operation) {
    counters.timeouts.increment();
    failOperation(
        operation,
        new RefusedException(
            ErrorCode.UNAVAILABLE,
            "no reply within timeoutMs="
                + TimeUnit.NANOSECONDS.toMillis(config.timeoutNanos())
                + ": directAttemptCount="
                + operation.directAttemptCount
                + ", firstCoordinator="
                + operation.firstNode
                + ", sentAttemptCount="
                + operation.sentAttemptCount));
  }

  /** Waits for the other attempts, since one of them may have been acknowledged. */
  void handleConflict(ClientOperation<?> operation, WeirException failure) {
    operation.conflictError = failure;
    if (operation.activeAttemptCount == 0 || operation.possiblyStoredCount == 0) {
      failOperation(operation, failure);
    }
  }

  /**
   * Reports a refusal as an unknown outcome if any attempt may take effect, and no final attempt
   * can decide that.
   */
  void failOperation(ClientOperation<?> operation, WeirException failure) {
    WeirException conflict = operation.conflictError;
    WeirException reported = conflict == null ? failure : conflict;
    if (conflict != null && !operation.isConflictFinal()) {
      if (conflict.getCode() == ErrorCode.SUPERSEDED
          && tryStartFinalAttempt(operation, System.nanoTime())) {
        return;
      }
      reported =
          new OutcomeUnknownException(
              ErrorCode.UNAVAILABLE,
              "one attempt was refused, but another may still take effect: "
                  + conflict.getDetail());
    } else if (reported instanceof RefusedException && operation.possiblyStoredCount > 0) {
      reported = new OutcomeUnknownException(ErrorCode.UNAVAILABLE, failure.getDetail());
    }
    finishOperation(operation, null).completeExceptionally(reported);
  }

  private <T> CompletableFuture<T> finishOperation(
      ClientOperation<T> operation, @Nullable T result) {
    if (operation.flowRequest != null) {
      operation.flowRequest.finish(result);
    }
    pending.remove(operation);
    admission.release(operation.command.getSizeBytes());
    return operation.finish();
  }
}
