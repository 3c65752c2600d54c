package dev.weir.core.repair.watermark;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.repair.sync.RepairContext;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.scheduler.WorkClass;
import dev.weir.core.store.Store;
import dev.weir.core.tree.HashTree;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link HintHorizon} of the whole cluster.
 *
 * <p>The sorted unbanned members form a tree. Each node reports its subtree's horizon to its
 * parent, whose answer carries the root's result, so traffic per node is constant. A node that is
 * down stops the result from advancing, as it must: it may hold hints.
 *
 * <p>Thread ownership: the event loop.
 */
final class HorizonAggregator {
  /** {@code subtree} is null until every node of the subtree has reported. */
  record Report(long membershipHash, @Nullable HintHorizon subtree) {}

  record Answer(@Nullable HintHorizon cluster) {}

  private static final RpcMethod<Report, Answer> REPORT =
      RpcMethod.ofJson(65, "repair.horizon", TrafficClass.BACKGROUND, Report.class, Answer.class);

  private static final int FAN_OUT = 8;
  private static final long TIMEOUT_MS = 2_000;

  private final RepairContext context;
  private final Store store;
  private final long graceMs;
  private final Map<NodeId, Report> childReports = new HashMap<>();
  private @Nullable HintHorizon clusterHorizon;
  private boolean isRoundRunning;

  HorizonAggregator(RepairContext context, long graceMs) {
    this.context = context;
    this.store = context.store();
    this.graceMs = graceMs;
  }

  void start() {
    context
        .node()
        .rpc()
        .register(
            REPORT,
            (sender, report) -> {
              childReports.put(sender, report);
              return CompletableFuture.completedFuture(new Answer(clusterHorizon));
            });
  }

  @Nullable HintHorizon getClusterHorizon() {
    return clusterHorizon;
  }

  void runRound() {
    ClusterView view = context.topology().getDurableView();
    if (view == null || isRoundRunning) {
      return;
    }
    isRoundRunning = true;
    Futures.detachFuture(
        context.loop(),
        computeLocalHorizon(view)
            .thenCompose(local -> reportSubtree(view, local))
            .whenComplete((result, failure) -> isRoundRunning = false));
  }

  /**
   * The store sync admits the writes that a stalled disk has been holding in its queue. The grace
   * period applies to hints too: one may be a retry, stamped after the delete that replaced it. A
   * delivered hint counts until a crash can no longer bring it back.
   */
  private CompletableFuture<HintHorizon> computeLocalHorizon(ClusterView view) {
    var oldestMs = new AtomicLong(context.node().clock().getMillis());
    return context
        .scheduler()
        .submit(WorkClass.EXCHANGE, 0, store::sync)
        .thenCompose(
            synced ->
                Futures.forEachItem(
                    context.loop(),
                    store.getPartitionsWithData().stream()
                        .filter(index -> holdsHints(view.getPlacement(index)))
                        .toList(),
                    1,
                    index ->
                        store
                            .readTree(index, HashTree::getOldestTimeMs)
                            .thenAccept(timeMs -> oldestMs.accumulateAndGet(timeMs, Math::min))))
        .thenApply(
            result -> {
              // After the trees, so that a hint that is removed meanwhile counts in one of the two.
              long timeMs = Math.min(oldestMs.get(), store.getOldestRevocableRemovalMs());
              return new HintHorizon(timeMs - graceMs, view.getEpoch(), view.getEpoch());
            });
  }

  /** A transfer target is exempt, because no watermark advances during a transfer. */
  private boolean holdsHints(Placement placement) {
    NodeId self = context.node().selfId();
    return !placement.isOwner(self);
  }

  private CompletableFuture<Void> reportSubtree(ClusterView view, HintHorizon local) {
    List<NodeId> members = view.getRoster().getSortedUnbannedIds();
    int selfIndex = Collections.binarySearch(members, context.node().selfId());
    if (selfIndex < 0) {
      return CompletableFuture.completedFuture(null);
    }
    int firstChildIndex = Math.min(members.size(), selfIndex * FAN_OUT + 1);
    List<NodeId> children =
        members.subList(firstChildIndex, Math.min(members.size(), firstChildIndex + FAN_OUT));
    childReports.keySet().retainAll(children);
    long membershipHash = computeMembershipHash(members);
    HintHorizon subtree = combineChildren(local, children, membershipHash);
    if (selfIndex == 0) {
      acceptClusterHorizon(subtree);
      return CompletableFuture.completedFuture(null);
    }
    NodeId parent = members.get((selfIndex - 1) / FAN_OUT);
    return context
        .node()
        .rpc()
        .call(parent, REPORT, new Report(membershipHash, subtree), TIMEOUT_MS)
        .thenAccept(answer -> acceptClusterHorizon(answer.cluster()));
  }

  private @Nullable HintHorizon combineChildren(
      HintHorizon local, List<NodeId> children, long membershipHash) {
    HintHorizon combined = local;
    for (NodeId child : children) {
      Report report = childReports.get(child);
      if (report == null || report.membershipHash() != membershipHash || report.subtree() == null) {
        return null;
      }
      combined = combined.merge(report.subtree());
    }
    return combined;
  }

  private void acceptClusterHorizon(@Nullable HintHorizon horizon) {
    if (horizon != null) {
      clusterHorizon = horizon;
    }
  }

  private static long computeMembershipHash(List<NodeId> members) {
    HashStream64 stream = Hashing.xxh3_64().hashStream();
    members.forEach(member -> stream.putString(member.name()));
    return stream.getAsLong();
  }
}
