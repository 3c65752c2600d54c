package dev.weir.core.repair.sync;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.repair.sync.SyncProtocol.KeysRequest;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.scheduler.WorkClass;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Looks up keys for a quorum, with a request that every protocol version has. */
public final class MetadataLookup {
  private MetadataLookup() {}

  /** Returns the metadata of at least the first key, or fails unless {@code node} is caught up. */
  public static CompletableFuture<List<KeyState>> lookUpKeys(
      NodeContext context, NodeId node, Placement placement, WorkClass workClass, List<Key> keys) {
    long costBytes = keys.size() * SyncProtocol.METADATA_COST_BYTES;
    var request = new KeysRequest(placement.partitionIndex(), workClass, costBytes, keys);
    return context
        .rpc()
        .call(node, SyncProtocol.LOOKUP, request, SourceWindow.computeTimeoutMs(costBytes))
        .thenApply(
            response -> {
              if (!response.state().caughtUp()
                  || response.state().placementEpoch() != placement.epoch()) {
                throw new OperationException(
                    "node %s is not caught up at placementEpoch=%d"
                        .formatted(node, placement.epoch()));
              }
              if (response.keyStates().isEmpty() && !keys.isEmpty()) {
                throw new OperationException(
                    "node %s sent no state for keyCount=%d".formatted(node, keys.size()));
              }
              return response.keyStates();
            });
  }
}
