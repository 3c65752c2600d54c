package dev.weir.core.request.replica;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteBatch;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the writes of a {@link Replica}: for any partition, whatever the coordinator's epoch. In a
 * partition that this node does not own, a write is a hint.
 *
 * <p>Thread ownership: the event loop.
 */
public final class WriteService {
  private final NodeContext context;
  private final Topology topology;
  private final Replica replica;
  private final Scheduler scheduler;
  private final Handoff handoff;

  private long writeCount;
  private long hintWriteCount;

  WriteService(
      NodeContext context,
      Topology topology,
      Replica replica,
      Scheduler scheduler,
      Handoff handoff) {
    this.context = context;
    this.topology = topology;
    this.replica = replica;
    this.scheduler = scheduler;
    this.handoff = handoff;
  }

  void start() {
    var peerWrites = new PeerWrites(context, topology, replica, this);
    context.messenger().register(ReplicaProtocol.WRITE, peerWrites::handleWrite);
    context.rpc().register(ReplicaProtocol.READ_REPAIR, this::handleReadRepair);
    context.rpc().register(ReplicaProtocol.MERGE_ENTRY, this::handleEntryMerge);
    context.rpc().register(WriteBack.METHOD, this::handleEntryMerge);
  }

  long getWriteCount() {
    return writeCount;
  }

  long getHintWriteCount() {
    return hintWriteCount;
  }

  /** Stores {@code batch}, which is not empty, and runs {@code onCompletion} in a later task. */
  public void storeBatch(ReplicaBatch batch, Runnable onCompletion) {
    writeCount += batch.getCount();
    hintWriteCount += batch.hintCount;
    long startNanos = context.loop().getNanos();
    WriteBatch records = batch.records;
    context
        .store()
        .applyBatch(
            records,
            () -> {
              scheduler.recordForegroundWrite(
                  batch.valueBytes, context.loop().getNanos() - startNanos);
              for (int i = 0; i < batch.getCount(); i++) {
                handoff.recordHint(batch.getPartitionIndex(i), batch.isSpare[i]);
              }
              onCompletion.run();
            });
  }

  /** Returns whether this node stores a direct write as a fallback. */
  public boolean acceptsHint(boolean isSpare) {
    return isEligibleFallback()
        && !replica.isUnrecorded()
        && !Objects.requireNonNull(topology.getView()).hasUnrecordedHost(context.self())
        && !(isSpare && isDiskSpaceLow());
  }

  boolean isEligibleFallback() {
    ClusterView view = topology.getView();
    return view != null && view.acceptsHints(context.selfId());
  }

  /** Spare copies leave the last quarter of the disk to the hints that a write depends on. */
  boolean isDiskSpaceLow() {
    return context.store().getFreeDiskBytes() < context.store().getDiskBytes() / 3;
  }

  private CompletableFuture<Boolean> handleReadRepair(NodeId coordinator, KeyEntry entry) {
    Placement placement = replica.findPlacement(coordinator, entry.key());
    if (placement == null || !placement.isReplica(context.selfId())) {
      return CompletableFuture.completedFuture(false);
    }
    return scheduler.submit(
        WorkClass.READ_REPAIR, entry.state().getValueBytes(), () -> storeEntry(placement, entry));
  }

  private CompletableFuture<Boolean> handleEntryMerge(NodeId coordinator, KeyEntry entry) {
    Placement placement = replica.findPlacement(coordinator, entry.key());
    return placement == null || !placement.isOwner(context.selfId())
        ? CompletableFuture.completedFuture(false)
        : storeEntry(placement, entry);
  }

  private CompletableFuture<Boolean> storeEntry(Placement placement, KeyEntry entry) {
    var stored = new CompletableFuture<Boolean>();
    context
        .store()
        .apply(
            placement.partitionIndex(),
            entry.key(),
            entry.state(),
            Origin.REPAIR,
            result -> stored.complete(result.status() == ApplyResult.Status.DURABLE));
    return stored;
  }
}
