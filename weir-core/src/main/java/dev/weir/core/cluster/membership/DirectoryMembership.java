package dev.weir.core.cluster.membership;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the ring last recorded while this directory was the member. A later view cannot show that,
 * since a process at an unrecorded address follows the ring too.
 *
 * <p>Thread ownership: the event loop.
 */
final class DirectoryMembership {
  /** {@code peers} is from {@link ClusterView#listPartners}; release 0.3.0 saved fewer. */
  record Saved(int replacementCount, List<NodeDescriptor> peers) {}

  private final NodeContext context;
  private final BlobWriter<Saved> blob;
  private @Nullable Saved saved;
  private @Nullable ClusterView savedView;

  DirectoryMembership(NodeContext context, Topology topology) {
    this.context = context;
    this.blob =
        new BlobWriter<>(
            context, "directory-membership", Saved.class, () -> Objects.requireNonNull(saved));
    saved = blob.readBlob();
    ClusterView startView = topology.getView();
    if (saved == null && startView != null) {
      saveMembership(startView);
    }
    topology.addListener(
        () -> {
          ClusterView view = topology.getView();
          if (view != null && !view.hasAddressConflict(context.self())) {
            saveMembership(view);
          }
        });
  }

  /** Returns whether an operator has since given this node's name to another process. */
  boolean isReplaced(ClusterView view) {
    return saved == null
        || saved.replacementCount() < view.getControl().getReplacementCount(context.selfId());
  }

  /** Returns whether the ring has since recorded another address for {@code peer}. */
  boolean hasPeerMoved(ClusterView view, NodeId peer) {
    return saved == null
        || saved.peers().stream()
            .anyMatch(it -> it.id().equals(peer) && view.hasAddressConflict(it));
  }

  List<NodeDescriptor> listPeers() {
    return saved == null ? List.of() : saved.peers();
  }

  private boolean hasSameMembership(ClusterView left, ClusterView right) {
    NodeId selfId = context.selfId();
    return left.getMemberList().equals(right.getMemberList())
        && left.spansThreeHosts() == right.spansThreeHosts()
        && left.getPeers(selfId).equals(right.getPeers(selfId))
        && left.getControl().getReplacementCount(selfId)
            == right.getControl().getReplacementCount(selfId);
  }

  /** Listing the partners visits every member, so most views skip it. */
  private void saveMembership(ClusterView view) {
    ClusterView previous = savedView;
    savedView = view;
    if (previous != null && hasSameMembership(previous, view)) {
      return;
    }
    var current =
        new Saved(
            view.getControl().getReplacementCount(context.selfId()),
            view.listPartners(context.selfId()).stream()
                // Otherwise each reboot in the cluster would rewrite the blob.
                .map(it -> it.withHostIdentity(HostIdentity.UNKNOWN))
                .toList());
    if (!current.equals(saved)) {
      saved = current;
      blob.requestWrite();
    }
  }
}
