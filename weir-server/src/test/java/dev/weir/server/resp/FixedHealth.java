package dev.weir.server.resp;

import dev.weir.core.net.NodeId;
import dev.weir.server.health.HealthSource;
import dev.weir.server.health.Readiness;
import java.util.Set;
import java.util.function.Predicate;

/** A ready member, to which only {@code usableNodes} respond. */
record FixedHealth(Predicate<NodeId> usableNodes, Set<NodeId> stoppedIds) implements HealthSource {
  FixedHealth(Predicate<NodeId> usableNodes) {
    this(usableNodes, Set.of());
  }

  @Override
  public boolean mayBePartitioned(NodeId id) {
    return !usableNodes.test(id) && !stoppedIds.contains(id);
  }

  @Override
  public Readiness getReadiness() {
    return Readiness.READY;
  }

  @Override
  public boolean hasDeparted() {
    return false;
  }

  @Override
  public boolean isDraining() {
    return false;
  }

  @Override
  public boolean isUsable(NodeId id) {
    return usableNodes.test(id);
  }

  @Override
  public boolean isResponding(NodeId id) {
    return usableNodes.test(id);
  }
}
