package dev.weir.core.cluster.membership;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.AddressRule;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restricts a process whose view lists its name at another address, since it may run on a copy of
 * the member's directory. It coordinates requests, but it acknowledges no write and exchanges no
 * message from which another node would conclude what the member holds.
 *
 * <p>The receiver applies the same rule, because a copy may have another view, in which it is the
 * member.
 */
final class AddressGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressGuard.class);

  private final NodeContext context;

  /** The process that last completed a handshake under each name. */
  private final Map<NodeId, NodeDescriptor> connectedProcesses = new HashMap<>();

  private final Set<NodeId> unrecordedPeers = new HashSet<>();
  private @Nullable ClusterView view;
  private @Nullable String problem;

  AddressGuard(NodeContext context) {
    this.context = context;
    context
        .messenger()
        .addPeerIdentifiedListener(
            peer -> {
              connectedProcesses.put(peer.id(), peer);
              classifyPeer(peer);
            });
  }

  /** {@code hasAnnounced} holds for a process that itself reports its address as unrecorded. */
  void installFilters(Predicate<NodeDescriptor> hasAnnounced) {
    context
        .messenger()
        .setFilters(
            rule -> problem == null || rule != AddressRule.RECORDED_BOTH,
            (sender, rule) ->
                (problem == null || acceptsWhileUnrecorded(rule))
                    && (!isUnrecorded(sender)
                        || acceptsFromUnrecordedPeer(sender, rule, hasAnnounced)));
  }

  /**
   * Returns whether the process that is connected as {@code peer} is not at its recorded address.
   */
  boolean isUnrecorded(NodeId peer) {
    return !unrecordedPeers.isEmpty() && unrecordedPeers.contains(peer);
  }

  private static boolean acceptsWhileUnrecorded(AddressRule rule) {
    return switch (rule) {
      case ANY, ANY_OR_DISPLACED, RECORDED_SENDER, ANNOUNCED_SENDER -> true;
      case RECORDED_RECEIVER, RECORDED_BOTH -> false;
    };
  }

  private boolean acceptsFromUnrecordedPeer(
      NodeId sender, AddressRule rule, Predicate<NodeDescriptor> hasAnnounced) {
    NodeDescriptor process = connectedProcesses.get(sender);
    if (process == null) {
      return rule == AddressRule.ANY_OR_DISPLACED; // The sender is a process id.
    }
    return switch (rule) {
      case ANY, ANY_OR_DISPLACED, RECORDED_RECEIVER -> true;
      case RECORDED_SENDER, RECORDED_BOTH -> false;
      case ANNOUNCED_SENDER -> hasAnnounced.test(process);
    };
  }

  private void classifyPeer(NodeDescriptor peer) {
    if (view != null && view.hasAddressConflict(peer)) {
      unrecordedPeers.add(peer.id());
    } else {
      unrecordedPeers.remove(peer.id());
    }
  }

  /** Returns null unless the process is restricted. */
  @Nullable String getProblem() {
    return problem;
  }

  void followView(@Nullable ClusterView view) {
    this.view = view;
    connectedProcesses.values().forEach(this::classifyPeer);
    if (view != null) {
      unrecordedPeers.addAll(view.getControl().displacedProcesses());
      context.network().setDisplacedProcesses(view.getControl().displacedProcesses());
    }
    NodeDescriptor self = context.self();
    if (view == null || !view.hasAddressConflict(self)) {
      problem = null;
    } else if (problem == null) {
      NodeDescriptor member = Objects.requireNonNull(view.getMember(self.id())).descriptor();
      problem =
          ("node %1$s is a member at %2$s:%3$d, so the process with its name at %4$s:%5$d counts for"
                  + " no quorum. If both run, stop the one on the copied directory. If the node has"
                  + " moved, its address is recorded once all its peers answer it from their own recorded"
                  + " addresses, or by `weir node replace %1$s`")
              .formatted(
                  self.id(), member.host(), member.clientPort(), self.host(), self.clientPort());
      LOGGER.error("{}", problem);
    }
  }
}
