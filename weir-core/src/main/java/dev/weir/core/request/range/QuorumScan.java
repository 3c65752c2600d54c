package dev.weir.core.request.range;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.range.RangeProtocol.Request;
import dev.weir.core.request.range.RangeProtocol.Response;
import dev.weir.core.request.replica.CopyMerger;
import dev.weir.core.request.replica.ReplicaPage;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the start of a range from a quorum of replicas in parallel, and merges their pages. While
 * the quorum is late, it asks every replica that has no request pending, at growing intervals. Only
 * the first replica sends values, unless the quorum is late or has other values.
 *
 * <p>Invariant: all merged pages come from replicas that were caught up in one placement epoch, or
 * that pass {@code QuorumEligibilityCheck.checkMergeable}.
 */
final class QuorumScan {
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** What all scans of one node share. */
  record Dependencies(
      NodeContext context,
      Topology topology,
      Predicate<NodeId> isUsable,
      Function<NodeId, Peer> peers) {}

  /**
   * The merged page.
   *
   * @param omittedKey the page's last key, if a replica omitted its state; it then has no entry
   * @param copies lists each replica's state of a key of the page
   */
  record Result(
      KeyPage page,
      long watermarkMs,
      @Nullable Key omittedKey,
      Function<Key, List<KeyState>> copies) {}

  private final Dependencies dependencies;
  private final EventLoop loop;
  private final KeyRange range;
  private final PageLimit limit;
  private final long deadlineNanos;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final Map<NodeId, Response> responses = new LinkedHashMap<>();
  private final Map<NodeId, String> failures = new LinkedHashMap<>();
  private final ReceivedValues values = new ReceivedValues();
  private Placement placement;

  /** The owners whose response has no values. */
  private final List<NodeId> listingOwners = new ArrayList<>();

  // Masks of Placement.getOwnerBit. The owners in failedMask are not asked until the next hedge.
  private int pendingMask;
  private int answeredMask;
  private int failedMask;

  QuorumScan(
      Dependencies dependencies,
      int partitionIndex,
      KeyRange range,
      PageLimit limit,
      long deadlineNanos) {
    this.dependencies = dependencies;
    this.loop = dependencies.context().loop();
    this.range = range;
    this.limit = limit;
    this.deadlineNanos = deadlineNanos;
    this.placement = getView().getPlacement(partitionIndex);
  }

  CompletableFuture<Result> start() {
    if (!hasQuorumWithout(peer -> peer.isSkipped(loop.getNanos()))) {
      loop.execute(this::failWithoutQuorum);
      return result;
    }
    boolean canList = range.filter() == null;
    askOwners(false, canList ? limit.withoutValues() : limit);
    scheduleHedge(HEDGE_DELAY_NANOS);
    return result;
  }

  private ClusterView getView() {
    return Objects.requireNonNull(dependencies.topology().getView());
  }

  private long getRemainingNanos() {
    return Math.max(0, deadlineNanos - loop.getNanos());
  }

  private void scheduleHedge(long delayNanos) {
    Cancellable timer =
        loop.schedule(Math.min(delayNanos, getRemainingNanos()), () -> runHedge(delayNanos));
    result.whenComplete((page, failure) -> timer.cancel());
  }

  private void runHedge(long delayNanos) {
    Placement latest = getView().getPlacement(placement.partitionIndex());
    // The first hedge has asked every owner, also a silent one.
    boolean hasAskedAll = delayNanos > HEDGE_DELAY_NANOS && latest.epoch() == placement.epoch();
    boolean isUnreachable =
        hasAskedAll && !hasQuorumWithout(peer -> peer.isSilent(loop.getNanos()));
    if (isUnreachable) {
      for (NodeId owner : placement.listQuorumMembers()) {
        if (!responses.containsKey(owner)) {
          dependencies.peers().apply(owner).recordUnansweredRequest(loop.getNanos());
        }
      }
    }
    if (getRemainingNanos() == 0 || isUnreachable) {
      failWithoutQuorum();
      return;
    }
    if (latest.epoch() != placement.epoch()) {
      placement = latest;
      responses.clear();
      listingOwners.clear();
      pendingMask = 0;
      answeredMask = 0;
    }
    failedMask = 0;
    askOwners(true);
    scheduleHedge(2 * delayNanos);
  }

  private void failWithoutQuorum() {
    result.completeExceptionally(
        new RangeException(
            ErrorCode.UNAVAILABLE,
            "%d of the replicas %s answered and are caught up, which is no quorum for slots %d-%d: %s"
                .formatted(
                    responses.size(),
                    placement.replicas(),
                    getView().getFirstSlot(placement.partitionIndex()),
                    getView().getFirstSlot(placement.partitionIndex() + 1) - 1,
                    failures.values())));
  }

  /** An early failure leaves the client time to ask a node beyond a network partition. */
  private boolean hasQuorumWithout(Predicate<Peer> isExcluded) {
    int possibleMask = answeredMask;
    for (NodeId owner : placement.listQuorumMembers()) {
      if (!isExcluded.test(dependencies.peers().apply(owner))) {
        possibleMask |= placement.getOwnerBit(owner);
      }
    }
    return placement.isQuorum(possibleMask);
  }

  private void askOwners(boolean asksAll) {
    askOwners(asksAll, limit);
  }

  /** {@code laterLimit} applies to a request that follows a pending one. */
  private void askOwners(boolean asksAll, PageLimit laterLimit) {
    NodeId selfId = dependencies.context().selfId();
    for (NodeId owner : getView().listOwners(placement, dependencies.isUsable(), selfId)) {
      boolean isNeeded = asksAll || !placement.isQuorum(pendingMask | answeredMask);
      boolean isAsked =
          (placement.getOwnerBit(owner) & (pendingMask | answeredMask | failedMask)) != 0
              || responses.containsKey(owner);
      if (isNeeded && !isAsked && (placement.isReplica(owner) || placement.isFenced())) {
        askOwner(owner, pendingMask == 0 ? limit : laterLimit);
      }
    }
  }

  private void askOwner(NodeId owner, PageLimit ownerLimit) {
    pendingMask |= placement.getOwnerBit(owner);

    var request = new Request(placement.partitionIndex(), placement.epoch(), range, ownerLimit);
    long timeoutMs = TimeUnit.NANOSECONDS.toMillis(getRemainingNanos());
    CompletableFuture<Response> call =
        dependencies
            .context()
            .rpc()
            .call(owner, RangeProtocol.selectMethod(request), request, timeoutMs);
    // A call to a stalled replica would otherwise retain this scan's pages until its timeout.
    result.whenComplete((page, failure) -> call.cancel(false));
    call.handle(
            (response, failure) -> {
              if (!result.isDone() && request.placementEpoch() == placement.epoch()) {
                pendingMask &= ~placement.getOwnerBit(owner);
                if (failure == null) {
                  handleResponse(owner, response, ownerLimit.loadsValues());
                } else {
                  handleFailure(owner, failure);
                }
              }
              return true;
            })
        .exceptionally(result::completeExceptionally);
  }

  private void handleResponse(NodeId owner, Response response, boolean hasValues) {
    if (hasValues) {
      values.addPage(response.page());
    } else {
      listingOwners.add(owner);
    }
    responses.put(owner, response);
    answeredMask |= response.needsAllReplicas() ? 0 : placement.getOwnerBit(owner);
    if (placement.isQuorum(answeredMask)
        || (!placement.isFenced() && responses.size() == placement.replicas().size())) {
      finishQuorum();
    } else if (response.needsAllReplicas()) {
      askOwners(true);
    }
  }

  /** If a value is missing, the pages without values are read again with them. */
  private void finishQuorum() {
    List<ReplicaPage> pages =
        responses.entrySet().stream()
            .map(
                it ->
                    new ReplicaPage(it.getKey(), it.getValue().page(), it.getValue().watermarkMs()))
            .toList();
    KeyPage page = values.attachValues(CopyMerger.mergePages(pages, range.getScanOrder()));
    if (!limit.loadsValues() || ReceivedValues.hasAllValues(page)) {
      result.complete(createResult(page));
      return;
    }
    for (NodeId owner : listingOwners) {
      responses.remove(owner);
      answeredMask &= ~placement.getOwnerBit(owner);
      askOwner(owner, limit);
    }
    listingOwners.clear();
  }

  private void handleFailure(NodeId owner, Throwable failure) {
    failedMask |= placement.getOwnerBit(owner);
    failures.put(owner, String.valueOf(failure.getMessage()));
    askOwners(false);
  }

  private Result createResult(KeyPage page) {
    long watermarkMs =
        responses.values().stream().mapToLong(Response::watermarkMs).max().orElseThrow();
    List<KeyPage> copies = responses.values().stream().map(Response::page).toList();
    Function<Key, List<KeyState>> listCopies =
        key -> copies.stream().map(copy -> findState(copy, key)).toList();
    Key omittedKey = findOmittedKey(page);
    if (omittedKey == null) {
      return new Result(page, watermarkMs, null, listCopies);
    }
    List<KeyEntry> entries =
        page.entries().stream().takeWhile(entry -> !entry.key().equals(omittedKey)).toList();
    return new Result(new KeyPage(entries, omittedKey), watermarkMs, omittedKey, listCopies);
  }

  private KeyState findState(KeyPage page, Key key) {
    int index =
        Collections.binarySearch(
            page.entries(),
            new KeyEntry(key, KeyState.EMPTY),
            Comparator.comparing(KeyEntry::key, range.getScanOrder()));
    return index < 0 ? KeyState.EMPTY : page.entries().get(index).state();
  }

  /**
   * Returns the first key of the merged {@code page} whose state a replica may have left out: for
   * its size, or because a delete or a value with a TTL has replaced its persistent value there.
   */
  private @Nullable Key findOmittedKey(KeyPage page) {
    ScanFilter filter = range.filter();
    if (filter != null && filter.isPersistentOnly()) {
      for (int i = 0; i < page.entries().size(); i++) {
        Key key = page.entries().get(i).key();
        for (Response response : responses.values()) {
          List<KeyEntry> listed = response.page().entries();
          if (i == listed.size() || !listed.get(i).key().equals(key)) {
            return key;
          }
        }
      }
    }
    Key lastKey = page.lastKey();
    return responses.values().stream()
            .anyMatch(
                response ->
                    response.omitsLastKey() && Objects.equals(response.page().lastKey(), lastKey))
        ? lastKey
        : null;
  }
}
