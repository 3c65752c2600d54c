package dev.weir.core.request.backup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.core.version.WriteTime;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads and restores one page at a time, each with the quorum of a client's read or write. Nothing
 * connects two calls, so the caller may repeat a failed one on any node, in any later ring.
 *
 * <p>Thread ownership: the event loop.
 */
public final class BackupCoordinator {
  /** Leaves a page that has been read time to reach its caller. */
  private static final long MAX_YIELD_MS = 10_000;

  private final NodeContext context;
  private final Topology topology;
  private final Predicate<NodeId> isUsable;
  private final Scheduler scheduler;
  private final OverdueNodes overdueNodes;

  public BackupCoordinator(
      NodeContext context, Topology topology, Scheduler scheduler, Predicate<NodeId> isUsable) {
    this.scheduler = scheduler;
    this.context = context;
    this.topology = topology;
    this.isUsable = isUsable;
    overdueNodes = new OverdueNodes(context.loop());
  }

  /** Lists the degraded replicas last, so that a command tries them last. */
  public List<NodeId> listReplicas(Placement placement) {
    return placement.replicas().stream()
        .sorted(Comparator.comparing(node -> !isUsable.test(node)))
        .toList();
  }

  public BackupSource describeSource(ClusterView view) {
    return new BackupSource(
        view.getClusterId(), context.stamps().getWriteTime().wallMs(), getStampOffsetMs());
  }

  public long getStampMs() {
    return context.stamps().getMillis();
  }

  /** Returns {@link BackupSource#stampOffsetMs} for a backup that starts now. */
  public long getStampOffsetMs() {
    WriteTime time = context.stamps().getWriteTime();
    return context.stamps().canDetectExpiry()
        ? time.stampMs() - time.wallMs()
        : BackupSource.NO_OFFSET;
  }

  /**
   * Returns the keys that follow {@code afterKey}, or the first ones. Each state holds or replaces
   * every write that was answered {@code OK} before the call, and is durable on a quorum. Fails
   * with {@link LargeKeyException} if the first needs {@link #readPart}.
   */
  public CompletableFuture<BackupPage> readPage(
      ClusterView view, int partitionIndex, @Nullable Key afterKey) {
    return exportPage(view, partitionIndex, afterKey).thenApply(Export::content);
  }

  /** As {@link #readPage}, with the holders of the writes that no second replica can store. */
  public CompletableFuture<Export<BackupPage>> exportPage(
      ClusterView view, int partitionIndex, @Nullable Key afterKey) {
    Placement placement = view.getPlacement(partitionIndex);
    return new QuorumPageRead(
            context, placement, overdueNodes, listSources(view, placement), afterKey)
        .exportState();
  }

  /**
   * Completes once the scheduler has admitted a page of an increment, as it does a full backup's.
   * The keys that were written from {@code startStampMs} on cost nothing, or an increment might
   * never catch up with the clients.
   *
   * <p>The budget can be below the clients' rate, so an increment yields only in the first half of
   * the time for which the change log keeps its entries.
   *
   * @param previousStampMs the start of the backup that the increment continues
   */
  public CompletableFuture<Void> awaitAdmission(
      BackupPage page, long startStampMs, long previousStampMs) {
    long nowMs = getStampMs();
    long retainedMs =
        Math.min(
            context.settings().get(ChangeLog.RETENTION_MS),
            nowMs - context.store().getChangeLog().getTrimmedStampMs());
    long timeoutMs = Math.min(MAX_YIELD_MS, previousStampMs + retainedMs / 2 - nowMs);
    List<KeyEntry> earlierEntries =
        page.entries().stream()
            .filter(
                it ->
                    it.state().versions().stream()
                        .allMatch(version -> version.timestampMs() < startStampMs))
            .toList();
    if (earlierEntries.isEmpty() || timeoutMs <= 0) {
      return CompletableFuture.completedFuture(null);
    }
    return scheduler
        .<Void>submitWithTimeout(
            WorkClass.BACKUP,
            new BackupPage(earlierEntries, null).getCostBytes(),
            timeoutMs,
            () -> CompletableFuture.completedFuture(null))
        .exceptionally(timeout -> null);
  }

  /** Answers {@code request} with the merged state of a quorum of the current ring, for a store. */
  public CompletableFuture<KeyState> readPart(PartRequest request) {
    ClusterView view = topology.getView();
    if (view == null) {
      throw new OperationException("node " + context.selfId() + " is not a member of a cluster");
    }
    return createPartRead(view, request).readQuorum();
  }

  /** Answers {@code request} with the merged state of a quorum, which may leave the cluster. */
  public CompletableFuture<KeyState> readPart(ClusterView view, PartRequest request) {
    return exportPart(view, request).thenApply(Export::content);
  }

  /** As {@link #exportPage}, for a part. */
  public CompletableFuture<Export<KeyState>> exportPart(ClusterView view, PartRequest request) {
    return createPartRead(view, request).exportState();
  }

  private PartRead createPartRead(ClusterView view, PartRequest request) {
    Placement placement = view.getPlacement(view.getPartitionIndex(request.key().getSlot()));
    return new PartRead(context, placement, overdueNodes, listSources(view, placement), request);
  }

  private List<NodeId> listSources(ClusterView view, Placement placement) {
    return view.listOwners(placement, isUsable, context.selfId()).stream()
        .filter(node -> placement.isReplica(node) || placement.isFenced())
        .sorted(Comparator.comparing(overdueNodes::isOverdue))
        .toList();
  }

  /**
   * Returns some of the values that {@code check} asks for, and changes nothing. An empty page
   * means that a quorum has no others.
   */
  public CompletableFuture<BackupPage> checkRestore(
      ClusterView view, int partitionIndex, RestoreCheck check) {
    var body = new RestorePage(new BackupPage(check.entries(), null), check.source());
    return CompletableFuture.completedFuture(
            new PageRestore(context, topology, isUsable, overdueNodes, view, partitionIndex, body))
        .thenCompose(restore -> restore.checkPage(check.savedEntries()));
  }

  /**
   * Merges the entries of {@code body}, which belong to the partition, into a quorum of its
   * replicas.
   *
   * @return the number of values that were presumed replaced
   */
  public CompletableFuture<Integer> restoreEntries(
      ClusterView view, int partitionIndex, RestorePage body) {
    return CompletableFuture.completedFuture(
            new PageRestore(context, topology, isUsable, overdueNodes, view, partitionIndex, body))
        .thenCompose(PageRestore::restorePage);
  }
}
