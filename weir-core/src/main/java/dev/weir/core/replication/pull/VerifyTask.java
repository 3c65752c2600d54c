package dev.weir.core.replication.pull;

import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One {@link PartitionPuller#verifyAgainst}. It changes nothing. */
final class VerifyTask {
  /** A client write's deadline. A write that is still missing after it was not merely in flight. */
  private static final long IN_FLIGHT_MS = 2_000;

  private static final int MAX_SUSPECT_COUNT = 4096;

  private final PullSession session;
  private final EntryFetcher fetcher;
  private List<KeyEntry> suspects = new ArrayList<>();
  private byte @Nullable [] cursor;

  VerifyTask(PullSession session, EntryFetcher fetcher) {
    this.session = session;
    this.fetcher = fetcher;
  }

  /** Compares the partition, and notes the entries that this node lacks. */
  CompletableFuture<Void> listSuspects() {
    return session
        .describeSource(ScanRange.Dimension.KEY_HASH)
        .thenCompose(
            source ->
                session.readLocalTree(
                    tree ->
                        ScanRange.coverLeaves(
                            source.leaves(), tree.copyLeaves(), source.keyCount())))
        .thenCompose(this::listRanges)
        .thenCompose(result -> session.finishPass(null))
        .thenApply(response -> null);
  }

  private CompletableFuture<Void> listRanges(List<ScanRange> ranges) {
    var selection = new PageRequest.RangeEntries(Difference.ofRanges(ranges), List.of(), List.of());
    return ranges.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : Futures.repeatUntilDone(session.context.loop(), () -> listPage(selection));
  }

  /** Returns whether it was the last page. The import of a page without values stores nothing. */
  private CompletableFuture<Boolean> listPage(PageRequest.Selection selection) {
    SourceClient source = session.target.source();
    var request =
        new PageRequest(
            session.partitionIndex,
            session.options.workClass(),
            selection,
            cursor,
            source.getBatchBytes());
    return source
        .callInWindow(
            PullProtocol.SCAN,
            request,
            request.maxBytes(),
            response -> {
              if (response.readError() != null) {
                throw new OperationException(response.readError());
              }
              cursor = response.requirePage().nextCursor();
              session.recordProgress(response.requirePage().entryCount());
              return fetcher.importPage(
                  session.target, response.requirePage(), /* maxValueBytes= */ 0);
            })
        .thenCompose(
            imported ->
                Futures.forEachItem(
                    session.context.loop(),
                    EntryFetcher.splitIntoPages(imported.remaining()),
                    1,
                    this::collectSuspects))
        .thenApply(unused -> cursor == null);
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
              if (collectState(local).lacksWritesOf(collectState(local.merge(entry.state())))) {
                missing.add(entry);
              }
            })
        .thenApply(visited -> missing);
  }

  /**
   * No read shows a value whose bound the watermark has passed. Each store collects it once its own
   * uptime has measured the TTL, so the replicas do that at different times.
   *
   * <p>Such values are removed after the collection, which must keep the same last version as a
   * store's. They enter it as expired, so that they do not limit its watermark.
   */
  private KeyState collectState(KeyState state) {
    long watermarkMs = session.context.store().getWatermarkMs(session.target.partitionIndex());
    Predicate<Version> isPassed =
        version ->
            version.expiresAtMs() != Version.NEVER_EXPIRES
                && state.getBoundMs(version) < watermarkMs;
    KeyState expired = state.mapVersions(it -> isPassed.test(it) ? it.toExpired() : it);
    return fetcher.collectState(session.target, expired).retainVersions(isPassed.negate());
  }
}
