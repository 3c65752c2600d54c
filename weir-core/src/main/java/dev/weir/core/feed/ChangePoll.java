package dev.weir.core.feed;

import dev.weir.core.context.NodeContext;
import dev.weir.core.coordinator.Coordinator;
import dev.weir.core.coordinator.ReadResult;
import dev.weir.core.feed.BatchRead.Merged;
import dev.weir.core.feed.ChangeProtocol.Change;
import dev.weir.core.feed.ChangeProtocol.ListRequest;
import dev.weir.core.feed.ChangeProtocol.Listing;
import dev.weir.core.net.NodeId;
import dev.weir.core.range.FutureCallback;
import dev.weir.core.range.RangeException;
import dev.weir.core.range.RangeResult;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.EarlyRestarts;
import dev.weir.core.version.Key;
import dev.weir.core.version.ReadTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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

  private static final class KeyRead {
    final Merged merged;

    /** A backup needs none. */
    final @Nullable ReadResult result;

    boolean isDelivered;

    KeyRead(Merged merged, @Nullable ReadResult result) {
      this.merged = merged;
      this.result = result;
    }

    boolean isLoaded() {
      return result == null ? merged.state().isLoaded() : result.isLoaded();
    }

    ReadResult requireResult() {
      return Objects.requireNonNull(result);
    }
  }

  private final NodeCalls.Scope scope;
  private final NodeContext context;
  private final Coordinator coordinator;
  private final ClusterView view;
  private final ChangeQuery query;
  private final CursorRule rule;
  private final int suspensionCount;
  private final Map<Key, KeyRead> loadedReads = new HashMap<>();
  private final Map<Key, KeyRead> oversizedReads = new LinkedHashMap<>();
  private Map<NodeId, Listing> listings = Map.of();
  private Set<Key> keys = Set.of();

  /** Fails the page if it has no entry. */
  private @Nullable RangeException readFailure;

  ChangePoll(NodeCalls.Scope scope, Coordinator coordinator, ClusterView view, ChangeQuery query) {
    this.scope = scope;
    this.context = scope.context();
    this.coordinator = coordinator;
    this.view = view;
    this.query = query;
    rule = new CursorRule(view, query.filter(), /* mustCatchUp= */ query.isBackup());
    suspensionCount = context.stamps().getSuspensionCount();
  }

  CompletableFuture<ChangeResult> readPage() {
    Map<NodeId, ListRequest> requests = new LinkedHashMap<>();
    rule.getOwners().forEach(node -> requests.put(node, createRequest(node)));
    var calls =
        new NodeCalls<>(
            scope, ChangeProtocol.LIST, requests, replies -> rule.hasAllQuorums(replies.keySet()));
    return calls
        .collectReplies()
        .thenCompose(
            replies -> {
              if (!rule.hasAllQuorums(replies.keySet())) {
                throw rule.createQuorumError(
                    Objects.requireNonNull(rule.findPartitionWithoutQuorum(replies.keySet())),
                    calls.describeFailures());
              }
              listings = replies;
              return readListedKeys();
            });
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
        component == null ? ChangeLog.NO_STAMP : component.gapStampMs(),
        Math.max(MIN_LISTED_COUNT, (int) (share * query.maxKeyCount())));
  }

  private CompletableFuture<ChangeResult> readListedKeys() {
    ChangeCursor cursor = query.cursor();
    if (cursor == null) {
      return CompletableFuture.completedFuture(
          new ChangeResult(rule.createCursor(listings), List.of()));
    }
    keys = PageSelection.selectKeys(listings.values(), query.maxKeyCount());
    return readKeys(List.copyOf(keys), /* needsAllValues= */ false)
        .thenCompose(unloadedKeys -> readKeys(unloadedKeys, /* needsAllValues= */ true))
        .thenCompose(unloadedKeys -> readOversizedKey(cursor))
        .thenApply(unused -> createPage(cursor));
  }

  /** Returns the keys to read again, because their sender had another state or no room. */
  private CompletableFuture<List<Key>> readKeys(List<Key> batch, boolean needsAllValues) {
    if (batch.isEmpty()) {
      return CompletableFuture.completedFuture(batch);
    }
    var read = new BatchRead(scope, view, batch);
    listings.forEach(read::addListing);
    return read.readKeys(needsAllValues, query.isBackup())
        .thenApply(
            states -> {
              ReadTime time = context.stamps().getReadTime();
              long purgeDelayMs = Absence.getPurgeDelayMs(context.settings());
              List<Key> unloadedKeys = new ArrayList<>();
              for (int i = 0; i < batch.size(); i++) {
                Key key = batch.get(i);
                Merged merged = states.get(key);
                if (merged != null) {
                  ReadResult result =
                      query.isBackup() ? null : createResult(key, merged, time, purgeDelayMs);
                  addRead(key, new KeyRead(merged, result), unloadedKeys);
                } else if (!needsAllValues && i < states.size()) {
                  // A reply is truncated in partition order, but a page needs a prefix of the logs.
                  unloadedKeys.add(key);
                } else if (readFailure == null) {
                  readFailure = rule.createQuorumError(getPlacement(key), read.describeFailures());
                }
              }
              return unloadedKeys;
            });
  }

  private Placement getPlacement(Key key) {
    return view.getPlacement(view.getPartitionIndex(key.getSlot()));
  }

  /** No later change would deliver an early restart, so it is shown as a stale read shows it. */
  private ReadResult createResult(Key key, Merged merged, ReadTime time, long purgeDelayMs) {
    if (merged.state().hasExpiringVersion() && !context.stamps().canDetectExpiry()) {
      throw new RangeException(ErrorCode.UNAVAILABLE, context.describeUnconfirmedClock());
    }
    ReadSource source =
        EarlyRestarts.hasEarlyRestart(merged.state(), merged.watermarkMs(), purgeDelayMs)
            ? ReadSource.STALE
            : ReadSource.QUORUM;
    return ReadResult.of(
        coordinator.getContextIssuer(), key, merged.state(), merged.watermarkMs(), time, source);
  }

  private void addRead(Key key, KeyRead read, List<Key> unloadedKeys) {
    if (read.isLoaded()) {
      loadedReads.put(key, read);
    } else if (read.merged.state().getValueBytes() > ChangeProtocol.MAX_VALUE_BYTES
        || read.merged.copies().stream()
            .anyMatch(copy -> copy.state().getValueBytes() > ChangeProtocol.MAX_VALUE_BYTES)) {
      if (!query.isBackup()) {
        oversizedReads.put(key, read);
      } else if (isOnQuorum(key, read.merged)) {
        loadedReads.put(key, read);
      }
    } else {
      unloadedKeys.add(key);
    }
  }

  /**
   * A read of the key alone is subject to the node's budget for large values. It asks any quorum,
   * so it counts only if it is sure to include the writes that the batch has found.
   */
  private CompletableFuture<Void> readOversizedKey(ChangeCursor cursor) {
    if (oversizedReads.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Key key = oversizedReads.keySet().iterator().next();
    KeyRead read = oversizedReads.values().iterator().next();
    var callback = new FutureCallback<ReadResult>();
    coordinator.read(key, false, context.loop().getNanos(), callback);
    return callback.future.handle(
        (result, failure) -> {
          if (failure instanceof RangeException cause) {
            readFailure = describeOversizedFailure(cursor, key, cause);
          } else if (isOnQuorum(key, read.merged)
              || result.siblings().equals(read.requireResult().siblings())) {
            loadedReads.put(key, new KeyRead(read.merged, result));
          }
          return null;
        });
  }

  private boolean isOnQuorum(Key key, Merged merged) {
    Placement placement = getPlacement(key);
    return placement.isQuorum(
        merged.copies().stream()
            .filter(copy -> !copy.state().lacksWritesOf(merged.state()))
            .mapToInt(copy -> placement.getOwnerBit(copy.node()))
            .sum());
  }

  private RangeException describeOversizedFailure(
      ChangeCursor cursor, Key key, RangeException cause) {
    if (cause.getCode() != ErrorCode.TOOLARGE) {
      return cause;
    }
    ChangeCursor next =
        rule.advanceCursor(
            cursor,
            listings,
            (node, listing) ->
                (int) listing.changes().stream().takeWhile(it -> it.key().equals(key)).count());
    return new RangeException(
        ErrorCode.TOOLARGE,
        "at the key with the bytes %s: %s; to skip it, use the cursor %s"
            .formatted(
                HexFormat.of().formatHex(key.getBytes()), cause.getMessage(), next.encodeToken()));
  }

  private ChangeResult createPage(ChangeCursor cursor) {
    if (suspensionCount != context.stamps().getSuspensionCount()) {
      throw new RangeException(
          ErrorCode.UNAVAILABLE, "node " + context.selfId() + " was suspended; retry the request");
    }
    ChangeCursor next = rule.advanceCursor(cursor, listings, this::deliverPrefix);
    List<RangeResult.Entry> entries = new ArrayList<>();
    List<KeyEntry> states = new ArrayList<>();
    for (Key key : keys) {
      KeyRead read = loadedReads.get(key);
      if (read == null || !read.isDelivered) {
        continue;
      }
      if (query.isBackup()) {
        states.add(new KeyEntry(key, read.merged.state()));
      } else {
        entries.add(new RangeResult.Entry(key, read.requireResult()));
      }
    }
    if (entries.isEmpty() && states.isEmpty() && readFailure != null) {
      throw readFailure;
    }
    return new ChangeResult(next, entries, states);
  }

  /** Returns how many changes of {@code listing} it has marked as delivered. */
  private int deliverPrefix(NodeId node, Listing listing) {
    int count = 0;
    for (Change change : listing.changes()) {
      KeyRead read = loadedReads.get(change.key());
      if (read == null || !read.merged.includesNode(node)) {
        break;
      }
      read.isDelivered = true;
      count++;
    }
    return count;
  }
}
