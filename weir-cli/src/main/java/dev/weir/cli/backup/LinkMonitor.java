package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.backup.ReplicationState.Cluster;
import dev.weir.cli.backup.ReplicationState.Confirmation;
import dev.weir.core.request.backup.ChangedStates;
import dev.weir.protocol.CursorFlags;
import dev.weir.server.backup.SlotRange;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the progress of a link's streams before it is reported. They learn nothing of the target
 * while they are idle, and nothing of the source's hints.
 *
 * <p>Invariant: a reported time was reached before a check that found the same target cluster, with
 * a quorum for each partition and no data loss since the streams began their copies.
 *
 * <p>A probe shows no rollback to a snapshot from after the previous one. The streams therefore
 * repeat the pages since that probe after a restart of a node, and only the positions that a probe
 * has followed are saved.
 *
 * <p>Thread ownership: one thread runs {@link #watchTarget}, and another {@link #serveRequests}.
 */
final class LinkMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * Release 0.4.1 saved this for a target that could not report a loss, and so may have had one.
   */
  private static final String UNCHECKED_CURSOR = "unchecked";

  /** The source had no undelivered hint of {@code requestIds} at {@code nanos}. */
  private record Delivery(Set<String> requestIds, long nanos) {}

  private final PageClient source;
  private final PageClient target;
  private final SlotRange slots;
  private final Path directory;
  private final PrintWriter log;

  // This object's monitor guards these fields.
  private String targetCursor;
  private long lossCount;
  private long confirmedAtMs;

  /** By stream: {@link #targetCursor} expires if the target loses a page up to this position. */
  private List<ReplicationState.Stream> checkpoints;

  private @Nullable Delivery delivery;
  private List<String> answeredRequests = List.of();
  private boolean hasPosition;
  private String targetError = "";
  private String deliveryError = "";

  LinkMonitor(
      PageClient source,
      PageClient target,
      Path directory,
      PrintWriter log,
      ReplicationState saved) {
    this.source = source;
    this.target = target;
    this.directory = directory;
    this.log = log;
    slots = saved.slots();
    targetCursor = saved.confirmation().targetCursor();
    lossCount = saved.confirmation().lossCount();
    confirmedAtMs = saved.findCaughtUpAtMs();
    checkpoints = saved.streams();
    hasPosition = !targetCursor.isEmpty();
  }

  /** Waits for the first check, since a loss before it would go unnoticed. */
  synchronized long awaitLossCount() {
    try {
      while (!hasPosition) {
        wait();
      }
      return lossCount;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted", e);
    }
  }

  synchronized ReplicationState createState(List<ReplicationStream> streams) {
    return new ReplicationState(
        Cluster.of(source),
        Cluster.of(target),
        slots,
        IntStream.range(0, streams.size())
            .mapToObj(
                index -> streams.get(index).getProgress().withPositionOf(checkpoints.get(index)))
            .map(it -> it.withCaughtUpTime(Math.min(it.caughtUpAtMs(), confirmedAtMs)))
            .toList(),
        new Confirmation(
            targetCursor,
            lossCount,
            answeredRequests,
            targetError.isEmpty() ? deliveryError : targetError));
  }

  /** Runs until its thread is interrupted. */
  void watchTarget(List<ReplicationStream> streams) {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        checkTarget(streams);
      } catch (CursorExpiredException e) {
        recordLoss(String.valueOf(e.getMessage()));
      } catch (CommandException e) {
        reportTargetError("cannot check the standby: " + e.getMessage());
        Polling.sleep(RETRY_DELAY);
      }
    }
  }

  private void checkTarget(List<ReplicationStream> streams) {
    String cursor;
    long caughtUpAtMs;
    Set<String> requestIds;
    List<ReplicationState.Stream> positions;
    synchronized (this) {
      Delivery latest = delivery;
      requestIds =
          latest != null
                  && streams.stream().allMatch(it -> it.isCaughtUpSince(latest.nanos, lossCount))
              ? latest.requestIds
              : Set.of();
      cursor = targetCursor;
      positions = streams.stream().map(ReplicationStream::getProgress).toList();
      caughtUpAtMs =
          positions.stream()
              .mapToLong(it -> it.lossCount() == lossCount ? it.caughtUpAtMs() : 0)
              .min()
              .orElseThrow();
    }
    if (cursor.equals(UNCHECKED_CURSOR)) {
      recordLoss("release 0.4.0 did not report losses");
      return;
    }
    ChangedStates probe =
        target.skipChanges(slots, cursor.isEmpty() ? PageClient.NOW_CURSOR : cursor);
    cursor = probe.cursor();
    boolean isConfirmed = CursorFlags.isCaughtUp(cursor) && !probe.hasRestart();
    synchronized (this) {
      targetCursor = cursor;
      if (probe.hasRestart()) {
        for (int index = 0; index < streams.size(); index++) {
          streams.get(index).rewindTo(checkpoints.get(index));
        }

      } else {
        checkpoints = positions;
      }
      confirmedAtMs = isConfirmed ? caughtUpAtMs : confirmedAtMs;
      if (isConfirmed && !requestIds.isEmpty()) {
        answeredRequests = List.copyOf(requestIds);
      }
      targetError = "";
      hasPosition = true;
      notifyAll();
    }
    if (!CursorFlags.hasBacklog(cursor)) {
      Polling.sleep(CHECK_INTERVAL);
    }
  }

  private synchronized void recordLoss(String cause) {
    targetCursor = "";
    hasPosition = false;
    lossCount++;
    confirmedAtMs = 0;
    answeredRequests = List.of();
    targetError = "";
    reportTargetError(
        "the standby may have lost data (%s); copying all keys again".formatted(cause));
  }

  private synchronized void reportTargetError(String error) {
    if (targetError.isEmpty()) {
      log.println("weir: " + error);
      log.flush();
    }
    targetError = error;
  }

  /** Serves the {@link WaitRequests} until its thread is interrupted. */
  void serveRequests() {
    var requests = new WaitRequests(directory);
    while (!Thread.currentThread().isInterrupted()) {
      Set<String> requestIds = requests.pollRequests();
      if (!isAnswered(requestIds)) {
        checkCompleteness(
            requestIds, () -> !Collections.disjoint(requestIds, requests.pollRequests()));
      }
      Polling.sleep(CHECK_INTERVAL);
    }
  }

  private void checkCompleteness(Set<String> requestIds, BooleanSupplier isRequested) {
    var hints = new HintDelivery(source, slots);
    for (String gap = findGap(hints); gap != null; gap = findGap(hints)) {
      if (!isRequested.getAsBoolean()) {
        setDelivery(null, "");
        return;
      }
      setDelivery(null, gap);
      Polling.sleep(HintDelivery.POLL_INTERVAL);
    }
    setDelivery(new Delivery(requestIds, System.nanoTime()), "");
    while (!isAnswered(requestIds) && isRequested.getAsBoolean()) {
      Polling.sleep(CHECK_INTERVAL);
    }
  }

  private @Nullable String findGap(HintDelivery hints) {
    try {
      return hints.findGap();
    } catch (CommandException e) {
      return "cannot check the source's hints: " + e.getMessage();
    }
  }

  private synchronized void setDelivery(@Nullable Delivery newDelivery, String error) {
    delivery = newDelivery;
    deliveryError = error;
  }

  private synchronized boolean isAnswered(Set<String> requestIds) {
    return answeredRequests.containsAll(requestIds);
  }
}
