package dev.weir.core.cluster.membership;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out whether a member's disk may hold the last copy of an acknowledged write. */
public interface DataLossCheck {
  /** Returns, for the operator, each reason why it may. It needs no reply from {@code node}. */
  CompletableFuture<List<String>> listRisks(ClusterView view, NodeId node);

  /**
   * As {@link #listRisks}, for giving a member's name to the process {@code successor}. No disk is
   * given up if all related nodes answer from working disks, and that process has every log
   * position that they know of the member.
   */
  CompletableFuture<List<String>> listMoveRisks(ClusterView view, NodeDescriptor successor);
}
