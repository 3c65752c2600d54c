package dev.weir.core.request.feed;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.feed.ChangeProtocol.Listing;
import dev.weir.core.request.feed.QuorumBatchRead.Merged;
import dev.weir.core.request.range.FutureCallback;
import dev.weir.core.request.range.RangeException;
import dev.weir.core.request.replica.WriteBack;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.LogPosition;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateParts;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of one page, whether change logs or the scan of {@code START} have listed them.
 *
 * <p>Invariant: {@link #findRead} returns a state only if it has its values, and it is durable on
 * two nodes. Full disks must not stop the feed, so a state that the other replicas' disks refuse is
 * returned too, with its {@link #listSoleHolders}. Thread ownership: the event loop.
 */
final class PageReads {
  /** A backup needs no {@code result}. */
  record KeyRead(Key key, Merged merged, @Nullable ReadResult result) {
    boolean isLoaded() {
      return result == null ? merged.state().isLoaded() : result.isLoaded();
    }

    ReadResult requireResult() {
      return Objects.requireNonNull(result);
    }
  }

  /** A read whose state no quorum has, according to the copies of {@code merged}. */
  private record UnstoredRead(KeyRead read, Merged merged) {}

  /** What all pages of one poll share. */
  record Dependencies(
      NodeCalls.Scope scope, Coordinator coordinator, ClusterView view, boolean isBackup) {}

  private final Dependencies dependencies;
  private final NodeContext context;
  private final HistoryCheck history;
  private final Map<NodeId, Listing> listings;
  private final Set<NodeId> requiredNodes;
  private final Function<Key, ChangeCursor> skipCursors;
  private final int suspensionCount;
  private final Map<Key, KeyRead> reads = new HashMap<>();
  private final Map<Key, Supplier<RangeException>> failures = new HashMap<>();
  private final Map<Key, List<NodeId>> soleHolders = new HashMap<>();
  private final Map<NodeId, LogPosition> durablePositions = new LinkedHashMap<>();
  private final Set<NodeId> missingNodes = new HashSet<>();
  private final List<CompletableFuture<?>> writeBacks = new ArrayList<>();
  private final List<UnstoredRead> unstoredReads = new ArrayList<>();
  private @Nullable KeyRead oversizedRead;

  /**
   * @param listings their nodes are included in the reads of their keys
   * @param requiredNodes the reads wait longer for them
   * @param skipCursors gives the cursor that follows a key which is too large
   */
  PageReads(
      Dependencies dependencies,
      HistoryCheck history,
      Map<NodeId, Listing> listings,
      Set<NodeId> requiredNodes,
      Function<Key, ChangeCursor> skipCursors) {
    this.dependencies = dependencies;
    this.context = dependencies.scope().context();
    this.history = history;
    this.listings = listings;
    this.requiredNodes = requiredNodes;
    this.skipCursors = skipCursors;
    suspensionCount = dependencies.scope().suspensionCount();
  }

  CompletableFuture<Void> readKeys(List<Key> keys) {
    return readBatch(keys, /* needsAllValues= */ false)
        .thenCompose(unloadedKeys -> readBatch(unloadedKeys, /* needsAllValues= */ true))
        .thenCompose(unloadedKeys -> readOversizedKey())
        .thenCompose(unused -> Futures.awaitAll(writeBacks))
        .thenCompose(unused -> addReadsThatDisksRefuse())
        .thenRun(this::checkSuspension);
  }

  @Nullable KeyRead findRead(Key key) {
    return reads.get(key);
  }

  /** Returns positions that cover all reads, or null if a state needed more than a batch read. */
  @Nullable Map<NodeId, LogPosition> findDurablePositions() {
    return writeBacks.isEmpty() && oversizedRead == null ? durablePositions : null;
  }

  /** Returns the nodes that may have the only copy of a write in the reads of {@code keys}. */
  Set<NodeId> listSoleHolders(Collection<Key> keys) {
    Set<NodeId> nodes = new LinkedHashSet<>();
    keys.forEach(key -> nodes.addAll(soleHolders.getOrDefault(key, List.of())));
    return nodes;
  }

  /** Returns the nodes that were asked, and have not answered in time. */
  Set<NodeId> getMissingNodes() {
    return missingNodes;
  }

  /** Throws the cause for which {@code key} has no read, unless it only had no room in the page. */
  void throwFailure(Key key) {
    Supplier<RangeException> failure = failures.get(key);
    if (failure != null) {
      throw failure.get();
    }
  }

  private void checkSuspension() {
    if (suspensionCount != context.stamps().getSuspensionCount()) {
      throw new RangeException(
          ErrorCode.UNAVAILABLE, "node " + context.selfId() + " was suspended; retry the request");
    }
  }

  /** Returns the keys to read again, because their sender had another state or no room. */
  private CompletableFuture<List<Key>> readBatch(List<Key> batch, boolean needsAllValues) {
    if (batch.isEmpty()) {
      return CompletableFuture.completedFuture(batch);
    }
    var read = new QuorumBatchRead(dependencies.scope(), dependencies.view(), batch, requiredNodes);
    listings.forEach(read::addListing);
    return read.readKeys(needsAllValues, dependencies.isBackup())
        .thenCompose(
            states -> {
              missingNodes.addAll(read.getMissingNodes());
              durablePositions.putAll(read.getDurablePositions());
              ReadTime time = context.stamps().getReadTime();
              var tasks = new PageTasks();
              List<Key> unloadedKeys = new ArrayList<>();
              for (int i = 0; i < batch.size(); i++) {
                Key key = batch.get(i);
                Merged merged = states.get(key);
                if (merged != null) {
                  tasks.addStep(
                      merged.copies(), () -> addRead(createRead(key, merged, time), unloadedKeys));
                } else if (!needsAllValues && i < states.size()) {
                  // A reply is truncated in partition order, but a page needs a prefix of its keys.
                  tasks.addStep(List.of(), () -> unloadedKeys.add(key));
                } else {
                  failures.put(
                      key,
                      () ->
                          CursorRule.createQuorumError(
                              dependencies.view(), getPlacement(key), read.describeFailures()));
                }
              }
              return tasks.runSteps(dependencies.scope()).thenApply(unused -> unloadedKeys);
            });
  }

  private Placement getPlacement(Key key) {
    return dependencies.view().getPlacement(dependencies.view().getPartitionIndex(key.getSlot()));
  }

  private KeyRead createRead(Key key, Merged merged, ReadTime time) {
    return new KeyRead(
        key, merged, dependencies.isBackup() ? null : createResult(key, merged, time));
  }

  private ReadResult createResult(Key key, Merged merged, ReadTime time) {
    if (merged.state().hasExpiringVersion() && !context.stamps().canDetectExpiry()) {
      throw new RangeException(ErrorCode.UNAVAILABLE, context.describeUnconfirmedClock());
    }
    return ReadResult.of(
        dependencies.coordinator().getContextIssuer(),
        key,
        merged.state(),
        merged.watermarkMs(),
        time,
        ReadSource.QUORUM);
  }

  private void addRead(KeyRead read, List<Key> unloadedKeys) {
    Merged merged = read.merged();
    boolean isOnQuorum =
        WriteBack.isOnQuorum(getPlacement(read.key()), merged.state(), merged.countedCopies());
    if (read.isLoaded() && isOnQuorum) {
      reads.put(read.key(), read);
    } else if (!isOversized(merged)) {
      if (read.isLoaded() && merged.state().isLoaded()) {
        writeBacks.add(writeBack(read));
      } else {
        unloadedKeys.add(read.key());
      }
    } else if (dependencies.isBackup()) {
      writeBacks.add(addIfDurable(read, merged.state()));
    } else if (oversizedRead == null) {
      oversizedRead = read;
    }
  }

  private static boolean isOversized(Merged merged) {
    return merged.state().getValueBytes() > ChangeProtocol.MAX_VALUE_BYTES
        || merged.copies().stream()
            .anyMatch(copy -> copy.state().getValueBytes() > ChangeProtocol.MAX_VALUE_BYTES);
  }

  /** Leaves the rest of the time for a page without this key, and for its confirmation. */
  private CompletableFuture<Void> writeBack(KeyRead read) {
    long remainingNanos = dependencies.scope().deadlineNanos() - context.loop().getNanos();
    return new WriteBack(context, Math.max(0, TimeUnit.NANOSECONDS.toMillis(remainingNanos / 2)))
        .storeState(
            getPlacement(read.key()),
            new KeyEntry(read.key(), read.merged().state()),
            read.merged().countedCopies())
        .thenAccept(
            outcome -> {
              if (outcome == WriteBack.Outcome.STORED || isOnTwoDisks(read.merged())) {
                reads.put(read.key(), read);
                return;
              }
              recordFailure(read.key(), "no second replica has stored its latest write");
              if (outcome == WriteBack.Outcome.REFUSED) {
                unstoredReads.add(new UnstoredRead(read, read.merged()));
              }
            });
  }

  /** Any other refusal is temporary. */
  private CompletableFuture<Void> addReadsThatDisksRefuse() {
    if (unstoredReads.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<Placement> placements =
        unstoredReads.stream().map(it -> getPlacement(it.read.key())).distinct().toList();
    return history
        .listOwners(/* cursor= */ null, placements, Set.of())
        .thenAccept(
            replies -> {
              for (UnstoredRead unstored : unstoredReads) {
                Merged merged = unstored.merged;
                KeyState required =
                    merged.state().collect(merged.state().limitWatermark(merged.watermarkMs()));
                if (merged.countedCopies().stream()
                    .filter(copy -> copy.state().lacksWritesOf(required))
                    .allMatch(copy -> HistoryCheck.refusesWrites(replies.get(copy.node())))) {
                  addRefusedRead(unstored.read, merged);
                }
              }
            });
  }

  private void addRefusedRead(KeyRead read, Merged merged) {
    failures.remove(read.key());
    soleHolders.put(read.key(), WriteBack.listSoleHolders(merged.copies(), merged.watermarkMs()));
    reads.put(read.key(), read);
  }

  /** Replicas with full disks store nothing, and a hinted write must not stop the feed. */
  private static boolean isOnTwoDisks(Merged merged) {
    return merged.copies().stream()
            .filter(copy -> !copy.state().lacksWritesOf(merged.state()))
            .count()
        >= Placement.QUORUM_SIZE;
  }

  /**
   * A read of the key alone is subject to the node's budget for large values. It does not wait for
   * durability, so its state is delivered only after another batch read.
   */
  private CompletableFuture<Void> readOversizedKey() {
    KeyRead read = oversizedRead;
    if (read == null) {
      return CompletableFuture.completedFuture(null);
    }
    var callback = new FutureCallback<ReadResult>();
    KeyState[] laterState = {KeyState.EMPTY};
    long nowNanos = context.loop().getNanos();
    dependencies
        .coordinator()
        .readWithState(
            read.key(), false, nowNanos, nowNanos, state -> laterState[0] = state, callback);
    return callback
        .future
        .handle(
            (result, cause) -> {
              if (cause instanceof RangeException error) {
                failures.put(read.key(), () -> describeOversizedFailure(read.key(), error));
                return CompletableFuture.<Void>completedFuture(null);
              }
              return addOversizedRead(read, laterState[0], result);
            })
        .thenCompose(Function.identity());
  }

  /** {@code laterState} may replace the state of {@code read} only if it has all of its writes. */
  private CompletableFuture<Void> addOversizedRead(
      KeyRead read, KeyState laterState, ReadResult values) {
    Merged merged = read.merged();
    KeyRead unchanged = attachValues(read, merged.state(), values);
    if (unchanged.isLoaded()) {
      return addIfDurable(unchanged, merged.state());
    }
    KeyRead later = attachValues(read, laterState, values);
    if (later.isLoaded()
        && !laterState.lacksWritesOf(
            merged.state().collect(merged.state().limitWatermark(merged.watermarkMs())))) {
      return addIfDurable(later, laterState);
    }
    recordFailure(read.key(), "the read of its values has missed its latest write");
    return CompletableFuture.completedFuture(null);
  }

  /** The replicas of a frequently written key always differ, but soon hold any earlier state. */
  private CompletableFuture<Void> addIfDurable(KeyRead read, KeyState requiredState) {
    Key key = read.key();
    if (WriteBack.isOnQuorum(getPlacement(key), requiredState, read.merged().countedCopies())) {
      reads.put(key, read);
      return CompletableFuture.completedFuture(null);
    }
    return new QuorumBatchRead(
            dependencies.scope(), dependencies.view(), List.of(key), requiredNodes)
        .readKeys(/* needsAllValues= */ false, dependencies.isBackup())
        .thenAccept(
            states -> {
              Merged later = states.get(key);
              if (later != null
                  && WriteBack.isOnQuorum(
                      getPlacement(key), requiredState, later.countedCopies())) {
                reads.put(key, read);
                return;
              }
              recordFailure(key, "only one replica has its latest write so far");
              if (later != null
                  && !later
                      .state()
                      .lacksWritesOf(
                          requiredState.collect(
                              requiredState.limitWatermark(later.watermarkMs())))) {
                unstoredReads.add(new UnstoredRead(read, later.withState(requiredState)));
              }
            });
  }

  private KeyRead attachValues(KeyRead read, KeyState state, ReadResult values) {
    KeyState loadedState =
        StateParts.attachValues(
            state,
            dot ->
                values.siblings().stream()
                    .filter(sibling -> sibling.dot().equals(dot))
                    .findAny()
                    .orElse(null));
    return createRead(
        read.key(), read.merged().withState(loadedState), context.stamps().getReadTime());
  }

  private void recordFailure(Key key, String reason) {
    failures.put(
        key, () -> new RangeException(ErrorCode.UNAVAILABLE, describeKey(key) + ": " + reason));
  }

  private RangeException describeOversizedFailure(Key key, RangeException cause) {
    return cause.getCode() == ErrorCode.TOOLARGE
        ? new RangeException(
            ErrorCode.TOOLARGE,
            "%s: %s; to skip it, use the cursor %s"
                .formatted(
                    describeKey(key), cause.getMessage(), skipCursors.apply(key).encodeToken()))
        : cause;
  }

  private static String describeKey(Key key) {
    return "at the key with the bytes " + HexFormat.of().formatHex(key.getBytes());
  }
}
