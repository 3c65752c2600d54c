package dev.weir.core.request.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.VersionVector;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Creates the context tokens that {@code node} gives to clients. */
public record ContextIssuer(NodeContext node, Topology topology) {
  /** A view that may be outdated raises no floor, because its loss epoch may have ended. */
  byte[] createToken(
      Key key, KeyState state, long watermarkMs, ReadTime time, Supplier<List<KeyState>> copies) {
    ClusterOrigin floorOrigin = topology.isReplayingViews() ? null : getView().getGeneratedOrigin();
    return createToken(
        key,
        ReadContext.createContext(
            state,
            Math.min(watermarkMs, getView().getFences().maxFloorMs()),
            time,
            node.keyLimits(),
            floorOrigin,
            copies));
  }

  byte[] createToken(Key key, VersionVector context) {
    return ContextToken.encodeSigned(getView().getClusterId(), key, context, node.network());
  }

  private ClusterView getView() {
    return Objects.requireNonNull(topology.getView());
  }
}
