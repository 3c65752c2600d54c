package dev.weir.core.request.coordinator;

import dev.weir.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Holds the requests of one kind that a starting process cannot serve yet, each until its deadline.
 * They count towards admission, and share one timer, which leaves the CPU to the start itself.
 *
 * <p>Thread ownership: the event loop.
 */
final class StartupQueue {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * A cold process takes up to a second to start a full queue, and would send no reply meanwhile.
   */
  private static final int MAX_RELEASE_COUNT = 64;

  private record Entry(long deadlineNanos, int sizeBytes, Runnable request) {}

  private final EventLoop loop;
  private final DeadlineMargin margin;
  private final Admission admission;
  private final BooleanSupplier isStarting;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private boolean isTimerScheduled;

  StartupQueue(Dispatcher dispatcher, Admission admission, BooleanSupplier isStarting) {
    this.loop = dispatcher.context.loop();
    this.margin = dispatcher.margin;
    this.admission = admission;
    this.isStarting = isStarting;
  }

  boolean mustWait(long deadlineNanos) {
    return isStarting.getAsBoolean()
        && !margin.isExpired(deadlineNanos, loop.getNanos())
        && !admission.isFull();
  }

  /** Runs {@code request} when the start has finished, or at {@code deadlineNanos}. */
  void addRequest(long deadlineNanos, int sizeBytes, Runnable request) {
    admission.acquire(sizeBytes);
    entries.addLast(new Entry(deadlineNanos, sizeBytes, request));
    scheduleTimer();
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !entries.isEmpty()) {
      isTimerScheduled = true;
      margin.scheduleTimer(POLL_INTERVAL_NANOS, this::releaseRequests);
    }
  }

  private void releaseRequests() {
    boolean isStillStarting = isStarting.getAsBoolean();
    long nowNanos = loop.getNanos();
    List<Entry> releasedEntries = new ArrayList<>();
    for (int remaining = entries.size(); remaining > 0; remaining--) {
      Entry entry = entries.removeFirst();
      boolean isReleased =
          margin.isExpired(entry.deadlineNanos(), nowNanos)
              || (!isStillStarting && releasedEntries.size() < MAX_RELEASE_COUNT);
      (isReleased ? releasedEntries : entries).add(entry);
    }
    for (Entry entry : releasedEntries) {
      admission.release(entry.sizeBytes());
      entry.request().run();
    }
    isTimerScheduled = false;
    scheduleTimer();
  }
}
