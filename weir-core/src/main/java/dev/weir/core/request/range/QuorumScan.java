package dev.weir.core.request.range;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.quorum.Quorum;
import dev.weir.core.request.quorum.QuorumCalls;
import dev.weir.core.request.quorum.QuorumPages;
import dev.weir.core.request.quorum.ReplicaPage;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the start of a range from a quorum of replicas in parallel. While the quorum is late, it
 * asks every replica that has no request pending, at growing intervals. Only the first replica
 * sends values, unless the quorum is late or has other values.
 *
 * <p>Invariant: all merged pages come from one placement epoch.
 */
final class QuorumScan extends QuorumCalls<ReplicaPage> {
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** What all scans of one node share. */
  record Dependencies(
      NodeContext context,
      Topology topology,
      Predicate<NodeId> isUsable,
      Function<NodeId, Peer> peers) {}

  /**
   * As {@link QuorumPages.Merged}.
   *
   * @param copies lists each replica's state of a key of the page
   */
  record Result(
      KeyPage page,
      long watermarkMs,
      @Nullable Key omittedKey,
      Function<Key, List<KeyState>> copies) {}

  private final Dependencies dependencies;
  private final KeyRange range;
  private final PageLimit limit;
  private final long deadlineNanos;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final ReceivedValues values = new ReceivedValues();

  /** The owners whose pages have no values. */
  private final List<NodeId> listingOwners = new ArrayList<>();

  private Placement placement;
  private Quorum quorum;
  private QuorumPages pages;
  private CompletableFuture<Void> calls = CompletableFuture.completedFuture(null);
  private long hedgeDelayNanos = HEDGE_DELAY_NANOS;

  QuorumScan(
      Dependencies dependencies,
      int partitionIndex,
      KeyRange range,
      PageLimit limit,
      long deadlineNanos) {
    super(dependencies.context().loop());
    this.dependencies = dependencies;
    this.range = range;
    this.limit = limit;
    this.deadlineNanos = deadlineNanos;
    placement = getView().getPlacement(partitionIndex);
    quorum = new Quorum(placement);
    pages = new QuorumPages(range.getScanOrder());
  }

  CompletableFuture<Result> start() {
    if (!hasQuorumWithout(peer -> peer.isSkipped(loop.getNanos()))) {
      loop.execute(this::failWithoutQuorum);
      return result;
    }
    result.whenComplete((page, failure) -> calls.cancel(false));
    callOwners(/* listsKeys= */ range.filter() == null);
    scheduleCheck();
    return result;
  }

  /** With {@code listsKeys}, only the first owner of the quorum sends values. */
  private void callOwners(boolean listsKeys) {
    List<NodeId> first = new ArrayList<>();
    List<NodeId> others = new ArrayList<>();
    NodeId selfId = dependencies.context().selfId();
    for (NodeId owner : getView().listOwners(placement, dependencies.isUsable(), selfId)) {
      if (!quorum.hasReply(owner) && (placement.isReplica(owner) || placement.isFenced())) {
        (quorum.isReachedWith(first) ? others : first).add(owner);
      }
    }
    listingOwners.clear();
    if (listsKeys) {
      first.stream().skip(1).forEach(listingOwners::add);
    }
    CompletableFuture<Void> run = callGroups(List.of(first, others));
    calls = run;
    run.thenApply(answered -> finishQuorum())
        .exceptionally(failure -> !run.isCancelled() && result.completeExceptionally(failure));
  }

  @Override
  protected CompletableFuture<ReplicaPage> callNode(NodeId owner) {
    PageLimit ownerLimit = listingOwners.contains(owner) ? limit.withoutValues() : limit;
    var request =
        new RangeProtocol.Request(placement.partitionIndex(), placement.epoch(), range, ownerLimit);
    long timeoutMs = TimeUnit.NANOSECONDS.toMillis(getRemainingNanos());
    return dependencies
        .context()
        .rpc()
        .call(owner, RangeProtocol.selectMethod(request), request, timeoutMs);
  }

  @Override
  protected void acceptReply(NodeId owner, ReplicaPage reply) {
    values.addPage(reply.page());
    pages.addPage(owner, reply);
    quorum.addReply(owner, reply.needsAllReplicas());
  }

  @Override
  protected boolean isSufficient() {
    return quorum.isReached();
  }

  @Override
  protected long getHedgeDelayNanos() {
    return hedgeDelayNanos;
  }

  @Override
  protected boolean repeatsFailedCalls() {
    return true;
  }

  private ClusterView getView() {
    return Objects.requireNonNull(dependencies.topology().getView());
  }

  private long getRemainingNanos() {
    return Math.max(0, deadlineNanos - loop.getNanos());
  }

  private void scheduleCheck() {
    Cancellable timer =
        loop.schedule(Math.min(hedgeDelayNanos, getRemainingNanos()), this::checkQuorum);
    result.whenComplete((page, failure) -> timer.cancel());
  }

  /** Ends the scan if no quorum can answer, and starts it again in a new placement epoch. */
  private void checkQuorum() {
    Placement latest = getView().getPlacement(placement.partitionIndex());
    // The first hedge has asked every owner, also a silent one.
    boolean hasAskedAll =
        hedgeDelayNanos > HEDGE_DELAY_NANOS && latest.epoch() == placement.epoch();
    boolean isUnreachable =
        hasAskedAll && !hasQuorumWithout(peer -> peer.isSilent(loop.getNanos()));
    if (isUnreachable) {
      for (NodeId owner : placement.listQuorumMembers()) {
        if (!quorum.hasReply(owner)) {
          dependencies.peers().apply(owner).recordUnansweredRequest(loop.getNanos());
        }
      }
    }
    if (getRemainingNanos() == 0 || isUnreachable) {
      failWithoutQuorum();
      return;
    }
    if (latest.epoch() != placement.epoch()) {
      calls.cancel(false);
      placement = latest;
      quorum = new Quorum(placement);
      pages = new QuorumPages(range.getScanOrder());
      callOwners(/* listsKeys= */ false);
    }
    hedgeDelayNanos *= 2;
    scheduleCheck();
  }

  private void failWithoutQuorum() {
    result.completeExceptionally(
        new RangeException(
            ErrorCode.UNAVAILABLE,
            "%d of the replicas %s answered and are caught up, which is no quorum for slots %d-%d: %s"
                .formatted(
                    pages.listPages().size(),
                    placement.replicas(),
                    getView().getFirstSlot(placement.partitionIndex()),
                    getView().getFirstSlot(placement.partitionIndex() + 1) - 1,
                    describeFailures())));
  }

  /** An early failure leaves the client time to ask a node beyond a network partition. */
  private boolean hasQuorumWithout(Predicate<Peer> isExcluded) {
    return quorum.isReachedWith(
        placement.listQuorumMembers().stream()
            .filter(owner -> !isExcluded.test(dependencies.peers().apply(owner)))
            .toList());
  }

  /** If a value is missing, the pages without values are read again with them. */
  private boolean finishQuorum() {
    QuorumPages.Merged merged = omitUnlistedKey(pages.mergePages());
    KeyPage page = values.attachValues(merged.page());
    if (limit.loadsValues() && !ReceivedValues.hasAllValues(page) && !listingOwners.isEmpty()) {
      listingOwners.forEach(quorum::removeReply);
      listingOwners.forEach(pages::removePage);
      callOwners(/* listsKeys= */ false);
      return false;
    }
    return result.complete(
        new Result(
            page,
            pages.getWatermarkMs(),
            merged.omittedKey(),
            key -> pages.listCopies(key).stream().map(ReplicaCopy::state).toList()));
  }

  /**
   * A scan for persistent values does not list a key on a replica where a delete or a value with a
   * TTL has replaced it. The first such key must be read by itself.
   */
  private QuorumPages.Merged omitUnlistedKey(QuorumPages.Merged merged) {
    ScanFilter filter = range.filter();
    if (filter != null && filter.isPersistentOnly()) {
      List<KeyPage> replicaPages = pages.listPages();
      for (int i = 0; i < merged.page().entries().size(); i++) {
        Key key = merged.page().entries().get(i).key();
        for (KeyPage listed : replicaPages) {
          if (i == listed.entries().size() || !listed.entries().get(i).key().equals(key)) {
            return merged.omitKey(key);
          }
        }
      }
    }
    return merged;
  }
}
