package dev.weir.core.cluster.absence;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Turns the leader's polls into absences. An outage lasts from a failed poll until the member has
 * answered for a whole period. One that includes a failure a period after its start is an absence,
 * so a member that crashes after every start becomes and stays absent.
 */
final class PresenceTracker {
  /** {@code sinceMs} is the first poll with the same result. */
  private record Observation(boolean isWorking, long sinceMs) {}

  private final long periodMs;
  private final Map<NodeId, Observation> observations = new HashMap<>();

  private final Map<NodeId, Long> outageStartTimesMs = new HashMap<>();

  PresenceTracker(long periodMs) {
    this.periodMs = periodMs;
  }

  /** Returns the absences of {@code view} that continue, and the new ones. */
  List<Absence> updateAbsences(ClusterView view, MemberPoll.Result poll, long nowMs) {
    poll.failedNodes().forEach(node -> recordObservation(node, false, nowMs));
    poll.reports().forEach((node, report) -> recordObservation(node, report.isPresent(), nowMs));
    observations.keySet().removeIf(view::isBanned);
    outageStartTimesMs.keySet().removeIf(view::isBanned);
    Map<NodeId, Absence> absences = new TreeMap<>();
    view.getControl()
        .absence()
        .absences()
        .forEach(absence -> absences.put(absence.node(), absence));
    absences.keySet().removeIf(view::isBanned);
    observations.forEach(
        (node, observation) -> {
          if (!observation.isWorking()) {
            long startMs =
                outageStartTimesMs.computeIfAbsent(node, unused -> observation.sinceMs());
            if (nowMs - startMs >= periodMs) {
              absences.putIfAbsent(node, Absence.begin(node, startMs));
            }
          } else if (nowMs - observation.sinceMs() >= periodMs
              && !mayHoldLastCopy(view, node, poll)) {
            absences.remove(node);
            outageStartTimesMs.remove(node);
          }
        });
    return List.copyOf(absences.values());
  }

  /** Once no partition lists {@code node}, its absence is the only record that it may hold one. */
  private static boolean mayHoldLastCopy(ClusterView view, NodeId node, MemberPoll.Result poll) {
    MemberReport report = poll.reports().get(node);
    return view.getControl().absence().findAbsence(node).filter(Absence::unconfirmed).isPresent()
        && (report == null
            || report.durableEpoch() < view.getEpoch()
            || report.holders().undelivered());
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
