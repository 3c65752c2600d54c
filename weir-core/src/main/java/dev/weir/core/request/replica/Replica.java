package dev.weir.core.request.replica;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.request.replica.ReplicaProtocol.ReadStatus;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.Store;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of each partition: the epoch in which it counts, and the reads that can count
 * for a quorum. {@link WriteService} and {@link ReadService} serve the coordinators.
 *
 * <p>Invariant: a reply carries the durable placement epoch as of the reply. So a write that was
 * answered in an epoch was durable here before this node was fenced out of that epoch.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Replica {
  /** Counts since the process started. */
  public record Status(long writeCount, long hintWriteCount, long readCount) {}

  private final NodeContext context;
  private final Topology topology;
  private final IntPredicate isCaughtUp;
  private final IntPredicate countsWithAllReplicas;

  private final IntToLongFunction completeTimesMs;
  private final WriteService writeService;
  private final ReadService readService;
  private final RecentReads recentReads = new RecentReads();

  private long readCount;

  public Replica(
      NodeContext context,
      Topology topology,
      Scheduler scheduler,
      Handoff handoff,
      IntPredicate isCaughtUp,
      IntPredicate countsWithAllReplicas,
      IntToLongFunction completeTimesMs) {
    this.context = context;
    this.topology = topology;
    this.isCaughtUp = isCaughtUp;
    this.countsWithAllReplicas = countsWithAllReplicas;

    this.completeTimesMs = completeTimesMs;
    this.writeService = new WriteService(context, topology, this, scheduler, handoff);
    this.readService = new ReadService(context, this);
  }

  public void start() {
    writeService.start();
    readService.start();
    if (topology.getView() != null) {
      recentReads.recordUnknownReads();
    }
    context.loop().scheduleRepeating(RecentReads.RETENTION_MS, recentReads::rotateGenerations);
  }

  /** As {@link Store#read}, for a state that can count for a client's quorum read. */
  public void readKey(
      int partitionIndex,
      Key key,
      long maxValueBytes,
      Predicate<Version> isSelected,
      Consumer<@Nullable KeyState> callback) {
    long startNumber = recentReads.startRead(key);
    context
        .store()
        .read(
            partitionIndex,
            key,
            maxValueBytes,
            isSelected,
            state -> {
              if (recentReads.finishRead(
                  key, state == null ? KeyState.EMPTY : state, startNumber)) {
                callback.accept(state);
              } else {
                readKey(partitionIndex, key, maxValueBytes, isSelected, callback);
              }
            });
  }

  /** As {@link #readKey}, for a {@code read} that returns the states of the first {@code keys}. */
  public CompletableFuture<List<KeyState>> readKeys(
      List<Key> keys, Supplier<CompletableFuture<List<KeyState>>> read) {
    long[] startNumbers = keys.stream().mapToLong(recentReads::startRead).toArray();
    boolean[] isValid = {true};
    return Futures.startAction(read)
        .whenComplete(
            (states, failure) -> {
              for (int i = 0; i < keys.size(); i++) {
                KeyState state =
                    failure == null && i < states.size() ? states.get(i) : KeyState.EMPTY;
                isValid[0] &= recentReads.finishRead(keys.get(i), state, startNumbers[i]);
              }
            })
        .thenCompose(
            states ->
                isValid[0] ? CompletableFuture.completedFuture(states) : readKeys(keys, read));
  }

  /** As {@link #readKey}. */
  public CompletableFuture<KeyPage> readRange(int partitionIndex, KeyRange range, PageLimit limit) {
    long orderHash = range.lower().orderHash();
    long scope = orderHash == range.upper().orderHash() ? orderHash : partitionIndex;
    long startNumber = recentReads.startRangeRead(scope);
    return context
        .store()
        .readRange(partitionIndex, range, limit)
        .whenComplete(
            (page, failure) -> {
              if (failure != null) {
                recentReads.finishRangeRead(scope, List.of(), startNumber);
              }
            })
        .thenCompose(
            page ->
                recentReads.finishRangeRead(scope, page.entries(), startNumber)
                    ? CompletableFuture.completedFuture(page)
                    : readRange(partitionIndex, range, limit));
  }

  /**
   * Returns what other copies of the write with {@code dot} can do, if {@code result} refuses it.
   */
  public PriorAttemptOutcome assessCopies(Key key, Dot dot, ApplyResult result) {
    if (result.status() != ApplyResult.Status.SUPERSEDED) {
      return PriorAttemptOutcome.NONE;
    }
    int partitionIndex =
        Objects.requireNonNull(topology.getView()).getPartitionIndex(key.getSlot());

    return result.isOutlasted()
        ? PriorAttemptOutcome.LATER_BOUND
        : recentReads.recordRefusal(partitionIndex, key, dot, result);
  }

  public WriteService getWriteService() {
    return writeService;
  }

  public void countRead() {
    readCount++;
  }

  public Status getStatus() {
    return new Status(writeService.getWriteCount(), writeService.getHintWriteCount(), readCount);
  }

  /**
   * Returns the placement epoch in which this copy counts towards a quorum now, or {@link
   * ReplicaProtocol#NO_EPOCH}. A replica that lost its disk may also have lost a fence.
   */
  public long getQuorumEpoch(int partitionIndex) {
    return isCaughtUp.test(partitionIndex)
        ? getCopyEpoch(partitionIndex)
        : ReplicaProtocol.NO_EPOCH;
  }

  /** As {@link #getQuorumEpoch}, for counting as a durable copy, which needs no catch-up. */
  long getCopyEpoch(int partitionIndex) {
    return isUnrecorded() ? ReplicaProtocol.NO_EPOCH : getReplyEpoch(partitionIndex);
  }

  /** Is at least the watermark of every replica, unless this copy has been reset. */
  public long getCompleteTimeMs(int partitionIndex) {
    return completeTimesMs.applyAsLong(partitionIndex);
  }

  /**
   * Returns a time to which this copy was complete throughout a read that began at the complete
   * time {@code startWatermarkMs}. A loss of data meanwhile has lowered it.
   */
  public long getReadWatermarkMs(int partitionIndex, long startWatermarkMs) {
    return Math.min(startWatermarkMs, getCompleteTimeMs(partitionIndex));
  }

  /** No member would notice that a disk at an unrecorded address has been discarded. */
  boolean isUnrecorded() {
    return topology.isUnrecorded(context.selfId());
  }

  ReadStatus getReadStatus(int partitionIndex) {
    if (isCaughtUp.test(partitionIndex)) {
      return ReadStatus.CAUGHT_UP;
    }
    return countsWithAllReplicas.test(partitionIndex)
        ? ReadStatus.NEEDS_ALL_REPLICAS
        : ReadStatus.NOT_CAUGHT_UP;
  }

  @Nullable Placement findPlacement(NodeId coordinator, Key key) {
    ClusterView view = topology.getView();
    return view == null ? null : findPlacement(coordinator, view.getPartitionIndex(key.getSlot()));
  }

  /** Returns null if this node must refuse the request: a banned node is never a copy. */
  @Nullable Placement findPlacement(NodeId coordinator, int partitionIndex) {
    ClusterView view = topology.getView();
    if (view == null || partitionIndex >= view.getPartitionCount()) {
      return null;
    }
    if (view.isBanned(coordinator) || view.isBanned(context.selfId())) {
      topology.onEpochMismatch(coordinator);
      return null;
    }
    return view.getPlacement(partitionIndex);
  }

  long getReplyEpoch(int partitionIndex) {
    ClusterView latest = topology.getView();
    ClusterView durable = topology.getDurableView();
    if (latest == null || durable == null || partitionIndex >= durable.getPartitionCount()) {
      return ReplicaProtocol.NO_EPOCH;
    }
    long epoch = durable.getPlacement(partitionIndex).epoch();
    return latest.getPlacement(partitionIndex).epoch() == epoch ? epoch : ReplicaProtocol.NO_EPOCH;
  }
}
