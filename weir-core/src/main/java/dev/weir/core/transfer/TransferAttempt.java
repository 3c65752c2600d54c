package dev.weir.core.transfer;

import dev.weir.core.net.NodeId;
import dev.weir.core.repair.Repair;
import dev.weir.core.repair.sync.SyncOptions;
import dev.weir.core.repair.sync.SyncProgress;
import dev.weir.core.repair.sync.SyncResult;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.TransferState;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The target's work in one state of a transfer. It retries until it is cancelled, which happens
 * when the view shows another state.
 *
 * <p>COPYING: one bulk sync, then the request to fence. FENCED: a sync from each old replica that
 * has persisted the fence, then the request to commit. Every write acknowledged before the fence is
 * on 2 old replicas, so syncs from 2 that are caught up find it, as do syncs from all that remain.
 */
final class TransferAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransferAttempt.class);
  private static final int REQUIRED_SOURCE_COUNT = 2;
  private static final long MIN_RETRY_DELAY_MS = 10;
  private static final long MAX_RETRY_DELAY_MS = 1_000;

  /** What the view asks of the target. {@code sources} are the old replicas that it may read. */
  record Task(
      int partitionIndex,
      long placementEpoch,
      Transfer transfer,
      List<NodeId> sources,
      boolean hung) {
    static Task of(ClusterView view, Placement placement) {
      Transfer transfer = placement.requireTransfer();
      List<NodeId> sources = new ArrayList<>(placement.replicas());
      sources.removeIf(view::isBanned);
      if (transfer.state() == TransferState.COPYING) {
        boolean usesSource = !transfer.forced() && sources.contains(transfer.source());
        sources.removeIf(node -> node.equals(transfer.source()) != usesSource);
      }
      Collections.sort(sources);
      return new Task(
          placement.partitionIndex(),
          placement.epoch(),
          transfer,
          sources,
          view.getControl().hangFault().isHung(transfer));
    }
  }

  private final EventLoop loop;
  private final Topology topology;
  private final Repair repair;
  private final TransferLog log;
  private final Task task;
  private final Set<NodeId> syncedSources = new HashSet<>();
  private final Set<NodeId> caughtUpSources = new HashSet<>();
  private final Map<NodeId, Long> scannedKeyCounts = new HashMap<>();
  private long copiedKeyCount;
  private long lastProgressNanos;
  private boolean syncing = true;
  private boolean cancelled;

  TransferAttempt(
      EventLoop loop,
      Topology topology,
      Repair repair,
      TransferLog log,
      Task task,
      long copiedKeyCount) {
    this.loop = loop;
    this.topology = topology;
    this.repair = repair;
    this.log = log;
    this.task = task;
    this.copiedKeyCount = copiedKeyCount;
    this.lastProgressNanos = loop.getNanos();
  }

  void start() {
    if (task.transfer().state() == TransferState.COPYING) {
      copyPartition(0);
    } else {
      task.sources().forEach(source -> takeFinalDifference(source, 0));
    }
  }

  void cancel() {
    cancelled = true;
    syncing = false;
  }

  Task getTask() {
    return task;
  }

  NodeReport.Progress getProgress() {
    return new NodeReport.Progress(
        task.transfer().id(),
        copiedKeyCount,
        TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - lastProgressNanos));
  }

  private void copyPartition(int failureCount) {
    NodeId source =
        task.sources().get((task.partitionIndex() + failureCount) % task.sources().size());
    syncFrom(
        source,
        result -> {
          syncing = false;
          if (!task.hung()) {
            requestNextState(0);
          }
        },
        () -> retryLater(failureCount, this::copyPartition));
  }

  private void takeFinalDifference(NodeId source, int failureCount) {
    Runnable retry = () -> retryLater(failureCount, count -> takeFinalDifference(source, count));
    syncFrom(
        source,
        result -> {
          syncedSources.add(source);
          if (result.wasSourceCaughtUp()) {
            caughtUpSources.add(source);
          }
          if (caughtUpSources.size() >= REQUIRED_SOURCE_COUNT
              || syncedSources.containsAll(task.sources())) {
            syncing = false;
            repair.getCatchUp().markCaughtUp(task.partitionIndex());
            requestNextState(0);
          } else if (!result.wasSourceCaughtUp()) {
            retry.run();
          }
        },
        retry);
  }

  /** Runs neither callback once the syncs of this attempt are no longer needed. */
  private void syncFrom(NodeId source, Consumer<SyncResult> onSuccess, Runnable onFailure) {
    if (!syncing) {
      return;
    }
    SyncOptions options =
        SyncOptions.of(WorkClass.TRANSFER)
            .withMinPlacementEpoch(task.placementEpoch())
            .withProgressListener(progress -> recordProgress(source, progress))
            .withCancellation(() -> !syncing);
    scannedKeyCounts.remove(source);
    Futures.handleOutcome(
        loop,
        repair.getPartitionSync().syncFrom(task.partitionIndex(), source, options),
        result -> {
          if (syncing) {
            onSuccess.accept(result);
          }
        },
        failure -> {
          if (syncing) {
            LOGGER.debug("transfer id={}: {}", task.transfer().id(), failure.getMessage());
            topology.onEpochMismatch(source);
            onFailure.run();
          }
        });
  }

  private void recordProgress(NodeId source, SyncProgress progress) {
    long newKeyCount = progress.scannedKeyCount() - scannedKeyCounts.getOrDefault(source, 0L);
    scannedKeyCounts.put(source, progress.scannedKeyCount());
    if (!syncedSources.contains(source)) {
      copiedKeyCount += newKeyCount;
      lastProgressNanos = loop.getNanos();
    }
    if (task.hung() && 2 * progress.scannedKeyCount() >= progress.expectedKeyCount()) {
      syncing = false;
    }
  }

  /** Repeats even after a success, which leaves the attempt running only if the view is late. */
  private void requestNextState(int failureCount) {
    if (failureCount == 0) {
      lastProgressNanos = loop.getNanos();
    }
    Runnable retry = () -> retryLater(failureCount, this::requestNextState);
    Futures.handleOutcome(
        loop,
        log.advanceTransfer(task.transfer().id(), task.transfer().state()),
        unused -> retry.run(),
        failure -> retry.run());
  }

  private void retryLater(int failureCount, IntConsumer step) {
    loop.scheduleMillis(
        Math.min(MAX_RETRY_DELAY_MS, MIN_RETRY_DELAY_MS << Math.min(failureCount, 16)),
        () -> {
          if (!cancelled) {
            step.accept(failureCount + 1);
          }
        });
  }
}
