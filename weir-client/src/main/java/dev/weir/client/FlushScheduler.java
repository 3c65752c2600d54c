package dev.weir.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Decides when each connection of one dispatcher flushes. Hosts and links are limited by packets,
 * and a client of 120 nodes could send one for each copy of a write (journal/flush-window.md).
 *
 * <p>Connections flush in the order of their requests, while fewer than {@link #WINDOW_FLUSH_COUNT}
 * flushes of the current tick are unanswered. Quick replies therefore allow more packets, and a
 * silent node holds its part of the window for one tick at most.
 *
 * <p>While more connections wait than the window holds, each has at most one unanswered flush,
 * which bounds the queue of a congested path. Event loop only.
 */
final class FlushScheduler {
  static final int WINDOW_FLUSH_COUNT = 32;

  /** {@code firstIndex} is the command index of the flush's first request. */
  private record Flush(WriteBatcher batcher, long firstIndex) {
    boolean isAnswered() {
      return batcher.hasReplyFrom(firstIndex);
    }
  }

  private final Executor eventLoop;
  private final Runnable flushTask = this::runFlushTask;
  private final ArrayDeque<WriteBatcher> queue = new ArrayDeque<>();
  private final List<Flush> window = new ArrayList<>();

  /** Empty except during {@link #flushBatches}. */
  private final ArrayDeque<WriteBatcher> skipped = new ArrayDeque<>();

  private boolean isTaskQueued;

  FlushScheduler(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Returns whether more connections wait than one tick is certain to flush. */
  boolean isBacklogged() {
    return queue.size() > WINDOW_FLUSH_COUNT;
  }

  /** Returns about how long a connection that is queued now will wait, at most. */
  long getWaitNanos() {
    return isBacklogged() ? queue.size() * NodeHealth.TICK_NANOS / WINDOW_FLUSH_COUNT : 0;
  }

  void addBatcher(WriteBatcher batcher) {
    queue.add(batcher);
    requestFlushes();
  }

  void removeBatcher(WriteBatcher batcher) {
    queue.remove(batcher);
  }

  /** Flushes what the window allows, at the end of this pass. Call also after any input. */
  void requestFlushes() {
    if (!isTaskQueued && !queue.isEmpty()) {
      isTaskQueued = true;
      eventLoop.execute(flushTask);
    }
  }

  void runTick() {
    window.clear();
    requestFlushes();
  }

  private void runFlushTask() {
    isTaskQueued = false;
    window.removeIf(Flush::isAnswered);
    flushBatches(System.nanoTime());
  }

  private void flushBatches(long nowNanos) {
    boolean isBacklogged = isBacklogged();
    while (window.size() < WINDOW_FLUSH_COUNT && !queue.isEmpty()) {
      WriteBatcher batcher = queue.remove();
      if (isBacklogged && batcher.isFlushOverdue(nowNanos)) {
        skipped.push(batcher);
      } else {
        window.add(new Flush(batcher, batcher.flushQueuedBatch()));
      }
    }
    while (!skipped.isEmpty()) {
      queue.push(skipped.pop());
    }
  }
}
