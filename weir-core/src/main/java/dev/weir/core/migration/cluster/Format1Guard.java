package dev.weir.core.migration.cluster;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.BlobStore;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Bounds;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stops a node whose directory of format 1 is older than the cluster's upgrade. That format kept no
 * marker of a collected delete, so a merge of the directory would restore deleted values.
 *
 * <p>A refill or a transfer stopped the watermarks of some partitions only. A directory that lags
 * the cluster is therefore compared with another replica of its own partitions.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Format1Guard {
  /** The watermarks that one node's partitions had reached in format 1. */
  public record PartitionWatermarks(Map<Integer, Long> timesMs) {
    long getMaxMs() {
      return timesMs.values().stream().reduce(0L, Math::max);
    }
  }

  private static final String BLOB_NAME = "format-1-watermark";
  private static final String PARTITIONS_BLOB_NAME = "format-1-partition-watermarks";

  /** Only format 1 wrote it, when a partition got a watermark. */
  private static final String FORMAT_1_BLOB_NAME = "repair-times";

  private static final Codec<Long> CODEC = Codec.json(Long.class);
  private static final Codec<PartitionWatermarks> PARTITIONS_CODEC =
      Codec.json(PartitionWatermarks.class);

  /** Watermarks differed by one step, a quarter of the grace period, plus some rounds. */
  private static final long MIN_TOLERANCE_MS = 10_000;

  private final CompletableFuture<Void> passed = new CompletableFuture<>();

  private final NodeContext context;

  private final PartitionWatermarks ownWatermarks;

  /** The nodes that shared a partition with this one at its start. */
  private final List<NodeId> replicationPeers;

  private long clusterWatermarkMs;

  public Format1Guard(NodeContext context, @Nullable ClusterView view) {
    this.context = context;
    replicationPeers = view == null ? List.of() : List.copyOf(view.getPeers(context.selfId()));
    clusterWatermarkMs = readClusterWatermarkMs(context.blobs());
    if (view == null
        || context.stamps().isStarted()
        || context.blobs().get(FORMAT_1_BLOB_NAME) == null) {
      byte[] saved = context.blobs().get(PARTITIONS_BLOB_NAME);
      ownWatermarks =
          saved == null ? new PartitionWatermarks(Map.of()) : PARTITIONS_CODEC.fromBytes(saved);
      passed.complete(null);
      return;
    }
    ownWatermarks =
        new PartitionWatermarks(
            view.getOwnedPartitions(context.selfId()).stream()
                .collect(Collectors.toMap(index -> index, context.store()::getWatermarkMs)));
    Futures.detachFuture(
        context.loop(),
        context.blobs().put(PARTITIONS_BLOB_NAME, PARTITIONS_CODEC.toBytes(ownWatermarks)));
    raiseClusterWatermark(ownWatermarks.getMaxMs());
    if (ownWatermarks.getMaxMs() == 0) {
      passed.complete(null);
    }
  }

  /** Returns the saved {@link #getClusterWatermarkMs}. */
  public static long readClusterWatermarkMs(BlobStore blobs) {
    byte[] saved = blobs.get(BLOB_NAME);
    return saved == null ? 0 : CODEC.fromBytes(saved);
  }

  /** Completes once this node's data may be offered to others. */
  public CompletableFuture<Void> awaitCheck() {
    return passed;
  }

  public void passCheck() {
    passed.complete(null);
  }

  public PartitionWatermarks getOwnWatermarks() {
    return ownWatermarks;
  }

  /** Returns the highest watermark that any node is known to have reached in format 1. */
  public long getClusterWatermarkMs() {
    return clusterWatermarkMs;
  }

  /** Returns a time just below the latest timestamp in a directory without a stamp clock, or 0. */
  public CompletableFuture<Long> readLatestTimestamp(@Nullable ClusterView view) {
    if (view == null || context.stamps().isStarted()) {
      return CompletableFuture.completedFuture(0L);
    }
    List<CompletableFuture<Long>> reads =
        view.getOwnedPartitions(context.selfId()).stream()
            .map(index -> context.store().readTree(index, Format1Guard::findLatestTimestamp))
            .toList();
    return Futures.collectResults(reads)
        .thenApply(timesMs -> timesMs.stream().reduce(0L, Math::max));
  }

  private static long findLatestTimestamp(HashTree tree) {
    return tree.listBuckets(0, -1).stream()
        .filter(bucket -> bucket.versionCount() > 0)
        .mapToLong(BucketDigest::startMs)
        .max()
        .orElse(0);
  }

  /** Returns false if it has stopped the node, or if another peer has to decide. */
  public boolean checkPeerWatermark(
      NodeId peer,
      long peerClusterWatermarkMs,
      @Nullable PartitionWatermarks peerWatermarks,
      @Nullable ClusterView view) {
    raiseClusterWatermark(peerClusterWatermarkMs);
    // The upgrade may have raised the setting.
    long graceMs =
        Math.min(context.settings().get(ClusterMonotonicClock.GRACE), Bounds.DEFAULT_GRACE_MS);
    long toleranceMs = MIN_TOLERANCE_MS + graceMs / 2;
    if (passed.isDone() || clusterWatermarkMs - ownWatermarks.getMaxMs() <= toleranceMs) {
      return true;
    }
    if (!replicationPeers.contains(peer)
        && view != null
        && replicationPeers.stream().anyMatch(it -> view.getMember(it) != null)) {
      return false;
    }
    long lagMs = getSharedWatermarkMs(peerWatermarks) - ownWatermarks.getMaxMs();
    if (lagMs <= toleranceMs) {
      return true;
    }
    context
        .loop()
        .fail(
            new IllegalStateException(
                ("the data directory of node %s is a copy from %d s before the upgrade to format 2,"
                        + " and may hold deleted values; start the node with an empty directory")
                    .formatted(context.selfId(), lagMs / 1_000)));
    return false;
  }

  /**
   * Returns a peer's highest watermark of this node's partitions. A peer that release 0.2.0
   * migrated has no such record. Only an unfinished refill then explains a lag behind the cluster.
   */
  private long getSharedWatermarkMs(@Nullable PartitionWatermarks peerWatermarks) {
    Map<Integer, Long> peerTimesMs = peerWatermarks == null ? Map.of() : peerWatermarks.timesMs();
    return ownWatermarks.timesMs().keySet().stream()
        .map(peerTimesMs::get)
        .filter(Objects::nonNull)
        .reduce(Math::max)
        .orElse(ownWatermarks.timesMs().containsValue(0L) ? 0 : clusterWatermarkMs);
  }

  private void raiseClusterWatermark(long watermarkMs) {
    if (watermarkMs > clusterWatermarkMs) {
      clusterWatermarkMs = watermarkMs;
      Futures.detachFuture(
          context.loop(), context.blobs().put(BLOB_NAME, CODEC.toBytes(watermarkMs)));
    }
  }
}
