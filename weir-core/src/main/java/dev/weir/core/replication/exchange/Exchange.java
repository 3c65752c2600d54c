package dev.weir.core.replication.exchange;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.core.replication.exchange.ExchangeProtocol.Cursor;
import dev.weir.core.replication.exchange.ExchangeProtocol.Summary;
import dev.weir.core.replication.pull.PartitionPuller;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.replication.watermark.Watermarks;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.Setting;
import dev.weir.core.store.tree.BucketDifference;
import dev.weir.core.store.tree.BucketDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Continuous anti-entropy. Once a second this node asks each peer for the time buckets that gained
 * a version since its cursor, and syncs a partition if one keeps differing from its own.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Exchange {
  /** A node that lacks this many keys pulls them without a rate limit. */
  public static final Setting<Long> FAR_BEHIND_KEY_COUNT =
      Setting.ofLong("cool_down.far_behind_keys", 100_000, 1, Long.MAX_VALUE);

  private static final long ROUND_INTERVAL_MS = 1_000;

  /** Above the lag of a node that takes all writes by pulls, each of which follows three rounds. */
  private static final long MAX_OWN_LAG_MS = 6_000;

  private static final long SUMMARY_TIMEOUT_MS = 5_000;

  /** Bounds one summary's size and its step. */
  private static final int MAX_SUMMARY_PARTITION_COUNT = 64;

  private final RepairContext context;
  private final EventLoop loop;
  private final PartitionPuller sync;
  private final CatchUp catchUp;
  private final Watermarks watermarks;
  private final ExchangeSource source;
  private final Map<Integer, Map<NodeId, BucketTracker>> trackers = new HashMap<>();
  private final Map<NodeId, Long> roundStartNanos = new HashMap<>();
  private boolean hasLargeBacklog;
  private boolean isBehind;

  public Exchange(
      RepairContext context, PartitionPuller sync, CatchUp catchUp, Watermarks watermarks) {
    this.context = context;
    this.loop = context.loop();
    this.sync = sync;
    this.catchUp = catchUp;
    this.watermarks = watermarks;
    this.source =
        new ExchangeSource(
            context,
            index -> isBehind(index) || (!catchUp.isCaughtUp(index) && sync.isRecovering(index)));
    context.partitions().addResetListener(trackers::remove);
  }

  public void start() {
    source.start();
    loop.scheduleRepeating(ROUND_INTERVAL_MS, this::runRound);
  }

  /** Returns the number of time buckets that are known to differ from a peer's. */
  public long countDivergentBuckets() {
    return trackers.values().stream()
        .flatMap(byPeer -> byPeer.values().stream())
        .mapToLong(tracker -> tracker.getConfirmedBuckets().size())
        .sum();
  }

  /**
   * Returns a lag for each peer: in the partitions that they share, this node has all that the peer
   * had that long ago. An unknown lag is {@link Long#MAX_VALUE}.
   */
  public Map<NodeId, Long> getSyncLagsMs() {
    Map<NodeId, Long> lagsMs = new TreeMap<>();
    for (int partitionIndex : context.getOwnedPartitions()) {
      for (NodeId peer : context.getOtherReplicas(partitionIndex)) {
        lagsMs.merge(peer, getSyncLagMs(partitionIndex, peer), Math::max);
      }
    }
    return lagsMs;
  }

  /** As {@link #getSyncLagsMs}, for one partition. */
  public long getSyncLagMs(int partitionIndex, NodeId peer) {
    BucketTracker tracker = trackers.getOrDefault(partitionIndex, Map.of()).get(peer);
    return Math.min(
        context.partitions().getSyncAgeMs(partitionIndex, peer),
        tracker == null ? Long.MAX_VALUE : tracker.lag.getLagMs(loop.getNanos()));
  }

  /** Returns whether this replica is complete to the last reported watermarks of both others. */
  public boolean hasReachedPeerWatermarks(int partitionIndex) {
    Map<NodeId, BucketTracker> byPeer = trackers.getOrDefault(partitionIndex, Map.of());
    long completeMs = context.partitions().getCompleteTimeMs(partitionIndex);
    return source.isOwned(partitionIndex)
        && context.getOtherReplicas(partitionIndex).stream()
            .map(byPeer::get)
            .allMatch(tracker -> tracker != null && tracker.peerWatermarkMs <= completeMs);
  }

  /** Estimates the keys that this node lacks. It ignores partitions with only writes in flight. */
  public long estimateMissingKeys() {
    return context.getOwnedPartitions().stream()
        .filter(index -> isBehind(index) || sync.isRecovering(index) || !catchUp.isCaughtUp(index))
        .mapToLong(index -> findMaximum(index, BucketTracker::getMissingVersionCount))
        .sum();
  }

  /** Returns whether this node is pulling a large backlog, and no pull has failed recently. */
  public boolean isFarBehind() {
    return hasLargeBacklog && !sync.hasRecentInterruption();
  }

  /**
   * Returns whether this node was pulling writes that are several seconds old in the last round.
   */
  public boolean isBehind() {
    return isBehind;
  }

  /** One other replica is enough, since each {@code OK} write that this one lacks is on both. */
  private boolean lacksOldWrites(int partitionIndex) {
    return (isBehind(partitionIndex) || !catchUp.isCaughtUp(partitionIndex))
        && sync.isRecovering(partitionIndex)
        && context.getOtherReplicas(partitionIndex).stream()
            .allMatch(peer -> getSyncLagMs(partitionIndex, peer) > MAX_OWN_LAG_MS);
  }

  private void updateBacklog() {
    hasLargeBacklog =
        context.getOwnedPartitions().stream()
                .mapToLong(index -> findMaximum(index, BucketTracker::getBacklogVersionCount))
                .sum()
            >= context.node().settings().get(FAR_BEHIND_KEY_COUNT);
  }

  private long findMaximum(int partitionIndex, ToLongFunction<BucketTracker> count) {
    return trackers.getOrDefault(partitionIndex, Map.of()).values().stream()
        .mapToLong(count)
        .max()
        .orElse(0);
  }

  private boolean isBehind(int partitionIndex) {
    return trackers.getOrDefault(partitionIndex, Map.of()).values().stream()
        .anyMatch(BucketTracker::isBehind);
  }

  private void runRound() {
    isBehind = context.getOwnedPartitions().stream().anyMatch(this::lacksOldWrites);
    Map<NodeId, List<Cursor>> cursorsByPeer = new LinkedHashMap<>();
    for (int partitionIndex : context.getOwnedPartitions()) {
      List<NodeId> replicas = context.getOtherReplicas(partitionIndex);
      Map<NodeId, BucketTracker> byPeer =
          trackers.computeIfAbsent(partitionIndex, index -> new HashMap<>());
      byPeer.keySet().retainAll(replicas);
      for (NodeId peer : replicas) {
        BucketTracker tracker =
            byPeer.computeIfAbsent(peer, id -> new BucketTracker(partitionIndex));
        cursorsByPeer.computeIfAbsent(peer, id -> new ArrayList<>()).add(tracker.getCursor());
      }
    }
    cursorsByPeer.forEach(
        (peer, cursors) -> {
          if (roundStartNanos.putIfAbsent(peer, loop.getNanos()) == null) {
            Futures.detachFuture(
                loop,
                Futures.forEachItem(
                        loop,
                        Futures.splitList(cursors, MAX_SUMMARY_PARTITION_COUNT),
                        1,
                        chunk -> exchangeSummaries(peer, chunk))
                    .whenComplete(
                        (result, failure) -> {
                          roundStartNanos.remove(peer);
                          updateBacklog();
                        }));
          }
        });
  }

  private CompletableFuture<List<Void>> exchangeSummaries(NodeId peer, List<Cursor> cursors) {
    // A reset replaces a tracker, and the answer to the old one's cursor must not reach the new.
    Map<Integer, BucketTracker> askingTrackers = new HashMap<>();
    for (Cursor cursor : cursors) {
      BucketTracker tracker = trackers.getOrDefault(cursor.partitionIndex(), Map.of()).get(peer);
      if (tracker != null && tracker.getCursor().equals(cursor)) {
        askingTrackers.put(cursor.partitionIndex(), tracker);
      }
    }
    return context
        .node()
        .rpc()
        .call(peer, ExchangeProtocol.SUMMARIZE, cursors, SUMMARY_TIMEOUT_MS)
        // Not queued in the scheduler: each overwrite meanwhile would look like a difference.
        .thenCompose(summaries -> compareSummaries(peer, summaries, askingTrackers));
  }

  private CompletableFuture<List<Void>> compareSummaries(
      NodeId peer, List<Summary> summaries, Map<Integer, BucketTracker> askingTrackers) {
    List<CompletableFuture<Void>> comparisons = new ArrayList<>();
    for (Summary summary : summaries) {
      int partitionIndex = summary.position().partitionIndex();
      BucketTracker tracker = askingTrackers.get(partitionIndex);
      if (tracker == null || !source.isOwned(partitionIndex)) {
        continue;
      }
      tracker.peerWatermarkMs = summary.watermarkMs();
      context.partitions().raiseWatermark(partitionIndex, summary.watermarkMs());
      watermarks.recordCompleteTime(
          partitionIndex, peer, summary.placementEpoch(), summary.completeTimeMs());
      long keyDeficit = summary.keyCount() - context.store().getKeyCount(partitionIndex);
      long deficitRise = tracker.updateKeyDeficit(keyDeficit);
      if (summary.isBehind()
          && summary.completeTimeMs() < context.store().getWatermarkMs(partitionIndex)) {
        // The peer is refilling its copy, so all buckets differ until it has finished.
        if (tracker.skipRefillRound(summary.position())) {
          startSync(partitionIndex, peer, tracker);
        }
        continue;
      }
      if (summary.watermarkMs() <= context.partitions().getCompleteTimeMs(partitionIndex)) {
        if (tracker.hasBacklog()) {
          tracker.skipRound(summary.position(), tracker.getMissingVersionCount() + deficitRise);
        } else if (!tracker.stopSkipping()) {
          comparisons.add(
              findDifferences(partitionIndex, summary.buckets())
                  .thenAccept(
                      differences -> resolveDifferences(peer, summary, tracker, differences)));
        }
        continue;
      }
      tracker.skipRound(summary.position(), keyDeficit);
      // Only a sync reaches below the peer's watermark.
      startSync(partitionIndex, peer, tracker);
    }
    return Futures.collectResults(comparisons);
  }

  /** Does nothing for a copy that is not caught up, because catch-up runs its syncs. */
  private void startSync(int partitionIndex, NodeId peer, BucketTracker tracker) {
    if (catchUp.isCaughtUp(partitionIndex)) {
      startPull(tracker, () -> sync.syncFrom(partitionIndex, peer, createOptions(partitionIndex)));
    }
  }

  private CompletableFuture<List<BucketDifference>> findDifferences(
      int partitionIndex, List<BucketDigest> buckets) {
    long watermarkMs = context.store().getWatermarkMs(partitionIndex);
    List<BucketDigest> compared =
        buckets.stream().filter(bucket -> bucket.endMs() > watermarkMs).toList();
    return compared.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : context.store().readTree(partitionIndex, tree -> tree.findDifferences(compared));
  }

  private void resolveDifferences(
      NodeId peer, Summary summary, BucketTracker tracker, List<BucketDifference> differences) {
    int partitionIndex = summary.position().partitionIndex();
    long passedSequence =
        context
            .partitions()
            .getCursor(partitionIndex, peer)
            .getSequenceIn(summary.position().treeId());
    tracker.recordRound(summary.position(), differences, summary.isBehind(), passedSequence);
    Long requestNanos = roundStartNanos.get(peer);
    if (requestNanos != null) {
      tracker.lag.recordRound(requestNanos, tracker.getUnresolvedBucketsMs());
    }
    if (tracker.isBehind()) {
      startPull(
          tracker, () -> sync.syncDifference(partitionIndex, peer, createOptions(partitionIndex)));
    }
  }

  private PullOptions createOptions(int partitionIndex) {
    return PullOptions.of(WorkClass.CATCH_UP)
        .withCancellation(() -> !source.isOwned(partitionIndex));
  }

  private void startPull(BucketTracker tracker, Supplier<CompletableFuture<?>> pull) {
    if (tracker.beginPull()) {
      Futures.detachFuture(
          loop, pull.get().whenComplete((result, failure) -> tracker.endPull(failure == null)));
    }
  }
}
