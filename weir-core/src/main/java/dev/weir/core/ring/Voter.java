package dev.weir.core.ring;

import dev.weir.core.net.NodeId;

/**
 * A member of the metadata log.
 *
 * @param generation the epoch at which {@code node} was chosen. A node that is chosen again is a
 *     new member, to which the log entry that removed it earlier does not apply.
 */
public record Voter(NodeId node, long generation) {}
