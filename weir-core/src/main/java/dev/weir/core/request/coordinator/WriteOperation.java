package dev.weir.core.request.coordinator;

import static dev.weir.core.ring.Placement.QUORUM_SIZE;

import dev.weir.core.clock.StampState;
import dev.weir.core.cluster.health.Peer;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol.WriteReply;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replicates one write. It is {@code OK} on a preferred quorum. It is {@code HINTED} on any two
 * durable copies, once that quorum is impossible or later than the hedge delay.
 *
 * <p>Invariant: no acknowledgement without durable replies from two nodes, on distinct hosts if the
 * cluster spans three. A spare copy is sent only after a replica has stored the write, because a
 * fallback would store what the replicas refuse. No stamp is sent for the first time after the
 * deadline, since a reply can precede the timer when a paused process resumes.
 */
final class WriteOperation extends Operation<WriteOutcome> {
  /** A write passes these in order, and can wait for a dot in the first and the last. */
  private enum Phase {
    /** {@link SequenceChecker} holds the write. */
    HELD,
    /** It waits for the first clock samples, for at most half of its timeout. */
    AWAITING_CLOCKS,
    REPLICATING
  }

  /** Leaves a write without a writer most of its timeout for its own round trip. */
  private static final int TIMEOUT_PER_DOT_WAIT = 6;

  final WriteDelta delta;
  final boolean isFirstStampFromStoppedClock;
  final WriteCopies copies;
  final WriteSender sender;
  final boolean hasContext;
  final @Nullable Key latestKey;
  private final Admission admission;
  private final int sizeBytes;
  private final long timeoutNanos;
  private Phase phase = Phase.HELD;

  // A new stamp replaces these two.
  private WriteRefusals refusals = new WriteRefusals(this);
  private OwnCopy ownCopy = new OwnCopy(this);

  /** Set while the write is in the {@link DotAllocator}. */
  private @Nullable CompletableFuture<Void> dotAllocation;

  /** When {@link SequenceChecker} released the write. Hedge delays count from here. */
  private long sentNanos;

  /** The stamp clock's count when {@link #delta} got its stamp. */
  private int suspensionCount = dispatcher.context.stamps().getSuspensionCount();

  /** A node may hold the dot of {@link #delta} with an earlier stamp of this write. */
  private boolean mayHaveEarlierCopy;

  /**
   * Another node has accepted the write's horizon. This node's own can be old, after a rollback,
   * and then lets an entry that has ended refuse the write.
   */
  private boolean isHorizonConfirmed;

  /** The nodes that have refused a stamp of this write. */
  private @Nullable Set<NodeId> stampRefusers;

  /** The limit for which a fallback has refused the write. */
  private ApplyResult.@Nullable Status fallbackLimit;

  WriteOperation(
      Dispatcher dispatcher,
      Start<WriteOutcome> start,
      Admission admission,
      DeltaFactory deltaFactory,
      WriteRequest request,
      ContextToken.Decoded token,
      boolean sendsSpareCopy) {
    super(dispatcher, start);
    this.admission = admission;
    this.timeoutNanos = start.deadlineNanos() - start.nowNanos();
    this.hasContext = request.context() != null;
    this.latestKey = request.latestKey();
    this.delta = new WriteDelta(deltaFactory, request, token, dispatcher.context.stamps());
    this.isFirstStampFromStoppedClock = dispatcher.context.stamps().isStopped();
    this.copies = new WriteCopies(this, request.hasEarlierCopy());
    this.sender = new WriteSender(this, copies, sendsSpareCopy);
    this.sizeBytes = key.getBytes().length + (request.value() == null ? 0 : request.value().length);
    admission.acquire(sizeBytes);
  }

  boolean needsSequenceCheck() {
    return hasContext && delta.hasWriter();
  }

  OwnCopy getOwnCopy() {
    return ownCopy;
  }

  boolean isHorizonConfirmed() {
    return isHorizonConfirmed;
  }

  /** Returns the time since {@link SequenceChecker} released the write. */
  long getAgeNanos(long nowNanos) {
    return nowNanos - sentNanos;
  }

  /** Returns the time from the start to the deadline. */
  long getTimeoutNanos() {
    return timeoutNanos;
  }

  ClusterView getLatestView() {
    return Objects.requireNonNull(dispatcher.topology.getView());
  }

  /** Completes when the write has a generated dot, or has ended. */
  CompletableFuture<Void> allocateDot() {
    var allocation = new CompletableFuture<Void>();
    dotAllocation = allocation;
    dispatcher.dots.addWrite(this);
    return allocation;
  }

  /** Returns the delta that {@code generation} creates, or fails this write and returns null. */
  @Nullable KeyState tryGenerateDelta(Function<WriteDelta, KeyState> generation) {
    try {
      return generation.apply(delta);
    } catch (RefusedException e) {
      fail(e.code, e.reason);
      return null;
    }
  }

  /** No other write has the dot of {@code generatedDelta}. */
  void acceptDelta(DotGenerator source, @Nullable DotQuorum dotWitnesses, KeyState generatedDelta) {
    delta.acceptDelta(source, dotWitnesses, generatedDelta);
    suspensionCount = dispatcher.context.stamps().getSuspensionCount();
    if (!tryExpire(dispatcher.context.loop().getNanos())) {
      finishDotAllocation();
    }
  }

  /** Finishes the write if its deadline has passed, and returns whether it did. */
  private boolean tryExpire(long nowNanos) {
    boolean isOverdue = isOverdue(nowNanos);
    if (isOverdue) {
      expire();
    }
    return isOverdue;
  }

  private void finishDotAllocation() {
    CompletableFuture<Void> allocation = Objects.requireNonNull(dotAllocation);
    dotAllocation = null;
    allocation.complete(null);
  }

  void start(long nowNanos) {
    if (tryExpire(nowNanos)) {
      return;
    }
    ApplyResult contextRefusal = delta.findContextRefusal();
    if (contextRefusal != null) {
      refuse(
          ErrorCode.OVERLOADED,
          RefusalCause.REPLACED,
          WriteRefusals.UNCONFIRMED_REFUSAL_PREFIX
              + DeltaFactory.describeSuperseded(delta.getVersion().dot(), contextRefusal));
      return;
    }
    sentNanos = nowNanos;
    phase = isAwaitingClocks() ? Phase.AWAITING_CLOCKS : Phase.REPLICATING;
    if (phase == Phase.REPLICATING) {
      sender.sendToOwners(nowNanos);
    }
  }

  private boolean isAwaitingClocks() {
    return dispatcher.context.clock().isAwaitingSamples()
        || dispatcher.context.stamps().isStopped();
  }

  /** Starts again with the current times. No reply to an earlier stamp counts. */
  private void restampWrite(boolean isDotReused, long nowNanos) {
    // A reused dot must first be discarded. Its replacement passes the check of acceptDelta.
    if (!isDotReused && tryExpire(nowNanos)) {
      return;
    }
    WriteTime time = dispatcher.context.stamps().getWriteTime();
    // A floor covers a generated dot by its horizon, so its copies keep the same one. A writer's
    // old horizon would let an ended entry cover the write.
    long horizonMs = delta.getVersion().horizonMs();
    // A node that stored the old stamp lags too, and its copy has the dot already.
    boolean renewsDot =
        isDotReused
            || (!delta.hasWriter()
                && suspensionCount != dispatcher.context.stamps().getSuspensionCount()
                && !copies.hasDurableCopy());
    mayHaveEarlierCopy = copies.hasPossibleCopy() && !renewsDot;
    if (copies.hasPossibleCopy()
        && !renewsDot
        && !delta.hasWriter()
        && horizonMs >= dispatcher.context.stamps().getState().horizonFloorMs()) {
      time = new WriteTime(time.stampMs(), horizonMs, time.wallMs());
    } else if (copies.hasPossibleCopy() && !isDotReused && !delta.hasWriter()) {
      // It would need a new dot, which a context that saw a stored copy does not replace.
      if (!hasPendingAttempt()) {
        expire();
      }
      return;
    }
    attempts.clear();
    refusals = new WriteRefusals(this);
    ownCopy = new OwnCopy(this);
    suspensionCount = dispatcher.context.stamps().getSuspensionCount();
    if (!delta.hasWriter() && (renewsDot || time.horizonMs() != horizonMs)) {
      renewDot(isDotReused ? DotGenerator.Outcome.UNKNOWN : copies.getDotOutcome());
      return;
    }
    try {
      delta.setTime(time);
    } catch (RefusedException e) {
      fail(refusals.isRefusalFinal() ? e.code : ErrorCode.UNAVAILABLE, e.reason);
      return;
    }
    sender.sendToOwners(nowNanos);
  }

  private void renewDot(DotGenerator.Outcome previousOutcome) {
    delta.discardDot(previousOutcome);
    Futures.detachFuture(
        dispatcher.context.loop(),
        allocateDot()
            .thenRun(
                () -> {
                  if (isActive()) {
                    sender.sendToOwners(dispatcher.context.loop().getNanos());
                  }
                }));
  }

  void handleReply(Attempt attempt, WriteReply reply, long nowNanos) {
    StampState stamps = reply.stamps();
    ApplyResult.Status status = reply.result().status();
    if (stamps != null) {
      dispatcher.context.stamps().adoptState(stamps);
    }
    if (stamps != null || !mayHaveStoredCopy(status)) {
      copies.removePossibleCopy();
      if (!copies.hasPossibleCopy() && !isActive()) {
        delta.finishDot(DotGenerator.Outcome.REFUSED);
      }
    }
    if (reply.result().equals(ApplyResult.DOT_EXISTS)
        && !mayHaveEarlierCopy
        && isActive()
        && attempts.contains(attempt)) {
      handleReusedDot(nowNanos);
      return;
    }
    boolean isStampAccepted =
        status != ApplyResult.Status.FAILED
            && status != ApplyResult.Status.NOT_ADMITTED
            && !attempt.peer.getId().equals(dispatcher.context.selfId());
    if (isStampAccepted) {
      dispatcher.ownCopies.releaseCopies(attempt.requestId);
    }
    if (!isActive() || !attempts.contains(attempt)) {
      return;
    }
    if (stamps != null && shouldRestamp(attempt.peer.getId())) {
      restampWrite(/* isDotReused= */ false, nowNanos);
      return;
    }
    if (isStampAccepted) {
      isHorizonConfirmed = true;
      ownCopy.releaseCopy(nowNanos);
    }
    recordResult(attempt, reply, nowNanos);
    advanceIfActive(nowNanos);
  }

  private boolean mayHaveStoredCopy(ApplyResult.Status status) {
    return switch (status) {
      case DURABLE, FAILED -> true;
      case SUPERSEDED, NOT_ADMITTED -> false;
      // The limit may be that of the latest key alone.
      case TOO_MANY_SIBLINGS, TOO_MUCH_METADATA, METADATA_BUDGET_EXCEEDED -> latestKey != null;
    };
  }

  private void recordResult(Attempt attempt, WriteReply reply, long nowNanos) {
    NodeId node = attempt.peer.getId();
    ApplyResult.Status status = reply.result().status();
    switch (status) {
      case DURABLE -> {
        boolean isCurrent = isOwner(attempt) && checkEpoch(attempt, reply.epoch());
        copies.recordDurableCopy(attempt, reply, isCurrent);
        if (!refusals.hasRefusal()) {
          sender.sendSpareCopyIfDue(node, nowNanos);
        }
      }
      case SUPERSEDED -> refusals.recordSuperseded(attempt, reply);

      case TOO_MANY_SIBLINGS, TOO_MUCH_METADATA, METADATA_BUDGET_EXCEEDED -> {
        // A fallback may hold siblings that were resolved long ago, so only a replica refuses.
        if (placement.isReplica(node)) {
          refusals.recordRefusal(reply.result());
        } else {
          fallbackLimit = status;
        }
      }
      case NOT_ADMITTED -> {
        checkEpoch(attempt, reply.epoch());
        ownCopy.recordNotAdmitted(attempt);
      }
      case FAILED -> checkEpoch(attempt, reply.epoch());
    }
  }

  /**
   * A new stamp discards the other nodes' replies, so a node that refuses every stamp would fail
   * the write. It gets a second new stamp only if no usable node can take its copy.
   */
  private boolean shouldRestamp(NodeId refusingNode) {
    if (stampRefusers == null) {
      stampRefusers = new HashSet<>();
    }
    if (stampRefusers.add(refusingNode)) {
      return true;
    }
    Peer next = dispatcher.fallbacks.findNextPeer(this);
    int spareCount = next != null && next.isUsable() ? 1 : 0;
    return copies.countExpectedCopies(startNanos) + spareCount < QUORUM_SIZE;
  }

  /** Another write has the dot, so this process has resumed from a memory snapshot. */
  private void handleReusedDot(long nowNanos) {
    if (suspensionCount == dispatcher.context.stamps().getSuspensionCount()) {
      dispatcher.context.stamps().recordSuspension();
    }
    restampWrite(/* isDotReused= */ true, nowNanos);
  }

  @Override
  void advance(long nowNanos) {
    // Catch-up waits one deadline for writes in flight, so a paused coordinator must not say OK.
    if (tryExpire(nowNanos)) {
      return;
    }
    if (dotAllocation != null) {
      if (!isOverdue(startNanos + TIMEOUT_PER_DOT_WAIT * (nowNanos - startNanos))) {
        dispatcher.dots.advanceWrite(this);
      } else {
        dispatcher.dots.assignSingleDot(this);
      }
      return;
    }
    switch (phase) {
      case HELD -> {}
      case AWAITING_CLOCKS -> {
        if (!isAwaitingClocks() || isOverdue(nowNanos + (nowNanos - startNanos))) {
          phase = Phase.REPLICATING;
          restampWrite(/* isDotReused= */ false, nowNanos);
        }
      }
      case REPLICATING -> advanceReplication(nowNanos);
    }
  }

  private void advanceReplication(long nowNanos) {
    boolean isAwaitingPeerClock = ownCopy.advanceCopy(nowNanos);
    if (refusals.tryAdvanceWrite(nowNanos)) {
      return;
    }

    if (!copies.hasTwoCopies()) {
      sender.sendMissingCopies(isAwaitingPeerClock, nowNanos);
    } else if (hasQuorum()) {
      succeed(WriteOutcome.OK);
    } else if (!expectsQuorum(startNanos) || getAgeNanos(nowNanos) >= sender.getHedgeDelayNanos()) {
      succeed(WriteOutcome.HINTED);
    }
  }

  @Override
  void expire() {
    if (refusals.tryFinishWrite()) {
      return;
    }

    if (copies.hasTwoCopies()) {
      succeed(WriteOutcome.HINTED);
    } else if (dotAllocation != null) {
      fail(
          ErrorCode.UNAVAILABLE,
          "node "
              + dispatcher.context.selfId()
              + " reached no other member in time, which a write without a writer needs for its id");
    } else if (phase == Phase.HELD) {
      fail(ErrorCode.OVERLOADED, "the replicas did not check the sequence in time; retry later");
    } else if (attempts.isEmpty() && !copies.hasPossibleCopy()) {
      fail(ErrorCode.OVERLOADED, "the window of every replica and fallback is full; retry later");
    } else {
      long copyCount = copies.countDurableWitnesses();
      String message =
          "the write is durable on "
              + copyCount
              + (copyCount < QUORUM_SIZE
                  ? " of the 2 required nodes"
                  : " nodes of one host, and needs 2 hosts")
              + " (replicas "
              + placement.replicas()
              + "); it may still appear";
      if (fallbackLimit == null) {
        fail(ErrorCode.UNAVAILABLE, message);
      } else {
        refuse(
            ErrorCode.UNAVAILABLE,
            WriteRefusals.getLimitCause(fallbackLimit),
            message + "; on a fallback, " + WriteRefusals.describeLimit(fallbackLimit));
      }
    }
  }

  @Override
  void releaseResources() {
    delta.releaseRequest(copies::getDotOutcome);
    admission.release(sizeBytes);
    if (dotAllocation != null) {
      dispatcher.dots.removeWrite(this);
      finishDotAllocation();
    }
  }
}
