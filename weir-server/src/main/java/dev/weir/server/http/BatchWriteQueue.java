package dev.weir.server.http;

import dev.weir.server.data.DataService;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Starts the lines of all batch writes of one priority. A congested coordinator refuses at once, so
 * lines wait here instead, and an upload is slowed and not shed.
 *
 * <p>Thread ownership: the event loop only.
 */
final class BatchWriteQueue {
  private record Line(
      long receivedNanos, LongConsumer starter, CompletableFuture<Boolean> result) {}

  private final DataService service;
  private final ArrayDeque<Line> waitingLines = new ArrayDeque<>();
  private long lastSuccessNanos = System.nanoTime();
  private int runningCount;
  private boolean isStarting;

  BatchWriteQueue(DataService service) {
    this.service = service;
  }

  /**
   * @param starter gets the start of the line's deadline, which earlier successes postpone
   * @param result completes with whether the started line succeeded
   */
  void addLine(long receivedNanos, LongConsumer starter, CompletableFuture<Boolean> result) {
    waitingLines.add(new Line(receivedNanos, starter, result));
    startLines();
  }

  /** Iterates, so that lines that fail at once do not recurse. */
  private void startLines() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    try {
      while (!waitingLines.isEmpty() && 2 * runningCount < service.getAdmissionLimit()) {
        Line line = waitingLines.remove();
        runningCount++;
        line.result.thenAccept(this::finishLine);
        line.starter.accept(
            lastSuccessNanos - line.receivedNanos > 0 ? lastSuccessNanos : line.receivedNanos);
      }
    } finally {
      isStarting = false;
    }
  }

  private void finishLine(boolean isSuccess) {
    runningCount--;
    if (isSuccess && !waitingLines.isEmpty()) {
      lastSuccessNanos = System.nanoTime();
    }
    startLines();
  }
}
