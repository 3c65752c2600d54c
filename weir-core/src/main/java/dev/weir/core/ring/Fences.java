package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What one view says about the members whose copies have been restored elsewhere. Immutable. See
 * journal/bounded-holders.md.
 *
 * @param restoredNodes the members whose copy of a write no coordinator counts
 * @param fencedNodes those of them that provably hold no last copy
 * @param requiredNodes sorted: the other unbanned members, which may hold one
 * @param maxFloorMs no context's floor may pass it. A fenced member and a disk that is rolled back
 *     to before the fence can still acknowledge a write, but none with a lower horizon.
 */
public record Fences(
    Set<NodeId> restoredNodes,
    Set<NodeId> fencedNodes,
    List<NodeId> requiredNodes,
    long maxFloorMs) {

  static Fences of(MemberList memberList, AbsenceState state) {
    Set<NodeId> restored = new TreeSet<>();
    Set<NodeId> fenced = new TreeSet<>();
    long maxFloorMs = Long.MAX_VALUE;
    for (Absence absence : state.absences()) {
      if (!memberList.hasState(absence.node(), MemberState.ABSENT)) {
        continue;
      }
      if (absence.phase() == Absence.Phase.FENCED) {
        fenced.add(absence.node());
        maxFloorMs = Math.min(maxFloorMs, absence.watermarkMs());
      } else if (absence.phase() == Absence.Phase.RESTORED) {
        restored.add(absence.node());
      }
    }
    restored.addAll(fenced);
    return new Fences(
        Collections.unmodifiableSet(restored),
        Collections.unmodifiableSet(fenced),
        memberList.getSortedUnbannedIds().stream().filter(node -> !fenced.contains(node)).toList(),
        maxFloorMs);
  }
}
