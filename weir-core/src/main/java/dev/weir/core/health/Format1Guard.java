package dev.weir.core.health;

import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.context.StampClock;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import dev.weir.core.tree.BucketDigest;
import dev.weir.core.tree.HashTree;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stops a node whose directory of format 1 is older than the cluster's upgrade. That format kept no
 * marker of a collected delete, so a merge of the directory would restore deleted values.
 *
 * <p>Thread ownership: the event loop.
 */
final class Format1Guard {
  private static final String BLOB_NAME = "format-1-watermark";

  /** Only format 1 wrote it, when a partition got a watermark. */
  private static final String FORMAT_1_BLOB_NAME = "repair-times";

  private static final Codec<Long> CODEC = Codec.json(Long.class);

  /** Watermarks differed by one step, a quarter of the grace period, plus some rounds. */
  private static final long MIN_TOLERANCE_MS = 10_000;

  /** Completes once this node's data may be offered to others. */
  final CompletableFuture<Void> passed = new CompletableFuture<>();

  private final NodeContext context;

  /** The directory's highest watermark if it has not run in format 2 yet, or else 0. */
  private final long ownWatermarkMs;

  private long clusterWatermarkMs;

  Format1Guard(NodeContext context, @Nullable ClusterView view) {
    this.context = context;
    ownWatermarkMs =
        view == null
                || context.stamps().isStarted()
                || context.blobs().get(FORMAT_1_BLOB_NAME) == null
            ? 0
            : view.getOwnedPartitions(context.selfId()).stream()
                .mapToLong(context.store()::getWatermarkMs)
                .max()
                .orElse(0);
    byte[] saved = context.blobs().get(BLOB_NAME);
    clusterWatermarkMs = saved == null ? 0 : CODEC.fromBytes(saved);
    raiseClusterWatermark(ownWatermarkMs);
    if (ownWatermarkMs == 0) {
      passed.complete(null);
    }
  }

  /** Returns the highest watermark that any node is known to have reached in format 1. */
  long getClusterWatermarkMs() {
    return clusterWatermarkMs;
  }

  /** Returns a time just below the latest timestamp in a directory without a stamp clock, or 0. */
  CompletableFuture<Long> readLatestTimestamp(@Nullable ClusterView view) {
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

  /** Returns false if it has stopped the node. */
  boolean checkPeerWatermark(long watermarkMs) {
    raiseClusterWatermark(watermarkMs);
    long lagMs = clusterWatermarkMs - ownWatermarkMs;
    if (passed.isDone()
        || lagMs <= MIN_TOLERANCE_MS + context.settings().get(StampClock.GRACE) / 2) {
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

  private void raiseClusterWatermark(long watermarkMs) {
    if (watermarkMs > clusterWatermarkMs) {
      clusterWatermarkMs = watermarkMs;
      Futures.detachFuture(
          context.loop(), context.blobs().put(BLOB_NAME, CODEC.toBytes(watermarkMs)));
    }
  }
}
