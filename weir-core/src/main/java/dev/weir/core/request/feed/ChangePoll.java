package dev.weir.core.request.feed;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.feed.ChangeProtocol.Change;
import dev.weir.core.request.feed.ChangeProtocol.ListRequest;
import dev.weir.core.request.feed.ChangeProtocol.Listing;
import dev.weir.core.request.feed.PageReads.KeyRead;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Fills one page: it lists the next keys of every owner's change log, and reads their states.
 *
 * <p>Invariant: a node's position passes an entry only if the page has its key, from a read that
 * included that node. Thread ownership: the event loop.
 */
final class ChangePoll {
  /** Each node lists this multiple of its average share of a page. */
  private static final double LISTING_FACTOR = 1.5;

  private static final int MIN_LISTED_COUNT = 16;

  /** The reads of a page take up to this many round trips. */
  private static final int READ_ROUND_COUNT = 4;

  private final ChangeQuery query;
  private final CursorRule rule;
  private PageReads.Dependencies dependencies;
  private HistoryCheck history;
  private Map<NodeId, Listing> listings = Map.of();

  ChangePoll(PageReads.Dependencies dependencies, ChangeQuery query) {
    this.dependencies = dependencies;
    this.query = query;
    rule =
        new CursorRule(
            dependencies.view(), query.filter(), dependencies.scope().context().stamps());
    history = new HistoryCheck(dependencies, query.filter(), rule);
  }

  CompletableFuture<ChangeResult> readPage() {
    Map<NodeId, ListRequest> requests = new LinkedHashMap<>();
    rule.getOwners().forEach(node -> requests.put(node, createRequest(node)));
    EventLoop loop = dependencies.scope().context().loop();
    long startNanos = loop.getNanos();
    var calls =
        new NodeCalls<>(
            dependencies
                .scope()
                .includeNodes(node -> HistoryCheck.awaitsAnswer(query.cursor(), node)),
            ChangeProtocol.LIST,
            requests,
            replies -> rule.hasAllQuorums(replies.keySet()),
            rule.selectRequiredNodes(query.cursor(), rule.getOwners()));
    return calls
        .collectReplies()
        .thenCompose(
            replies -> {
              if (!rule.hasAllQuorums(replies.keySet())) {
                throw CursorRule.createQuorumError(
                    dependencies.view(),
                    Objects.requireNonNull(rule.findPartitionWithoutQuorum(replies.keySet())),
                    calls.describeFailures());
              }
              listings = replies;
              if (query.isBackup()) {
                extendDeadline(READ_ROUND_COUNT * (loop.getNanos() - startNanos));
              }
              return readListedKeys();
            });
  }

  /**
   * A smaller page does not shorten the round trips to busy nodes. Unlike a consumer's client, a
   * backup or a link waits for longer than the request's deadline.
   */
  private void extendDeadline(long nanos) {
    dependencies =
        new PageReads.Dependencies(
            dependencies.scope().extendDeadline(nanos),
            dependencies.coordinator(),
            dependencies.view(),
            dependencies.isBackup());
    history = new HistoryCheck(dependencies, query.filter(), rule);
  }

  private ListRequest createRequest(NodeId node) {
    ChangeCursor cursor = query.cursor();
    ChangeCursor.Component component =
        cursor == null ? null : cursor.components().get(ChangeCursor.hashNode(node));
    double share = Math.min(1, LISTING_FACTOR * Placement.REPLICA_COUNT / rule.getOwners().size());
    return new ListRequest(
        query.filter(),
        component == null ? null : component.position(),
        cursor == null ? 0 : cursor.resolvedMs(),
        cursor == null ? 0 : cursor.skippedMs(),
        component == null ? ChangeLog.NO_STAMP : component.gapStampMs(),
        Math.max(MIN_LISTED_COUNT, (int) (share * query.maxKeyCount())),
        history.findWitnessPosition(cursor, node));
  }

  private CompletableFuture<ChangeResult> readListedKeys() {
    ChangeCursor cursor = query.cursor();
    if (cursor == null) {
      return CompletableFuture.completedFuture(
          new ChangeResult(
              history.advanceWitnesses(rule.createCursor(listings), listings), List.of()));
    }
    CursorRule.checkLosses(cursor, listings);
    return readSelectedKeys(history.advanceWitnesses(cursor, listings), listings);
  }

  /**
   * A node that lists its keys but does not read them could fill every page. If no position has
   * advanced, the keys are therefore selected again without such nodes.
   */
  private CompletableFuture<ChangeResult> readSelectedKeys(
      ChangeCursor cursor, Map<NodeId, Listing> selected) {
    Set<Key> keys = PageSelection.selectKeys(selected.values(), query.maxKeyCount());
    var reads =
        new PageReads(
            dependencies,
            history,
            selected,
            rule.selectRequiredNodes(cursor, listings.keySet()),
            key -> createCursorAfter(cursor, key));
    return reads
        .readKeys(List.copyOf(keys))
        .thenCompose(
            unused -> {
              Set<Key> deliveredKeys = new HashSet<>();
              var budget = new FeedMetadataBudget(reads);
              keys.forEach(budget::admitKey);
              ChangeCursor next = deliverKeys(cursor, reads, budget, deliveredKeys);
              if (deliveredKeys.isEmpty()) {
                // The keys within the limit may all follow an unread key in their logs.
                next = deliverKeys(cursor, reads, new FeedMetadataBudget(reads), deliveredKeys);
              }
              if (deliveredKeys.isEmpty()) {
                keys.forEach(reads::throwFailure);
                Map<NodeId, Listing> answered = new LinkedHashMap<>(selected);
                if (answered.keySet().removeAll(reads.getMissingNodes())
                    && answered.values().stream().anyMatch(it -> !it.changes().isEmpty())) {
                  return readSelectedKeys(cursor, answered);
                }
              }
              keys.retainAll(deliveredKeys);
              return history.confirmPage(cursor, createPage(next, keys, reads), keys, reads);
            });
  }

  private ChangeCursor deliverKeys(
      ChangeCursor cursor, PageReads reads, FeedMetadataBudget budget, Set<Key> deliveredKeys) {
    return rule.advanceCursor(
        cursor,
        listings,
        (node, listing) -> deliverPrefix(node, listing, reads, budget, deliveredKeys));
  }

  private ChangeCursor createCursorAfter(ChangeCursor cursor, Key key) {
    return rule.advanceCursor(
        cursor,
        listings,
        (node, listing) ->
            (int) listing.changes().stream().takeWhile(it -> it.key().equals(key)).count());
  }

  private ChangeResult createPage(ChangeCursor next, Set<Key> keys, PageReads reads) {
    List<RangeResult.Entry> entries = new ArrayList<>();
    List<KeyEntry> states = new ArrayList<>();
    for (Key key : keys) {
      KeyRead read = Objects.requireNonNull(reads.findRead(key));
      if (query.isBackup()) {
        states.add(new KeyEntry(key, read.merged().state()));
      } else {
        entries.add(new RangeResult.Entry(key, read.requireResult()));
      }
    }
    return new ChangeResult(next, entries, states);
  }

  /** Returns how many changes of {@code listing} it has added to {@code deliveredKeys}. */
  private static int deliverPrefix(
      NodeId node,
      Listing listing,
      PageReads reads,
      FeedMetadataBudget budget,
      Set<Key> deliveredKeys) {
    int count = 0;
    for (Change change : listing.changes()) {
      KeyRead read = reads.findRead(change.key());
      if (read == null || !read.merged().includesNode(node) || !budget.admitKey(change.key())) {
        break;
      }
      deliveredKeys.add(change.key());
      count++;
    }
    return count;
  }
}
