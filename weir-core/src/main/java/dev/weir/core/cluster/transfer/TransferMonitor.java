package dev.weir.core.cluster.transfer;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.ring.Transfer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tracks how long each transfer has been idle, from its target's reports. While the target does not
 * answer, the transfer counts as idle since this node last saw it progress.
 */
public final class TransferMonitor {
  private static final long REPORT_TIMEOUT_MS = 700;
  private static final long BUSY_NODE_TIMEOUT_MS = 5_000;

  private static final class Observation {
    Transfer transfer;
    long lastProgressNanos;
    long copiedKeyCount;

    Observation(Transfer transfer, long nowNanos) {
      this.transfer = transfer;
      this.lastProgressNanos = nowNanos;
    }
  }

  private final NodeContext context;
  private final Topology topology;
  private Map<Long, Observation> observations = new HashMap<>();

  public TransferMonitor(NodeContext context, Topology topology) {
    this.context = context;
    this.topology = topology;
  }

  public void start() {
    topology.addListener(this::followView);
    followView();
  }

  private List<Placement> getTransferringPlacements() {
    ClusterView view = topology.getView();
    return view == null ? List.of() : view.getTransferringPlacements();
  }

  private void followView() {
    long now = context.loop().getNanos();
    Map<Long, Observation> current = new HashMap<>();
    for (Placement placement : getTransferringPlacements()) {
      Transfer transfer = placement.requireTransfer();
      Observation observation = observations.get(transfer.id());
      if (observation == null) {
        observation = new Observation(transfer, now);
      } else if (!observation.transfer.equals(transfer)) {
        observation.transfer = transfer;
        observation.lastProgressNanos = now;
      }
      current.put(transfer.id(), observation);
    }
    observations = current;
  }

  /**
   * Asks {@code nodes} for their reports. A node that does not answer is absent from the result.
   */
  public CompletableFuture<Map<NodeId, TransferReport>> collectReports(Collection<NodeId> nodes) {
    return collectReports(nodes, TransferReport.NO_PARTITION);
  }

  /**
   * As {@link #collectReports(Collection)}, with {@link TransferReport#caughtUp} for the partition.
   */
  public CompletableFuture<Map<NodeId, TransferReport>> collectReports(
      Collection<NodeId> nodes, int partitionIndex) {
    return context
        .rpc()
        .callAll(nodes, TransferReport.GET_REPORT, partitionIndex, REPORT_TIMEOUT_MS)
        .thenApply(
            reports -> {
              reports.values().forEach(report -> report.transfers().forEach(this::recordProgress));
              return reports;
            });
  }

  /** Returns those of {@code nodes} that answer within about 5 s, which a busy node does. */
  public CompletableFuture<List<NodeId>> listRespondingNodes(Collection<NodeId> nodes) {
    return context
        .rpc()
        .callAll(
            nodes, TransferReport.GET_REPORT, TransferReport.NO_PARTITION, BUSY_NODE_TIMEOUT_MS)
        .thenApply(reports -> nodes.stream().filter(reports::containsKey).toList());
  }

  private void recordProgress(TransferReport.Progress progress) {
    Observation observation = observations.get(progress.transferId());
    if (observation != null) {
      observation.copiedKeyCount = progress.copiedKeyCount();
      observation.lastProgressNanos =
          context.loop().getNanos() - TimeUnit.MILLISECONDS.toNanos(progress.idleMs());
    }
  }

  long getIdleMs(Transfer transfer) {
    Observation observation = observations.get(transfer.id());
    return observation == null || !observation.transfer.equals(transfer)
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - observation.lastProgressNanos);
  }

  /** Lists the unfinished transfers of this node's view, with fresh reports from their targets. */
  public CompletableFuture<List<TransferStatus>> listTransfers() {
    List<NodeId> targets =
        getTransferringPlacements().stream()
            .map(it -> it.requireTransfer().target())
            .distinct()
            .toList();
    return collectReports(targets)
        .thenApply(
            unused ->
                getTransferringPlacements().stream()
                    .map(this::describeTransfer)
                    .sorted(Comparator.comparingLong(TransferStatus::id))
                    .toList());
  }

  private TransferStatus describeTransfer(Placement placement) {
    Transfer transfer = placement.requireTransfer();
    return new TransferStatus(
        transfer.id(),
        placement.partitionIndex(),
        transfer.source().name(),
        transfer.target().name(),
        transfer.state().name().toLowerCase(Locale.ROOT),
        getIdleMs(transfer),
        Objects.requireNonNull(observations.get(transfer.id())).copiedKeyCount,
        transfer.forced(),
        Objects.requireNonNull(topology.getView()).getControl().hangFault().isHung(transfer));
  }
}
