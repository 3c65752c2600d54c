package dev.weir.core.absence;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Turns the leader's polls into absences. A member must fail, or answer, for a whole period to
 * change its record, so one that crashes after every start stays absent.
 */
final class PresenceTracker {
  private record Observation(boolean isWorking, long sinceMs) {}

  private final long periodMs;
  private final Map<NodeId, Observation> observations = new HashMap<>();

  PresenceTracker(long periodMs) {
    this.periodMs = periodMs;
  }

  /** Returns the absences of {@code view} that continue, and the new ones. */
  List<Absence> updateAbsences(ClusterView view, MemberPoll.Result poll, long nowMs) {
    poll.failedNodes().forEach(node -> recordObservation(node, false, nowMs));
    poll.reports().forEach((node, report) -> recordObservation(node, report.isPresent(), nowMs));
    observations.keySet().removeIf(view::isBanned);
    Map<NodeId, Absence> absences = new TreeMap<>();
    view.getControl()
        .absence()
        .absences()
        .forEach(absence -> absences.put(absence.node(), absence));
    absences.keySet().removeIf(view::isBanned);
    observations.forEach(
        (node, observation) -> {
          if (nowMs - observation.sinceMs() < periodMs) {
            return;
          }
          if (observation.isWorking()) {
            absences.remove(node);
          } else {
            absences.putIfAbsent(node, Absence.begin(node, observation.sinceMs()));
          }
        });
    return List.copyOf(absences.values());
  }

  /** Returns whether {@code node} failed the last poll that reached it. */
  boolean hasFailed(NodeId node) {
    Observation observation = observations.get(node);
    return observation != null && !observation.isWorking();
  }

  private void recordObservation(NodeId node, boolean isWorking, long nowMs) {
    observations.merge(
        node,
        new Observation(isWorking, nowMs),
        (old, next) -> old.isWorking() == isWorking ? old : next);
  }
}
