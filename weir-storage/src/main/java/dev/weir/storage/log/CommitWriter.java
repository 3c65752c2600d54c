package dev.weir.storage.log;

import dev.weir.storage.io.CompletionQueue;
import dev.weir.storage.io.IoExecutor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and syncs commits in sequence order on one I/O thread, and tells waiters on the event
 * loop.
 *
 * <p>After a failed write or sync the state of the commit's blocks is unknown. Its waiters fail,
 * and the thread writes the whole commit again from memory until a write and its sync both succeed.
 */
public final class CommitWriter {
  private static final Logger LOG = LoggerFactory.getLogger(CommitWriter.class);
  private static final long RETRY_DELAY_NANOS = 200_000_000;

  /** Learns whether a commit became durable. */
  public interface Waiter {
    void onCommit(boolean isDurable);
  }

  private static final class PendingCommit {
    final long sequence;
    final long startNanos = System.nanoTime();
    List<Waiter> waiters = new ArrayList<>();
    int segmentId;

    PendingCommit(long sequence) {
      this.sequence = sequence;
    }
  }

  private final SegmentFiles files;
  private final PageCache cache;
  private final IoExecutor thread;
  private final CompletionQueue mailbox;
  private final ArrayDeque<PendingCommit> pendingCommits = new ArrayDeque<>();
  private Runnable completionListener = () -> {};
  private long lastSequence;
  private long durableSequence;
  private long submittedBytes;
  private long syncCount;
  private @Nullable String error;

  /** Runs ahead of {@link #durableSequence}; written before the event loop is woken. */
  private volatile long syncedSequence;

  private volatile LongConsumer syncListener = sequence -> {};

  public CommitWriter(
      SegmentFiles files, PageCache cache, IoExecutor thread, CompletionQueue mailbox) {
    this.files = files;
    this.cache = cache;
    this.thread = thread;
    this.mailbox = mailbox;
  }

  void start(long recoveredSequence, Runnable listener) {
    lastSequence = recoveredSequence;
    durableSequence = recoveredSequence;
    completionListener = listener;
  }

  /** {@code listener} gets each durable sequence on the I/O thread, before any waiter does. */
  public void setSyncListener(LongConsumer listener) {
    syncListener = listener;
  }

  /** Reserves the next sequence. Its commit must be submitted before another is reserved. */
  long reserveSequence() {
    pendingCommits.add(new PendingCommit(++lastSequence));
    return lastSequence;
  }

  void submit(Commit commit) {
    pendingCommits.getLast().segmentId = Addresses.getSegmentId(commit.address());
    submittedBytes += commit.byteCount();
    thread.execute(() -> writeUntilDurable(commit));
  }

  private void writeUntilDurable(Commit commit) {
    while (!thread.isClosed()) {
      try {
        files.writeCommit(commit);
        syncListener.accept(commit.sequence());
        syncedSequence = commit.sequence();
        mailbox.post(() -> completeCommit(commit));
        return;
      } catch (IOException e) {
        mailbox.post(() -> failWaiters(commit, e));
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  private void completeCommit(Commit commit) {
    if (error != null) {
      LOG.info("segment writes succeed again");
      error = null;
    }
    durableSequence = commit.sequence();
    submittedBytes -= commit.byteCount();
    syncCount++;
    commit.pages().forEach(cache::unpinPage);
    List<Waiter> waiters = pendingCommits.remove().waiters;
    completionListener.run();
    for (Waiter waiter : waiters) {
      waiter.onCommit(true);
    }
  }

  private void failWaiters(Commit commit, IOException cause) {
    if (error != null) {
      return;
    }
    error =
        "cannot write segment %d: %s".formatted(Addresses.getSegmentId(commit.address()), cause);
    LOG.error("{}; refusing writes and retrying", error);
    for (PendingCommit pending : List.copyOf(pendingCommits)) {
      List<Waiter> waiters = pending.waiters;
      pending.waiters = new ArrayList<>();
      waiters.forEach(waiter -> waiter.onCommit(false));
    }
  }

  /** Calls {@code waiter} in a later task, when all commits up to {@code sequence} are durable. */
  public void awaitDurable(long sequence, Waiter waiter) {
    if (sequence <= durableSequence || error != null) {
      boolean isDurable = sequence <= durableSequence;
      mailbox.post(() -> waiter.onCommit(isDurable));
    } else if (sequence == lastSequence) {
      pendingCommits.getLast().waiters.add(waiter);
    } else {
      for (PendingCommit pending : pendingCommits) {
        if (pending.sequence == sequence) {
          pending.waiters.add(waiter);
          return;
        }
      }
      throw new IllegalArgumentException("unknown commit: sequence=" + sequence);
    }
  }

  public boolean hasPendingCommit(int segmentId) {
    return pendingCommits.stream().anyMatch(pending -> pending.segmentId == segmentId);
  }

  public long getLastSequence() {
    return lastSequence;
  }

  public long getDurableSequence() {
    return durableSequence;
  }

  /**
   * Returns false only if a wake-up of the event loop for that commit is still to come. Any thread.
   */
  public boolean isSynced(long sequence) {
    return sequence <= syncedSequence;
  }

  /** Returns the bytes that are submitted and not yet durable. */
  public long getSubmittedBytes() {
    return submittedBytes;
  }

  public long getSyncCount() {
    return syncCount;
  }

  public long getOldestPendingNanos() {
    return pendingCommits.isEmpty() ? 0 : System.nanoTime() - pendingCommits.getFirst().startNanos;
  }

  public @Nullable String getError() {
    return error;
  }
}
