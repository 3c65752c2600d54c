package dev.weir.core.request.replica;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.request.replica.ReplicaProtocol.Write;
import dev.weir.core.request.replica.ReplicaProtocol.WriteReply;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the writes of a {@link Replica}: for any partition, whatever the coordinator's epoch. In a
 * partition that this node does not own, a write is a hint.
 *
 * <p>Thread ownership: the event loop.
 */
public final class WriteService {
  /** What the reply to a write needs. A stalled disk must not retain its value. */
  private record WriteHeader(long requestId, int partitionIndex, long holderEpoch) {}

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
    context.messenger().register(ReplicaProtocol.WRITE, this::handleWrite);
    context.rpc().register(ReplicaProtocol.READ_REPAIR, this::handleReadRepair);
    context.rpc().register(ReplicaProtocol.MERGE_MARKER, this::handleMarkerMerge);
    context.rpc().register(WriteBack.METHOD, this::handleMarkerMerge);
  }

  long getWriteCount() {
    return writeCount;
  }

  long getHintWriteCount() {
    return hintWriteCount;
  }

  private void handleWrite(NodeId coordinator, Write write) {
    long requestId = write.requestId();
    int partitionIndex = write.partitionIndex();
    var header = new WriteHeader(requestId, partitionIndex, write.holderEpoch());
    Placement placement = replica.findPlacement(coordinator, partitionIndex);
    if (placement == null || (write.isSpare() && isDiskSpaceLow())) {
      sendWriteReply(coordinator, header, ApplyResult.FAILED, PriorAttemptOutcome.NONE);
      return;
    }
    boolean isOwner = placement.isOwner(context.selfId());
    Version version = write.delta().versions().get(0);
    // An old disk or a stopped clock would otherwise both stamp a write too low and accept it.
    boolean isUnchecked =
        coordinator.equals(context.selfId())
            && !context.stamps().tryAcceptOwnStamp(version.timestampMs());
    if (isUnchecked || replica.isUnrecorded() || (!isOwner && !isEligibleFallback())) {
      sendWriteReply(coordinator, header, ApplyResult.NOT_ADMITTED, PriorAttemptOutcome.NONE);
      return;
    }
    if (!context.stamps().tryAcceptWrite(version.timestampMs(), version.horizonMs())) {
      var reply =
          new WriteReply(
              requestId,
              ReplicaProtocol.NO_EPOCH,
              ApplyResult.FAILED,
              PriorAttemptOutcome.NONE,
              context.stamps().getState(),
              /* fenceEpoch= */ 0,
              /* holders= */ null);
      context.messenger().send(coordinator, ReplicaProtocol.WRITE_REPLY, reply);
      return;
    }
    Key key = write.key();
    Dot dot = version.dot();
    storeWrite(
        placement,
        key,
        write.delta(),
        write.isSpare(),
        result -> {
          sendWriteReply(coordinator, header, result, replica.assessCopies(key, dot, result));
        });
  }

  /** Stores a direct write whose times the stamp clock has accepted. */
  public void applyWrite(
      Placement placement,
      Key key,
      KeyState delta,
      boolean isSpare,
      Consumer<ApplyResult> callback) {
    storeWrite(placement, key, delta, isSpare, callback);
  }

  private void storeWrite(
      Placement placement,
      Key key,
      KeyState delta,
      boolean isSpare,
      Consumer<ApplyResult> callback) {
    int partitionIndex = placement.partitionIndex();
    boolean isOwner = placement.isOwner(context.selfId());
    writeCount++;
    hintWriteCount += isOwner ? 0 : 1;
    long valueBytes = delta.getValueBytes();
    long startNanos = context.loop().getNanos();

    context
        .store()
        .apply(
            partitionIndex,
            key,
            delta,
            isOwner && !isSpare ? Origin.CLIENT : Origin.HINT,
            result -> {
              scheduler.recordForegroundWrite(valueBytes, context.loop().getNanos() - startNanos);
              handoff.recordHint(partitionIndex, isSpare);
              callback.accept(result);
            });
  }

  /** Returns whether this node stores a direct write as a fallback. */
  public boolean acceptsHint(boolean isSpare) {
    return isEligibleFallback()
        && !replica.isUnrecorded()
        && !Objects.requireNonNull(topology.getView()).hasUnrecordedHost(context.self())
        && !(isSpare && isDiskSpaceLow());
  }

  private boolean isEligibleFallback() {
    ClusterView view = topology.getView();
    return view != null && view.acceptsHints(context.selfId());
  }

  /** Spare copies leave the last quarter of the disk to the hints that a write depends on. */
  private boolean isDiskSpaceLow() {
    return context.store().getFreeDiskBytes() < context.store().getDiskBytes() / 3;
  }

  private void sendWriteReply(
      NodeId coordinator, WriteHeader header, ApplyResult result, PriorAttemptOutcome effect) {
    int partitionIndex = header.partitionIndex();

    long epoch = replica.getQuorumEpoch(partitionIndex);
    boolean mayCountAsCopy =
        result.status() == ApplyResult.Status.DURABLE
            || result.status() == ApplyResult.Status.SUPERSEDED;
    var reply =
        new WriteReply(
            header.requestId(),
            epoch,
            result,
            effect,
            null,
            getFenceEpoch(coordinator),
            mayCountAsCopy ? findNewerHolders(header) : null);
    context.messenger().send(coordinator, ReplicaProtocol.WRITE_REPLY, reply);
  }

  /** A displaced {@code coordinator} must learn of the move before it counts its own copy. */
  private long getFenceEpoch(NodeId coordinator) {
    ClusterView view = topology.getView();
    return view != null && topology.isUnrecorded(coordinator) ? view.getEpoch() : 0;
  }

  private ReplicaProtocol.@Nullable NewerHolders findNewerHolders(WriteHeader header) {
    ClusterView view = Objects.requireNonNull(topology.getView());
    Placement placement = view.getPlacement(header.partitionIndex());
    long holderEpoch = placement.formerHolders().viewEpoch();
    return holderEpoch > header.holderEpoch()
        ? new ReplicaProtocol.NewerHolders(holderEpoch, view.getHolders().listHolders(placement))
        : null;
  }

  private CompletableFuture<Boolean> handleReadRepair(NodeId coordinator, KeyEntry entry) {
    Placement placement = replica.findPlacement(coordinator, entry.key());
    if (placement == null || !placement.isReplica(context.selfId())) {
      return CompletableFuture.completedFuture(false);
    }
    return scheduler.submit(
        WorkClass.READ_REPAIR, entry.state().getValueBytes(), () -> storeEntry(placement, entry));
  }

  private CompletableFuture<Boolean> handleMarkerMerge(NodeId coordinator, KeyEntry entry) {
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
