package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Reply;
import dev.weir.protocol.ReplyDecoder;
import dev.weir.protocol.RetryAdvice;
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
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one operation to its replicas, and does what {@link DirectQuorum} decides. It counts as one
 * active attempt of the operation, and each copy counts as possibly stored.
 *
 * <p>Invariant: no replica's reply to a write is ignored. A late quorum of them still gives the
 * outcome, which a coordinator cannot do once a higher sequence has arrived. Event loop only.
 */
final class DirectAttempt<T> {
  /** A read's cost is in its result, so the smallest window holds 128 reads. */
  private static final int READ_WEIGHT_BYTES = 2 << 10;

  /** The request to one node. */
  static final class Copy implements OutboundRequest.Encodable {
    private final DirectAttempt<?> attempt;
    private final DirectRole role;
    final boolean isRead;
    private boolean isFinished;

    private Copy(DirectAttempt<?> attempt, DirectRole role) {
      this.attempt = attempt;
      this.role = role;
      isRead = !attempt.isWrite();
    }

    ClientOperation<?> getOperation() {
      return attempt.operation;
    }

    /** Returns whether the values in a read's reply can still complete the operation. */
    boolean needsResult() {
      return !isFinished && attempt.isUndecided();
    }

    boolean isPrimary() {
      return role == DirectRole.PRIMARY;
    }

    /**
     * A refusal with {@link RetryAdvice#USE_ANOTHER_NODE} stops the node's direct requests, unless
     * it is late: the write's times have then aged in a queue. Any other shows an overload.
     */
    void handleReply(Connection connection, Reply reply, long nowNanos) {
      if (reply == ReplyDecoder.DISCARDED) {
        abandonReply(nowNanos);
      } else if (reply instanceof Reply.SimpleError error) {
        WeirException failure = WeirException.fromReply(error);
        if (failure.hasAdvice(RetryAdvice.USE_ANOTHER_NODE)
            && !connection.node.exceedsMaxLag(nowNanos - attempt.startNanos)) {
          connection.clockPoller.recordRefusal(nowNanos);
        } else if (failure.getCode() == ErrorCode.OVERLOADED) {
          attempt.overloadRefusal = failure;
        }
        attempt.handleError(this, failure, nowNanos);
      } else {
        attempt.handleResult(this, connection, reply, nowNanos);
      }
    }

    /** Stops waiting for the reply, because the node has stalled or the connection is lost. */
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

    DictionaryTrainer.@Nullable CompressedValue getCompressedValue() {
      DictionaryTrainer.CompressedValue value = attempt.operation.compressedValue;
      return value != null && attempt.dispatcher.dictionaries.isCurrent(value) ? value : null;
    }

    FrameRecord createRecord() {
      return ((WriteCommand) attempt.operation.command)
          .createRecord(attempt.time, attempt.selectRecipients(role));
    }

    @Override
    public int getWeightBytes() {
      return isRead ? READ_WEIGHT_BYTES : attempt.operation.weightBytes;
    }
  }

  private final OperationDispatcher dispatcher;
  private final ClientOperation<T> operation;
  private final List<Connection> replicas;
  private final @Nullable Connection fallback;
  private final boolean needsSpareCopy;
  private final Recipients recipients;
  private final DirectTime time;
  private final DirectQuorum<Connection, T> quorum;

  final long startNanos;
  private int unfinishedCount;

  /** What the results in {@link #quorum} hold of the {@link ResultBudget}. */
  private long reservedBytes;

  private boolean lacksVote;
  private boolean isShared;

  private boolean isRequestInvalid;
  private boolean hasFallenBack;
  private boolean isSuperseded;
  private @Nullable WeirException overloadRefusal;
  private boolean areRefusalsPermanent = true;

  /** This attempt's part of {@link ClientOperation#possiblyStoredCount}. */
  private int possiblyStoredCount;

  /**
   * @param replicas the first is the primary
   * @param lagging a replica that gets no copy, not from the primary either
   * @param needsSpareCopy whether {@code fallback} gets its copy also if the quorum is in time
   */
  DirectAttempt(
      OperationDispatcher dispatcher,
      ClientOperation<T> operation,
      List<Connection> replicas,
      @Nullable Connection lagging,
      @Nullable Connection fallback,
      boolean needsSpareCopy,
      long nowNanos) {
    this.dispatcher = dispatcher;
    this.operation = operation;
    this.replicas = replicas;
    this.fallback = fallback;
    this.needsSpareCopy = needsSpareCopy;
    startNanos = nowNanos;
    List<NodeClock> clocks = new ArrayList<>(replicas.size() + 1);
    long[] replicaHashes = new long[replicas.size() + (lagging == null ? 0 : 1)];
    for (int index = 0; index < replicas.size(); index++) {
      clocks.add(replicas.get(index).clockPoller.clock);
      replicaHashes[index] = clocks.get(index).getNodeHash();
    }
    if (lagging != null) {
      replicaHashes[replicas.size()] = lagging.clockPoller.clock.getNodeHash();
    }
    long fallbackHash = Recipients.NO_FALLBACK;
    if (fallback != null) {
      clocks.add(fallback.clockPoller.clock);
      fallbackHash = fallback.clockPoller.clock.getNodeHash();
    }
    recipients = new Recipients(fallbackHash, replicaHashes);
    time = NodeClock.computeWriteTime(clocks, nowNanos);
    byte[] value = operation.command instanceof WriteCommand write ? write.value() : null;
    if (value != null) {
      dispatcher.dictionaries.recordValue(value);
    }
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

  /**
   * @param firstRole {@link DirectRole#PRIMARY}, or {@link DirectRole#BOUNDED} for a read on the
   *     connections for writes
   */
  void sendCopies(DirectRole firstRole, long nowNanos) {
    operation.directAttempt = this;
    operation.directAttemptCount++;
    isShared = firstRole == DirectRole.BOUNDED;
    // With values from two replicas, no two replies that agree need a further round trip.
    DirectRole secondRole = isShared ? DirectRole.FETCH : DirectRole.SECONDARY;
    for (int index = 0; index < replicas.size() && !operation.done; index++) {
      DirectRole role = index == 0 ? firstRole : index == 1 ? secondRole : DirectRole.SECONDARY;
      sendCopy(replicas.get(index), role, Urgency.BATCHED, nowNanos);
    }
  }

  /** A fallback that is told of one replica stores the second copy, and not a spare one. */
  private Recipients selectRecipients(DirectRole role) {
    return role == DirectRole.FALLBACK && quorum.needsFallback()
        ? new Recipients(recipients.fallbackHash(), Arrays.copyOf(recipients.replicaHashes(), 1))
        : recipients.selectForRole(role);
  }

  /** As {@link DirectQuorum#recordLateQuorum}, unless the result may be arriving. */
  void handleLateQuorum(long nowNanos) {
    if (isUndecided() && nowNanos - operation.replyTransferEndNanos >= 0) {
      applyDecision(quorum.recordLateQuorum(), nowNanos);
    }
  }

  boolean isUndecided() {
    return !operation.done && !hasFallenBack && !isSuperseded;
  }

  private Decision recordFailure(Copy copy, long nowNanos) {
    return copy.role == DirectRole.FALLBACK
        ? quorum.recordReceipt(ReplicaAck.NONE, nowNanos)
        : quorum.recordFailure();
  }

  private void sendCopy(Connection connection, DirectRole role, Urgency urgency, long nowNanos) {
    unfinishedCount++;
    possiblyStoredCount++;
    operation.possiblyStoredCount++;
    connection.sendCopy(new Copy(this, role), urgency, nowNanos);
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
    operation.recordCopyLatency(connection.node, nowNanos - startNanos);
    connection.isVoting = ReplicaAck.isFull(parsed.vote());
    if (isWrite()) {
      connection.isStoringCopies = parsed.vote() != ReplicaAck.NONE;
    }
    lacksVote |= parsed.vote() == ReplicaAck.NONE;
    if (!tryFinishCopy(copy)) {
      return;
    }
    boolean lacksValues = copy.role != DirectRole.SECONDARY && parsed.result() == null;
    if (isShared && lacksValues && !lacksVote && dispatcher.directRouter.tryRetry(operation)) {
      endAttempt();
    } else {
      long replyBytes = connection.replyReader.takeReservedBytes();
      reservedBytes += replyBytes;
      Decision decision = quorum.recordReply(connection, parsed, nowNanos);
      boolean hasRoom =
          decision == Decision.SUCCEED || dispatcher.config.resultBudget().canRetain(replyBytes);
      applyDecision(hasRoom ? decision : Decision.FALL_BACK, nowNanos);
    }
  }

  private void handleError(Copy copy, WeirException failure, long nowNanos) {
    boolean isCopySuperseded = failure.getCode() == ErrorCode.SUPERSEDED;
    if ((isCopySuperseded || failure instanceof RefusedException) && !isSuperseded) {
      possiblyStoredCount--;
      operation.possiblyStoredCount--;
    }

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
    if (decision == Decision.WAIT) {
      if (fallback != null
          && (needsSpareCopy || quorum.needsFallback())
          && quorum.tryStartFallback()) {
        Urgency urgency = quorum.needsFallback() ? Urgency.BATCHED : Urgency.DEFERRED;
        sendCopy(fallback, DirectRole.FALLBACK, urgency, nowNanos);
      }
    } else if (decision == Decision.SUCCEED) {
      dispatcher.directRouter.recordLatency(nowNanos - startNanos);
      dispatcher.completeDirectly(operation, quorum.getResult());
    } else if (decision == Decision.HINTED) {
      dispatcher.directRouter.recordLatency(nowNanos - startNanos);
      dispatcher.completeDirectly(operation, getCommand().getHintedResult());
    } else if (decision == Decision.FETCH) {
      sendCopy(quorum.getSource(), DirectRole.FETCH, Urgency.IMMEDIATE, nowNanos);
    } else if (decision == Decision.FALL_BACK) {
      handleMissingQuorum(nowNanos);
    }
  }

  /** An operation that will fail waits for all refusals, so that it is not reported as stored. */
  private void handleMissingQuorum(long nowNanos) {
    if (overloadRefusal != null && !lacksVote) {
      if (dispatcher.directRouter.tryRetry(operation)) {
        endAttempt();
      } else if (unfinishedCount == 0) {
        endAttempt();
        dispatcher.refuseAttempt(operation, overloadRefusal);
      }
    } else if (!isRequestInvalid || unfinishedCount == 0) {
      endAttempt();
      if (lacksVote) {
        dispatcher.directRouter.suspendGroup(operation.slot, nowNanos);
      }
      dispatcher.fallBack(
          operation,
          lacksVote ? CoordinationReason.NO_VOTES : CoordinationReason.UNDECIDED,
          nowNanos);
    }
  }

  private void endAttempt() {
    hasFallenBack = true;
    releaseResults();
  }
}
