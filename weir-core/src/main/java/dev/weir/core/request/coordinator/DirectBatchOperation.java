package dev.weir.core.request.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.request.coordinator.DirectWriteBatch.Entry;
import dev.weir.core.request.replica.PriorAttemptOutcome;
import dev.weir.core.request.replica.ReplicaBatch;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.direct.DirectRefusal;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.ReplicaAck;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's copies of one {@link DirectWriteBatch}. They share an admission, a deadline, a call
 * of the store and a completion.
 *
 * <p>Thread ownership: the event loop.
 */
final class DirectBatchOperation {
  final long deadlineNanos;

  private final DirectService service;
  private final NodeContext context;
  private final ClusterView view;
  private final long receivedNanos;
  private final long startNanos;
  private final ReplicaBatch stored;

  // Both are dropped at the deadline, so that a stalled disk retains no value.
  private List<Entry> entries;
  private @Nullable Runnable onCompletion;

  /** Includes the records that are not stored, because the batch retains them too. */
  private long sizeBytes;

  DirectBatchOperation(
      DirectService service,
      ClusterView view,
      DirectWriteBatch batch,
      long receivedNanos,
      Runnable onCompletion) {
    this.service = service;
    this.view = view;
    this.receivedNanos = receivedNanos;
    this.onCompletion = onCompletion;
    context = service.coordinator.dispatcher.context;
    entries = batch.entries;
    startNanos = context.loop().getNanos();
    deadlineNanos = service.computeDeadlineNanos(receivedNanos, startNanos);
    stored = new ReplicaBatch(context.selfId(), entries.size());
  }

  void start() {
    DirectTime lastTime = null;
    WriteTime acceptedTime = null;
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      sizeBytes += entry.request.key().getBytes().length + entry.request.getValueLength();
      try {
        DeltaFactory.checkLength("key", entry.request.key().getBytes(), Limits.MAX_KEY_BYTES);
        DeltaFactory.validateRequest(entry.request);
        if (acceptedTime == null || !entry.time.equals(lastTime)) {
          acceptedTime = service.acceptTime(entry.time);
          lastTime = entry.time;
        }
        addRecord(entry, acceptedTime);
      } catch (RefusedException e) {
        entry.setError(e.code, e.reason);
      }
    }
    service.writeAdmission.acquire(entries.size(), sizeBytes);
    if (stored.getCount() == 0) {
      finishBatch(startNanos);
    } else {
      service.deadlines.addOperation(this);
      service.replica.getWriteService().storeBatch(stored, this::handleResults);
    }
  }

  /** A record that this node does not store keeps {@link ReplicaAck#NONE}. */
  private void addRecord(Entry entry, WriteTime time) {
    WriteRequest request = entry.request;
    Placement placement = view.getPlacement(view.getPartitionIndex(request.key().getSlot()));
    long[] replicaHashes = entry.recipients.replicaHashes();
    boolean isFallback = isFallback(entry);
    boolean isSpare = isFallback && replicaHashes.length >= Placement.QUORUM_SIZE;
    if (isFallback ? !acceptsHint(placement, isSpare) : !placement.isOwner(context.selfId())) {
      return;
    }
    KeyState delta =
        service.coordinator.deltaFactory.createDelta(request, VersionVector.EMPTY, time);
    entry.delta = delta;
    entry.storedIndex =
        stored.addWrite(placement, request.key(), request.latestKey(), delta, isSpare);
  }

  private boolean isFallback(Entry entry) {
    return entry.recipients.fallbackHash() == service.selfHash;
  }

  private boolean isPrimary(Entry entry) {
    return service.isPrimary(entry.recipients);
  }

  private boolean acceptsHint(Placement placement, boolean isSpare) {
    return (!isSpare || needsSpareCopy(placement))
        && service.replica.getWriteService().acceptsHint(isSpare);
  }

  private boolean needsSpareCopy(Placement placement) {
    return service.coordinator.sendsSpareCopy && !view.hasOverdueReplica(placement);
  }

  private void handleResults() {
    long nowNanos = context.loop().getNanos();
    if (stored.hasDurableRecord()) {
      service.coordinator.dispatcher.health.recordDirectWrite(nowNanos - startNanos, nowNanos);
    }
    if (!isActive()) {
      return;
    }
    if (nowNanos - deadlineNanos >= 0) {
      expire();
      return;
    }
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.storedIndex != Entry.NOT_STORED) {
        setResult(entry, nowNanos);
      }
    }
    finishBatch(nowNanos);
  }

  private void setResult(Entry entry, long nowNanos) {
    int partitionIndex = stored.getPartitionIndex(entry.storedIndex);
    ApplyResult result = stored.getResult(entry.storedIndex);
    switch (result.status()) {
      case DURABLE -> {
        if (isPrimary(entry)) {
          forwardMissingCopies(entry, view.getPlacement(partitionIndex), nowNanos);
        }
        entry.ack =
            isFallback(entry)
                ? service.votes.getReceipt(partitionIndex)
                : service.votes.getWriteVote(partitionIndex, entry.recipients.fallbackHash());
      }
      case SUPERSEDED -> setSuperseded(entry, partitionIndex, result);
      case TOO_MANY_SIBLINGS, TOO_MUCH_METADATA, METADATA_BUDGET_EXCEEDED -> {}
      case NOT_ADMITTED, FAILED -> setDiskError(entry);
    }
  }

  private void forwardMissingCopies(Entry entry, Placement placement, long nowNanos) {
    if (placement.transfer() != null
        || !service.replicaHashes.hasAllReplicas(
            view, placement.partitionIndex(), entry.recipients.replicaHashes())) {
      new DirectForwarding(service.coordinator.dispatcher, entry.request, view, nowNanos)
          .sendCopies(entry.delta, entry.recipients, needsSpareCopy(placement));
    }
  }

  private void setSuperseded(Entry entry, int partitionIndex, ApplyResult result) {
    Dot dot = entry.delta.versions().get(0).dot();
    long vote =
        result.hasHigherPosition(dot)
                && service.replica.assessCopies(entry.request.key(), dot, result)
                    == PriorAttemptOutcome.NONE
            ? service.votes.getVote(partitionIndex)
            : ReplicaAck.NONE;
    var refusal = new DirectRefusal(vote, DeltaFactory.describeSuperseded(dot, result));
    entry.setError(ErrorCode.SUPERSEDED, refusal.toMessage());
  }

  private void setDiskError(Entry entry) {
    entry.setError(
        ErrorCode.UNAVAILABLE,
        "the write to the disk of node " + context.selfId() + " failed or timed out");
  }

  boolean isActive() {
    return onCompletion != null;
  }

  void expire() {
    for (Entry entry : entries) {
      if (entry.storedIndex != Entry.NOT_STORED) {
        setDiskError(entry);
      }
    }
    finishBatch(context.loop().getNanos());
  }

  private void finishBatch(long nowNanos) {
    recordMetrics(nowNanos - receivedNanos);
    service.writeAdmission.release(entries.size(), sizeBytes);
    Runnable completion = onCompletion;
    onCompletion = null;
    entries = List.of();
    if (completion != null) {
      completion.run();
    }
  }

  /** A write counts on its primary. After other errors, the node that takes it over counts it. */
  private void recordMetrics(long latencyNanos) {
    int okCount = 0;
    int hintedCount = 0;
    int supersededCount = 0;
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (!isPrimary(entry)) {
        continue;
      }
      if (entry.errorCode != null) {
        supersededCount += entry.errorCode == ErrorCode.SUPERSEDED ? 1 : 0;
      } else if (entry.recipients.replicaHashes().length < Placement.QUORUM_SIZE) {
        hintedCount++;
      } else {
        okCount++;
      }
    }
    RequestMetrics metrics = service.coordinator.writeMetrics;
    metrics.countOutcome(WriteOutcome.OK, okCount);
    metrics.countOutcome(WriteOutcome.HINTED, hintedCount);
    metrics.countOutcome(ErrorCode.SUPERSEDED, supersededCount);
    metrics.recordLatency(latencyNanos, okCount + hintedCount);
  }
}
