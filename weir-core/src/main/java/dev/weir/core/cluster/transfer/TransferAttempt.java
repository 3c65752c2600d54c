package dev.weir.core.cluster.transfer;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.pull.PullProgress;
import dev.weir.core.replication.pull.PullResult;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.TransferState;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.StoreStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The target's work in one state of a transfer. It retries until it is cancelled, which happens
 * when the view shows another state.
 *
 * <p>COPYING: a sync from any old replica that is caught up, or else from all, then the request to
 * fence. FENCED: syncs from the old replicas until a {@link FinalSyncQuorum} is reached, then the
 * request to commit.
 *
 * <p>Invariant: the target is caught up before it requests the commit, since that retires a source.
 */
final class TransferAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransferAttempt.class);
  private static final long MIN_RETRY_DELAY_MS = 10;
  private static final long MAX_RETRY_DELAY_MS = 1_000;

  /** A local sync that is pending for longer means that the disk has stalled. */
  private static final long STALLED_DISK_MS = 2_000;

  /** No rate limit explains a longer wait for one page. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MINUTES.toNanos(5);

  /**
   * What the view asks of the target.
   *
   * @param sources the old replicas that it may read
   * @param workClass recovery work if a replica is banned or the source has been given up
   */
  record Task(
      int partitionIndex,
      long placementEpoch,
      Transfer transfer,
      List<NodeId> sources,
      WorkClass workClass,
      boolean hung) {
    static Task of(ClusterView view, Placement placement) {
      Transfer transfer = placement.requireTransfer();
      List<NodeId> sources = new ArrayList<>(placement.replicas());
      boolean lacksCopy = sources.removeIf(view::isBanned) || transfer.forced();
      if (transfer.state() == TransferState.COPYING && transfer.forced()) {
        sources.remove(transfer.source());
      }
      // The first source is preferred among idle ones.
      Collections.sort(sources);
      Collections.rotate(sources, (int) (transfer.id() % placement.replicas().size()));
      return new Task(
          placement.partitionIndex(),
          placement.epoch(),
          transfer,
          sources,
          lacksCopy ? WorkClass.CATCH_UP : WorkClass.TRANSFER,
          view.getControl().hangFault().isHung(transfer));
    }
  }

  /**
   * What this process has done for one transfer, since its store last lost data of the partition.
   */
  static final class History {
    private long copiedKeyCount;

    /**
     * Whether the metadata leader has shown that the transfer was still copying in this history.
     */
    private boolean precedesFence;
  }

  private final NodeContext context;
  private final EventLoop loop;
  private final Topology topology;
  private final Repair repair;
  private final TransferLog log;
  private final Task task;
  private final History history;
  private final FinalSyncQuorum quorum;

  /** Sources with a final sync that is running or waiting for its retry. */
  private final Set<NodeId> busySources = new HashSet<>();

  private final Map<NodeId, Long> scannedKeyCounts = new HashMap<>();
  private final Set<NodeId> copiedSources = new HashSet<>();

  /** Sources whose first sync is queued or running. */
  private final Set<NodeId> awaitedSources = new HashSet<>();

  /** Sources whose latest sync failed. Retries that only wait must not keep the transfer's slot. */
  private final Set<NodeId> failedSources = new HashSet<>();

  private long lastProgressNanos;
  private long idleSinceNanos;

  private boolean syncing = true;
  private boolean cancelled;

  /** In COPYING: completes when {@link History#precedesFence} is set. */
  private final CompletableFuture<Void> copyingConfirmation = new CompletableFuture<>();

  TransferAttempt(
      NodeContext context,
      Topology topology,
      Repair repair,
      TransferLog log,
      Task task,
      History history) {
    this.context = context;
    this.loop = context.loop();
    this.topology = topology;
    this.repair = repair;
    this.log = log;
    this.task = task;
    this.history = history;
    this.quorum = new FinalSyncQuorum(task.sources());
    recordActivity();
  }

  void start() {
    if (cancelled) {
      return;
    }
    if (task.transfer().state() == TransferState.COPYING) {
      task.sources().forEach(source -> copyPartition(source, 0));
      confirmState(
          () -> {
            history.precedesFence = true;
            copyingConfirmation.complete(null);
          },
          0);
    } else if (history.precedesFence) {
      repair.getCatchUp().markFenceWitnessed(task.partitionIndex(), task.placementEpoch());
      startFinalSyncs();
    } else {
      // An earlier process may have acknowledged writes under this fence, or have committed and
      // acknowledged more as a replica, and then lost them.
      loop.schedule(CatchUp.IN_FLIGHT_NANOS, () -> confirmState(this::startFinalSyncs, 0));
    }
  }

  /** Runs {@code continuation} if the metadata log still has the transfer in this state. */
  private void confirmState(Runnable continuation, int failureCount) {
    Futures.handleOutcome(
        loop,
        log.readCommittedEpoch(),
        epoch -> awaitEpoch(epoch, continuation),
        failure -> retryLater(failureCount, count -> confirmState(continuation, count)));
  }

  private void awaitEpoch(long epoch, Runnable continuation) {
    if (getViewEpoch() < epoch) {
      retryLater(0, unused -> awaitEpoch(epoch, continuation));
    } else if (!cancelled) {
      continuation.run();
    }
  }

  private long getViewEpoch() {
    return Objects.requireNonNull(topology.getView()).getEpoch();
  }

  private void startFinalSyncs() {
    task.sources().forEach(source -> awaitFence(source, getViewEpoch(), 0));
  }

  History getHistory() {
    return history;
  }

  void cancel() {
    cancelled = true;
    syncing = false;
  }

  Task getTask() {
    return task;
  }

  TransferReport.Progress getProgress() {
    if (isWaitingForCapacity()) {
      idleSinceNanos = loop.getNanos();
    }
    return new TransferReport.Progress(
        task.transfer().id(),
        history.copiedKeyCount,
        TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - idleSinceNanos));
  }

  /** Between healthy nodes, a sync that does not fail is delayed only by slots and rate limits. */
  private boolean isWaitingForCapacity() {
    StoreStatus store = context.store().getStatus();
    return syncing
        && loop.getNanos() - lastProgressNanos < MAX_WAIT_NANOS
        && store.oldestPendingSyncMs() < STALLED_DISK_MS
        && !store.diskLow()
        && store.error() == null
        && awaitedSources.stream()
            .anyMatch(source -> repair.isPeerUsable(source) && !failedSources.contains(source));
  }

  private void recordActivity() {
    lastProgressNanos = loop.getNanos();
    idleSinceNanos = lastProgressNanos;
  }

  private void copyPartition(NodeId source, int failureCount) {
    syncFrom(
        source,
        result -> {
          copiedSources.add(source);
          if (result.wasSourceCaughtUp() || copiedSources.containsAll(task.sources())) {
            syncing = false;
            if (!task.hung()) {
              Futures.detachFuture(loop, copyingConfirmation.thenRun(() -> requestNextState(0)));
            }
          } else {
            retryLater(failureCount, count -> copyPartition(source, count));
          }
        },
        () -> retryLater(failureCount, count -> copyPartition(source, count)));
  }

  /** Repeated syncs from a source that is not caught up are no progress. */
  private boolean hasSynced(NodeId source) {
    return copiedSources.contains(source) || quorum.hasSynced(source);
  }

  /** Polls {@code source} until it has persisted {@code viewEpoch}, which includes the fence. */
  private void awaitFence(NodeId source, long viewEpoch, int failureCount) {
    if (!syncing) {
      return;
    }
    Runnable retry =
        () -> {
          topology.onEpochMismatch(source);
          retryLater(failureCount, count -> awaitFence(source, viewEpoch, count));
        };
    Futures.handleOutcome(
        loop,
        requestReport(source),
        report -> {
          if (report.durableEpoch() < viewEpoch) {
            retry.run();
          } else {
            quorum.recordFenced(source);
            task.sources().forEach(fenced -> takeFinalDifference(fenced, 0));
          }
        },
        failure -> retry.run());
  }

  private void takeFinalDifference(NodeId source, int failureCount) {
    if (!quorum.needsSync(source) || !busySources.add(source)) {
      return;
    }
    Runnable retry =
        () ->
            retryLater(
                failureCount,
                count -> {
                  busySources.remove(source);
                  takeFinalDifference(source, count);
                });
    Set<NodeId> fencedAtStart = quorum.getFencedSources();
    syncFrom(
        source,
        result -> {
          quorum.recordSync(source, fencedAtStart, result.wasSourceCaughtUp());
          if (quorum.isReached()) {
            syncing = false;
            requestCommit();
          } else {
            retry.run();
          }
        },
        retry);
  }

  private void requestCommit() {
    ClusterView durableView = topology.getDurableView();
    if (durableView == null
        || durableView.getPlacement(task.partitionIndex()).epoch() < task.placementEpoch()) {
      // After a crash, the caught-up flag must not be found beside a view from before the fence.
      retryLater(0, unused -> requestCommit());
    } else if (!cancelled) {
      repair.getCatchUp().markCaughtUp(task.partitionIndex());
      requestNextState(0);
    }
  }

  /** Runs neither callback once the syncs of this attempt are no longer needed. */
  private void syncFrom(NodeId source, Consumer<PullResult> onSuccess, Runnable onFailure) {
    if (!syncing) {
      return;
    }
    PullOptions options =
        PullOptions.of(task.workClass())
            .withMinPlacementEpoch(task.placementEpoch())
            .withProgressListener(progress -> recordProgress(source, progress))
            .withCancellation(() -> !syncing || hasReachedSpaceLimit());
    scannedKeyCounts.remove(source);
    CompletableFuture<PullResult> sync =
        repair
            .getPuller()
            .syncFrom(task.partitionIndex(), source, options)
            .thenCompose(
                result ->
                    repair
                        .getCatchUp()
                        .getLossRecords()
                        .exchangeRecords(task.partitionIndex(), source)
                        .thenApply(exchanged -> result));
    if (!hasSynced(source)) {
      awaitedSources.add(source);
    }
    Futures.handleOutcome(
        loop,
        sync.whenComplete((result, failure) -> awaitedSources.remove(source)),
        result -> {
          if (syncing) {
            onSuccess.accept(result);
          }
        },
        failure -> {
          if (syncing) {
            LOGGER.debug("transfer id={}: {}", task.transfer().id(), failure.getMessage());
            topology.onEpochMismatch(source);
            failedSources.add(source);
            onFailure.run();
          }
        });
  }

  /** The leader's next poll aborts the transfer. A fenced one lacks only the latest writes. */
  private boolean hasReachedSpaceLimit() {
    return task.transfer().state() == TransferState.COPYING
        && RestorationSpace.limitsTransfer(
            Objects.requireNonNull(topology.getView()), task.transfer())
        && !RestorationSpace.canStore(
            context.store().getDiskBytes(), context.store().getFreeDiskBytes(), 0);
  }

  private CompletableFuture<TransferReport> requestReport(NodeId source) {
    return context
        .rpc()
        .call(source, TransferReport.GET_REPORT, TransferReport.NO_PARTITION, MAX_RETRY_DELAY_MS);
  }

  private void recordProgress(NodeId source, PullProgress progress) {
    long newKeyCount = progress.scannedKeyCount() - scannedKeyCounts.getOrDefault(source, 0L);
    scannedKeyCounts.put(source, progress.scannedKeyCount());
    if (!hasSynced(source)) {
      history.copiedKeyCount += Math.max(0, newKeyCount); // A pull that restarts counts from 0.
      failedSources.remove(source);
      recordActivity();
    }
    if (task.hung() && 2 * progress.scannedKeyCount() >= progress.expectedKeyCount()) {
      syncing = false;
    }
  }

  /** Repeats even after a success, which leaves the attempt running only if the view is late. */
  private void requestNextState(int failureCount) {
    if (failureCount == 0) {
      recordActivity();
    }
    Futures.handleOutcome(
        loop,
        log.advanceTransfer(task.transfer().id(), task.transfer().state()),
        unused -> retryLater(failureCount, this::requestNextState),
        failure -> retryLater(failureCount, this::requestNextState));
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
