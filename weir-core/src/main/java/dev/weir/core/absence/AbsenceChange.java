package dev.weir.core.absence;

import dev.weir.core.ring.AbsenceState;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.ViewEditor;
import dev.weir.core.transfer.PlacementGoal;
import dev.weir.core.transfer.TransferPlanner;
import org.jspecify.annotations.Nullable;

/**
 * One round's decisions, which hold only while the members are those of {@code base}.
 *
 * @param goal null unless {@code memberList} differs from that of {@code base}
 */
public record AbsenceChange(
    ClusterView base, MemberList memberList, @Nullable PlacementGoal goal, AbsenceState state) {

  public boolean isEmpty() {
    return goal == null && state.equals(base.getControl().absence());
  }

  public void applyTo(ViewEditor editor, TransferPlanner planner) {
    if (!editor.getMemberList().getMembers().equals(base.getMembers())) {
      return;
    }
    editor.setAbsence(state);
    if (goal != null) {
      setMembers(editor, memberList);
      planner.setGoal(goal, editor);
    }
  }

  /** A readmitted member keeps the partitions that it has not given up yet. */
  static void setMembers(ViewEditor editor, MemberList memberList) {
    for (Placement placement : editor.getTransferringPlacements()) {
      Transfer transfer = placement.requireTransfer();
      if (editor.getMemberList().hasState(transfer.source(), MemberState.ABSENT)
          && memberList.hasState(transfer.source(), MemberState.ACTIVE)) {
        editor.abortTransfer(transfer.id());
      }
    }
    editor.setMemberList(memberList);
  }
}
