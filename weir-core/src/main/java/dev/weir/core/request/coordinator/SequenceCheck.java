package dev.weir.core.request.coordinator;

import static dev.weir.core.ring.Placement.QUORUM_SIZE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.request.replica.ReplicaProtocol.ContextCheck;
import dev.weir.core.request.replica.ReplicaProtocol.ContextReply;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.ContextEntries;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a write with a writer and a context may be sent to any node. A node that lacks a
 * higher sequence would store it, and its context would replace values although its own value never
 * shows. The write fails unless it passes two rounds, the second starting after the first:
 *
 * <ol>
 *   <li>A quorum durably holds the other writers' entries in its context.
 *   <li>A quorum holds nothing that replaces it.
 * </ol>
 *
 * <p>Invariant: whatever supersedes a stored write reached a quorum later than everything in that
 * write's context. So no set of writes replaces each other in a cycle (journal/bugs/VE-2.md).
 *
 * <p>Thread ownership: the event loop.
 */
final class SequenceCheck {
  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(2);

  /** An entry that is missing for less time is probably still on its way to the replica. */
  private static final long REPAIR_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private final Dispatcher dispatcher;
  private final NodeContext context;
  private final WriteOperation operation;
  private final KeyEntry write;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** The owners that durably hold a write which replaces this one. One of them may be lost. */
  private final Set<NodeId> refusingOwners = new HashSet<>();

  private @Nullable String refusalMessage;
  private boolean isContextRound;
  private boolean lacksEntry;
  private int roundIndex;
  private long deadlineNanos;
  private @Nullable Cancellable timer;

  // Masks of Placement.getOwnerBit, for the current round.
  private int answeredMask;
  private int passedMask;
  private int passedCaughtUpMask;

  SequenceCheck(WriteOperation operation) {
    this.operation = operation;
    dispatcher = operation.dispatcher;
    context = dispatcher.context;
    write = new KeyEntry(operation.key, operation.delta.getState());
    isContextRound = ContextEntries.addsEntry(KeyState.EMPTY, write.state(), /* horizonMs= */ 0);
  }

  /**
   * Completes when the write may start or has failed. That takes at most half of its remaining
   * time, which leaves the rest to this write and to those that wait behind it. A new placement
   * epoch discards all replies, so the check then gets half of what remains again.
   */
  CompletableFuture<Void> runRounds() {
    if (!operation.hasQuorumWithout(peer -> peer.isSkipped(context.loop().getNanos()))) {
      context.loop().execute(this::failWithTimeout);
      return completion;
    }
    setTimeout(operation.getTimeoutNanos() / 2);
    if (!operation.isQuorumReachable(context.loop().getNanos())) {
      context.loop().schedule(dispatcher.getHedgeDelayNanos(), this::failIfQuorumIsUnreachable);
    }
    startRound();
    return completion.thenRun(() -> Objects.requireNonNull(timer).cancel());
  }

  private void setTimeout(long timeoutNanos) {
    if (timer != null) {
      timer.cancel();
    }
    deadlineNanos = context.loop().getNanos() + timeoutNanos;
    timer = context.loop().schedule(timeoutNanos, this::handleDeadline);
  }

  private void handleDeadline() {
    if (!tryStartRoundInNewEpoch()) {
      failWithTimeout();
    }
  }

  private boolean tryStartRoundInNewEpoch() {
    long epoch = operation.placement.epoch();
    ClusterView view = Objects.requireNonNull(dispatcher.topology.getView());
    operation.view = view;
    operation.placement = view.getPlacement(operation.placement.partitionIndex());
    if (operation.placement.epoch() == epoch) {
      return false;
    }
    long timeoutNanos = (operation.getTimeoutNanos() - getElapsedNanos()) / 2;
    setTimeout(Math.max(0, Math.max(timeoutNanos, deadlineNanos - context.loop().getNanos())));
    startRound();
    return true;
  }

  private void startRound() {
    roundIndex++;
    answeredMask = 0;
    passedMask = 0;
    passedCaughtUpMask = 0;
    lacksEntry = false;
    operation.placement.listQuorumMembers().forEach(this::askOwner);
  }

  private void askOwner(NodeId owner) {
    if (operation.view.isBanned(owner)) {
      return;
    }
    int sentRoundIndex = roundIndex;
    Futures.detachFuture(
        context.loop(),
        Futures.toOptional(context.loop(), sendRequest(owner))
            .thenAccept(
                reply -> {
                  if (isCurrentRound(sentRoundIndex)
                      && (reply.isEmpty() || !tryCountReply(owner, reply.get()))) {
                    scheduleRetry(owner);
                  }
                }));
  }

  private CompletableFuture<ContextReply> sendRequest(NodeId owner) {
    long timeoutMs = context.settings().get(Coordinator.TIMEOUT_MS) / 4;
    boolean hasRefused = refusingOwners.contains(owner);
    if (isContextRound || hasRefused) {
      var check =
          new ContextCheck(
              write, (lacksEntry || hasRefused) && getElapsedNanos() >= REPAIR_DELAY_NANOS);
      return context.rpc().call(owner, ReplicaProtocol.CHECK_CONTEXT, check, timeoutMs);
    }
    return context
        .rpc()
        .call(owner, ReplicaProtocol.CHECK_SEQUENCE, write, timeoutMs)
        .thenApply(reply -> new ContextReply(reply, /* holdsEntries= */ true));
  }

  /** Returns false if {@code owner} must be asked again. */
  private boolean tryCountReply(NodeId owner, ContextReply reply) {
    dispatcher.health.getPeer(owner).recordReply(context.loop().getNanos());
    // Until it has heard from a peer, this node may run on an old disk.
    if (owner.equals(context.selfId()) && !context.stamps().hasHeardFromPeer()) {
      return false;
    }
    ApplyResult refusal = reply.sequence().refusal();
    if (refusal != null) {
      if (operation.isFirstStampFromStoppedClock) {
        // The stamp can fall into a period that ended during the outage.
        refuseWrite(
            ErrorCode.OVERLOADED,
            RefusalCause.REPLACED,
            "node " + context.selfId() + " cannot check the sequence until its clock runs; retry");
        return true;
      }
      refusalMessage =
          DeltaFactory.describeSuperseded(write.state().versions().get(0).dot(), refusal);
      refusingOwners.add(owner);
      if (refusingOwners.size() >= QUORUM_SIZE) {
        refuseWrite(ErrorCode.SUPERSEDED, RefusalCause.REPLACED, refusalMessage);
      }
      return completion.isDone();
    }
    if (reply.sequence().epoch() != operation.placement.epoch()) {
      dispatcher.topology.onEpochMismatch(owner);
      return false;
    }
    int ownerBit = operation.placement.getOwnerBit(owner);
    answeredMask |= ownerBit;
    if (reply.holdsEntries()) {
      passedMask |= ownerBit;
      passedCaughtUpMask |= reply.sequence().needsAllReplicas() ? 0 : ownerBit;
    } else {
      lacksEntry = true;
    }
    if (!hasRoundPassed()) {
      // The owner may be needed as the source of a repair, or refuse the write after one.
      return false;
    }
    if (isContextRound) {
      isContextRound = false;
      startRound();
    } else {
      completion.complete(null);
    }
    return true;
  }

  /** A copy without the space to catch up counts once every replica has answered. */
  private boolean hasRoundPassed() {
    Placement placement = operation.placement;
    return placement.isQuorum(
        Integer.bitCount(answeredMask) == placement.replicas().size()
            ? passedMask
            : passedCaughtUpMask);
  }

  /** The delays shrink again before the deadline, so that a late quorum or epoch still counts. */
  private void scheduleRetry(NodeId owner) {
    long remainingNanos = deadlineNanos - context.loop().getNanos();
    int scheduledRoundIndex = roundIndex;
    context
        .loop()
        .schedule(
            Math.max(MIN_RETRY_DELAY_NANOS, Math.min(getElapsedNanos(), remainingNanos) / 2),
            () -> {
              if (getElapsedNanos() >= dispatcher.getHedgeDelayNanos()) {
                failIfQuorumIsUnreachable();
              }
              if (isCurrentRound(scheduledRoundIndex)) {
                retryRequest(owner);
              }
            });
  }

  private void retryRequest(NodeId owner) {
    if (tryStartRoundInNewEpoch()) {
      return;
    }
    if (lacksEntry
        || !refusingOwners.isEmpty()
        || (passedMask & operation.placement.getOwnerBit(owner)) == 0) {
      askOwner(owner);
    } else {
      scheduleRetry(owner);
    }
  }

  private boolean isCurrentRound(int index) {
    return index == roundIndex && !completion.isDone();
  }

  private long getElapsedNanos() {
    return context.loop().getNanos() - operation.startNanos;
  }

  /** As for a read, silent replicas are asked but not awaited, which would delay a pipeline. */
  private void failIfQuorumIsUnreachable() {
    long nowNanos = context.loop().getNanos();
    if (!completion.isDone() && !operation.isQuorumReachable(nowNanos)) {
      for (NodeId owner : operation.placement.listQuorumMembers()) {
        dispatcher.health.getPeer(owner).recordUnansweredRequest(nowNanos);
      }
      failWithTimeout();
    }
  }

  private void failWithTimeout() {
    if (refusalMessage != null) {
      refuseWrite(
          ErrorCode.OVERLOADED,
          RefusalCause.REPLACED,
          WriteRefusals.UNCONFIRMED_REFUSAL_PREFIX + refusalMessage);
      return;
    }
    if (lacksEntry) {
      refuseWrite(
          ErrorCode.OVERLOADED,
          RefusalCause.UNREPLICATED_CONTEXT,
          WriteRequest.UNREPLICATED_CONTEXT_MESSAGE);
      return;
    }
    if (operation.isActive()) {
      operation.fail(
          ErrorCode.OVERLOADED,
          "no quorum of the replicas "
              + operation.placement.replicas()
              + " checked the sequence, which a write with a writer and a context needs;"
              + " retry later");
    }
    completion.complete(null);
  }

  private void refuseWrite(ErrorCode code, RefusalCause cause, String message) {
    if (operation.isActive()) {
      operation.refuse(code, cause, message);
    }
    completion.complete(null);
  }
}
