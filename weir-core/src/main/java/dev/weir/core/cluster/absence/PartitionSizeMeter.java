package dev.weir.core.cluster.absence;

import dev.weir.core.context.NodeContext;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberState;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ScanPage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the relative sizes of this node's partitions, for {@link SpaceCheck}. Key counts are
 * free. While they suspend the restoration of a peer, one scan of all metadata weights them by each
 * partition's bytes per key. A sample would not do, because a hash tag's keys are adjacent.
 *
 * <p>Thread ownership: the event loop.
 */
public final class PartitionSizeMeter {
  private static final int PAGE_KEY_COUNT = 256;

  /** About the stored metadata of a key with one version. */
  private static final long KEY_OVERHEAD_BYTES = 32;

  private static final long KEY_COST_BYTES = 128;

  private static final class PartitionScan {
    byte @Nullable [] cursor;
    long keyCount;
    long bytes;
    boolean isComplete;

    boolean addPage(ScanPage page) {
      for (KeyEntry entry : page.entries()) {
        keyCount++;
        bytes += KEY_OVERHEAD_BYTES + entry.key().getBytes().length + entry.state().getValueBytes();
      }
      cursor = page.nextCursor();
      isComplete = cursor == null;
      return isComplete;
    }

    long getBytesPerKey() {
      return keyCount == 0 ? KEY_OVERHEAD_BYTES : bytes / keyCount;
    }
  }

  private final NodeContext context;
  private final Scheduler scheduler;
  private final Map<Integer, PartitionScan> scans = new TreeMap<>();
  private boolean isScanning;

  public PartitionSizeMeter(NodeContext context, Scheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
  }

  /** Returns {@link MemberReport#sizesByPartition}, and starts the scan if that is needed. */
  public Map<Integer, Long> estimateSizes(@Nullable ClusterView view) {
    if (view == null || view.getControl().absence().absences().isEmpty()) {
      scans.clear();
      return Map.of();
    }
    boolean isMeasured = false;
    if (hasPeerWithoutSpace(view)) {
      if (scans.isEmpty()) {
        context
            .store()
            .getPartitionsWithData()
            .forEach(index -> scans.put(index, new PartitionScan()));
      }
      isMeasured = scans.values().stream().allMatch(scan -> scan.isComplete);
      if (!isMeasured && !isScanning) {
        scanPartitions();
      }
    } else {
      scans.clear();
    }
    Map<Integer, Long> sizes = new TreeMap<>();
    for (int index : context.store().getPartitionsWithData()) {
      PartitionScan scan = isMeasured ? scans.get(index) : null;
      sizes.put(
          index, context.store().getKeyCount(index) * (scan == null ? 1 : scan.getBytesPerKey()));
    }
    return sizes;
  }

  private boolean hasPeerWithoutSpace(ClusterView view) {
    return view.getControl().absence().absences().stream()
        .anyMatch(
            absence ->
                absence.obstacle() == Absence.Obstacle.NO_SPACE
                    && view.getMemberList().hasState(absence.node(), MemberState.ACTIVE)
                    && view.getPeers(context.selfId()).contains(absence.node()));
  }

  /** After a failure, the next poll resumes the scan. */
  private void scanPartitions() {
    isScanning = true;
    Futures.detachFuture(
        context.loop(),
        Futures.forEachItem(
                context.loop(),
                List.copyOf(scans.keySet()),
                1,
                index -> Futures.repeatUntilDone(context.loop(), () -> scanPage(index)))
            .whenComplete((result, failure) -> isScanning = false));
  }

  /** Returns whether the partition needs no further page. */
  private CompletableFuture<Boolean> scanPage(int partitionIndex) {
    PartitionScan scan = scans.get(partitionIndex);
    if (scan == null || scan.isComplete) {
      return CompletableFuture.completedFuture(true);
    }
    return scheduler
        .submit(
            WorkClass.COMPARISON,
            PAGE_KEY_COUNT * KEY_COST_BYTES,
            () -> context.store().scanByHash(partitionIndex, 0, -1, scan.cursor, PAGE_KEY_COUNT))
        .thenApply(scan::addPage);
  }
}
