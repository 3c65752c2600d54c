package dev.weir.core.request.feed;

import dev.weir.core.context.NodeContext;
import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.request.feed.ChangeProtocol.History;
import dev.weir.core.request.feed.ChangeProtocol.ListRequest;
import dev.weir.core.request.feed.ChangeProtocol.Listing;
import dev.weir.core.request.feed.ChangeProtocol.PartitionReply;
import dev.weir.core.request.feed.ChangeProtocol.PartitionRequest;
import dev.weir.core.request.feed.ChangeProtocol.PeerPosition;
import dev.weir.core.request.feed.ChangeProtocol.ReadReply;
import dev.weir.core.request.feed.ChangeProtocol.SourceStatus;
import dev.weir.core.request.range.RangeException;
import dev.weir.core.request.replica.QuorumEligibilityCheck;
import dev.weir.core.request.replica.Replica;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.ReadQueue;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.PositionStatus;
import dev.weir.core.store.StoreStatus;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LossPeriod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the change feed from the local store, also for copies that count for no quorum.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ChangeSource {
  /** As {@code CatchUp.checkPosition}. */
  public interface PositionCheck {
    PositionStatus checkPosition(LogPosition position, boolean hasDiverged);
  }

  /** Bounds the memory of the replies, and the work that can queue ahead of a write. */
  private static final int MAX_RUNNING_COUNT = 4;

  /** Bounds the metadata of one reply to about 6 MB of heap. */
  private static final int MAX_STEP_COUNT = 16;

  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeContext context;
  private final QuorumEligibilityCheck guard;
  private final Topology topology;
  private final Replica replica;
  private final IntFunction<List<LossPeriod>> lossPeriods;
  private final PositionCheck positionCheck;
  private final Supplier<Map<NodeId, List<LogPosition>>> peerPositions;
  private final Function<LogPosition, Map<NodeId, List<LogPosition>>> sourcePositions;
  private final ChangeLog log;

  public ChangeSource(
      NodeContext context,
      QuorumEligibilityCheck guard,
      IntFunction<List<LossPeriod>> lossPeriods,
      PositionCheck positionCheck,
      Supplier<Map<NodeId, List<LogPosition>>> peerPositions,
      Function<LogPosition, Map<NodeId, List<LogPosition>>> sourcePositions) {
    this.sourcePositions = sourcePositions;
    this.peerPositions = peerPositions;
    this.positionCheck = positionCheck;
    this.lossPeriods = lossPeriods;
    this.context = context;
    this.guard = guard;
    this.topology = guard.topology();
    this.replica = guard.replica();
    log = context.store().getChangeLog();
  }

  public void start(IntPredicate isCaughtUp) {
    log.attachStampClock(context.stamps()::getMillis);
    log.configure(context.settings().get(ChangeLog.RETENTION_MS), isCaughtUp);
    registerMethod(ChangeProtocol.LIST, this::listChanges);
    registerMethod(ChangeProtocol.READ, this::readStates);
  }

  private <Q, R> void registerMethod(
      RpcMethod<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
    var queue = new ReadQueue(context.loop(), MAX_RUNNING_COUNT, RangeException::createOverloaded);
    context
        .rpc()
        .registerQuery(
            method,
            (sender, request) ->
                queue.submitRead(MAX_WAIT_NANOS, () -> handler.apply(sender, request)));
  }

  private ClusterView requireView(NodeId sender) {
    ClusterView view = topology.getView();
    if (view == null || view.isBanned(sender) || view.isBanned(context.selfId())) {
      topology.onEpochMismatch(sender);
      throw new OperationException("node %s has another ring".formatted(context.selfId()));
    }
    return view;
  }

  private CompletableFuture<Listing> listChanges(NodeId sender, ListRequest request) {
    return new LogListing(
            log,
            requireView(sender),
            request,
            context.stamps().getSkippedMs(),
            hasDiverged -> getStatus(requireView(sender), request, hasDiverged))
        .listChanges();
  }

  private SourceStatus getStatus(ClusterView view, ListRequest request, boolean hasDiverged) {
    int firstIndex = view.getPartitionIndex(request.filter().firstSlot());
    int lastIndex = view.getPartitionIndex(request.filter().lastSlot());
    long watermarkMs = Long.MAX_VALUE;
    boolean countsForQuorums = true;
    long lossStampMs = 0;
    for (int index : view.getOwnedPartitions(context.selfId())) {
      if (index >= firstIndex && index <= lastIndex) {
        watermarkMs = Math.min(watermarkMs, context.store().getWatermarkMs(index));
        countsForQuorums &= replica.getQuorumEpoch(index) == view.getPlacement(index).epoch();
        for (LossPeriod loss : lossPeriods.apply(index)) {
          long detectedMs = loss.untilMs() == 0 ? context.stamps().getMillis() : loss.untilMs();
          lossStampMs = Math.max(lossStampMs, detectedMs);
        }
      }
    }
    return new SourceStatus(
        view.getEpoch(),
        watermarkMs,
        countsForQuorums,
        log.findPositionBefore(request.resolvedMs()),
        lossStampMs,
        describeHistory(request, hasDiverged));
  }

  private @Nullable History describeHistory(ListRequest request, boolean hasDiverged) {
    LogPosition position = request.witnessPosition();
    if (position == null) {
      return null;
    }
    StoreStatus disk = request.position() == null ? context.store().getStatus() : null;
    PositionStatus status = positionCheck.checkPosition(position, hasDiverged);
    // After a memory snapshot, the peers may repeat their offsets too.
    boolean includesPeers =
        status.isUnreported()
            && position.incarnation() != context.store().getDurablePosition().incarnation();
    return new History(
        status,
        context.store().getDurablePosition(),
        disk != null && (disk.error() != null || disk.diskLow()),
        includesPeers ? listPositions(peerPositions.get()) : List.of(),
        status == PositionStatus.UNDETECTED
            ? listPositions(sourcePositions.apply(position))
            : List.of());
  }

  private static List<PeerPosition> listPositions(Map<NodeId, List<LogPosition>> positionsByPeer) {
    List<PeerPosition> result = new ArrayList<>();
    positionsByPeer.forEach(
        (peer, positions) -> positions.forEach(it -> result.add(new PeerPosition(peer, it))));
    return result;
  }

  private CompletableFuture<ReadReply> readStates(NodeId sender, List<PartitionRequest> requests) {
    requireView(sender);
    List<Key> keys = new ArrayList<>();
    int[] partitionIndexes = new int[requests.stream().mapToInt(it -> it.keys().size()).sum()];
    var valueIndexes = new BitSet();
    for (PartitionRequest request : requests) {
      int firstIndex = keys.size();
      keys.addAll(request.keys());
      Arrays.fill(partitionIndexes, firstIndex, keys.size(), request.partitionIndex());
      valueIndexes.set(firstIndex, keys.size(), request.needsValues());
    }
    List<PartitionReply> starts = requests.stream().map(this::describeCopy).toList();
    return replica
        .readKeys(
            keys,
            () ->
                loadStates(
                    partitionIndexes,
                    keys,
                    valueIndexes,
                    ChangeProtocol.MAX_VALUE_BYTES,
                    MAX_STEP_COUNT))
        .thenApply(
            states ->
                new ReadReply(
                    createReplies(requests, starts, states), context.store().getDurablePosition()));
  }

  /**
   * The states at {@code valueIndexes} have their values, as far as those fit in {@code
   * maxValueBytes}. Each of up to {@code stepCount} reads ends at the store's metadata limit.
   */
  private CompletableFuture<List<KeyState>> loadStates(
      int[] partitionIndexes,
      List<Key> keys,
      BitSet valueIndexes,
      long maxValueBytes,
      int stepCount) {
    List<KeyState> states = new ArrayList<>(keys.size());
    return context
        .store()
        .readDurableStates(
            partitionIndexes,
            keys,
            stored -> {
              states.clear();
              states.addAll(stored);
              return selectValues(stored, valueIndexes, maxValueBytes);
            })
        .thenCompose(
            loaded -> {
              long remainingBytes = maxValueBytes;
              for (int i = 0; i < loaded.size(); i++) {
                if (!loaded.get(i).isEmpty()) {
                  states.set(i, loaded.get(i));
                  remainingBytes -= loaded.get(i).getValueBytes();
                }
              }
              if (states.size() == keys.size() || stepCount == 1) {
                return CompletableFuture.completedFuture(states);
              }
              return loadStates(
                      Arrays.copyOfRange(partitionIndexes, states.size(), keys.size()),
                      keys.subList(states.size(), keys.size()),
                      valueIndexes.get(states.size(), keys.size()),
                      remainingBytes,
                      stepCount - 1)
                  .thenApply(later -> Stream.concat(states.stream(), later.stream()).toList());
            });
  }

  private static List<KeyState> selectValues(
      List<KeyState> states, BitSet valueIndexes, long maxValueBytes) {
    List<KeyState> selected = new ArrayList<>(states.size());
    long remainingBytes = maxValueBytes;
    for (KeyState state : states) {
      boolean isSelected =
          valueIndexes.get(selected.size()) && state.getValueBytes() <= remainingBytes;
      remainingBytes -= isSelected ? state.getValueBytes() : 0;
      selected.add(isSelected ? state : KeyState.EMPTY);
    }
    return selected;
  }

  private PartitionReply describeCopy(PartitionRequest request) {
    int index = request.partitionIndex();
    ClusterView view = Objects.requireNonNull(topology.getView());
    long epoch =
        index < view.getPartitionCount()
            ? view.getPlacement(index).epoch()
            : ReplicaProtocol.NO_EPOCH;
    return new PartitionReply(
        epoch != ReplicaProtocol.NO_EPOCH && guard.needsAllReplicas(index, epoch)
            ? ChangeProtocol.encodeAllReplicasEpoch(epoch)
            : replica.getQuorumEpoch(index),
        replica.getCompleteTimeMs(index),
        List.of());
  }

  private List<KeyState> addLossPeriods(PartitionRequest request, List<KeyState> states) {
    return request.isBackup()
        ? states.stream()
            .map(new PinnedLosses(lossPeriods.apply(request.partitionIndex()))::addEntry)
            .toList()
        : states;
  }

  private List<PartitionReply> createReplies(
      List<PartitionRequest> requests, List<PartitionReply> starts, List<KeyState> states) {
    List<PartitionReply> replies = new ArrayList<>();
    int firstIndex = 0;
    for (PartitionRequest request : requests) {
      PartitionReply start = starts.get(replies.size());
      PartitionReply end = describeCopy(request);
      int endIndex = Math.min(states.size(), firstIndex + request.keys().size());
      replies.add(
          new PartitionReply(
              start.quorumEpoch() == end.quorumEpoch()
                  ? end.quorumEpoch()
                  : ReplicaProtocol.NO_EPOCH,
              Math.min(start.watermarkMs(), end.watermarkMs()),
              addLossPeriods(request, states.subList(firstIndex, endIndex))));
      firstIndex = endIndex;
    }
    return replies;
  }
}
