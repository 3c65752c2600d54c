package dev.weir.core.absence;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.EventLoop;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Proves, on the metadata leader, that the restored members of one host hold no last copy of a
 * write and can acknowledge no more. Each write that they acknowledged has its other copy on
 * another host. See journal/bounded-holders.md and model/holders.pml.
 *
 * <ol>
 *   <li>All other members save a view in which the candidates are restored.
 *   <li>Its epoch becomes the fence epoch, and they save that too. No older view then counts their
 *       copies. The first step only keeps this from delaying a write.
 *   <li>They deliver their hints and sync, and none may have lost a copy of the candidates' writes.
 * </ol>
 *
 * <p>Thread ownership: the event loop.
 */
final class FenceProof {
  /** {@code fencedNodes} is empty until the proof is complete. */
  record Progress(long fenceEpoch, Set<NodeId> fencedNodes) {}

  private final EventLoop loop;
  private final ReplicationCheck check;
  private Set<NodeId> candidates = Set.of();
  private long restoredEpoch;

  /** That of the first view seen with {@link #restoredEpoch} as its fence epoch, or 0. */
  private long publishedEpoch;

  private long checkId;

  FenceProof(EventLoop loop, ReplicationCheck check) {
    this.loop = loop;
    this.check = check;
  }

  CompletableFuture<Progress> advanceProof(ClusterView view, Map<NodeId, MemberReport> reports) {
    Set<NodeId> current = new TreeSet<>(view.getFences().restoredNodes());
    current.removeAll(view.getFences().fencedNodes());
    if (!current.equals(candidates)) {
      candidates = current;
      restoredEpoch = view.getEpoch();
      publishedEpoch = 0;
      checkId = loop.getRandom().nextLong();
    }
    long fenceEpoch = view.getControl().absence().fenceEpoch();
    if (!isOneHost(view, current) || !haveOthersSaved(view, reports, restoredEpoch)) {
      return CompletableFuture.completedFuture(new Progress(fenceEpoch, Set.of()));
    }
    if (fenceEpoch == restoredEpoch && publishedEpoch == 0) {
      publishedEpoch = view.getEpoch();
    }
    if (publishedEpoch == 0 || !haveOthersSaved(view, reports, publishedEpoch)) {
      return CompletableFuture.completedFuture(new Progress(restoredEpoch, Set.of()));
    }
    return check
        .isReplicatedWithout(view, current, checkId)
        .thenApply(isReplicated -> new Progress(fenceEpoch, isReplicated ? current : Set.of()));
  }

  private static boolean isOneHost(ClusterView view, Set<NodeId> nodes) {
    return nodes.stream()
        .findFirst()
        .filter(first -> nodes.stream().skip(1).allMatch(node -> view.sharesHost(first, node)))
        .isPresent();
  }

  private boolean haveOthersSaved(ClusterView view, Map<NodeId, MemberReport> reports, long epoch) {
    return view.getFences().requiredNodes().stream()
        .filter(node -> !candidates.contains(node))
        .map(reports::get)
        .allMatch(report -> report != null && report.working() && report.durableEpoch() >= epoch);
  }
}
