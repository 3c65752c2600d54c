package dev.weir.core.coordinator;

import static dev.weir.core.ring.Placement.QUORUM_SIZE;

import dev.weir.core.clock.StampState;
import dev.weir.core.health.Peer;
import dev.weir.core.net.NodeId;
import dev.weir.core.replica.ReplicaProtocol;
import dev.weir.core.replica.ReplicaProtocol.WriteReply;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Transfer;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.SupersededRule;
import dev.weir.protocol.SupersededTerm;
import dev.weir.protocol.WriteOutcome;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Replicates one write. It is {@code OK} on a preferred quorum. It is {@code HINTED} on any two
 * durable copies, once that quorum is impossible or later than the hedge delay.
 *
 * <p>Invariant: no acknowledgement without durable replies from two nodes, on distinct hosts if the
 * cluster spans three. {@code SUPERSEDED} follows {@link SupersededRule}, and a write with a
 * context gets no refusal if a node can have stored it. A spare copy is sent only after a replica
 * has stored the write, because a fallback would store what the replicas refuse.
 */
final class WriteOperation extends Operation<WriteOutcome> {
  /** The loss of that node would make {@code SUPERSEDED} false. */
  static final String UNCONFIRMED_REFUSAL_PREFIX =
      "nothing is stored, and no two nodes confirmed the replacing write; retry, with a new context if any: ";

  private final Admission admission;
  private final int sizeBytes;
  private final long timeoutNanos;
  private final DeltaFactory deltaFactory;
  private final boolean hasContext;
  private @Nullable WriteRequest request;
  private VersionVector replaced;
  private ContextToken.@Nullable Decoded untrustedToken;

  /** Empty while a write without a writer waits for its dot. */
  private KeyState delta;

  /** The source of the dot of a write without a writer. */
  private @Nullable DotGenerator generator;

  /** The nodes that confirmed the generated dot. Null if the copy of any node counts. */
  private @Nullable WitnessSet witnesses;

  /** The latest that a reply has named, so that no write waits for a view. */
  private ReplicaProtocol.@Nullable NewerHolders newerHolders;

  /** Set while the write is in the {@link DotAllocator}. */
  private @Nullable CompletableFuture<Void> dotAllocation;

  private final boolean sendsSpareCopy;

  /** False while {@link SequenceChecker} holds the write. */
  private boolean isStarted;

  /** When {@link SequenceChecker} released the write. Hedge delays count from here. */
  private long sentNanos;

  /** The stamp clock's count when {@link #delta} got its stamp. */
  private int suspensionCount = dispatcher.context.stamps().getSuspensionCount();

  /** The write waits for the first clock samples, for at most half of its timeout. */
  private boolean isAwaitingWallClock;

  /** The requests sent, with any stamp, that no node has refused, and the client's earlier ones. */
  private int possibleCopyCount;

  /** A node may hold the dot of {@link #delta} with an earlier stamp of this write. */
  private boolean mayHaveEarlierCopy;

  /**
   * Another node has accepted the write's horizon. This node's own can be old, after a rollback,
   * and then lets a marker that has ended refuse the write.
   */
  private boolean isHorizonConfirmed;

  /** Whether every replica was usable at the start, and got the write. */
  private boolean reachedAllReplicas;

  /** Whether a fallback gets the copy of a skipped replica once another replica has stored it. */
  private boolean isSpareCopyDue;

  /** Set once a caught-up owner has refused the current stamp for a higher sequence. */
  private @Nullable SequenceDispute dispute;

  /** This node's own copy, which it refuses until a peer has vouched for its stamp clock. */
  private @Nullable Attempt deferredOwnAttempt;

  /** Stands for this node's own copy while it is in the {@link OwnCopyQueue}. */
  private @Nullable Attempt delayedOwnAttempt;

  /** The stamp clock has been compared with a peer's since {@link #delta} got its stamp. */
  private boolean isClockCompared;

  /** No later request was sent before {@link #delta} got its stamp. */
  private long firstRequestId;

  /** The owners whose watermark refused a restarted sequence. They count for no quorum. */
  private int laggingOwnerMask;

  /** Those of them that have been sent the write again, as a spare copy. */
  private int resentOwnerMask;

  /** The refusal with the highest sequence. A quorum overrides it. */
  private @Nullable ApplyResult refusal;

  /** The nodes that have refused the current stamp for a write that replaces it. */
  private int supersedingNodeCount;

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
    this.deltaFactory = deltaFactory;
    this.request = request;
    this.possibleCopyCount = request.hasEarlierCopy() ? 1 : 0;
    this.hasContext = request.context() != null;
    this.replaced = token.context();
    this.untrustedToken = token.isTrusted() ? null : token;
    this.delta =
        request.writer() == null
            ? KeyState.EMPTY
            : deltaFactory.createDelta(
                request, replaced, dispatcher.context.stamps().getWriteTime());
    this.sizeBytes = key.getBytes().length + (request.value() == null ? 0 : request.value().length);
    this.sendsSpareCopy = sendsSpareCopy;
    admission.acquire(sizeBytes);
  }

  boolean needsSequenceCheck() {
    return hasContext && Objects.requireNonNull(request).writer() != null;
  }

  /** Returns the context if it needs a {@link ContextVerification}, or else null. */
  ContextToken.@Nullable Decoded getUntrustedContext() {
    return untrustedToken;
  }

  /** Keeps the dot and the times. {@code verified} covers no more than the client's context. */
  void setVerifiedContext(VersionVector verified) {
    replaced = verified;
    if (hasDot()) {
      Version version = delta.versions().get(0);
      var time = new WriteTime(version.timestampMs(), version.horizonMs(), version.writtenAtMs());
      delta =
          deltaFactory.createDelta(Objects.requireNonNull(request), replaced, time, version.dot());
    }
  }

  boolean hasDot() {
    return !delta.isEmpty();
  }

  /** Completes when the write has a generated dot, or has ended. */
  CompletableFuture<Void> allocateDot() {
    var allocation = new CompletableFuture<Void>();
    dotAllocation = allocation;
    dispatcher.dots.addWrite(this);
    return allocation;
  }

  /** Returns this write with the next dot of {@code source}, or fails it and returns null. */
  @Nullable KeyState tryGenerateDelta(DotGenerator source, long scope) {
    try {
      return deltaFactory.generateDelta(Objects.requireNonNull(request), replaced, source, scope);
    } catch (RefusedException e) {
      fail(e.code, e.reason);
      return null;
    }
  }

  /** No other write has the dot of {@code generatedDelta}. */
  void acceptDelta(
      DotGenerator source, @Nullable WitnessSet dotWitnesses, KeyState generatedDelta) {
    witnesses = dotWitnesses;
    generator = source;
    delta = generatedDelta;
    suspensionCount = dispatcher.context.stamps().getSuspensionCount();
    finishDotAllocation();
  }

  private void finishDotAllocation() {
    CompletableFuture<Void> allocation = Objects.requireNonNull(dotAllocation);
    dotAllocation = null;
    allocation.complete(null);
  }

  /** Lets later writes close the gap that a generated dot may leave. */
  private void finishDot(DotGenerator.Outcome outcome) {
    if (generator != null && hasDot()) {
      long scope = witnesses == null ? DotGenerator.DEFAULT_SCOPE : witnesses.actorScope();
      generator.finishWrite(key, scope, delta, outcome);
    }
  }

  /** Returns whether a copy on {@code node} can be one of the two that acknowledge the write. */
  boolean isWitness(NodeId node) {
    return (witnesses == null || witnesses.nodes().contains(node))
        && getLatestView().getHolders().countsCopy(placement.partitionIndex(), node)
        && (newerHolders == null || newerHolders.nodes().contains(node));
  }

  /** Returns the time from the start to the deadline. */
  long getTimeoutNanos() {
    return timeoutNanos;
  }

  KeyState getDelta() {
    return delta;
  }

  void start(long nowNanos) {
    Version version = delta.versions().get(0);
    ApplyResult contextRefusal = DeltaFactory.findRefusal(replaced, version);
    if (contextRefusal != null) {
      refuse(
          ErrorCode.OVERLOADED,
          RefusalCause.REPLACED,
          UNCONFIRMED_REFUSAL_PREFIX
              + DeltaFactory.describeSuperseded(version.dot(), contextRefusal));
      return;
    }
    isStarted = true;
    sentNanos = nowNanos;
    isAwaitingWallClock = dispatcher.context.clock().isAwaitingSamples();
    if (!isAwaitingWallClock) {
      sendToOwners(nowNanos);
    }
  }

  /** Starts again with the current times. No reply to an earlier stamp counts. */
  private void restampWrite(boolean isDotReused, long nowNanos) {
    WriteTime time = dispatcher.context.stamps().getWriteTime();
    // The horizon decides what replaces the write, so its copies keep the same one if they can.
    long horizonMs = delta.versions().get(0).horizonMs();
    // A node that stored the old stamp lags too, and its copy has the dot already.
    boolean renewsDot =
        isDotReused
            || (Objects.requireNonNull(request).writer() == null
                && suspensionCount != dispatcher.context.stamps().getSuspensionCount()
                && countDurableCopies() == 0);
    mayHaveEarlierCopy = possibleCopyCount > 0 && !renewsDot;
    if (possibleCopyCount > 0
        && !renewsDot
        && horizonMs >= dispatcher.context.stamps().getState().horizonFloorMs()) {
      time = new WriteTime(time.stampMs(), horizonMs, time.wallMs());
    } else if (possibleCopyCount > 0
        && !isDotReused
        && Objects.requireNonNull(request).writer() == null) {
      // It would need a new dot, which a context that saw a stored copy does not replace.
      if (!hasPendingAttempt()) {
        expire();
      }
      return;
    }
    attempts.clear();
    refusal = null;
    deferredOwnAttempt = null;
    delayedOwnAttempt = null;
    isClockCompared = false;
    dispute = null;
    supersedingNodeCount = 0;
    suspensionCount = dispatcher.context.stamps().getSuspensionCount();
    laggingOwnerMask = 0;
    resentOwnerMask = 0;
    isSpareCopyDue = false;
    if (generator != null && (renewsDot || time.horizonMs() != horizonMs)) {
      renewDot(isDotReused ? DotGenerator.Outcome.UNKNOWN : getDotOutcome());
      return;
    }
    Dot dot = delta.versions().get(0).dot();
    try {
      delta = deltaFactory.createDelta(Objects.requireNonNull(request), replaced, time, dot);
    } catch (RefusedException e) {
      fail(isRefusalFinal() ? e.code : ErrorCode.UNAVAILABLE, e.reason);
      return;
    }
    sendToOwners(nowNanos);
  }

  private void renewDot(DotGenerator.Outcome previousOutcome) {
    finishDot(previousOutcome);
    delta = KeyState.EMPTY;
    Futures.detachFuture(
        dispatcher.context.loop(),
        allocateDot()
            .thenRun(
                () -> {
                  if (isActive()) {
                    sendToOwners(dispatcher.context.loop().getNanos());
                  }
                }));
  }

  /** Sends the write to the usable replicas, with a fallback in place of each other one. */
  private void sendToOwners(long nowNanos) {
    firstRequestId = dispatcher.allocateRequestId();
    List<NodeId> replicas = placement.replicas();
    for (int i = 0; i < replicas.size(); i++) {
      Peer peer = findAvailablePeer(replicas.get(i));
      if (peer != null && isSelected(peer)) {
        sendWrite(peer, false, nowNanos);
      }
    }
    reachedAllReplicas =
        countExpectedCopies(nowNanos, /* needsWitness= */ false) == replicas.size();
    Transfer transfer = placement.transfer();
    if (transfer != null) {
      sendToFirst(List.of(transfer.target()), Peer::isUsable, false, nowNanos);
    }
    if (!reachedAllReplicas) {
      // A replica that is slow or returning can still turn a HINTED write into an OK one.
      while (!expectsQuorum(nowNanos)
          && (sendToFirst(replicas, Peer::isUsable, false, nowNanos)
              || sendToFirst(replicas, Peer::isReachable, false, nowNanos))) {}
      isSpareCopyDue =
          sendsSpareCopy
              && countExpectedCopies(nowNanos) == QUORUM_SIZE
              && !view.hasOverdueReplica(placement);
      advance(nowNanos);
    }
  }

  void handleReply(Attempt attempt, WriteReply reply, long nowNanos) {
    StampState stamps = reply.stamps();
    ApplyResult.Status status = reply.result().status();
    if (stamps != null) {
      dispatcher.context.stamps().adoptState(stamps);
    }
    if (stamps != null
        || (status != ApplyResult.Status.DURABLE && status != ApplyResult.Status.FAILED)) {
      possibleCopyCount--;
      if (possibleCopyCount == 0 && !isActive()) {
        finishDot(DotGenerator.Outcome.REFUSED);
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
      releaseOwnCopy(nowNanos);
    }
    switch (status) {
      case DURABLE -> {
        boolean isCurrent =
            isOwner(attempt)
                && checkEpoch(attempt, reply.epoch())
                && (laggingOwnerMask & placement.getOwnerBit(attempt.peer.getId())) == 0;
        ReplicaProtocol.NewerHolders holders = reply.holders();
        if (holders != null
            && (newerHolders == null || holders.holderEpoch() > newerHolders.holderEpoch())) {
          newerHolders = holders;
          dispatcher.topology.onEpochMismatch(attempt.peer.getId());
        }
        attempt.fenceEpoch = reply.fenceEpoch();
        if (reply.fenceEpoch() > view.getEpoch()) {
          dispatcher.topology.onEpochMismatch(attempt.peer.getId());
        }
        attempt.result = isCurrent ? Attempt.Result.COUNTED : Attempt.Result.UNCOUNTED;
        if (isSpareCopyDue && refusal == null && placement.isReplica(attempt.peer.getId())) {
          isSpareCopyDue = false;
          sendToFirst(placement.fallbacks(), Peer::isUsable, true, nowNanos);
        }
      }
      case SUPERSEDED -> {
        supersedingNodeCount++;
        recordRefusal(reply.result());
        if (reply.result().hasHigherPosition(delta.versions().get(0).dot())
            && isOwner(attempt)
            && checkEpoch(attempt, reply.epoch())) {
          if (dispute == null) {
            dispute = new SequenceDispute(placement);
          }
          dispute.recordRefusal(attempt.peer.getId(), reply.effect(), reply.result().term());
        }
      }
      case SUPERSEDED_UNTIL_WATERMARK -> {
        // A copy that is not caught up may have lost its watermark, and a restart that got OK.
        supersedingNodeCount += checkEpoch(attempt, reply.epoch()) ? 1 : 0;
        recordRefusal(reply.result());
        laggingOwnerMask |= placement.getOwnerBit(attempt.peer.getId());
      }
      case TOO_MANY_SIBLINGS, TOO_MUCH_METADATA, METADATA_BUDGET_EXCEEDED -> {
        // A fallback may hold siblings that were resolved long ago, so only a replica refuses.
        if (placement.isReplica(attempt.peer.getId())) {
          recordRefusal(reply.result());
        } else {
          fallbackLimit = status;
        }
      }
      case NOT_ADMITTED, FAILED -> {
        checkEpoch(attempt, reply.epoch());
        if (status == ApplyResult.Status.NOT_ADMITTED
            && attempt.peer.getId().equals(dispatcher.context.selfId())
            && !dispatcher.context.stamps().hasHeardFromPeer()) {
          deferredOwnAttempt = attempt;
        }
      }
    }
    advanceIfActive(nowNanos);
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
    return countExpectedCopies(startNanos) + spareCount < QUORUM_SIZE;
  }

  /** Another write has the dot, so this process has resumed from a memory snapshot. */
  private void handleReusedDot(long nowNanos) {
    if (suspensionCount == dispatcher.context.stamps().getSuspensionCount()) {
      dispatcher.context.stamps().recordSuspension();
    }
    restampWrite(/* isDotReused= */ true, nowNanos);
  }

  private static RefusalCause getLimitCause(ApplyResult.Status status) {
    return switch (status) {
      case TOO_MANY_SIBLINGS -> RefusalCause.SIBLING_LIMIT;
      case METADATA_BUDGET_EXCEEDED -> RefusalCause.METADATA_RATE;
      default -> RefusalCause.METADATA_LIMIT;
    };
  }

  private static String describeLimit(ApplyResult.Status status) {
    if (status == ApplyResult.Status.METADATA_BUDGET_EXCEEDED) {
      return "keys with more than "
          + Limits.UNMETERED_METADATA_ENTRY_COUNT
          + " metadata entries are being written too often; retry later, and reuse writer ids";
    }
    return status == ApplyResult.Status.TOO_MANY_SIBLINGS
        ? "the key has "
            + Limits.MAX_SIBLING_COUNT
            + " siblings; read it and write with its context to resolve them"
        : "the key has "
            + Limits.MAX_METADATA_ENTRY_COUNT
            + " metadata entries or "
            + KeyLimits.DEFAULT.getMaxMarkerCount()
            + " markers of writers; write with its context, and with a known writer id or none";
  }

  private void recordRefusal(ApplyResult result) {
    if (refusal == null
        || (result.currentEpoch() == refusal.currentEpoch()
            ? result.currentSequence() > refusal.currentSequence()
            : result.currentEpoch() > refusal.currentEpoch())) {
      refusal = result;
    }
  }

  @Override
  void advance(long nowNanos) {
    // Catch-up waits one deadline for writes in flight, so a paused coordinator must not say OK.
    if (isOverdue(nowNanos)) {
      expire();
      return;
    }
    if (dotAllocation != null) {
      dispatcher.dots.advanceWrite(this);
      return;
    }
    if (!isStarted) {
      return;
    }
    if (isAwaitingWallClock) {
      isAwaitingWallClock =
          dispatcher.context.clock().isAwaitingSamples()
              && !isOverdue(nowNanos + (nowNanos - startNanos));
      if (!isAwaitingWallClock) {
        restampWrite(/* isDotReused= */ false, nowNanos);
      }
      return;
    }
    if (deferredOwnAttempt != null && dispatcher.context.stamps().hasHeardFromPeer()) {
      attempts.remove(deferredOwnAttempt);
      deferredOwnAttempt = null;
      sendOwnCopy(nowNanos);
    }
    if (delayedOwnAttempt != null
        && !reachedAllReplicas
        && delta.versions().get(0).dot().actor().isWriter()) {
      // The quorum needs the own copy, which would otherwise wait for the sync of another one.
      // A generated dot does wait, because only the reply to the write shows its reuse.
      attempts.stream()
          .filter(Attempt::isInFlight)
          .forEach(
              it ->
                  dispatcher.ownCopies.requestClock(
                      it.peer.getId(), dispatcher.allocateRequestId()));
    }
    boolean isAwaitingPeerClock =
        delayedOwnAttempt != null
            && (!hasPendingAttempt() || nowNanos - sentNanos >= dispatcher.getHedgeDelayNanos())
            && dispatcher.ownCopies.requestClocks(placement, dispatcher.allocateRequestId());
    // Once an owner has stored a restarted sequence, repair spreads it and no refusal can be true.
    if (refusal != null
        && refusal.status() == ApplyResult.Status.SUPERSEDED_UNTIL_WATERMARK
        && attempts.stream().anyMatch(attempt -> isDurable(attempt) && isOwner(attempt))) {
      refusal = null;
      resendToLaggingOwners(nowNanos);
    }
    if (dispute != null && dispute.isReplacedOnQuorum() && !hasContext && !isRefusalFinal()) {
      advanceDispute(dispute, nowNanos);
      return;
    }
    if (refusal != null && !hasQuorum()) {
      boolean mayStillSucceed =
          expectsQuorum(startNanos) && nowNanos - sentNanos < Dispatcher.MAX_HEDGE_DELAY_NANOS;
      // A skipped replica can still complete a quorum, of either copies or refusals. A wait for a
      // cooled one would delay every later reply of the client's pipeline.
      if (!mayStillSucceed && (isRefusalFinal() || !awaitUsableReplica(nowNanos))) {
        expire();
      }
      return;
    }
    // With all replicas usable, a late quorum means two slow nodes or a slow coordinator. That is
    // rare, so a brief pause is not worth the weaker HINTED answer. The same holds for two replicas
    // of which neither has answered, and a fallback would store a write that both may refuse.
    long hedgeDelayNanos =
        (reachedAllReplicas || (expectsQuorum(startNanos) && countDurableCopies() == 0))
                && areAllAttemptsUsable()
            ? Dispatcher.MAX_HEDGE_DELAY_NANOS
            : dispatcher.getHedgeDelayNanos();
    if (hasTwoCopies()) {
      if (hasQuorum()) {
        succeed(WriteOutcome.OK);
      } else if (!expectsQuorum(startNanos) || nowNanos - sentNanos >= hedgeDelayNanos) {
        succeed(WriteOutcome.HINTED);
      }
      return;
    }
    if (!reachedAllReplicas
        && (delayedOwnAttempt == null || hasPendingAttempt() || isAwaitingPeerClock)
        && isAwaitingFirstReplica(nowNanos)) {
      return;
    }
    while (countExpectedCopies(startNanos) < QUORUM_SIZE && sendToNextNode(nowNanos)) {}
    if (nowNanos - sentNanos >= dispatcher.fallbacks.getResponseTimeoutNanos()) {
      // Needs no hedge budget: it adds no attempt beyond two on responsive nodes.
      while (sendIfPresent(
          dispatcher.fallbacks.findResponsivePeer(this, nowNanos), false, nowNanos)) {}
    }
    if (!hasPendingAttempt() && !sendToNextNode(nowNanos)) {
      boolean awaitsOwnCopy = deferredOwnAttempt != null && countDurableCopies() > 0;
      if (attempts.isEmpty() || !(awaitsOwnCopy || dispatcher.fallbacks.hasUntriedHolder(this))) {
        expire();
      }
    } else if (nowNanos - sentNanos >= hedgeDelayNanos
        && countExpectedCopies(nowNanos - hedgeDelayNanos) < QUORUM_SIZE) {
      Peer next = dispatcher.fallbacks.findNextPeer(this);
      if (next != null && dispatcher.tryAcquireHedge()) {
        sendWrite(next, false, nowNanos);
      }
    }
  }

  /**
   * A quorum has a higher sequence, but a copy on another node may have had an effect. The write is
   * {@code SUPERSEDED} once the other owners have refused it unread too, so one that stored it is
   * asked again. Otherwise it counts as having preceded the higher sequence, and is {@code HINTED}.
   */
  private void advanceDispute(SequenceDispute current, long nowNanos) {
    long ageNanos = nowNanos - sentNanos;
    List<Attempt> holders = attempts.stream().filter(it -> isDurable(it) && isOwner(it)).toList();
    if (holders.isEmpty()
        && ageNanos < Dispatcher.MAX_HEDGE_DELAY_NANOS
        && awaitUsableReplica(nowNanos)) {
      return;
    }
    if (ageNanos >= Dispatcher.MAX_HEDGE_DELAY_NANOS && current.isMergedOnQuorum()) {
      expire();
    } else if (!holders.isEmpty() && current.mayBeWithoutEffect()) {
      if (current.tryStartResend(ageNanos)) {
        for (Attempt holder : holders) {
          attempts.remove(holder);
          sendIfPresent(findAvailablePeer(holder.peer.getId()), false, nowNanos);
        }
      }
    } else if (current.isMergedOnQuorum()) {
      expire();
    } else {
      placement.listQuorumMembers().stream()
          .filter(current::tryRequestMarker)
          .forEach(owner -> sendMarker(current, owner));
    }
  }

  private void sendMarker(SequenceDispute current, NodeId owner) {
    possibleCopyCount++;
    var marker = new KeyEntry(key, delta.retainVersions(version -> false));
    long timeoutMs = TimeUnit.NANOSECONDS.toMillis(Dispatcher.MAX_HEDGE_DELAY_NANOS);
    Consumer<Boolean> handleResponse =
        isDurable -> {
          if (isDurable) {
            current.recordMarker(owner);
            advanceIfActive(dispatcher.context.loop().getNanos());
          } else if (isActive()) {
            expire();
          }
        };
    Futures.handleOutcome(
        dispatcher.context.loop(),
        dispatcher.context.rpc().call(owner, ReplicaProtocol.MERGE_MARKER, marker, timeoutMs),
        handleResponse,
        failure -> handleResponse.accept(false));
  }

  /** Returns whether a usable node has yet to answer, and asks a skipped replica if none has. */
  private boolean awaitUsableReplica(long nowNanos) {
    return attempts.stream().anyMatch(each -> each.isPending() && each.peer.isUsable())
        || sendToFirst(placement.replicas(), Peer::isUsable, false, nowNanos);
  }

  /**
   * A fallback would store a write that the only usable replica is about to refuse. Once that
   * replica has left any write unanswered for the whole wait, later writes do not repeat it.
   */
  private boolean isAwaitingFirstReplica(long nowNanos) {
    return nowNanos - sentNanos < Dispatcher.MAX_HEDGE_DELAY_NANOS
        && countExpectedCopies(startNanos) == 1
        && attempts.stream()
            .anyMatch(
                it ->
                    it.isPending()
                        && it.peer.isUsable()
                        && placement.isReplica(it.peer.getId())
                        && getWindow(it.peer).getOldestAgeNanos(nowNanos)
                            < Dispatcher.MAX_HEDGE_DELAY_NANOS);
  }

  /** A spare copy skips the check of the watermark. */
  private void resendToLaggingOwners(long nowNanos) {
    int ownerMask = laggingOwnerMask & ~resentOwnerMask;
    resentOwnerMask = laggingOwnerMask;
    for (Attempt attempt : List.copyOf(attempts)) {
      NodeId node = attempt.peer.getId();
      if ((ownerMask & placement.getOwnerBit(node)) != 0) {
        attempts.remove(attempt);
        sendIfPresent(findAvailablePeer(node), true, nowNanos);
      }
    }
  }

  @Override
  void expire() {
    if (refusal != null && isRefusedForKeyLimit()) {
      failAsRefused(
          ErrorCode.SIBLINGS, getLimitCause(refusal.status()), describeLimit(refusal.status()));
    } else if (refusal != null && refusal.status() == ApplyResult.Status.METADATA_BUDGET_EXCEEDED) {
      failAsRefused(
          ErrorCode.OVERLOADED, RefusalCause.METADATA_RATE, describeLimit(refusal.status()));
    } else if (dispute != null && dispute.isMergedOnQuorum() && !hasContext && !isRefusalFinal()) {
      succeed(WriteOutcome.HINTED);
    } else if (refusal != null) {
      failAsRefused(ErrorCode.SUPERSEDED, RefusalCause.REPLACED, describeSuperseded(refusal));
    } else if (hasTwoCopies()) {
      succeed(WriteOutcome.HINTED);
    } else if (dotAllocation != null) {
      fail(
          ErrorCode.UNAVAILABLE,
          "node "
              + dispatcher.context.selfId()
              + " reached no other member in time, which a write without a writer needs for its id");
    } else if (!isStarted) {
      fail(ErrorCode.OVERLOADED, "the replicas did not check the sequence in time; retry later");
    } else if (attempts.isEmpty() && possibleCopyCount == 0) {
      fail(ErrorCode.OVERLOADED, "the window of every replica and fallback is full; retry later");
    } else {
      String message =
          "the write is durable on "
              + attempts.stream().filter(it -> isDurable(it) && isWitness(it.peer.getId())).count()
              + " of the 2 required nodes (replicas "
              + placement.replicas()
              + "); it may still appear";
      if (fallbackLimit == null) {
        fail(ErrorCode.UNAVAILABLE, message);
      } else {
        refuse(
            ErrorCode.UNAVAILABLE,
            getLimitCause(fallbackLimit),
            message + "; on a fallback, " + describeLimit(fallbackLimit));
      }
    }
  }

  /** A quorum's refusal says so, because it also holds for the client's other attempts. */
  private String describeSuperseded(ApplyResult result) {
    Dot dot = delta.versions().get(0).dot();
    if (!isWithoutEffect()) {
      return DeltaFactory.describeSuperseded(dot, result);
    }
    return SupersededTerm.QUORUM_PREFIX
        + DeltaFactory.describeSuperseded(
            dot,
            ApplyResult.ofSuperseded(
                result.currentEpoch(),
                result.currentSequence(),
                Objects.requireNonNull(dispute).getTerm()));
  }

  private boolean isWithoutEffect() {
    return dispute != null && dispute.isWithoutEffect();
  }

  /** Returns false while a stored copy may change what reads show, despite the refusal. */
  private boolean isRefusalFinal() {
    return isHorizonConfirmed
        && ((isRefusedForKeyLimit() && !hasContext)
            || SupersededRule.isFinal(possibleCopyCount, hasContext, isWithoutEffect()));
  }

  /** Returns whether the answer is {@code SIBLINGS}, after which a value may still appear. */
  private boolean isRefusedForKeyLimit() {
    return refusal != null
        && (refusal.status() == ApplyResult.Status.TOO_MANY_SIBLINGS
            || refusal.status() == ApplyResult.Status.TOO_MUCH_METADATA);
  }

  private void failAsRefused(ErrorCode code, RefusalCause cause, String reason) {
    if (!isRefusalFinal()) {
      refuse(
          ErrorCode.UNAVAILABLE,
          cause,
          "a node refused the write, but it may still take effect; read the key again: " + reason);
    } else if (code == ErrorCode.SUPERSEDED && supersedingNodeCount < QUORUM_SIZE) {
      refuse(ErrorCode.OVERLOADED, cause, UNCONFIRMED_REFUSAL_PREFIX + reason);
    } else {
      refuse(code, cause, reason);
    }
  }

  @Override
  void releaseResources() {
    finishDot(getDotOutcome());
    request = null;
    replaced = VersionVector.EMPTY;
    untrustedToken = null;
    admission.release(sizeBytes);
    // The outstanding replies can still show that no node has stored the generated dot.
    delta =
        generator != null && hasDot() && getDotOutcome() == DotGenerator.Outcome.UNKNOWN
            ? KeyState.ofWrite(delta.versions().get(0).withLocation(0), VersionVector.EMPTY)
            : KeyState.EMPTY;
    if (dotAllocation != null) {
      dispatcher.dots.removeWrite(this);
      finishDotAllocation();
    }
  }

  /** A later write covers a refused dot, so no node may hold it, whatever the client was told. */
  private DotGenerator.Outcome getDotOutcome() {
    if (hasTwoCopies()) {
      return DotGenerator.Outcome.STORED;
    }
    return possibleCopyCount == 0 ? DotGenerator.Outcome.REFUSED : DotGenerator.Outcome.UNKNOWN;
  }

  private boolean areAllAttemptsUsable() {
    for (int i = 0; i < attempts.size(); i++) {
      if (!attempts.get(i).peer.isUsable()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Counts durable copies, and attempts on usable peers that were sent since {@code sinceNanos}.
   */
  private int countExpectedCopies(long sinceNanos) {
    return countExpectedCopies(sinceNanos, /* needsWitness= */ true);
  }

  private int countExpectedCopies(long sinceNanos, boolean needsWitness) {
    int count = 0;
    for (int i = 0; i < attempts.size(); i++) {
      Attempt attempt = attempts.get(i);
      if (needsWitness && !isWitness(attempt.peer.getId())) {
        continue;
      }
      boolean isExpected =
          attempt.isPending()
              && attempt.peer.isUsable()
              && (!attempt.isInFlight() || attempt.getSentNanos() - sinceNanos >= 0);
      count += isDurable(attempt) || isExpected ? 1 : 0;
    }
    return count;
  }

  private long countDurableCopies() {
    return attempts.stream().filter(WriteOperation::isDurable).count();
  }

  private boolean hasTwoCopies() {
    NodeId first = null;
    for (int i = 0; i < attempts.size(); i++) {
      NodeId node = attempts.get(i).peer.getId();
      if (isDurable(attempts.get(i)) && isCountedCopy(attempts.get(i))) {
        if (first == null) {
          first = node;
        } else if (!dispatcher.topology.sharesHost(view, first, node)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Uses the latest view, so that a write can finish once that has arrived. */
  private boolean isCountedCopy(Attempt attempt) {
    return attempt.fenceEpoch <= getLatestView().getEpoch()
        && isWitness(attempt.peer.getId())
        && !dispatcher.topology.isUnrecorded(attempt.peer.getId());
  }

  ClusterView getLatestView() {
    return Objects.requireNonNull(dispatcher.topology.getView());
  }

  private boolean sendToNextNode(long nowNanos) {
    return sendIfPresent(dispatcher.fallbacks.findNextPeer(this), false, nowNanos);
  }

  private boolean sendToFirst(
      List<NodeId> nodes, Predicate<Peer> filter, boolean isSpare, long nowNanos) {
    return sendIfPresent(findFirstPeer(nodes, filter), isSpare, nowNanos);
  }

  private boolean sendIfPresent(@Nullable Peer peer, boolean isSpare, long nowNanos) {
    if (peer != null) {
      sendWrite(peer, isSpare, nowNanos);
    }
    return peer != null;
  }

  boolean isOwnCopyDelayed(Attempt attempt) {
    return isActive() && attempt == delayedOwnAttempt;
  }

  void releaseOwnCopy(long nowNanos) {
    isClockCompared = true;
    if (delayedOwnAttempt != null) {
      attempts.remove(delayedOwnAttempt);
      delayedOwnAttempt = null;
      sendOwnCopy(nowNanos);
    }
  }

  private void sendOwnCopy(long nowNanos) {
    sendIfPresent(findAvailablePeer(dispatcher.context.selfId()), false, nowNanos);
  }

  private void sendWrite(Peer peer, boolean isSpare, long nowNanos) {
    if (!isClockCompared
        && peer.getId().equals(dispatcher.context.selfId())
        && (!dispatcher.ownCopies.isEmpty()
            || !delta.versions().get(0).dot().actor().isWriter()
            || delta.hasExpiringVersion())) {
      delayedOwnAttempt = addAttempt(peer);
      delayedOwnAttempt.markDelayed(nowNanos);
      dispatcher.ownCopies.addCopy(this, delayedOwnAttempt, firstRequestId);
      return;
    }
    Attempt attempt = sendDelta(peer, delta, isSpare, nowNanos);
    possibleCopyCount += attempt.isPending() ? 1 : 0;
  }

  static boolean isDurable(Attempt attempt) {
    return attempt.result != Attempt.Result.NONE;
  }
}
