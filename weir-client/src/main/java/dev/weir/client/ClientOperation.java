package dev.weir.client;

import dev.weir.protocol.SupersededRule;
import dev.weir.protocol.SupersededTerm;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One call and its attempts. Created by the caller's thread, then owned by one event loop. */
final class ClientOperation<T> implements OutboundRequest.Encodable {
  /** The slot of an operation that names its own targets. */
  static final int NO_SLOT = -1;

  /** Has no payload after {@link #finish}. */
  ClientCommand<T> command;

  private @Nullable CompletableFuture<T> future = new CompletableFuture<>();
  final int slot;

  /** What the operation counts for in a {@link SendWindow} and a {@link SendQueue}. */
  final int weightBytes;

  /** With {@link #NO_SLOT}, the only nodes to try, in order. */
  final List<Endpoint> targets;

  final long startNanos;

  /** Links of {@link PendingOperations}. */
  @Nullable ClientOperation<?> previous;

  @Nullable ClientOperation<?> next;

  /** Null for an operation that belongs to no flow. */
  ClientFlows.@Nullable Request flowRequest;

  /** Set once the result is final. Attempts that are still in flight are then ignored. */
  boolean done;

  /** Attempts that wait for a connection or a reply. */
  int activeAttemptCount;

  /** Attempts that were encoded for a coordinator. */
  int sentAttemptCount;

  /** The latest conflict that voided its own attempt. */
  @Nullable WeirException conflictError;

  /** The latest coordinator that reported a conflict. */
  @Nullable ServerNode refusingNode;

  /** Set once a refusal that covered no other attempt has started a last one. */
  boolean hasFinalAttempt;

  int directAttemptCount;

  /** Of a direct write. Its caller's thread sets it. */
  DictionaryTrainer.@Nullable CompressedValue compressedValue;

  /** The latest direct attempt, which can hold a read's values. */
  @Nullable DirectAttempt<T> directAttempt;

  /** It was due for failover. A hedge is never refunded, because both of its attempts run. */
  boolean isRefundable;

  /** Sent attempts and direct copies that may take effect, or may have done so. */
  int possiblyStoredCount;

  /** When the latest attempt was encoded for a coordinator. */
  long lastSendNanos;

  /** Until then, a large reply that is arriving may be the result of this read. */
  long replyTransferEndNanos;

  /** Where that reply is arriving. */
  private @Nullable Connection replyConnection;

  private int unansweredAttemptCount;

  /** Whether an attempt may get a later stamp than one that a coordinator has refused. */
  private boolean hasConcurrentAttempts;

  /** How long a quorum is known to hold a higher sequence than this write. */
  private SupersededTerm quorumTerm = SupersededTerm.ENDING;

  @Nullable ServerNode firstNode;
  private @Nullable List<ServerNode> laterNodes;

  ClientOperation(ClientCommand<T> command, int slot, List<Endpoint> targets) {
    this(command, slot, targets, System.nanoTime());
  }

  ClientOperation(ClientCommand<T> command, int slot, List<Endpoint> targets, long startNanos) {
    this.startNanos = startNanos;
    replyTransferEndNanos = startNanos;
    this.command = command;
    this.slot = slot;
    weightBytes = command.getSizeBytes() + OVERHEAD_BYTES;
    this.targets = targets;
  }

  /** Call before the operation is submitted. */
  CompletableFuture<T> getFuture() {
    return Objects.requireNonNull(future);
  }

  /**
   * Returns the future to complete, and drops every reference to the arguments and the result. A
   * silent node's {@link InFlightTable} keeps this object for seconds, while no budget counts it.
   */
  CompletableFuture<T> finish() {
    CompletableFuture<T> result = getFuture();
    done = true;
    future = null;
    command = command.withoutPayload();
    compressedValue = null;
    if (directAttempt != null) {
      directAttempt.releaseResults();
      directAttempt = null;
    }
    return result;
  }

  @Override
  public void encode(ByteBuf output) {
    if (future == null) {
      throw new IllegalStateException("a finished operation has no payload to send");
    }
    // Release 0.3.0 refuses ATTEMPT, so only the retry of an inconclusive refusal has it.
    if (hasFinalAttempt && command instanceof WriteCommand write) {
      write.encodeAttempt(output, 2);
    } else {
      command.encode(output);
    }
  }

  @Override
  public int getWeightBytes() {
    return weightBytes;
  }

  void recordCoordinatorSend(long nowNanos) {
    // This attempt is stamped after every answered one, so only its own refusal covers it.
    hasConcurrentAttempts = unansweredAttemptCount > 0;
    if (quorumTerm == SupersededTerm.TEMPORARY) {
      quorumTerm = SupersededTerm.ENDING;
    }
    unansweredAttemptCount++;
    sentAttemptCount++;
    possiblyStoredCount++;
    lastSendNanos = nowNanos;
  }

  void recordCoordinatorReply() {
    unansweredAttemptCount--;
    activeAttemptCount--;
  }

  void recordQuorumRefusal(SupersededTerm term) {
    long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (quorumTerm != SupersededTerm.PERMANENT && ageMs <= SupersededRule.MAX_ATTEMPT_AGE_MS) {
      quorumTerm = term;
    }
  }

  /** Returns false if this read is done, or may be receiving its result on another connection. */
  boolean tryClaimReply(Connection connection, long transferEndNanos, long nowNanos) {
    if (done
        || (replyConnection != null
            && replyConnection != connection
            && replyConnection.isReceivingReply()
            && nowNanos - replyTransferEndNanos < 0)) {
      return false;
    }
    replyConnection = connection;
    replyTransferEndNanos = transferEndNanos;
    return true;
  }

  /** See {@link ClientFlows.Request#recordCopyLatency}. */
  void recordCopyLatency(ServerNode replica, long latencyNanos) {
    if (flowRequest != null) {
      flowRequest.recordCopyLatency(replica, latencyNanos);
    }
  }

  boolean hasContext() {
    return command instanceof WriteCommand write && write.options().context != null;
  }

  /** Returns whether {@link #conflictError} holds for every attempt that was sent. */
  boolean isConflictFinal() {
    return SupersededRule.isFinal(
        possiblyStoredCount,
        hasContext(),
        quorumTerm == SupersededTerm.PERMANENT
            || (quorumTerm == SupersededTerm.TEMPORARY && !hasConcurrentAttempts));
  }

  /** Returns the number of sent attempts, including the direct ones. */
  int getSendCount() {
    return sentAttemptCount + directAttemptCount;
  }

  boolean hasTried(ServerNode node) {
    return node == firstNode || (laterNodes != null && laterNodes.contains(node));
  }

  /** Returns whether several attempts are active and the latest is not on {@code node}. */
  boolean hasLaterAttempt(ServerNode node) {
    return activeAttemptCount > 1
        && laterNodes != null
        && !laterNodes.isEmpty()
        && laterNodes.get(laterNodes.size() - 1) != node;
  }

  void addAttempt(ServerNode node) {
    activeAttemptCount++;
    if (firstNode == null) {
      firstNode = node;
      return;
    }
    if (laterNodes == null) {
      laterNodes = new ArrayList<>(2);
    }
    laterNodes.add(node);
  }

  /** Withdraws an attempt that was never sent, which makes {@code node} eligible again. */
  void cancelAttempt(ServerNode node) {
    activeAttemptCount--;
    if (node == firstNode) {
      firstNode = null;
    } else if (laterNodes != null) {
      laterNodes.remove(node);
    }
  }
}
