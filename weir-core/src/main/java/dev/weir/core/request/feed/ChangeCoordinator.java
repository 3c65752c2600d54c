package dev.weir.core.request.feed;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.range.FutureCallback;
import dev.weir.core.request.range.RangeCoordinator;
import dev.weir.core.request.range.RangeException;
import dev.weir.core.request.range.ScanQuery;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.ReadQueue;
import dev.weir.protocol.ChangePoller;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the change feed. A blocked request repeats its poll, and holds only its cursor
 * and a timer in between.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ChangeCoordinator {
  /** Bounds the memory of the pages in flight. */
  private static final int MAX_POLL_COUNT = 8;

  /** Bounds the rate of the polls of blocked requests. */
  private static final int MAX_REQUEST_COUNT = 256;

  private static final int MIN_PAGE_KEY_LIMIT = 32;

  /** Lets a new placement epoch reach the replicas. */
  private static final long RETRY_DELAY_MS = 25;

  private static final class Admission {
    final ReadQueue queue;
    int requestCount;

    /** Halves after a timeout, because that page would otherwise be repeated without end. */
    int pageKeyLimit = Limits.MAX_RANGE_KEY_COUNT;

    Admission(EventLoop loop) {
      queue = new ReadQueue(loop, MAX_POLL_COUNT, RangeException::createOverloaded);
    }

    void adjustPageKeyLimit(@Nullable Throwable failure, boolean isLate) {
      if (failure != null
          && OperationException.unwrap(failure) instanceof PageTasks.DeadlineException) {
        pageKeyLimit = Math.max(1, pageKeyLimit / 2);
      } else if (failure != null && isLate) {
        pageKeyLimit = Math.max(Math.min(MIN_PAGE_KEY_LIMIT, pageKeyLimit), pageKeyLimit / 2);
      } else {
        int addedCount = Math.min(MIN_PAGE_KEY_LIMIT, pageKeyLimit);
        pageKeyLimit = Math.min(Limits.MAX_RANGE_KEY_COUNT, pageKeyLimit + addedCount);
      }
    }
  }

  private final NodeContext context;
  private final EventLoop loop;
  private final Predicate<NodeId> isUsable;
  private final Coordinator coordinator;
  private final RangeCoordinator ranges;
  private final long timeoutNanos;
  private final Admission consumerAdmission;

  /** Consumers cannot take the capacity of backups and standbys. */
  private final Admission backupAdmission;

  public ChangeCoordinator(
      NodeContext context,
      Predicate<NodeId> isUsable,
      Coordinator coordinator,
      RangeCoordinator ranges) {
    this.context = context;
    this.loop = context.loop();
    this.isUsable = isUsable;
    this.coordinator = coordinator;
    this.ranges = ranges;
    timeoutNanos = TimeUnit.MILLISECONDS.toNanos(context.settings().get(Coordinator.TIMEOUT_MS));
    consumerAdmission = new Admission(loop);
    backupAdmission = new Admission(loop);
  }

  /** {@code receivedNanos} is the loop's time at which the request's deadline starts. */
  public void readChanges(
      ChangeQuery query, long receivedNanos, ResultCallback<ChangeResult> callback) {
    Admission admission = query.isBackup() ? backupAdmission : consumerAdmission;
    if (admission.requestCount == MAX_REQUEST_COUNT) {
      callback.onFailure(
          ErrorCode.OVERLOADED,
          "node %s already serves %d reads of the change feed; use another node"
              .formatted(context.selfId(), MAX_REQUEST_COUNT));
      return;
    }
    admission.requestCount++;
    var request = new Request(query, admission, receivedNanos, callback);
    FutureCallback.forwardResult(
        loop,
        () ->
            Futures.startAction(request::awaitPage)
                .whenComplete((page, failure) -> admission.requestCount--),
        callback);
  }

  private final class Request extends ChangePoller<ChangeResult> {
    private final ChangeQuery query;
    private final Admission admission;
    private final long receivedNanos;
    private final ResultCallback<?> callback;

    Request(
        ChangeQuery query, Admission admission, long receivedNanos, ResultCallback<?> callback) {
      super(query.blockMs(), loop::getNanos, loop::delayMillis);
      this.query = query;
      this.admission = admission;
      this.receivedNanos = receivedNanos;
      this.callback = callback;
    }

    @Override
    protected CompletableFuture<ChangeResult> readPage(@Nullable ChangeResult previous) {
      return fillPage(getCursor(previous), query.blockMs() == 0 ? receivedNanos : loop.getNanos());
    }

    @Override
    protected boolean hasEntries(ChangeResult page) {
      return !page.entries().isEmpty() || !page.states().isEmpty();
    }

    @Override
    protected boolean hasBacklog(@Nullable ChangeResult previous) {
      ChangeCursor cursor = getCursor(previous);
      return cursor == null || cursor.hasBacklog();
    }

    @Override
    protected boolean mayBlock() {
      return callback.mayBlock();
    }

    private @Nullable ChangeCursor getCursor(@Nullable ChangeResult previous) {
      return previous == null ? query.cursor() : previous.cursor();
    }

    /** For a quarter of the timeout, it polls again after a failure or after skipped entries. */
    private CompletableFuture<ChangeResult> fillPage(
        @Nullable ChangeCursor cursor, long startNanos) {
      return Futures.startAction(() -> runPoll(cursor, startNanos))
          .exceptionallyCompose(
              failure ->
                  OperationException.unwrap(failure) instanceof RangeException error
                          && error.getCode() == ErrorCode.UNAVAILABLE
                          && isEarly(startNanos)
                      ? loop.delayMillis(RETRY_DELAY_MS)
                          .thenCompose(unused -> fillPage(cursor, startNanos))
                      : CompletableFuture.failedFuture(failure))
          .thenCompose(
              page ->
                  !query.isConfirmation()
                          && !hasEntries(page)
                          && hasBacklog(page)
                          && isEarly(startNanos)
                      ? fillPage(page.cursor(), startNanos)
                      : CompletableFuture.completedFuture(page));
    }

    private boolean isEarly(long startNanos) {
      return loop.getNanos() - startNanos < timeoutNanos / 4;
    }

    private CompletableFuture<ChangeResult> runPoll(
        @Nullable ChangeCursor cursor, long startNanos) {
      if (callback.isAbandoned()) {
        throw new RangeException(ErrorCode.ERR, ResultCallback.ABANDONED_MESSAGE);
      }
      long deadlineNanos = startNanos + timeoutNanos;
      return admission
          .queue
          .submitRead(
              (deadlineNanos - loop.getNanos()) / 2,
              () -> {
                long pollNanos = loop.getNanos();
                return readPage(cursor, deadlineNanos)
                    .whenComplete(
                        (page, failure) ->
                            admission.adjustPageKeyLimit(
                                failure, loop.getNanos() - pollNanos > timeoutNanos / 2));
              })
          .thenCompose(
              page ->
                  cursor == null && query.startsWithScan()
                      ? runPoll(page.cursor().withInitialScan(), startNanos)
                      : CompletableFuture.completedFuture(page));
    }

    private CompletableFuture<ChangeResult> readPage(
        @Nullable ChangeCursor cursor, long deadlineNanos) {
      ClusterView view = ranges.requireCursorView(cursor == null ? null : cursor.clusterId());
      var scope =
          new NodeCalls.Scope(
              context, isUsable, deadlineNanos, context.stamps().getSuspensionCount());
      var dependencies = new PageReads.Dependencies(scope, coordinator, view, query.isBackup());
      ChangeQuery page = query.withCursor(cursor, 0).limitKeyCount(admission.pageKeyLimit);
      if (cursor == null) {
        return new ChangePoll(dependencies, page).readPage();
      }
      var history =
          new HistoryCheck(
              dependencies, page.filter(), new CursorRule(view, page.filter(), context.stamps()));
      return history
          .checkFormerReplicas(cursor)
          .thenCompose(
              checked ->
                  query.isConfirmation()
                      ? history.confirmExport(cursor)
                      : history
                          .resolveFormerHolders(cursor)
                          .thenCompose(
                              it -> readNextPage(dependencies, page.withCursor(it, 0), it)));
    }

    private CompletableFuture<ChangeResult> readNextPage(
        PageReads.Dependencies dependencies, ChangeQuery page, ChangeCursor cursor) {
      if (cursor.scan() == null) {
        return new ChangePoll(dependencies, page).readPage();
      }
      return ranges
          .listKeys(
              dependencies.view(),
              new ScanQuery(page.filter(), cursor.scan(), page.maxKeyCount()),
              dependencies.scope().deadlineNanos())
          .thenCompose(
              listing ->
                  new ScanPoll(dependencies, cursor, listing, page.maxKeyCount()).readPage());
    }
  }
}
