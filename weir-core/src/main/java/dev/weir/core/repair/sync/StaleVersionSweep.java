package dev.weir.core.repair.sync;

import dev.weir.core.net.NodeId;
import dev.weir.core.repair.HashTree;
import dev.weir.core.repair.sync.SyncProtocol.LookupResponse;
import dev.weir.core.repair.sync.SyncProtocol.SourceState;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Store;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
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
    // Tombstones and expired versions are left to collection.
    List<KeyEntry> candidates =
        retainVersions(
            page,
            (index, version) ->
                version.timestampMs() < commonMs && version.getCollectionTimeMs() >= commonMs);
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
        (index, version) -> response.keyStates().get(index).findVersion(version.dot()) == null);
  }

  /**
   * Applies a delta that covers the stale dots, which is durable and safe beside client writes.
   * Their vector entries are then collected, because they could cover a writer's restarted
   * sequence.
   */
  private CompletableFuture<Void> discardVersions(List<KeyEntry> stale, long commonMs) {
    if (stale.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    session.checkLocalState();
    List<KeyEntry> deltas = new ArrayList<>();
    for (KeyEntry entry : stale) {
      VersionVector staleDots = VersionVector.EMPTY;
      for (Version version : entry.state().versions()) {
        staleDots = KeyState.ofWrite(version, staleDots).vector();
        session.context.counters().versionsDiscarded++;
      }
      deltas.add(new KeyEntry(entry.key(), new KeyState(staleDots, List.of())));
    }
    return fetcher
        .applyDeltas(session.target, deltas)
        .thenCompose(result -> fetcher.collectKeys(session.target, stale, commonMs));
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
