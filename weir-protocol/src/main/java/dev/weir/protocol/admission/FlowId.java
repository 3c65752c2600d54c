package dev.weir.protocol.admission;

import dev.weir.protocol.WritePriority;

/**
 * Names a set of requests that share one window of a {@link FlowAdmission}.
 *
 * @param owner what the requests have in common, such as the hash of a tag, a node or a user. It
 *     needs {@code equals} and {@code hashCode}.
 */
public record FlowId(WritePriority priority, Object owner) {}
