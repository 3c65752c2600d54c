package dev.weir.core.cluster.transfer;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.StoreStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Runs the transfers of which this node is the target. It keeps no durable state: the view says
 * what is to be done, and a repeated sync skips what is stored already.
 *
 * <p>Thread ownership: the event loop.
 */
public final class TransferExecutor {
  private final NodeContext context;
  private final Topology topology;
  private final Repair repair;
  private final TransferLog log;
  private final BooleanSupplier isTrackingLoss;
  private final Map<Long, TransferAttempt> attempts = new TreeMap<>();

  public TransferExecutor(
      NodeContext context,
      Topology topology,
      Repair repair,
      TransferLog log,
      BooleanSupplier isTrackingLoss) {
    this.context = context;
    this.topology = topology;
    this.repair = repair;
    this.log = log;
    this.isTrackingLoss = isTrackingLoss;
    context
        .rpc()
        .register(
            TransferReport.GET_REPORT,
            (sender, partitionIndex) ->
                CompletableFuture.completedFuture(buildReport(partitionIndex)));
  }

  public void start() {
    topology.addListener(this::followView);
    context.store().addDataLossListener(this::restartPartition);
    followView();
  }

  /** Returns whether this node is the target of a transfer, and no replication peer of it is. */
  public boolean isSoleTarget() {
    ClusterView view = topology.getView();
    if (view == null || attempts.isEmpty()) {
      return false;
    }
    List<NodeId> peers = view.getPeers(context.selfId());
    return view.getTransferringPlacements().stream()
        .noneMatch(
            placement -> peers.contains(Objects.requireNonNull(placement.transfer()).target()));
  }

  private void followView() {
    ClusterView view = topology.getView();
    Map<Long, TransferAttempt> previous = new TreeMap<>(attempts);
    attempts.clear();
    for (Placement placement :
        view == null ? List.<Placement>of() : view.getTransferringPlacements()) {
      if (placement.isTransferTarget(context.selfId())) {
        continueTransfer(
            TransferAttempt.Task.of(Objects.requireNonNull(view), placement), previous);
      }
    }
    previous.values().forEach(TransferAttempt::cancel);
  }

  /** Takes the attempt for {@code task} out of {@code previous}, or starts one. */
  private void continueTransfer(TransferAttempt.Task task, Map<Long, TransferAttempt> previous) {
    long transferId = task.transfer().id();
    TransferAttempt attempt = previous.get(transferId);
    if (attempt != null && attempt.getTask().equals(task)) {
      previous.remove(transferId);
    } else {
      var history = attempt == null ? new TransferAttempt.History() : attempt.getHistory();
      attempt = new TransferAttempt(context, topology, repair, log, task, history);
      context.loop().execute(attempt::start);
    }
    attempts.put(transferId, attempt);
  }

  /** Syncs that finished before the store lost data prove nothing. */
  private void restartPartition(int partitionIndex) {
    for (TransferAttempt attempt : List.copyOf(attempts.values())) {
      if (attempt.getTask().partitionIndex() == partitionIndex) {
        attempt.cancel();
        attempts.remove(attempt.getTask().transfer().id());
      }
    }
    followView();
  }

  private TransferReport buildReport(int partitionIndex) {
    ClusterView durableView = topology.getDurableView();
    StoreStatus store = context.store().getStatus();
    return new TransferReport(
        durableView == null ? 0 : durableView.getEpoch(),
        !context.store().getPartitionsWithData().isEmpty() || isTrackingLoss.getAsBoolean(),
        partitionIndex >= 0 && repair.getCatchUp().isCaughtUp(partitionIndex),
        attempts.values().stream().map(TransferAttempt::getProgress).toList(),
        new TransferReport.DiskUse(store.diskBytes(), store.freeDiskBytes()));
  }
}
