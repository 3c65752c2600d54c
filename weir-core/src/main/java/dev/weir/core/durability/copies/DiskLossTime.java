package dev.weir.core.durability.copies;

import dev.weir.core.context.NodeContext;
import dev.weir.core.durability.CatchUp;
import dev.weir.core.membership.Membership;
import dev.weir.core.repair.sync.BlobWriter;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.store.LogPosition;

/**
 * The stamp time of the latest disk loss that this node knows: an empty, rolled-back or corrupt
 * directory under its own name, or the forced removal of a member. No operator command clears it.
 *
 * <p>Invariant: it is at least the horizon of every write on the lost disk. A timestamp can be
 * higher, because the stamp clock may have restarted from a member that stopped earlier.
 *
 * <p>Thread ownership: the event loop.
 */
final class DiskLossTime {
  static final long UNKNOWN_MS = Long.MAX_VALUE;
  private static final long NO_LOSS_MS = -1;

  record Saved(long lossMs, int forcedRemovalCount) {}

  private final NodeContext context;
  private final Membership membership;
  private final CatchUp catchUp;
  private final BlobWriter<Saved> blob;
  private long lossMs = UNKNOWN_MS;
  private int forcedRemovalCount;
  private boolean hasRecord;

  DiskLossTime(NodeContext context, Membership membership, CatchUp catchUp) {
    this.context = context;
    this.membership = membership;
    this.catchUp = catchUp;
    this.blob =
        new BlobWriter<>(
            context, "disk-loss-time", Saved.class, () -> new Saved(lossMs, forcedRemovalCount));
    Saved saved = blob.readBlob();
    ClusterView view = membership.getView();
    if (saved == null && view != null && !catchUp.hasOpenLoss() && !catchUp.hasStartedEmpty()) {
      // Directory format 2 has no other record of earlier losses.
      saved = new Saved(NO_LOSS_MS, countForcedRemovals(view));
      blob.requestWrite();
    }
    if (saved != null && !context.store().getRecoveredPosition().equals(LogPosition.EMPTY)) {
      hasRecord = true;
      lossMs = saved.lossMs();
      forcedRemovalCount = saved.forcedRemovalCount();
    }
  }

  void start() {
    context.store().addDataLossListener(partitionIndex -> recordLoss());
    catchUp.addRollbackListener(this::recordLoss);
    membership.addListener(this::followView);
    followView();
  }

  long getLossMs() {
    return lossMs;
  }

  /** Gives a recorded loss its time, once the stamp clock has caught up with those of the peers. */
  void resolveUnknownTime() {
    if (lossMs == UNKNOWN_MS && catchUp.isDiskChecked() && context.stamps().hasHeardFromPeer()) {
      lossMs = context.stamps().getMillis();
      blob.requestWrite();
    }
  }

  private void followView() {
    ClusterView view = membership.getView();
    if (view == null) {
      return;
    }
    if (!hasRecord) {
      lossMs = membership.isNewMember() ? NO_LOSS_MS : UNKNOWN_MS;
      // The earlier members have recorded the times of the finished removals.
      long unfinishedCount =
          view.getBannedIds().stream().filter(node -> view.getMember(node) != null).count();
      forcedRemovalCount = countForcedRemovals(view) - (int) unfinishedCount;
      blob.requestWrite();
    }
    hasRecord = true;
    int count = countForcedRemovals(view);
    if (forcedRemovalCount < count) {
      forcedRemovalCount = count;
      recordLoss();
    }
  }

  private static int countForcedRemovals(ClusterView view) {
    return view.getBannedIds().size() - view.getControl().departures().nodeCount();
  }

  private void recordLoss() {
    lossMs = UNKNOWN_MS;
    blob.requestWrite();
  }
}
