package dev.weir.core.request.coordinator;

import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.List;

/**
 * Sends the merged state of a read to the replicas that lacked part of it. It is best effort: what
 * it skips, anti-entropy delivers.
 */
final class ReadRepair {

  /** A younger version is probably still on its way to the replica. */
  private static final long MIN_VERSION_AGE_MS = 500;

  private static final int MAX_PENDING_COUNT = 64;
  private static final long MAX_PENDING_BYTES = 1 << 20;
  private static final long TIMEOUT_MS = 10_000;

  private final NodeContext context;
  private final PeerHealth health;
  private final Admission pending =
      new Admission("read repairs", MAX_PENDING_COUNT, MAX_PENDING_BYTES);
  private long repairCount;

  ReadRepair(NodeContext context, PeerHealth health) {
    this.context = context;
    this.health = health;
  }

  void repairCopies(Key key, KeyState merged, List<ReplicaCopy> copies) {
    for (ReplicaCopy copy : copies) {
      if (lacksSettledVersion(copy.state(), merged)
          && health.isUsable(copy.node())
          && merged.getValueBytes() <= MAX_PENDING_BYTES
          && merged.isLoaded()
          && !pending.isFull()) {
        sendRepair(copy.node(), new KeyEntry(key, merged));
      }
    }
  }

  long getRepairCount() {
    return repairCount;
  }

  private boolean lacksSettledVersion(KeyState copy, KeyState merged) {
    for (Version version : merged.versions()) {
      if (copy.findVersion(version.dot()) == null
          && context.stamps().getMillis() - version.timestampMs() >= MIN_VERSION_AGE_MS) {
        return true;
      }
    }
    return false;
  }

  private void sendRepair(NodeId node, KeyEntry entry) {
    int sizeBytes = (int) entry.state().getValueBytes();
    pending.acquire(sizeBytes);
    context
        .rpc()
        .call(node, ReplicaProtocol.READ_REPAIR, entry, TIMEOUT_MS)
        .whenComplete(
            (isStored, failure) -> {
              pending.release(sizeBytes);
              repairCount += Boolean.TRUE.equals(isStored) ? 1 : 0;
            });
  }
}
