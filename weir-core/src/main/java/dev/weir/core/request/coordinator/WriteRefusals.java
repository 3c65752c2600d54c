package dev.weir.core.request.coordinator;

import static dev.weir.core.ring.Placement.QUORUM_SIZE;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.request.replica.ReplicaProtocol.WriteReply;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyLimits;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.SupersededRule;
import dev.weir.protocol.SupersededTerm;
import dev.weir.protocol.WriteOutcome;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The nodes' refusals of one stamp of a write, and the answer that they justify.
 *
 * <p>Invariant: {@code SUPERSEDED} follows {@link SupersededRule}, and a write with a context gets
 * no refusal if a node can have stored it. Where that rule cannot decide a write without a context,
 * an owner that durably holds a higher sequence and the write's entry counts as one of its copies.
 */
final class WriteRefusals {
  /** The loss of that node would make {@code SUPERSEDED} false. */
  static final String UNCONFIRMED_REFUSAL_PREFIX =
      "nothing is stored, and no two nodes confirmed the replacing write; retry, with a new context if any: ";

  private final WriteOperation write;

  /** The refusal with the highest sequence. A quorum overrides it. */
  private @Nullable ApplyResult refusal;

  /** The nodes that have refused the current stamp for a write that replaces it. */
  private int supersedingNodeCount;

  /** Set once an owner has refused the current stamp for a higher sequence. */
  private @Nullable SequenceDispute dispute;

  /** Set once the write has stopped waiting for a quorum of copies or of refusals. */
  private boolean isQuorumLate;

  WriteRefusals(WriteOperation write) {
    this.write = write;
  }

  boolean hasRefusal() {
    return refusal != null;
  }

  void recordSuperseded(Attempt attempt, WriteReply reply) {
    supersedingNodeCount++;
    recordRefusal(reply.result());
    if (reply.result().hasHigherPosition(write.delta.getVersion().dot())
        && write.isOwner(attempt)) {
      if (dispute == null) {
        dispute = new SequenceDispute(write.placement);
      }
      dispute.recordRefusal(attempt, reply, write.checkEpoch(attempt, reply.epoch()));
    }
  }

  void recordRefusal(ApplyResult result) {
    if (refusal == null
        || (result.currentEpoch() == refusal.currentEpoch()
            ? result.currentSequence() > refusal.currentSequence()
            : result.currentEpoch() > refusal.currentEpoch())) {
      refusal = result;
    }
  }

  /** Returns whether the refusals have decided this step, which then needs no further copies. */
  boolean tryAdvanceWrite(long nowNanos) {
    SequenceDispute open = findOpenDispute();
    if (open != null && open.isReplacedOnQuorum()) {
      advanceDispute(open, nowNanos);
      return true;
    }
    if (refusal != null && !write.hasQuorum()) {
      isQuorumLate = isQuorumLate || !tryAwaitQuorum(open, nowNanos);
      if (isQuorumLate) {
        advanceWithoutQuorum(open, nowNanos);
      }
      return true;
    }
    return false;
  }

  /** Excludes the owners that count as copies for holding a higher sequence. */
  private List<Attempt> listStoringOwners() {
    SequenceDispute current = dispute;
    return write.copies.listDurableOwners().stream()
        .filter(it -> current == null || !current.isRefused(it))
        .toList();
  }

  private boolean tryAwaitQuorum(@Nullable SequenceDispute open, long nowNanos) {
    if (write.getAgeNanos(nowNanos) < Dispatcher.MAX_HEDGE_DELAY_NANOS) {
      if (write.expectsQuorum(write.startNanos)) {
        return true;
      }
    } else if (open != null && write.copies.hasDurableCopy()) {
      return false;
    }
    // A skipped replica can still complete a quorum, of either copies or refusals. A wait for a
    // cooled one would delay every later reply of the client's pipeline.
    return !isRefusalFinal() && write.sender.awaitUsableReplica(nowNanos);
  }

  private void advanceWithoutQuorum(@Nullable SequenceDispute open, long nowNanos) {
    if (open == null || tryCountTwoCopies(open)) {
      write.expire();
      return;
    }
    requestEntries(open);
    if (!open.isAwaitingEntry()) {
      write.sender.sendMissingCopies(/* isAwaitingPeerClock= */ false, nowNanos);
    }
  }

  /** Returns the dispute of a write that has no context and cannot be refused yet. */
  private @Nullable SequenceDispute findOpenDispute() {
    return dispute == null || write.hasContext || isRefusalFinal() ? null : dispute;
  }

  /** The loss of either copy leaves the write or the sequence that replaces it. */
  private boolean tryCountTwoCopies(SequenceDispute current) {
    current.forEachMergedRefusal(
        (attempt, reply) -> write.copies.recordDurableCopy(attempt, reply, /* isCurrent= */ false));
    return write.copies.hasTwoCopies();
  }

  /**
   * A quorum has a higher sequence, but a copy on another node may have had an effect. The write is
   * {@code SUPERSEDED} once the other owners have refused it unread too, so one that stored it is
   * asked again. Otherwise it counts as having preceded the higher sequence, and is {@code HINTED}.
   */
  private void advanceDispute(SequenceDispute current, long nowNanos) {
    long ageNanos = write.getAgeNanos(nowNanos);
    List<Attempt> holders = listStoringOwners();
    if (holders.isEmpty()
        && ageNanos < Dispatcher.MAX_HEDGE_DELAY_NANOS
        && write.sender.awaitUsableReplica(nowNanos)) {
      return;
    }
    if (ageNanos >= Dispatcher.MAX_HEDGE_DELAY_NANOS && current.isMergedOnQuorum()) {
      write.expire();
    } else if (!holders.isEmpty() && current.mayBeWithoutEffect()) {
      if (current.tryStartResend(ageNanos)) {
        for (Attempt holder : holders) {
          write.sender.resendWrite(holder, /* isSpare= */ false, nowNanos);
        }
      }
    } else if (current.isMergedOnQuorum()) {
      write.expire();
    } else {
      requestEntries(current);
    }
  }

  private void requestEntries(SequenceDispute current) {
    current.startEntryRequests().forEach(owner -> sendEntry(current, owner));
  }

  /** Sends the value too, because an owner that has lost the higher sequence must keep it. */
  private void sendEntry(SequenceDispute current, NodeId owner) {
    write.copies.addPossibleCopy();
    var entry = new KeyEntry(write.key, write.delta.getState());
    long timeoutMs = TimeUnit.NANOSECONDS.toMillis(write.getTimeoutNanos());
    Consumer<Boolean> handleResponse =
        isDurable -> {
          if (isDurable) {
            current.recordEntry(owner);
            write.advanceIfActive(write.dispatcher.context.loop().getNanos());
          } else if (write.isActive()) {
            write.expire();
          }
        };
    Futures.handleOutcome(
        write.dispatcher.context.loop(),
        write.dispatcher.context.rpc().call(owner, ReplicaProtocol.MERGE_ENTRY, entry, timeoutMs),
        handleResponse,
        failure -> handleResponse.accept(false));
  }

  /** Answers an expired write, unless no refusal applies. */
  boolean tryFinishWrite() {
    SequenceDispute open = findOpenDispute();
    if (refusal != null && isRefusedForKeyLimit()) {
      failAsRefused(
          ErrorCode.SIBLINGS, getLimitCause(refusal.status()), describeLimit(refusal.status()));
    } else if (refusal != null && refusal.status() == ApplyResult.Status.METADATA_BUDGET_EXCEEDED) {
      failAsRefused(
          ErrorCode.OVERLOADED, RefusalCause.METADATA_RATE, describeLimit(refusal.status()));
    } else if (open != null && (open.isMergedOnQuorum() || tryCountTwoCopies(open))) {
      write.succeed(WriteOutcome.HINTED);
    } else if (refusal != null) {
      failAsRefused(ErrorCode.SUPERSEDED, RefusalCause.REPLACED, describeSuperseded(refusal));
    } else {
      return false;
    }
    return true;
  }

  /** A quorum's refusal says so, because it also holds for the client's other attempts. */
  private String describeSuperseded(ApplyResult result) {
    Dot dot = write.delta.getVersion().dot();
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
  boolean isRefusalFinal() {
    return write.isHorizonConfirmed()
        && ((isRefusedForKeyLimit() && !write.hasContext)
            || SupersededRule.isFinal(
                write.copies.getPossibleCopyCount(), write.hasContext, isWithoutEffect()));
  }

  /** Returns whether the answer is {@code SIBLINGS}, after which a value may still appear. */
  private boolean isRefusedForKeyLimit() {
    return refusal != null
        && (refusal.status() == ApplyResult.Status.TOO_MANY_SIBLINGS
            || refusal.status() == ApplyResult.Status.TOO_MUCH_METADATA);
  }

  private void failAsRefused(ErrorCode code, RefusalCause cause, String reason) {
    if (!isRefusalFinal()) {
      write.refuse(
          ErrorCode.UNAVAILABLE,
          cause,
          "a node refused the write, but it may still take effect; read the key again: " + reason);
    } else if (code == ErrorCode.SUPERSEDED && supersedingNodeCount < QUORUM_SIZE) {
      write.refuse(ErrorCode.OVERLOADED, cause, UNCONFIRMED_REFUSAL_PREFIX + reason);
    } else {
      write.refuse(code, cause, reason);
    }
  }

  static RefusalCause getLimitCause(ApplyResult.Status status) {
    return switch (status) {
      case TOO_MANY_SIBLINGS -> RefusalCause.SIBLING_LIMIT;
      case METADATA_BUDGET_EXCEEDED -> RefusalCause.METADATA_RATE;
      default -> RefusalCause.METADATA_LIMIT;
    };
  }

  static String describeLimit(ApplyResult.Status status) {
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
            + KeyLimits.DEFAULT.getMaxWriterEntryCount()
            + " remembered writes of writers; write with its context, and with a known writer id or none";
  }
}
