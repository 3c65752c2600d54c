package dev.weir.server.resp;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.server.health.ClusterStatus;
import dev.weir.server.health.Readiness;
import java.util.concurrent.Executor;

/** Describes a proxy as the only node, so that no cluster-mode client bypasses it. */
final class ProxyClusterCommands extends ClusterCommands {
  private final Upstream upstream;
  private final SlotMap slotMap;

  ProxyClusterCommands(NodeDescriptor self, Upstream upstream, Executor loop, boolean usesTls) {
    super(self.id(), loop, usesTls);
    this.upstream = upstream;
    slotMap = new SlotMap(self);
  }

  @Override
  Readiness getReadiness() {
    return upstream.getReadiness();
  }

  @Override
  ClusterStatus getStatus() {
    return upstream.getStatus();
  }

  @Override
  SlotMap getSlotMap() {
    return slotMap;
  }
}
