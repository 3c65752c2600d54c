package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import org.jspecify.annotations.Nullable;

/** One node's knowledge of the cluster. Thread ownership: the node's event loop only. */
public interface Topology {
  /** Returns the newest known view, or null if this node has never been a member of a cluster. */
  @Nullable ClusterView getView();

  /** Returns the newest view that is persisted locally. A replica replies with its epochs. */
  @Nullable ClusterView getDurableView();

  /** Returns whether this or the connected process named {@code node} has an unrecorded address. */
  boolean isUnrecorded(NodeId node);

  /**
   * Returns whether copies on the two nodes count as one, by the hosts in {@code view} or by those
   * in the nodes' handshakes.
   */
  boolean sharesHost(ClusterView view, NodeId left, NodeId right);

  /** Registers a callback that runs after either view has changed. */
  void addListener(Runnable listener);

  /** Starts a rate-limited view exchange with {@code peer}, which replied in another epoch. */
  void onEpochMismatch(NodeId peer);

  /**
   * Returns whether the view may date from before this process started, as far as peers announce.
   */
  boolean isReplayingViews();
}
