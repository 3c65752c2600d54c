package dev.weir.storage.maintenance;

import dev.weir.core.runtime.Futures;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.BadSectors;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.StoreResources;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the blocks of {@link BadSectors} again until they recover, or until other nodes confirm
 * that this store may give them up. Their segments are then damaged. Event loop only.
 */
public final class BadSectorCheck {
  private static final Logger LOG = LoggerFactory.getLogger(BadSectorCheck.class);

  /** How long a confirmation is valid from its request. It covers a tick and the next request. */
  private static final long CONFIRMATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final StoreResources resources;
  private final DataLossTracker dataLoss;
  private final BadSectors badSectors;
  private Supplier<CompletableFuture<List<String>>> lossRisks =
      () -> CompletableFuture.completedFuture(List.of("no other node is known"));
  private Supplier<CompletableFuture<Long>> copyLagMs =
      () -> CompletableFuture.completedFuture(Long.MAX_VALUE);
  private List<String> lastRisks = List.of();
  private boolean isReading;
  private boolean isQuerying;

  public BadSectorCheck(StoreResources resources, DataLossTracker dataLoss) {
    this.resources = resources;
    this.dataLoss = dataLoss;
    badSectors = resources.files.getBadSectors();
  }

  public void setLossRisks(Supplier<CompletableFuture<List<String>>> newLossRisks) {
    lossRisks = newLossRisks;
  }

  public void setCopyLagQuery(Supplier<CompletableFuture<Long>> newCopyLagMs) {
    copyLagMs = newCopyLagMs;
  }

  public void startCheck() {
    if (!isReading && !badSectors.listAddresses().isEmpty()) {
      isReading = true;
      Futures.detachFuture(
          resources.loop,
          resources
              .repairReaders
              .run(resources.files::retryBadSectors)
              .whenComplete((unused, failure) -> isReading = false));
    }
    if (!isQuerying && listSegmentIds().stream().anyMatch(badSectors::hasTimedOut)) {
      isQuerying = true;
      Futures.detachFuture(
          resources.loop,
          queryPeers()
              .thenAccept(this::markLostSegments)
              .whenComplete((unused, failure) -> isQuerying = false));
    }
  }

  private List<Integer> listSegmentIds() {
    return badSectors.listAddresses().stream().map(Addresses::getSegmentId).toList();
  }

  /** Passes the confirmations of the other nodes to {@link BadSectors}, and returns the risks. */
  private CompletableFuture<List<String>> queryPeers() {
    long deadlineNanos = System.nanoTime() + CONFIRMATION_NANOS;
    return Futures.startAction(lossRisks)
        .thenCompose(
            risks -> {
              if (!risks.isEmpty()) {
                return queryCopies().thenApply(unused -> risks);
              }
              badSectors.confirmRedundancy(deadlineNanos);
              return CompletableFuture.completedFuture(risks);
            });
  }

  private CompletableFuture<Void> queryCopies() {
    long requestNanos = System.nanoTime();
    return Futures.startAction(copyLagMs)
        .thenAccept(
            lagMs -> {
              if (lagMs != Long.MAX_VALUE) {
                badSectors.confirmCopies(
                    requestNanos - TimeUnit.MILLISECONDS.toNanos(lagMs),
                    requestNanos + CONFIRMATION_NANOS);
              }
            });
  }

  private void markLostSegments(List<String> risks) {
    listSegmentIds().stream()
        .filter(id -> badSectors.isLost(id) && resources.segments.getLiveBytes(id) > 0)
        .mapToInt(Integer::intValue)
        .forEach(dataLoss.damagedSegmentIds::add);
    List<Integer> keptIds = listSegmentIds().stream().filter(id -> !badSectors.isLost(id)).toList();
    if (!risks.isEmpty() && !keptIds.isEmpty() && !risks.equals(lastRisks)) {
      LOG.error(
          "keeping the unreadable blocks of segmentIds={}, which may hold last copies: {}",
          keptIds,
          String.join("; ", risks));
    }
    lastRisks = risks;
  }
}
