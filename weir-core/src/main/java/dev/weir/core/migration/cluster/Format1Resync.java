package dev.weir.core.migration.cluster;

import dev.weir.core.context.NodeContext;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.replication.pull.PartitionPuller;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the other replicas' metadata of every key, once after the migration from format 1.
 *
 * <p>A replica derives bounds from the writes that it still holds, so one that stopped earlier or
 * replays a longer log derives other bounds. Hash trees cover no bounds, and would show the
 * difference only after one replica has collected the key.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Format1Resync {
  record Saved(List<Integer> pendingPartitions) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(Format1Resync.class);
  private static final long RETRY_DELAY_MS = 1_000;

  private final NodeContext context;
  private final Topology topology;
  private final PartitionPuller sync;
  private final Set<Integer> pendingPartitions = new TreeSet<>();
  private final BlobWriter<Saved> blob;

  /** Must run before the stamp clock can start, because only format 1 has keys without one. */
  public Format1Resync(NodeContext context, Topology topology, PartitionPuller sync) {
    this.context = context;
    this.topology = topology;
    this.sync = sync;
    blob =
        new BlobWriter<>(
            context,
            "format-1-resync",
            Saved.class,
            () -> new Saved(List.copyOf(pendingPartitions)));
    Saved saved = blob.readBlob();
    ClusterView view = topology.getView();
    if (saved != null) {
      pendingPartitions.addAll(saved.pendingPartitions());
    } else if (view != null
        && !context.stamps().isStarted()
        && !context.store().getPartitionsWithData().isEmpty()) {
      pendingPartitions.addAll(view.getOwnedPartitions(context.selfId()));
      blob.requestWrite();
    }
  }

  /** Repeats until every partition is done, also after a restart. */
  public void start() {
    if (pendingPartitions.isEmpty()) {
      return;
    }
    Futures.detachFuture(
        context.loop(),
        Futures.forEachItem(context.loop(), List.copyOf(pendingPartitions), 1, this::tryResync)
            .thenRun(() -> context.loop().scheduleMillis(RETRY_DELAY_MS, this::start)));
  }

  private CompletableFuture<?> tryResync(int partitionIndex) {
    PullOptions options = PullOptions.of(WorkClass.COMPARISON).withAllKeys();
    ClusterView view = Objects.requireNonNull(topology.getView());
    var placement = view.getPlacement(partitionIndex);
    var sources =
        placement.replicas().stream()
            .filter(node -> placement.isReplica(context.selfId()))
            .filter(node -> !node.equals(context.selfId()) && !view.isBanned(node))
            .toList();
    return Futures.toOptional(
        context.loop(),
        Futures.forEachItem(
                context.loop(), sources, 1, node -> sync.syncFrom(partitionIndex, node, options))
            .thenApply(synced -> finishPartition(partitionIndex)));
  }

  /** Returns whether it was the last one. */
  private boolean finishPartition(int partitionIndex) {
    pendingPartitions.remove(partitionIndex);
    blob.requestWrite();
    if (pendingPartitions.isEmpty()) {
      LOGGER.info("merged the metadata that the other replicas migrated from format 1");
    }
    return pendingPartitions.isEmpty();
  }
}
