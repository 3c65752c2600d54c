package dev.weir.core.context;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.clock.ClusterWallClock;
import dev.weir.core.net.Messenger;
import dev.weir.core.net.Network;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.Rpc;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.BlobStore;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.store.Store;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.Version;

/** Everything outside the protocol that a node's components use. */
public record NodeContext(
    NodeDescriptor self,
    Settings settings,
    EventLoop loop,
    ClusterWallClock clock,
    ClusterMonotonicClock stamps,
    Network network,
    Messenger messenger,
    Rpc rpc,
    Store store,
    BlobStore blobs,
    DirectoryEpoch lineage,
    KeyLimits keyLimits,
    PendingBlobs pendingBlobs) {

  public NodeId selfId() {
    return self.id();
  }

  public String describeUnconfirmedClock() {
    return "node %s has reached no peer whose clock is within %d ms of its own"
        .formatted(selfId(), Version.MAX_CLOCK_SKEW_MS);
  }
}
