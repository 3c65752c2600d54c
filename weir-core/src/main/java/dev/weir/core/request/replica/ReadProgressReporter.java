package dev.weir.core.request.replica;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol.ReadReply;
import dev.weir.core.request.replica.ReplicaProtocol.ReadStatus;
import dev.weir.core.version.KeyState;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells a coordinator whose reads wait behind those of others that this replica is still reading.
 * It would otherwise take its reads for stalled, and lift their backpressure.
 *
 * <p>Thread ownership: the event loop.
 */
final class ReadProgressReporter {
  /** Two intervals are well below the time after which a read counts as stalled. */
  private static final long INTERVAL_MS = 25;

  /** Matches no request. */
  private static final ReadReply PROGRESS =
      new ReadReply(0, ReplicaProtocol.NO_EPOCH, ReadStatus.FAILED, 0, KeyState.EMPTY, 0);

  private static final class PendingReads {
    int readCount;
    boolean hasWaitedInterval;
  }

  private final NodeContext context;
  private final Map<NodeId, PendingReads> readsByCoordinator = new LinkedHashMap<>();
  private boolean hasFinishedRead;
  private boolean isTimerScheduled;

  ReadProgressReporter(NodeContext context) {
    this.context = context;
  }

  void recordStart(NodeId coordinator) {
    readsByCoordinator.computeIfAbsent(coordinator, unused -> new PendingReads()).readCount++;
    scheduleTimer();
  }

  void recordReply(NodeId coordinator) {
    hasFinishedRead = true;
    readsByCoordinator.computeIfPresent(
        coordinator,
        (unused, reads) -> {
          reads.hasWaitedInterval = false;
          return --reads.readCount == 0 ? null : reads;
        });
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !readsByCoordinator.isEmpty()) {
      isTimerScheduled = true;
      context.loop().scheduleMillis(INTERVAL_MS, this::reportProgress);
    }
  }

  private void reportProgress() {
    readsByCoordinator.forEach(
        (coordinator, reads) -> {
          if (reads.hasWaitedInterval && hasFinishedRead) {
            context.messenger().send(coordinator, ReplicaProtocol.READ_REPLY, PROGRESS);
          }
          reads.hasWaitedInterval = true;
        });
    hasFinishedRead = false;
    isTimerScheduled = false;
    scheduleTimer();
  }
}
