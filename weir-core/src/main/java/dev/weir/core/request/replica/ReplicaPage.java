package dev.weir.core.request.replica;

import dev.weir.core.net.NodeId;
import dev.weir.core.store.KeyPage;

/**
 * One replica's page of a key range, in a quorum.
 *
 * @param watermarkMs as {@link ReplicaCopy#watermarkMs}
 */
public record ReplicaPage(NodeId node, KeyPage page, long watermarkMs) {}
