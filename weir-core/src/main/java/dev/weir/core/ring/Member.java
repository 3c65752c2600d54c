package dev.weir.core.ring;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;

/** A node of the cluster. */
public record Member(NodeDescriptor descriptor, MemberState state) {
  public NodeId id() {
    return descriptor.id();
  }
}
