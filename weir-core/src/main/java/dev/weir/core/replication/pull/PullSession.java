package dev.weir.core.replication.pull;

import dev.weir.core.replication.pull.PullProtocol.DescribeRequest;
import dev.weir.core.replication.pull.PullProtocol.Description;
import dev.weir.core.replication.pull.PullProtocol.FinishRequest;
import dev.weir.core.replication.pull.PullProtocol.FinishResponse;
import dev.weir.core.replication.pull.PullProtocol.OverwriteMark;
import dev.weir.core.replication.pull.PullProtocol.SourceState;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.tree.HashTree;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps that all comparisons of one partition with one source share. Each step fails once the
 * session is void: cancelled, or either copy has been reset, or the source's placement has changed.
 *
 * <p>Thread ownership: the event loop.
 */
final class PullSession {
  final RepairContext context;
  final EntryFetcher.Target target;
  final PullOptions options;
  final int partitionIndex;
  final long startNanos;

  private final long localGeneration;
  private @Nullable SourceState firstSourceState;
  private long scannedKeyCount;
  private long expectedKeyCount;
  private long lastProgressNanos;
  private long lastPageDurationNanos;
  private boolean isCancelled;
  private boolean isSuspended;

  /** Pages that start when the session resumes. */
  private final List<CompletableFuture<Void>> suspendedPages = new ArrayList<>();

  PullSession(RepairContext context, SourceClient source, int partitionIndex, PullOptions options) {
    this.context = context;
    this.target =
        new EntryFetcher.Target(source, partitionIndex, options.workClass(), options.isCancelled());
    this.options = options;
    this.partitionIndex = partitionIndex;
    this.localGeneration = context.partitions().getGeneration(partitionIndex);
    this.startNanos = context.loop().getNanos();
    this.lastProgressNanos = startNanos;
  }

  /** Returns the duration of the latest page, or of the wait for the next one if that is longer. */
  long getLatencyNanos() {
    return suspendedPages.isEmpty()
        ? Math.max(lastPageDurationNanos, context.loop().getNanos() - lastProgressNanos)
        : lastPageDurationNanos;
  }

  /** Estimates the keys that the running listing has yet to pass. */
  long getRemainingKeyCount() {
    return expectedKeyCount - scannedKeyCount;
  }

  /** Lets the pages in flight finish, and starts no other until {@link #resume}. */
  void suspend() {
    isSuspended = true;
  }

  void resume() {
    isSuspended = false;
    for (CompletableFuture<Void> page : suspendedPages) {
      lastProgressNanos = context.loop().getNanos();
      context.loop().execute(() -> page.complete(null));
    }
    suspendedPages.clear();
  }

  void cancel() {
    isCancelled = true;
    resume();
  }

  /** Runs the requests for one page of keys once the session is not suspended, and times them. */
  <T> CompletableFuture<T> runPage(Supplier<CompletableFuture<T>> page) {
    var admission = new CompletableFuture<Void>();
    if (isSuspended) {
      suspendedPages.add(admission);
    } else {
      admission.complete(null);
    }
    return admission.thenCompose(
        admitted -> {
          checkLocalState();
          long startNanos = context.loop().getNanos();
          return page.get()
              .whenComplete(
                  (result, failure) -> {
                    lastProgressNanos = context.loop().getNanos();
                    lastPageDurationNanos = lastProgressNanos - startNanos;
                  });
        });
  }

  long getLocalWatermarkMs() {
    return context.store().getWatermarkMs(partitionIndex);
  }

  /**
   * A full repair relies on no history. The watermark's syncs also look for states that the source
   * lacks, which no change of the source shows.
   */
  private PullCursor getCursor() {
    return options.scope().compareTo(PullGoal.Scope.LEAVES) >= 0
            || options.workClass() == WorkClass.WATERMARK
        ? PullCursor.START
        : context
            .partitions()
            .getCursor(partitionIndex, target.source().getSourceId(), options.scope());
  }

  CompletableFuture<Description> describeSource(ScanRange.Dimension dimension) {
    checkLocalState();
    PullCursor cursor = getCursor();
    var request =
        new DescribeRequest(
            partitionIndex,
            options.workClass(),
            options.minPlacementEpoch(),
            dimension,
            getLocalWatermarkMs(),
            cursor);
    return target
        .source()
        .callMethod(PullProtocol.DESCRIBE, request)
        .thenCompose(
            description -> {
              checkSourceState(description.state());
              // The request may have opened a connection, which voids its cursor.
              return getCursor().hasPassed(cursor)
                  ? CompletableFuture.completedFuture(description)
                  : describeSource(dimension);
            });
  }

  /** Confirms that the source was intact throughout the requests so far. */
  CompletableFuture<FinishResponse> finishPass(@Nullable OverwriteMark mark) {
    return target
        .source()
        .callMethod(PullProtocol.FINISH, new FinishRequest(partitionIndex, mark))
        .thenApply(
            response -> {
              checkSourceState(response.state());
              return response;
            });
  }

  /** Bypasses the scheduler, because each overwrite meanwhile would look like a difference. */
  <T> CompletableFuture<T> readLocalTree(Function<HashTree, T> reader) {
    return context.store().readTree(partitionIndex, reader);
  }

  <T> CompletableFuture<T> submitStep(long costBytes, Supplier<CompletableFuture<T>> step) {
    return context.scheduler().submit(options.workClass(), costBytes, step);
  }

  void checkSourceState(SourceState state) {
    checkLocalState();
    if (!state.isOwner() && options.scope() != PullGoal.Scope.ALL_CHANGES) {
      throw createFailure("the source does not own the partition, and may be deleting its copy");
    }
    if (firstSourceState == null) {
      firstSourceState = state;
    } else if (state.generation() != firstSourceState.generation()) {
      throw createFailure("the source restarted or lost data");
    } else if (state.placementEpoch() != firstSourceState.placementEpoch()) {
      throw createFailure("the source moved to placementEpoch=" + state.placementEpoch());
    }
  }

  void checkLocalState() {
    if (isCancelled || options.isCancelled().getAsBoolean()) {
      throw createFailure("it was cancelled");
    }
    if (context.partitions().getGeneration(partitionIndex) != localGeneration) {
      throw createFailure("this node lost data or ownership");
    }
  }

  OperationException createFailure(String reason) {
    return new OperationException(
        "sync of partitionIndex=%d from node %s stopped: %s"
            .formatted(partitionIndex, target.source().getSourceId(), reason));
  }

  void setRemainingKeyCount(long keyCount) {
    expectedKeyCount = scannedKeyCount + keyCount;
  }

  void recordProgress(int keyCount) {
    scannedKeyCount += keyCount;
    context.counters().keysScanned += keyCount;
    options.progressListener().accept(new PullProgress(scannedKeyCount, expectedKeyCount));
  }
}
