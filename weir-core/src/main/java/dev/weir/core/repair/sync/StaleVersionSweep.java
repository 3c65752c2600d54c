package dev.weir.core.repair.sync;

import dev.weir.core.net.NodeId;
import dev.weir.core.repair.sync.SyncProtocol.LookupResponse;
import dev.weir.core.repair.sync.SyncProtocol.SourceState;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Store;
import dev.weir.core.tree.HashTree;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * Discards the local versions that are stamped below a source's common time and absent from it.
 * Each was replaced, or is a write that only a restored disk kept. A version is kept if another
 * usable replica holds it and is complete up to that time; one that is behind may not have seen the
 * replacement.
 */
final class StaleVersionSweep {
  private final SyncSession session;
  private final EntryFetcher fetcher;
  private final Function<NodeId, SourceClient> sources;
  private final Store store;
  private final int partitionIndex;

  StaleVersionSweep(
      SyncSession session, EntryFetcher fetcher, Function<NodeId, SourceClient> sources) {
    this.session = session;
    this.fetcher = fetcher;
    this.sources = sources;
    this.store = session.context.store();
    this.partitionIndex = session.partitionIndex;
  }

  CompletableFuture<Void> discardStaleVersions(long commonMs) {
    // Equal leaves confirm versions without a lookup, so the source must have swept its own first.
    return lookUpKeys(session.target.source().getSourceId(), List.of())
        .thenCompose(
            response -> {
              checkSourceIsComplete(response.state(), commonMs);
              return session.describeSource(ScanRange.Dimension.KEY_HASH);
            })
        .thenCompose(
            description ->
                session
                    .readLocalTree(HashTree::copyLeaves)
                    .thenApply(
                        leaves ->
                            ScanRange.coverLeaves(
                                leaf ->
                                    leaves[leaf] != 0 && leaves[leaf] != description.leaves()[leaf],
                                store.getKeyCount(partitionIndex))))
        .thenCompose(ranges -> session.scanLocalStore(ranges, page -> sweepPage(page, commonMs)));
  }

  private CompletableFuture<Void> sweepPage(List<KeyEntry> page, long commonMs) {
    // A key with nothing but old tombstones and expired versions is left to collection.
    List<KeyEntry> candidates =
        retainVersions(
            page.stream()
                .filter(entry -> !entry.state().collect(commonMs).versions().isEmpty())
                .toList(),
            (index, version) -> version.timestampMs() < commonMs);
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    NodeId sourceId = session.target.source().getSourceId();
    CompletableFuture<List<KeyEntry>> stale =
        lookUpKeys(sourceId, candidates)
            .thenApply(
                response -> {
                  checkSourceIsComplete(response.state(), commonMs);
                  return dropConfirmedVersions(candidates, response);
                });
    for (NodeId replica : session.context.getOtherReplicas(partitionIndex)) {
      if (!replica.equals(sourceId)) {
        stale = stale.thenCompose(entries -> consultReplica(replica, entries, commonMs));
      }
    }
    return stale.thenCompose(entries -> discardVersions(entries, commonMs));
  }

  void checkSourceIsComplete(SourceState state, long commonMs) {
    session.checkSourceState(state);
    if (state.completeTimeMs() < commonMs) {
      throw session.createFailure("the source is not complete up to commonTimeMs=" + commonMs);
    }
  }

  private CompletableFuture<List<KeyEntry>> consultReplica(
      NodeId replica, List<KeyEntry> stale, long commonMs) {
    return stale.isEmpty() || !session.context.isPeerUsable().test(replica)
        ? CompletableFuture.completedFuture(stale)
        : lookUpKeys(replica, stale)
            .thenApply(
                response ->
                    response.state().completeTimeMs() < commonMs
                        ? stale
                        : dropConfirmedVersions(stale, response));
  }

  private CompletableFuture<LookupResponse> lookUpKeys(NodeId replica, List<KeyEntry> entries) {
    return sources
        .apply(replica)
        .lookUpKeys(partitionIndex, session.options.workClass(), EntryFetcher.listKeys(entries));
  }

  private static List<KeyEntry> dropConfirmedVersions(
      List<KeyEntry> candidates, LookupResponse response) {
    return retainVersions(
        candidates,
        (index, version) -> {
          KeyState remote = response.keyStates().get(index);
          return remote.findVersion(version.dot()) == null || remote.lacksVersion(version);
        });
  }

  /**
   * Discards all that the keys hold from before {@code commonMs}, because a stale write may have
   * replaced a live version. The pass that follows the sweep fetches the live ones again.
   */
  private CompletableFuture<Void> discardVersions(List<KeyEntry> stale, long commonMs) {
    session.checkLocalState();
    for (KeyEntry entry : stale) {
      session.context.counters().versionsDiscarded += entry.state().versions().size();
    }
    return fetcher.discardWritesBefore(session.target, stale, commonMs);
  }

  /** Filters each entry's versions, given the entry's index, and drops the entries with none. */
  private static List<KeyEntry> retainVersions(
      List<KeyEntry> entries, BiPredicate<Integer, Version> filter) {
    List<KeyEntry> retained = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      int index = i;
      KeyState state =
          entries.get(i).state().retainVersions(version -> filter.test(index, version));
      if (!state.versions().isEmpty()) {
        retained.add(new KeyEntry(entries.get(i).key(), state));
      }
    }
    return retained;
  }
}
