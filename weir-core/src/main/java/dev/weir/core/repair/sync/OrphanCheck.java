package dev.weir.core.repair.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.repair.sync.SyncProtocol.KeysRequest;
import dev.weir.core.repair.sync.SyncProtocol.LookupResponse;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.scheduler.WorkClass;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Store;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards the <i>orphans</i> of a restored directory: writers' values that a replica has never
 * seen although it is complete beyond their stamps. The key may have forgotten the write that
 * replaced such a value. An intact directory has none.
 *
 * <p>An acknowledged value looks the same if its second disk has left service too. So nothing is
 * discarded before every other member has ruled that out; see {@link DiskLosses}.
 *
 * <p>Invariant: a process neither syncs a partition nor sends its values before this check. The
 * replicas that answer {@linkplain PartitionStates#holdCompleteTimes hold their complete times}, so
 * no value that passes becomes an orphan later.
 *
 * <p>Thread ownership: the event loop.
 */
public final class OrphanCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(OrphanCheck.class);
  private static final long RETRY_INTERVAL_MS = 250;
  private static final long HOLD_TIMEOUT_MS = 1_000;

  private static final long DATA_LOSS = -1;

  /** Takes a partition index, and returns its complete time or {@link #DATA_LOSS}. */
  private static final RpcMethod<Integer, Long> HOLD =
      RpcMethod.ofJson(62, "repair.hold", TrafficClass.CONTROL, Integer.class, Long.class);

  private final RepairContext context;
  private final Store store;

  /** By partition that had data at the start, until all other replicas have answered. */
  private final Map<Integer, Set<NodeId>> answeredReplicas = new TreeMap<>();

  private final Map<Integer, CompletableFuture<Void>> runningChecks = new TreeMap<>();

  /** Partitions with suspected orphans, which are not searched again before all members answer. */
  private final Map<Integer, Long> undecidedHorizonsMs = new TreeMap<>();

  private @Nullable Supplier<CompletableFuture<DiskLosses>> diskLossQuery;
  private @Nullable CompletableFuture<DiskLosses> nextDiskLosses;

  public OrphanCheck(RepairContext context) {
    this.context = context;
    this.store = context.store();
    store.getPartitionsWithData().forEach(index -> answeredReplicas.put(index, new TreeSet<>()));
  }

  /** Where {@code hasDataLoss}, an old disk may hold acknowledged writes that this copy lacks. */
  public void start(
      IntPredicate hasDataLoss, Supplier<CompletableFuture<DiskLosses>> diskLossQuery) {
    this.diskLossQuery = diskLossQuery;
    context
        .node()
        .rpc()
        .register(HOLD, (sender, index) -> holdPartition(sender, index, hasDataLoss));
    context.loop().execute(this::checkAllPartitions);
  }

  /**
   * Completes once the partition has no orphan that {@code peer} could have forgotten. A replica
   * must have answered itself, since another may have lost its latest complete time in a crash.
   */
  CompletableFuture<Void> checkPartition(int partitionIndex, NodeId peer) {
    if (isChecked(partitionIndex, peer)) {
      return completedFuture(null);
    }
    return startCheck(partitionIndex)
        .thenRun(
            () -> {
              if (!isChecked(partitionIndex, peer)) {
                throw new OperationException(
                    "node %s has not answered the orphan check of partitionIndex=%d"
                        .formatted(peer, partitionIndex));
              }
            });
  }

  private boolean isChecked(int partitionIndex, NodeId peer) {
    Set<NodeId> answered = answeredReplicas.get(partitionIndex);
    return answered == null
        || answered.contains(peer)
        || (!answered.isEmpty() && !context.getOtherReplicas(partitionIndex).contains(peer));
  }

  private CompletableFuture<Void> startCheck(int partitionIndex) {
    CompletableFuture<Void> check = runningChecks.get(partitionIndex);
    if (check == null || check.isDone()) {
      check = Futures.startAction(() -> runCheck(partitionIndex));
      runningChecks.put(partitionIndex, check);
    }
    return check;
  }

  private void checkAllPartitions() {
    List<Integer> unanswered =
        answeredReplicas.entrySet().stream()
            .filter(it -> it.getValue().isEmpty())
            .map(Map.Entry::getKey)
            .toList();
    unanswered.forEach(index -> Futures.detachFuture(context.loop(), startCheck(index)));
    if (!unanswered.isEmpty()) {
      context.loop().scheduleMillis(RETRY_INTERVAL_MS, this::checkAllPartitions);
    }
  }

  private CompletableFuture<Long> holdPartition(
      NodeId sender, int partitionIndex, IntPredicate hasDataLoss) {
    if (!context.getPlacement(partitionIndex).isReplica(context.node().selfId())) {
      context.topology().onEpochMismatch(sender);
      throw new OperationException(
          "node %s is no replica of partitionIndex=%d"
              .formatted(context.node().selfId(), partitionIndex));
    }
    return context
        .partitions()
        .holdCompleteTimes()
        .thenApply(
            durable ->
                hasDataLoss.test(partitionIndex)
                    ? DATA_LOSS
                    : context.partitions().getCompleteTimeMs(partitionIndex));
  }

  private CompletableFuture<Void> runCheck(int partitionIndex) {
    if (store.getKeyCount(partitionIndex) == 0) {
      answeredReplicas.remove(partitionIndex);
      return completedFuture(null);
    }
    context.getPlacement(partitionIndex); // Throws until this node has a view.
    List<NodeId> replicas = context.getOtherReplicas(partitionIndex);
    return context
        .node()
        .rpc()
        .callAll(replicas, HOLD, partitionIndex, HOLD_TIMEOUT_MS)
        .thenCompose(
            timesMs -> {
              if (timesMs.isEmpty() && !replicas.isEmpty()) {
                throw new OperationException(
                    "no other replica of partitionIndex=" + partitionIndex + " answered");
              }
              return searchPartition(partitionIndex, timesMs)
                  .thenRun(
                      () ->
                          answeredReplicas.computeIfPresent(
                              partitionIndex,
                              (index, answered) -> {
                                answered.addAll(timesMs.keySet());
                                return answered.containsAll(replicas) ? null : answered;
                              }));
            });
  }

  private CompletableFuture<Void> searchPartition(int partitionIndex, Map<NodeId, Long> timesMs) {
    long completeMs = timesMs.values().stream().reduce(0L, Math::max);
    // A copy that is as complete holds every write that a replica may have forgotten.
    if (timesMs.containsValue(DATA_LOSS)
        || completeMs <= context.partitions().getCompleteTimeMs(partitionIndex)) {
      return completedFuture(null);
    }
    var search = new Search(partitionIndex, List.copyOf(timesMs.keySet()), completeMs);
    Long horizonMs = undecidedHorizonsMs.get(partitionIndex);
    return (horizonMs == null
            ? completedFuture(true)
            : checkUnacknowledged(partitionIndex, horizonMs))
        .thenCompose(decided -> Futures.repeatUntilDone(context.loop(), search::checkNextPage));
  }

  /**
   * Returns whether no other disk can have left service with a write from {@code horizonMs} on.
   * Fails while that is unknown.
   */
  private CompletableFuture<Boolean> checkUnacknowledged(int partitionIndex, long horizonMs) {
    undecidedHorizonsMs.put(partitionIndex, horizonMs);
    return queryDiskLosses()
        .thenApply(
            losses -> {
              boolean isUnacknowledged = losses.latestLossMs() < horizonMs;
              if (isUnacknowledged && !losses.isComplete()) {
                throw new OperationException(
                    "the orphan check of partitionIndex=%d needs an answer from every member"
                        .formatted(partitionIndex));
              }
              undecidedHorizonsMs.remove(partitionIndex);
              return isUnacknowledged;
            });
  }

  /** The partitions share a query, which starts after each of their calls. */
  private CompletableFuture<DiskLosses> queryDiskLosses() {
    if (nextDiskLosses == null) {
      nextDiskLosses =
          context
              .loop()
              .delayMillis(RETRY_INTERVAL_MS)
              .thenCompose(
                  elapsed -> {
                    nextDiskLosses = null;
                    return Objects.requireNonNull(diskLossQuery).get();
                  });
    }
    return nextDiskLosses;
  }

  /** Compares the versions from this copy's watermark, below which all replicas had them. */
  private final class Search {
    private final int partitionIndex;
    private final List<NodeId> replicas;
    private final long fromMs;
    private final long toMs;
    private final Map<Key, Set<Dot>> orphansByKey = new TreeMap<>();
    private long archiveBytes;
    private long minHorizonMs = Long.MAX_VALUE;
    private byte @Nullable [] cursor;

    Search(int partitionIndex, List<NodeId> replicas, long toMs) {
      this.partitionIndex = partitionIndex;
      this.replicas = replicas;
      this.fromMs = store.getWatermarkMs(partitionIndex);
      this.toMs = toMs;
    }

    /** Returns whether the page was the last. */
    CompletableFuture<Boolean> checkNextPage() {
      return context
          .scheduler()
          .submit(
              WorkClass.CATCH_UP,
              ScanRange.PAGE_COST_BYTES,
              () ->
                  store.scanByTime(
                      partitionIndex, fromMs, toMs, cursor, ScanRange.MAX_PAGE_KEY_COUNT))
          .thenCompose(
              page -> {
                cursor = page.nextCursor();
                List<KeyEntry> entries = new ArrayList<>(page.entries());
                return Futures.repeatUntilDone(context.loop(), () -> findOrphans(entries));
              })
          .thenCompose(
              unused ->
                  cursor == null
                      ? resolveOrphans().thenApply(done -> true)
                      : completedFuture(false));
    }

    /**
     * Removes the prefix of {@code entries} that all replicas answer, and returns whether none is
     * left.
     */
    private CompletableFuture<Boolean> findOrphans(List<KeyEntry> entries) {
      if (entries.isEmpty()) {
        return completedFuture(true);
      }
      long costBytes = entries.size() * SyncProtocol.METADATA_COST_BYTES;
      var request =
          new KeysRequest(
              partitionIndex,
              WorkClass.CATCH_UP,
              costBytes,
              entries.stream().map(KeyEntry::key).toList());
      return Futures.collectResults(
              replicas.stream()
                  .map(
                      replica ->
                          context
                              .node()
                              .rpc()
                              .call(
                                  replica,
                                  SyncProtocol.LOOKUP,
                                  request,
                                  SourceWindow.computeTimeoutMs(costBytes)))
                  .toList())
          .thenApply(
              responses -> {
                int stateCount =
                    responses.stream().mapToInt(it -> it.keyStates().size()).min().orElseThrow();
                if (stateCount < 1 || stateCount > entries.size()) {
                  throw new OperationException(
                      "a lookup has stateCount=%d for keyCount=%d"
                          .formatted(stateCount, entries.size()));
                }
                for (int index = 0; index < stateCount; index++) {
                  recordOrphans(entries.get(index), index, responses);
                }
                entries.subList(0, stateCount).clear();
                return entries.isEmpty();
              });
    }

    private void recordOrphans(KeyEntry entry, int index, List<LookupResponse> responses) {
      Set<Dot> dots = new TreeSet<>();
      for (LookupResponse response : responses) {
        // The replica may forget a write with a lower bound at any moment.
        long completeMs = response.state().completeTimeMs();
        VersionVector vector = response.keyStates().get(index).vector();
        for (Version version : entry.state().dropPassedVersions(completeMs).versions()) {
          // A permanent delete would replace a sequence that has restarted since.
          boolean isPermanent =
              entry.state().vector().findCoveringDot(version.dot(), Bounds.PERMANENT) != null;
          // A generated dot is replaced only by a context, which lasts as long as its value.
          if ((version.kind() == Version.Kind.VALUE || isPermanent)
              && version.dot().actor().isWriter()
              && version.timestampMs() < completeMs
              && !vector.covers(version.withStamp(version.timestampMs(), completeMs))
              && responses.stream()
                  .allMatch(it -> it.keyStates().get(index).findVersion(version.dot()) == null)) {
            dots.add(version.dot());
            minHorizonMs = Math.min(minHorizonMs, version.horizonMs());
          }
        }
      }
      if (!dots.isEmpty() && orphansByKey.put(entry.key(), dots) == null) {
        archiveBytes +=
            entry.key().getBytes().length
                + entry.state().getValueBytes()
                + entry.state().countMetadataEntries() * SyncProtocol.METADATA_COST_BYTES;
      }
    }

    private CompletableFuture<Void> resolveOrphans() {
      if (orphansByKey.isEmpty()) {
        return completedFuture(null);
      }
      return checkUnacknowledged(partitionIndex, minHorizonMs)
          .thenCompose(
              isUnacknowledged ->
                  isUnacknowledged
                      ? archiveOrphans().thenCompose(durable -> discardOrphans())
                      : completedFuture(null));
    }

    /** A second disk that was rolled back unseen leaves no trace, so no discard is certain. */
    private CompletableFuture<Void> archiveOrphans() {
      ClusterView view = Objects.requireNonNull(context.topology().getView());
      var loader = new KeyPageLoader(context, partitionIndex, orphansByKey.keySet());
      return context
          .node()
          .orphanArchive()
          .savePages(
              view.getClusterId(),
              view.getPartitionCount(),
              partitionIndex,
              archiveBytes,
              loader::loadNextPage);
    }

    /** The reset makes this copy fetch again what the orphans had replaced. */
    private CompletableFuture<Void> discardOrphans() {
      LOGGER.warn(
          "the data directory is an old one; discarding unacknowledged values of keyCount={} in partitionIndex={}",
          orphansByKey.size(),
          partitionIndex);
      context.partitions().resetPartition(partitionIndex);
      return store
          .setWatermarkMs(partitionIndex, 0)
          .thenCompose(durable -> store.discardVersions(partitionIndex, orphansByKey));
    }
  }
}
