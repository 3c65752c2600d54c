package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.backup.ReplicationState.PendingCopy;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.ChangedStates;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.CursorFlags;
import dev.weir.server.backup.SlotRange;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Replicates one range of slots. Merges commute, so the pages of a full copy alternate with those
 * of the change feed, whose cursor then cannot expire during a long copy.
 *
 * <p>Invariant: a position advances only after its page is durable on a quorum of the target.
 *
 * <p>Thread ownership: its own thread, except for {@link #getProgress}, {@link #rewindTo} and
 * {@link #isCaughtUpSince}.
 */
final class ReplicationStream {
  /** Lets the changes of one partition share a request. */
  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private record Request(int partitionIndex, RestorePage page) {}

  private final PageClient source;
  private final RestoreTarget target;
  private final LongSupplier targetLossCounts;
  private final Executor senders;
  private final PrintWriter log;
  private final SlotRange slots;
  private final List<Integer> partitionIndexes;

  /** The requests of the current page that the target has not confirmed. */
  private final Queue<Request> pendingRequests = new ConcurrentLinkedQueue<>();

  /** Advances the position past the current page. */
  private Runnable pageCommit = () -> {};

  private String cursor;
  private PendingCopy copy;
  private long caughtUpAtMs;
  private long keyCount;
  private long lossCount;
  private volatile ReplicationState.Stream progress;

  /** The position from which the next step continues, or null. */
  private final AtomicReference<ReplicationState.@Nullable Stream> pendingRewind =
      new AtomicReference<>();

  /** The start of this process's last step that caught up, or null. */
  private volatile @Nullable Long caughtUpNanos;

  ReplicationStream(
      PageClient source,
      RestoreTarget target,
      LongSupplier targetLossCounts,
      Executor senders,
      PrintWriter log,
      ReplicationState.Stream saved) {
    this.source = source;
    this.target = target;
    this.targetLossCounts = targetLossCounts;
    this.senders = senders;
    this.log = log;
    slots = saved.slots();
    partitionIndexes = slots.listPartitions(source.getPartitionCount());
    cursor = saved.cursor();
    copy = saved.copy();
    caughtUpAtMs = saved.caughtUpAtMs();
    keyCount = saved.keyCount();
    lossCount = saved.lossCount();
    progress = saved;
  }

  ReplicationState.Stream getProgress() {
    ReplicationState.Stream position = pendingRewind.get();
    return position == null ? progress : progress.withPositionOf(position);
  }

  /**
   * Repeats all pages after {@code position}, which is an earlier result of {@link #getProgress}.
   */
  void rewindTo(ReplicationState.Stream position) {
    pendingRewind.set(position);
  }

  private void applyRewind() {
    ReplicationState.Stream position = pendingRewind.get();
    if (position != null) {
      cursor = position.cursor();
      copy = position.copy();
      caughtUpAtMs = position.caughtUpAtMs();
      lossCount = position.lossCount();
      caughtUpNanos = null;
      publishProgress(progress.error());
      pendingRewind.compareAndSet(position, null);
    }
  }

  /** Unlike {@link #getProgress}, this is right after a step of the wall clock. */
  boolean isCaughtUpSince(long nanos, long targetLossCount) {
    if (pendingRewind.get() != null || progress.lossCount() != targetLossCount) {
      return false;
    }
    Long startNanos = caughtUpNanos;
    return startNanos != null && startNanos - nanos > 0;
  }

  /** Repeats every failed step, until its thread is interrupted. */
  void runSteps() {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        runStep();
        publishProgress("");
      } catch (CursorExpiredException e) {
        cursor = PageClient.NOW_CURSOR;
        copy = new PendingCopy(partitionIndexes.size(), List.of());
        publishProgress(e.getMessage() + "; copying all keys again");
      } catch (CommandException e) {
        publishProgress(String.valueOf(e.getMessage()));
        Polling.sleep(RETRY_DELAY);
      }
    }
  }

  private void publishProgress(String error) {
    if (!error.isEmpty() && progress.error().isEmpty()) {
      log.println("weir: slots " + slots + ": " + error);
      log.flush();
    }
    progress =
        new ReplicationState.Stream(slots, cursor, copy, caughtUpAtMs, keyCount, lossCount, error);
  }

  private void runStep() {
    finishPage();
    long targetLossCount = targetLossCounts.getAsLong();
    applyRewind();
    if (lossCount != targetLossCount) {
      lossCount = targetLossCount;
      copy = new PendingCopy(partitionIndexes.size(), List.of());
      caughtUpAtMs = 0;
      caughtUpNanos = null;
    }
    long startMs = System.currentTimeMillis();
    long startNanos = System.nanoTime();
    ChangedStates changes = source.readChanges(slots, cursor, /* blockMs= */ 0);
    for (Key key : changes.largeKeys()) {
      KeyEntry entry = new LargeKeySource(source, key).readRemainingParts(KeyState.EMPTY);
      restoreEntries(List.of(entry), changes.source(), () -> {});
    }
    restoreEntries(changes.page().entries(), changes.source(), () -> cursor = changes.cursor());
    long feedNanos = System.nanoTime() - startNanos;
    if (copy.partitionCount() > 0) {
      // The copy gets at least half of the time.
      long endNanos = System.nanoTime() + Math.max(STEP_INTERVAL_NANOS, feedNanos);
      do {
        copyPage(changes.source());
      } while (copy.partitionCount() > 0 && System.nanoTime() - endNanos < 0);
      return;
    }
    if (CursorFlags.isCaughtUp(cursor)) {
      caughtUpAtMs = startMs;
      caughtUpNanos = startNanos;
    }
    if (!CursorFlags.hasBacklog(cursor) && feedNanos < STEP_INTERVAL_NANOS) {
      publishProgress("");
      Polling.sleep(Duration.ofNanos(STEP_INTERVAL_NANOS - feedNanos));
    }
  }

  private void copyPage(BackupSource origin) {
    int partitionIndex = partitionIndexes.get(partitionIndexes.size() - copy.partitionCount());
    BackupPage page =
        new PartitionSource(source, partitionIndex)
            .readWholeKeys(copy.afterKeys().isEmpty() ? null : new Key(copy.afterKeys().get(0)));
    Key lastKey = page.lastKey();
    PendingCopy nextCopy =
        lastKey == null
            ? new PendingCopy(copy.partitionCount() - 1, List.of())
            : new PendingCopy(copy.partitionCount(), List.of(lastKey.getBytes()));
    restoreEntries(page.entries(), origin, () -> copy = nextCopy);
  }

  private void restoreEntries(List<KeyEntry> entries, BackupSource origin, Runnable commit) {
    var requests = new RestoreRequests(target.getPartitionCount(), target::restorePage);
    entries.forEach(entry -> requests.addEntry(entry, /* metadata= */ null, origin));
    requests.finishLargeKey(origin);
    requests.flushEntries(
        origin, (partitionIndex, page) -> pendingRequests.add(new Request(partitionIndex, page)));
    pageCommit =
        () -> {
          keyCount += entries.size();
          commit.run();
        };
    finishPage();
  }

  /** After a failure, the next call sends only the requests that failed. */
  private void finishPage() {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Request request : List.copyOf(pendingRequests)) {
      calls.add(
          CompletableFuture.runAsync(
              () -> {
                target.restorePage(request.partitionIndex, request.page);
                pendingRequests.remove(request);
              },
              senders));
    }
    try {
      CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof CommandException cause ? cause : e;
    }
    pageCommit.run();
    pageCommit = () -> {};
  }
}
