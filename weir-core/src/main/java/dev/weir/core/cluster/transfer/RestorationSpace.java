package dev.weir.core.cluster.transfer;

import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Transfer;

/** The space limit of the transfers that restore an absent member's copies. */
public final class RestorationSpace {
  /** Of a node's used and free bytes together. Cleaning, hints and new writes need the room. */
  public static final double MAX_USED_SHARE = 0.8;

  private RestorationSpace() {}

  public static boolean limitsTransfer(ClusterView view, Transfer transfer) {
    return view.getMemberList().hasState(transfer.source(), MemberState.ABSENT);
  }

  public static boolean canStore(long usedBytes, long freeBytes, double addedBytes) {
    return usedBytes + addedBytes <= MAX_USED_SHARE * (usedBytes + freeBytes);
  }
}
