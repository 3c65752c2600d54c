package dev.weir.core.admin;

import dev.weir.core.absence.HolderReport;
import dev.weir.core.absence.MemberPoll;
import dev.weir.core.absence.MemberReport;
import dev.weir.core.context.NodeContext;
import dev.weir.core.durability.copies.HolderReporter;
import dev.weir.core.health.DiskCondition;
import dev.weir.core.relay.FanOut;
import dev.weir.core.repair.watermark.CollectionHolds;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.StoreStatus;
import java.util.concurrent.CompletableFuture;

/**
 * Sends and answers the metadata leader's {@link MemberPoll}.
 *
 * <p>Thread ownership: the event loop.
 */
public final class MemberPoller implements MemberPoll {
  private static final long TIMEOUT_MS = 5_000;

  private static final FanOut.Command<Boolean, MemberReport> POLL =
      FanOut.Command.ofJson("poll", Boolean.class, MemberReport.class);

  private final NodeContext context;
  private final Topology topology;
  private final FanOut fanOut;
  private final CollectionHolds holds;
  private final HolderReporter holderReporter;

  public MemberPoller(
      NodeContext context,
      Topology topology,
      FanOut fanOut,
      CollectionHolds holds,
      HolderReporter holderReporter) {
    this.holderReporter = holderReporter;
    this.holds = holds;
    this.context = context;
    this.topology = topology;
    this.fanOut = fanOut;
    fanOut.registerCommand(POLL, unused -> CompletableFuture.completedFuture(createReport()));
  }

  @Override
  public CompletableFuture<Result> pollMembers(ClusterView view) {
    return fanOut
        .callMembers(view, POLL, true, TIMEOUT_MS)
        .thenApply(result -> new Result(result.responses(), result.failedNodes()));
  }

  private long findMaxWatermarkMs(ClusterView view) {
    return view.getOwnedPartitions(context.selfId()).stream()
        .mapToLong(context.store()::getWatermarkMs)
        .max()
        .orElse(0);
  }

  /** See {@link MemberReport#working}. */
  public boolean isWorking() {
    ClusterView view = topology.getView();
    return view != null
        && !view.hasAddressConflict(context.self())
        && DiskCondition.of(context.store().getStatus()).completesSyncs();
  }

  private MemberReport createReport() {
    ClusterView view = topology.getView();
    ClusterView durableView = topology.getDurableView();
    StoreStatus store = DiskCondition.readStatus(context);
    return new MemberReport(
        isWorking(),
        !DiskCondition.of(store).holdsCopies(),
        store.diskBytes(),
        store.freeDiskBytes(),
        store.diskLow(),
        holds.hasHold(),
        durableView == null ? 0 : durableView.getEpoch(),
        view == null ? 0 : findMaxWatermarkMs(view),
        isWorking() ? holderReporter.createReport() : HolderReport.EMPTY);
  }
}
