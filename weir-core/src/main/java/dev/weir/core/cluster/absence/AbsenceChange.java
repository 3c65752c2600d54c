package dev.weir.core.cluster.absence;

import dev.weir.core.cluster.transfer.PlacementGoal;
import dev.weir.core.cluster.transfer.TransferPlanner;
import dev.weir.core.ring.AbsenceState;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.ViewEditor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One round's decisions, which hold only while the members are those of {@code base}.
 *
 * @param goal null unless {@code memberList} differs from that of {@code base}
 * @param released the placements of {@code base} whose former holders are released
 */
public record AbsenceChange(
    ClusterView base,
    MemberList memberList,
    @Nullable PlacementGoal goal,
    AbsenceState state,
    List<Placement> released,
    List<Transfer> aborted) {

  public boolean isEmpty() {
    return goal == null
        && released.isEmpty()
        && aborted.isEmpty()
        && state.equals(base.getControl().absence());
  }

  public void applyTo(ViewEditor editor, TransferPlanner planner) {
    released.forEach(it -> editor.releaseFormerHolders(it.partitionIndex(), it.formerHolders()));
    if (!editor.getMemberList().getMembers().equals(base.getMembers())) {
      return;
    }
    editor.setAbsence(state);
    aborted.forEach(transfer -> editor.abortTransfer(transfer.id()));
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
