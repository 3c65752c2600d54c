package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Reply;
import dev.weir.protocol.ReplyDecoder;
import dev.weir.protocol.SupersededTerm;
import dev.weir.protocol.direct.DirectQuorum;
import dev.weir.protocol.direct.DirectQuorum.Decision;
import dev.weir.protocol.direct.DirectRefusal;
import dev.weir.protocol.direct.DirectReply;
import dev.weir.protocol.direct.DirectRole;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.FrameRecord;
import dev.weir.protocol.direct.NodeClock;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.ReplicaAck;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one operation to its replicas, and does what {@link DirectQuorum} decides. It counts as one
 * active attempt of the operation, and each copy counts as possibly stored.
 *
 * <p>Invariant: no replica's reply to a write is ignored. A late quorum of them still gives the
 * outcome, which a coordinator cannot do once a higher sequence has arrived. Event loop only.
 */
final class DirectAttempt<T> {
  private static final long MAX_PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The request to one node. */
  static final class Copy implements OutboundRequest.Encodable {
    private final DirectAttempt<?> attempt;
    private final DirectRole role;
    private boolean isFinished;

    private Copy(DirectAttempt<?> attempt, DirectRole role) {
      this.attempt = attempt;
      this.role = role;
    }

    ClientOperation<?> getOperation() {
      return attempt.operation;
    }

    boolean isRead() {
      return attempt.operation.command instanceof GetCommand;
    }

    /** Returns whether the values in a read's reply can still complete the operation. */
    boolean needsResult() {
      return !isFinished && attempt.isUndecided();
    }

    boolean isPrimary() {
      return role == DirectRole.PRIMARY;
    }

    /** A prompt refusal stops the node's direct requests. A late one shows only a past queue. */
    void handleReply(Connection connection, Reply reply, long nowNanos) {
      if (reply == ReplyDecoder.DISCARDED) {
        abandonReply(nowNanos);
      } else if (reply instanceof Reply.SimpleError error) {
        WeirException failure = WeirException.fromReply(error);
        if (failure.isTemporary() && nowNanos - attempt.startNanos < MAX_PROMPT_NANOS) {
          connection.clockPoller.recordRefusal(nowNanos);
        }
        attempt.handleError(this, failure, nowNanos);
      } else {
        attempt.handleResult(this, connection, reply, nowNanos);
      }
    }

    boolean tryRetryWithFallback(long nowNanos) {
      return attempt.tryRetryWithFallback(nowNanos);
    }

    /** Stops waiting for the reply, because the node is silent or the connection is lost. */
    void abandonReply(long nowNanos) {
      if (!isFinished && attempt.tryFinishCopy(this)) {
        attempt.applyDecision(attempt.recordFailure(this, nowNanos), nowNanos);
      }
    }

    /** Only a read is a command of its own. */
    @Override
    public void encode(ByteBuf output) {
      ((GetCommand) attempt.operation.command).encodeDirect(output, role);
    }

    FrameRecord createRecord() {
      return ((WriteCommand) attempt.operation.command)
          .createRecord(attempt.time, attempt.recipients.selectForRole(role));
    }

    @Override
    public int getWeightBytes() {
      return attempt.operation.weightBytes;
    }
  }

  private final OperationDispatcher dispatcher;
  private final ClientOperation<T> operation;
  private final List<Connection> replicas;
  private final @Nullable Connection fallback;
  private final Recipients recipients;
  private final DirectTime time;
  private final DirectQuorum<Connection, T> quorum;

  final long startNanos;
  private int unfinishedCount;

  /** What the results in {@link #quorum} hold of the {@link ResultBudget}. */
  private long reservedBytes;

  private boolean lacksVote;
  private boolean hasError;
  private boolean isRequestInvalid;
  private boolean hasFallenBack;
  private boolean isSuperseded;
  private boolean isRetry;
  private boolean hasRetry;
  private boolean areRefusalsPermanent = true;

  /** This attempt's part of {@link ClientOperation#possiblyStoredCount}. */
  private int possiblyStoredCount;

  DirectAttempt(
      OperationDispatcher dispatcher,
      ClientOperation<T> operation,
      List<Connection> replicas,
      @Nullable Connection fallback,
      long nowNanos) {
    this.dispatcher = dispatcher;
    this.operation = operation;
    this.replicas = replicas;
    this.fallback = fallback;
    startNanos = nowNanos;
    List<NodeClock> clocks = new ArrayList<>(replicas.size() + 1);
    for (int index = 0; index < replicas.size(); index++) {
      clocks.add(replicas.get(index).clockPoller.clock);
    }
    NodeClock fallbackClock = fallback == null ? null : fallback.clockPoller.clock;
    recipients = Recipients.fromClocks(clocks, fallbackClock);
    if (fallbackClock != null) {
      clocks.add(fallbackClock);
    }
    time = NodeClock.computeWriteTime(clocks, nowNanos);
    quorum = new DirectQuorum<>(replicas.size(), fallback != null, nowNanos);
  }

  private DirectCommand<T> getCommand() {
    return (DirectCommand<T>) operation.command;
  }

  private boolean isWrite() {
    return operation.command instanceof WriteCommand;
  }

  /** Frees a read's values, once the operation has finished or the read has fallen back. */
  void releaseResults() {
    if (!isWrite()) {
      quorum.releaseReplies();
      dispatcher.config.resultBudget().release(reservedBytes);
      reservedBytes = 0;
    }
  }

  void sendCopies(long nowNanos) {
    for (int index = 0; index < replicas.size() && !operation.done; index++) {
      DirectRole role = index == 0 ? DirectRole.PRIMARY : DirectRole.SECONDARY;
      sendCopy(replicas.get(index), role, nowNanos);
    }
  }

  /**
   * Replaces a write that only one replica has stored with an attempt on that replica and a
   * fallback. The replica gets it again, because its vote must approve the fallback.
   *
   * @return whether this attempt has been replaced, now or earlier
   */
  private boolean tryRetryWithFallback(long nowNanos) {
    Connection holder = quorum.findSoleVoter();
    if (holder == null
        || fallback != null
        || !isUndecided()
        || !isWrite()
        || operation.activeAttemptCount > 1
        || operation.sentAttemptCount > 0) {
      return hasRetry;
    }
    Connection newFallback = dispatcher.directRouter.findFallback(operation.slot, nowNanos);
    if (newFallback == null || !holder.refreshClock(nowNanos)) {
      return false;
    }
    hasFallenBack = true;
    hasRetry = true;
    dispatcher.counters.retries.increment();
    var retry = new DirectAttempt<>(dispatcher, operation, List.of(holder), newFallback, nowNanos);
    retry.isRetry = true;
    // A primary would forward the write to the late replicas, which already have it in a queue.
    retry.sendCopy(holder, DirectRole.SECONDARY, nowNanos);
    return true;
  }

  /** Lets the fallback's copy count from now on. */
  void handleLateQuorum(long nowNanos) {
    if (isUndecided()) {
      applyDecision(quorum.recordLateQuorum(), nowNanos);
    }
  }

  private boolean isUndecided() {
    return !operation.done && !hasFallenBack && !isSuperseded;
  }

  private Decision recordFailure(Copy copy, long nowNanos) {
    return copy.role == DirectRole.FALLBACK
        ? quorum.recordReceipt(ReplicaAck.NONE, nowNanos)
        : quorum.recordFailure();
  }

  private void sendCopy(Connection connection, DirectRole role, long nowNanos) {
    unfinishedCount++;
    possiblyStoredCount++;
    operation.possiblyStoredCount++;
    connection.sendCopy(new Copy(this, role), getUrgency(role), nowNanos);
  }

  private Urgency getUrgency(DirectRole role) {
    if (role == DirectRole.FETCH || isRetry) {
      return Urgency.IMMEDIATE;
    }
    if (role == DirectRole.FALLBACK) {
      return quorum.isLate() ? Urgency.PREFERRED : Urgency.DEFERRED;
    }
    return Urgency.BATCHED;
  }

  /** Returns whether the outcome of {@code copy} still matters. */
  private boolean tryFinishCopy(Copy copy) {
    boolean countsLate = isWrite() && copy.role != DirectRole.FALLBACK;
    if (!copy.isFinished) {
      copy.isFinished = true;
      unfinishedCount--;
    } else if (countsLate) {
      quorum.revokeFailure();
    } else {
      return false;
    }
    return countsLate ? !operation.done && !isSuperseded : isUndecided();
  }

  private void handleResult(Copy copy, Connection connection, Reply reply, long nowNanos) {
    DirectReply<T> parsed;
    try {
      parsed = getCommand().parseDirectReply(reply);
    } catch (RuntimeException malformed) {
      connection.close("malformed reply: " + malformed);
      copy.abandonReply(nowNanos);
      return;
    }
    if (copy.role == DirectRole.FALLBACK) {
      if (tryFinishCopy(copy)) {
        applyDecision(quorum.recordReceipt(parsed.vote(), nowNanos), nowNanos);
      }
      return;
    }
    connection.isVoting = ReplicaAck.isFull(parsed.vote());
    if (isWrite()) {
      connection.isStoringCopies = parsed.vote() != ReplicaAck.NONE;
    }
    lacksVote |= parsed.vote() == ReplicaAck.NONE;
    if (tryFinishCopy(copy)) {
      long replyBytes = connection.replyReader.takeReservedBytes();
      reservedBytes += replyBytes;
      Decision decision = quorum.recordReply(connection, parsed, nowNanos);
      boolean hasRoom =
          decision == Decision.SUCCEED || dispatcher.config.resultBudget().canRetain(replyBytes);
      applyDecision(hasRoom ? decision : Decision.FALL_BACK, nowNanos);
      if (fallback != null && isUndecided() && quorum.tryStartFallback()) {
        sendCopy(fallback, DirectRole.FALLBACK, nowNanos);
      }
    }
  }

  private void handleError(Copy copy, WeirException failure, long nowNanos) {
    boolean isCopySuperseded = failure.getCode() == ErrorCode.SUPERSEDED;
    if ((isCopySuperseded || failure instanceof RefusedException) && !isSuperseded) {
      possiblyStoredCount--;
      operation.possiblyStoredCount--;
    }
    hasError = true;
    isRequestInvalid |= failure instanceof RefusedException && !failure.isTemporary();
    if (!tryFinishCopy(copy)) {
      return;
    }
    if (isCopySuperseded && copy.role != DirectRole.FALLBACK) {
      handleRefusal(DirectRefusal.parseMessage(failure.getDetail()), nowNanos);
    } else {
      applyDecision(recordFailure(copy, nowNanos), nowNanos);
    }
  }

  private void handleRefusal(DirectRefusal refusal, long nowNanos) {
    Decision decision = quorum.recordSuperseded(refusal.vote(), nowNanos);
    areRefusalsPermanent &=
        SupersededTerm.parseMessage(refusal.reason()) == SupersededTerm.PERMANENT;
    if (decision == Decision.SUPERSEDED) {
      // A coordinator stamps its attempt later, so no shorter term covers that.
      if (quorum.isReplacedOnQuorum() && areRefusalsPermanent) {
        operation.recordQuorumRefusal(SupersededTerm.PERMANENT);
      }
      dispatcher.counters.directResults.increment();
      isSuperseded = true;
      operation.possiblyStoredCount -= possiblyStoredCount;
      operation.activeAttemptCount -= hasFallenBack ? 0 : 1;
      dispatcher.handleConflict(
          operation, new ConflictException(ErrorCode.SUPERSEDED, refusal.reason()));
    } else {
      applyDecision(decision, nowNanos);
    }
  }

  private void applyDecision(Decision decision, long nowNanos) {
    if (hasFallenBack && decision != Decision.SUCCEED) {
      return;
    }
    if (decision == Decision.SUCCEED) {
      dispatcher.directRouter.recordLatency(nowNanos - startNanos);
      dispatcher.completeDirectly(operation, quorum.getResult());
    } else if (decision == Decision.HINTED) {
      dispatcher.directRouter.recordLatency(nowNanos - startNanos);
      dispatcher.completeDirectly(operation, getCommand().getHintedResult());
    } else if (decision == Decision.FETCH) {
      sendCopy(quorum.getSource(), DirectRole.FETCH, nowNanos);
    } else if (decision == Decision.FALL_BACK && (!isRequestInvalid || unfinishedCount == 0)) {
      // An invalid request waits for all refusals, so that it is not reported as possibly stored.
      if (!lacksVote && !hasError && tryRetryWithFallback(nowNanos)) {
        return;
      }
      hasFallenBack = true;
      releaseResults();
      if (lacksVote) {
        dispatcher.directRouter.suspendRange(operation, nowNanos);
      }
      dispatcher.fallBack(operation, nowNanos);
    }
  }
}
