package dev.weir.core.repair.sync;

import dev.weir.core.clock.StampClock;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One {@link PartitionSync#verifyAgainst}. It changes nothing. */
final class VerifyRun {
  /** A client write's deadline. A write that is still missing after it was not merely in flight. */
  private static final long IN_FLIGHT_MS = 2_000;

  private static final int MAX_SUSPECT_COUNT = 4096;

  private final SyncSession session;
  private final EntryFetcher fetcher;
  private List<KeyEntry> suspects = new ArrayList<>();

  VerifyRun(SyncSession session, EntryFetcher fetcher) {
    this.session = session;
    this.fetcher = fetcher;
  }

  /** Compares the partition, and notes the entries that this node lacks. */
  CompletableFuture<Void> listSuspects() {
    return session
        .describeSource(ScanRange.Dimension.KEY_HASH)
        .thenCompose(description -> session.scanSourceByLeaves(description, this::collectSuspects))
        .thenCompose(result -> session.finishPass(null))
        .thenApply(response -> null);
  }

  /** Fails if an entry that was missing during the listing is still missing after a delay. */
  CompletableFuture<Void> recheckSuspects() {
    if (suspects.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<List<KeyEntry>> pages = EntryFetcher.splitIntoPages(suspects);
    suspects = new ArrayList<>();
    return session
        .context
        .loop()
        .delayMillis(IN_FLIGHT_MS)
        .thenCompose(
            elapsed -> Futures.forEachItem(session.context.loop(), pages, 1, this::checkPage));
  }

  private CompletableFuture<Void> collectSuspects(List<KeyEntry> page) {
    return findMissing(page)
        .thenCompose(
            missing -> {
              suspects.addAll(missing);
              return suspects.size() > MAX_SUSPECT_COUNT
                  ? recheckSuspects()
                  : CompletableFuture.completedFuture(null);
            });
  }

  private CompletableFuture<Void> checkPage(List<KeyEntry> page) {
    return findMissing(page)
        .thenAccept(
            missing -> {
              session.checkLocalState();
              if (!missing.isEmpty()) {
                throw new OperationException(
                    "at least %d keys lack a write that node %s holds"
                        .formatted(missing.size(), session.target.source().getSourceId()));
              }
            });
  }

  private CompletableFuture<List<KeyEntry>> findMissing(List<KeyEntry> entries) {
    List<KeyEntry> missing = new ArrayList<>();
    return fetcher
        .visitLocalStates(
            session.target,
            entries,
            (entry, local) -> {
              KeyState merged = fetcher.collectState(session.target, local.merge(entry.state()));
              KeyState collected = fetcher.collectState(session.target, local);
              if (collected.lacksWritesOf(omitCollectedWrites(merged, collected))) {
                missing.add(entry);
              }
            })
        .thenApply(visited -> missing);
  }

  /**
   * A retry raises the bound of its marker but keeps the first stamp, so repair by write time does
   * not deliver it. This node may have collected the expired write at the bound of that stamp.
   */
  private KeyState omitCollectedWrites(KeyState merged, KeyState local) {
    long watermarkMs = session.context.store().getWatermarkMs(session.target.partitionIndex());
    long graceMs = session.context.node().settings().get(StampClock.GRACE);
    return merged.retainVersions(
        version ->
            local.hasVersion(version.dot())
                || version.expiresAtMs() == Version.NEVER_EXPIRES
                || !version.dot().actor().isWriter()
                || Bounds.computeBoundMs(version, version.timestampMs(), graceMs) >= watermarkMs);
  }
}
