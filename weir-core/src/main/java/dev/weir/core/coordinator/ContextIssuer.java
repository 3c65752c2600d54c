package dev.weir.core.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.VersionVector;

/** Creates the context tokens that {@code node} gives to clients. */
public record ContextIssuer(NodeContext node, long clusterId) {
  byte[] createToken(Key key, KeyState state, long watermarkMs, ReadTime time) {
    return createToken(key, ReadContext.createContext(state, watermarkMs, time, node.keyLimits()));
  }

  byte[] createToken(Key key, VersionVector context) {
    return ContextToken.encodeSigned(clusterId, key, context, node.network());
  }
}
