package dev.weir.core.ring;

import dev.weir.core.net.NodeId;

/**
 * One attempt to replace the replica {@code source} of a partition by {@code target}.
 *
 * @param id unique within the cluster; a transfer that is planned again gets a new one
 * @param forced whether the target must complete without {@code source}
 */
public record Transfer(long id, NodeId source, NodeId target, TransferState state, boolean forced) {
  public Transfer(long id, NodeId source, NodeId target, TransferState state) {
    this(id, source, target, state, false);
  }
}
