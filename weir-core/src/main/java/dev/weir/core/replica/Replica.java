package dev.weir.core.replica;

import dev.weir.core.clock.sync.ClockSampler;
import dev.weir.core.context.NodeContext;
import dev.weir.core.hint.Handoff;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.replica.ReplicaProtocol.Read;
import dev.weir.core.replica.ReplicaProtocol.ReadReply;
import dev.weir.core.replica.ReplicaProtocol.ReadStatus;
import dev.weir.core.replica.ReplicaProtocol.ValueRead;
import dev.weir.core.replica.ReplicaProtocol.Write;
import dev.weir.core.replica.ReplicaProtocol.WriteReply;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.scheduler.Scheduler;
import dev.weir.core.scheduler.WorkClass;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.Origin;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.Store;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves coordinators from the local store. It stores a write for any partition, whatever the
 * coordinator's epoch; in a partition that this node does not own, the write is a hint.
 *
 * <p>Invariant: a reply carries the durable placement epoch as of the reply. So a write that was
 * answered in an epoch was durable here before this node was fenced out of that epoch.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Replica {
  /** Counts since the process started. */
  public record Status(long writeCount, long hintWriteCount, long readCount) {}

  /** What the reply to a write needs. A stalled disk must not retain its value. */
  private record WriteHeader(long requestId, int partitionIndex, long holderEpoch) {}

  private static final long MAX_WAITING_BYTES = 16 << 20;
  private static final long HEAP_BYTES_PER_ENTRY = 256;

  /** Leaves a write time to succeed. Without a response, its value may then expire late. */
  private static final long AGE_CHECK_TIMEOUT_MS = 250;

  private final NodeContext context;
  private final Topology topology;
  private final Scheduler scheduler;
  private final Handoff handoff;
  private final IntPredicate isCaughtUp;
  private final IntPredicate countsWithAllReplicas;
  private final IntToLongFunction completeTimesMs;
  private final RestartCheck restartCheck;
  private final ReadProgressReporter readProgress;
  private final RecentReads recentReads = new RecentReads();

  /** The heap of the writes that wait for a save of the clock or a {@link RestartCheck}. */
  private long waitingBytes;

  private long writeCount;
  private long hintWriteCount;
  private long readCount;

  public Replica(
      NodeContext context,
      Topology topology,
      Scheduler scheduler,
      Handoff handoff,
      IntPredicate isCaughtUp,
      IntPredicate countsWithAllReplicas,
      IntToLongFunction completeTimesMs,
      Predicate<NodeId> isUsable) {
    this.context = context;
    this.topology = topology;
    this.scheduler = scheduler;
    this.handoff = handoff;
    this.isCaughtUp = isCaughtUp;
    this.countsWithAllReplicas = countsWithAllReplicas;
    this.completeTimesMs = completeTimesMs;
    this.restartCheck = new RestartCheck(context, isUsable);
    this.readProgress = new ReadProgressReporter(context);
  }

  public void start() {
    context.messenger().register(ReplicaProtocol.WRITE, this::handleWrite);
    context.messenger().register(ReplicaProtocol.READ, this::handleRead);
    context.messenger().register(ReplicaProtocol.LIVE_READ, this::handleRead);
    context.rpc().register(ReplicaProtocol.READ_REPAIR, this::handleReadRepair);
    context.rpc().registerQuery(ReplicaProtocol.READ_VALUES, this::handleValueRead);
    context.rpc().register(ReplicaProtocol.MERGE_MARKER, this::handleMarkerMerge);
    new SequenceCheckService(context, this).start();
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
  public CopyEffect assessCopies(Key key, Dot dot, ApplyResult result) {
    if (result.status() != ApplyResult.Status.SUPERSEDED) {
      return CopyEffect.NONE;
    }
    return result.isOutlasted()
        ? CopyEffect.LATER_BOUND
        : recentReads.recordRefusal(
            Objects.requireNonNull(topology.getView()).getPartitionIndex(key.getSlot()),
            key,
            dot,
            result);
  }

  public void countRead() {
    readCount++;
  }

  public Status getStatus() {
    return new Status(writeCount, hintWriteCount, readCount);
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

  private void handleWrite(NodeId coordinator, Write write) {
    long requestId = write.requestId();
    int partitionIndex = write.partitionIndex();
    var header = new WriteHeader(requestId, partitionIndex, write.holderEpoch());
    Placement placement = findPlacement(coordinator, partitionIndex);
    if (placement == null || (write.isSpare() && isDiskSpaceLow())) {
      sendWriteReply(coordinator, header, ApplyResult.FAILED, CopyEffect.NONE);
      return;
    }
    boolean isOwner = placement.isOwner(context.selfId());
    Version version = write.delta().versions().get(0);
    // An old disk or a stopped clock would otherwise both stamp a write too low and accept it.
    boolean isUnchecked =
        coordinator.equals(context.selfId())
            && !context.stamps().tryAcceptOwnStamp(version.timestampMs());
    if (isUnchecked || isUnrecorded() || (!isOwner && !isEligibleFallback())) {
      sendWriteReply(coordinator, header, ApplyResult.NOT_ADMITTED, CopyEffect.NONE);
      return;
    }
    if (!tryCheckWriteAge(coordinator, version)
        || !context.stamps().tryAcceptWrite(version.timestampMs(), version.horizonMs())) {
      var reply =
          new WriteReply(
              requestId,
              ReplicaProtocol.NO_EPOCH,
              ApplyResult.FAILED,
              CopyEffect.NONE,
              context.stamps().getState(),
              /* fenceEpoch= */ 0,
              /* holders= */ null);
      context.messenger().send(coordinator, ReplicaProtocol.WRITE_REPLY, reply);
      return;
    }
    Key key = write.key();
    Dot dot = version.dot();
    trackAndStoreWrite(
        coordinator,
        placement,
        key,
        write.delta(),
        write.isSpare(),
        result -> sendWriteReply(coordinator, header, result, assessCopies(key, dot, result)));
  }

  /** A connection keeps its order, so the response precedes the restamped write. */
  private boolean tryCheckWriteAge(NodeId coordinator, Version version) {
    if (!context.stamps().mayPrecedeResumption(coordinator, version)) {
      return true;
    }
    Futures.handleOutcome(
        context.loop(),
        ClockSampler.fetchStampState(context, coordinator, AGE_CHECK_TIMEOUT_MS),
        state -> context.stamps().recordRoundTrip(coordinator),
        failure -> context.stamps().recordRoundTrip(coordinator));
    return false;
  }

  /** Stores a direct write whose times the stamp clock has accepted. */
  public void applyWrite(
      Placement placement,
      Key key,
      KeyState delta,
      boolean isSpare,
      Consumer<ApplyResult> callback) {
    trackAndStoreWrite(/* coordinator= */ null, placement, key, delta, isSpare, callback);
  }

  private void trackAndStoreWrite(
      @Nullable NodeId coordinator,
      Placement placement,
      Key key,
      KeyState delta,
      boolean isSpare,
      Consumer<ApplyResult> callback) {
    // Even an unacknowledged copy would pass its lagging stamp on to the write's other copies.
    CompletableFuture<?> clockSave =
        context.stamps().trackWrite(coordinator, key, delta.versions().get(0));
    if (clockSave == null) {
      checkAndStoreWrite(placement, key, delta, isSpare, callback);
    } else if (waitingBytes >= MAX_WAITING_BYTES) {
      context.loop().execute(() -> callback.accept(ApplyResult.FAILED));
    } else {
      long heapBytes = estimateHeapBytes(key, delta);
      waitingBytes += heapBytes;
      Futures.handleOutcome(
          context.loop(),
          clockSave.whenComplete((saved, failure) -> waitingBytes -= heapBytes),
          saved -> checkAndStoreWrite(placement, key, delta, isSpare, callback),
          failure -> callback.accept(ApplyResult.FAILED));
    }
  }

  private static long estimateHeapBytes(Key key, KeyState delta) {
    return key.getBytes().length
        + delta.getValueBytes()
        + HEAP_BYTES_PER_ENTRY * delta.countMetadataEntries();
  }

  /** Checks take at most half of the heap for waiting writes, so that they fail no write. */
  private void checkAndStoreWrite(
      Placement placement,
      Key key,
      KeyState delta,
      boolean isSpare,
      Consumer<ApplyResult> callback) {
    int partitionIndex = placement.partitionIndex();
    Version version = delta.versions().get(0);
    if (isSpare
        || (isCaughtUp.test(partitionIndex) && placement.isReplica(context.selfId()))
        || !placement.isOwner(context.selfId())
        || !restartCheck.mayLackMarker(version, getCompleteTimeMs(partitionIndex))
        || waitingBytes >= MAX_WAITING_BYTES / 2) {
      storeWrite(placement, key, delta, isSpare, callback);
      return;
    }
    long heapBytes = estimateHeapBytes(key, delta);
    waitingBytes += heapBytes;
    Futures.detachFuture(
        context.loop(),
        restartCheck
            .findRefusal(placement, key, version)
            .thenAccept(
                refusal -> {
                  waitingBytes -= heapBytes;
                  if (refusal.isPresent()) {
                    callback.accept(refusal.get());
                  } else if (version.horizonMs() < context.stamps().getState().horizonFloorMs()) {
                    callback.accept(ApplyResult.NOT_ADMITTED);
                  } else {
                    storeWrite(placement, key, delta, /* isSpare= */ false, callback);
                  }
                }));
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
    long completeTimeMs = getCompleteTimeMs(partitionIndex);
    context
        .store()
        .apply(
            partitionIndex,
            key,
            delta,
            isOwner && !isSpare ? Origin.CLIENT : Origin.HINT,
            result -> {
              scheduler.recordForegroundWrite(valueBytes, context.loop().getNanos() - startNanos);
              handoff.recordHint(partitionIndex, key, isSpare);
              callback.accept(result.withCompleteTime(completeTimeMs));
            });
  }

  /** Returns whether this node stores a direct write as a fallback. */
  public boolean acceptsHint(boolean isSpare) {
    return isEligibleFallback()
        && !isUnrecorded()
        && !Objects.requireNonNull(topology.getView()).hasUnrecordedHost(context.self())
        && !(isSpare && isDiskSpaceLow());
  }

  /** No member would notice that a disk at an unrecorded address has been discarded. */
  private boolean isUnrecorded() {
    return topology.isUnrecorded(context.selfId());
  }

  private boolean isEligibleFallback() {
    ClusterView view = topology.getView();
    return view != null && view.acceptsHints(context.selfId());
  }

  private void sendWriteReply(
      NodeId coordinator, WriteHeader header, ApplyResult result, CopyEffect effect) {
    int partitionIndex = header.partitionIndex();
    // A coordinator of release 0.3.0 takes each counted refusal for one without an effect.
    CopyEffect sentEffect = context.features().isOpen() ? effect : CopyEffect.NONE;
    long epoch =
        result.countsForQuorum() && sentEffect == effect
            ? getQuorumEpoch(partitionIndex)
            : ReplicaProtocol.NO_EPOCH;
    boolean mayCountAsCopy =
        result.status() == ApplyResult.Status.DURABLE
            || result.status() == ApplyResult.Status.SUPERSEDED;
    var reply =
        new WriteReply(
            header.requestId(),
            epoch,
            result,
            sentEffect,
            null,
            getFenceEpoch(coordinator),
            mayCountAsCopy ? findNewerHolders(header) : null);
    context.messenger().send(coordinator, ReplicaProtocol.WRITE_REPLY, reply);
  }

  /** A displaced {@code coordinator} must learn of the move before it counts its own copy. */
  private long getFenceEpoch(NodeId coordinator) {
    ClusterView view = topology.getView();
    return view != null && topology.isUnrecorded(coordinator) && context.features().isOpen()
        ? view.getEpoch()
        : 0;
  }

  private ReplicaProtocol.@Nullable NewerHolders findNewerHolders(WriteHeader header) {
    ClusterView view = Objects.requireNonNull(topology.getView());
    Placement placement = view.getPlacement(header.partitionIndex());
    long holderEpoch = placement.formerHolders().viewEpoch();
    return holderEpoch > header.holderEpoch()
        ? new ReplicaProtocol.NewerHolders(holderEpoch, view.getHolders().listHolders(placement))
        : null;
  }

  private void handleRead(NodeId coordinator, Read read) {
    readProgress.recordStart(coordinator);
    if (findPlacement(coordinator, read.partitionIndex()) == null) {
      sendReadFailure(coordinator, read, ReplicaProtocol.NO_EPOCH);
    } else if (!read.allowsStale()
        && getReadStatus(read.partitionIndex()) == ReadStatus.NOT_CAUGHT_UP) {
      // The coordinator would discard the values, and it asks several times for each read.
      long epoch = getReplyEpoch(read.partitionIndex());
      sendReadReply(coordinator, read, epoch, ReadStatus.NOT_CAUGHT_UP, 0, KeyState.EMPTY);
    } else {
      countRead();
      runReadStep(coordinator, read, () -> startRead(coordinator, read));
    }
  }

  private ReadStatus getReadStatus(int partitionIndex) {
    if (isCaughtUp.test(partitionIndex)) {
      return ReadStatus.CAUGHT_UP;
    }
    return countsWithAllReplicas.test(partitionIndex)
        ? ReadStatus.NEEDS_ALL_REPLICAS
        : ReadStatus.NOT_CAUGHT_UP;
  }

  /** A read changes no replicated state, so an exception in {@code step} fails that read alone. */
  private void runReadStep(NodeId coordinator, Read read, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      context.loop().reportRequestFailure("replica read", e);
      sendReadFailure(coordinator, read, ReplicaProtocol.NO_EPOCH);
    }
  }

  private void startRead(NodeId coordinator, Read read) {
    int partitionIndex = read.partitionIndex();
    // Both conditions must hold throughout the read, or its state could predate them.
    long startEpoch = getReplyEpoch(partitionIndex);
    ReadStatus startStatus = getReadStatus(partitionIndex);
    long startWatermarkMs = getCompleteTimeMs(partitionIndex);
    Consumer<@Nullable KeyState> finishRead =
        state -> {
          long epoch =
              getReplyEpoch(partitionIndex) == startEpoch ? startEpoch : ReplicaProtocol.NO_EPOCH;
          if (state == null) {
            sendReadFailure(coordinator, read, epoch);
            return;
          }
          long watermarkMs = getReadWatermarkMs(partitionIndex, startWatermarkMs);
          ReadStatus status =
              getReadStatus(partitionIndex) == startStatus ? startStatus : ReadStatus.NOT_CAUGHT_UP;
          sendReadReply(coordinator, read, epoch, status, watermarkMs, state);
        };
    readKey(
        partitionIndex,
        read.key(),
        read.maxValueBytes(),
        read.createValueFilter(),
        state -> runReadStep(coordinator, read, () -> finishRead.accept(state)));
  }

  private static MessageType<ReadReply> selectReplyType(Read read, KeyState state) {
    if (read.time() != null && !state.isEmpty()) {
      return ReplicaProtocol.LIVE_READ_REPLY;
    }
    return state.getValueBytes() > ReplicaProtocol.MAX_SMALL_READ_REPLY_BYTES
        ? ReplicaProtocol.LARGE_READ_REPLY
        : ReplicaProtocol.READ_REPLY;
  }

  private void sendReadFailure(NodeId coordinator, Read read, long epoch) {
    sendReadReply(coordinator, read, epoch, ReadStatus.FAILED, 0, KeyState.EMPTY);
  }

  /** The store omits values by the size of {@code storedState}, so the reply must do the same. */
  private void sendReadReply(
      NodeId coordinator,
      Read read,
      long epoch,
      ReadStatus status,
      long watermarkMs,
      KeyState storedState) {
    long costBytes = storedState.getCostBytes();
    long omittedBytes = read.time() == null && costBytes > read.maxValueBytes() ? costBytes : 0;
    KeyState state = omittedBytes > 0 ? KeyState.EMPTY : storedState;
    var reply = new ReadReply(read.requestId(), epoch, status, watermarkMs, state, omittedBytes);
    context.messenger().send(coordinator, selectReplyType(read, state), reply);
    readProgress.recordReply(coordinator);
  }

  private CompletableFuture<KeyState> handleValueRead(NodeId coordinator, ValueRead read) {
    Placement placement = findPlacement(coordinator, read.key());
    if (placement == null) {
      throw new OperationException("this node or coordinator=" + coordinator + " is not a member");
    }
    Set<Dot> dots = Set.copyOf(read.dots());
    Predicate<Version> isRequested = version -> dots.contains(version.dot());
    var loaded = new CompletableFuture<Optional<KeyState>>();
    context
        .store()
        .read(
            placement.partitionIndex(),
            read.key(),
            ValueRead.MAX_VALUE_BYTES,
            isRequested,
            state -> loaded.complete(Optional.ofNullable(state)));
    return loaded.thenApply(
        result -> {
          KeyState state =
              result.orElseThrow(() -> new OperationException("the store's read failed"));
          return StateParts.isolateVersions(
              state,
              state.versions().stream().filter(isRequested.and(it -> it.value() != null)).toList());
        });
  }

  private CompletableFuture<Boolean> handleReadRepair(NodeId coordinator, KeyEntry entry) {
    Placement placement = findPlacement(coordinator, entry.key());
    if (placement == null || !placement.isReplica(context.selfId())) {
      return CompletableFuture.completedFuture(false);
    }
    return scheduler.submit(
        WorkClass.READ_REPAIR, entry.state().getValueBytes(), () -> mergeEntry(placement, entry));
  }

  private CompletableFuture<Boolean> handleMarkerMerge(NodeId coordinator, KeyEntry entry) {
    Placement placement = findPlacement(coordinator, entry.key());
    return placement == null || !placement.isOwner(context.selfId())
        ? CompletableFuture.completedFuture(false)
        : mergeEntry(placement, entry);
  }

  private CompletableFuture<Boolean> mergeEntry(Placement placement, KeyEntry entry) {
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

  @Nullable Placement findPlacement(NodeId coordinator, Key key) {
    ClusterView view = topology.getView();
    return view == null ? null : findPlacement(coordinator, view.getPartitionIndex(key.getSlot()));
  }

  /** Returns null if this node must refuse the request: a banned node is never a copy. */
  private @Nullable Placement findPlacement(NodeId coordinator, int partitionIndex) {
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

  private long getReplyEpoch(int partitionIndex) {
    ClusterView latest = topology.getView();
    ClusterView durable = topology.getDurableView();
    if (latest == null || durable == null || partitionIndex >= durable.getPartitionCount()) {
      return ReplicaProtocol.NO_EPOCH;
    }
    long epoch = durable.getPlacement(partitionIndex).epoch();
    return latest.getPlacement(partitionIndex).epoch() == epoch ? epoch : ReplicaProtocol.NO_EPOCH;
  }

  /** Spare copies leave the last quarter of the disk to the hints that a write depends on. */
  private boolean isDiskSpaceLow() {
    return context.store().getFreeDiskBytes() < context.store().getDiskBytes() / 3;
  }
}
