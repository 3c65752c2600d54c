package dev.weir.core.absence;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds out whether silent members may hold the last copy of an acknowledged write. */
public interface ReplicationCheck {
  /**
   * Returns true if every other unfenced member has replicated all that it held at the first call
   * with {@code checkId}, and none may have lost a copy of a write on {@code silentNodes}.
   */
  CompletableFuture<Boolean> isReplicatedWithout(
      ClusterView view, Set<NodeId> silentNodes, long checkId);
}
