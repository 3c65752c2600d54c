package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The absent members that no partition lists, in one view. Immutable. See {@link Holders}.
 *
 * @param fencedNodes the members that hold no last copy, unless they are {@linkplain
 *     Absence#unconfirmed unconfirmed}
 * @param requiredNodes sorted: the other unbanned members, which may hold one
 * @param maxFloorMs no context's floor may pass it. A fenced member and a disk that is rolled back
 *     to before the fence can still acknowledge a write, but none with a lower horizon.
 */
public record Fences(Set<NodeId> fencedNodes, List<NodeId> requiredNodes, long maxFloorMs) {

  static Fences of(MemberList memberList, AbsenceState state) {

    Set<NodeId> fenced = new TreeSet<>();
    long maxFloorMs = Long.MAX_VALUE;
    for (Absence absence : state.absences()) {
      if (absence.phase() == Absence.Phase.FENCED
          && memberList.hasState(absence.node(), MemberState.ABSENT)) {
        fenced.add(absence.node());
        maxFloorMs = Math.min(maxFloorMs, absence.watermarkMs());
      }
    }

    return new Fences(
        Collections.unmodifiableSet(fenced),
        memberList.getSortedUnbannedIds().stream().filter(node -> !fenced.contains(node)).toList(),
        maxFloorMs);
  }
}
