package dev.weir.core.replication;

import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.core.replication.catchup.IntactPeriod;
import dev.weir.core.replication.catchup.RecoveredPositions.Start;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.watermark.StampFloor;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.LogPosition;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records how far each holder of the owned partitions has passed its writes on to the replicas. A
 * record outlasts that holder's outage or disk, and advances while the watermark stalls.
 *
 * <p>Invariant: each write that a holder acknowledged with a stamp in one of its {@link Period}s
 * has reached this replica or a quorum, in the partitions of that period. The exception is a period
 * with an unchecked start that was a rollback.
 *
 * <p>Thread ownership: the event loop.
 */
final class DeliveryRecords {
  /**
   * The stamps from {@code startMs}, and below {@code endMs}.
   *
   * @param uncheckedStarts see {@link IntactPeriod#listUncheckedStarts}
   */
  record Period(NodeId holder, long startMs, long endMs, List<Start> uncheckedStarts) {
    boolean containsStamp(long stampMs) {
      return startMs <= stampMs && stampMs < endMs;
    }

    /** Returns whether this period is evidence wherever {@code other} is, and has its start. */
    boolean includesPeriod(Period other) {
      return holder.equals(other.holder)
          && startMs == other.startMs
          && endMs >= other.endMs
          && other.uncheckedStarts.containsAll(uncheckedStarts);
    }

    /** Returns whether the holder had lost {@code reported}, and had not detected it. */
    boolean skipsPosition(HolderPosition reported) {
      return holder.equals(reported.holder())
          && uncheckedStarts.stream().anyMatch(it -> it.skipsPosition(reported.position()));
    }
  }

  /** A durable position that {@code holder} has reported. */
  record HolderPosition(NodeId holder, LogPosition position) {}

  /**
   * What one holder knows of a partition.
   *
   * @param intactPeriod the stamps that its own copy reflects
   * @param periods those of the other holders
   * @param positions those that the other holders have reported to it
   */
  record Knowledge(
      Period intactPeriod, long completeMs, List<Period> periods, List<HolderPosition> positions) {}

  /**
   * @param floorMs the sender refuses writes with a lower stamp
   * @param partitionBits the partitions that it does not own, and whose hints below {@code floorMs}
   *     are on a quorum
   */
  record Report(
      long intactSinceMs, List<Start> uncheckedStarts, long floorMs, byte[] partitionBits) {}

  record SavedPeriod(Period period, byte[] partitionBits) {}

  record Saved(List<SavedPeriod> periods) {}

  /** Returns whether this replica has all that {@code peer} had of the partition at that time. */
  interface SyncCheck {
    boolean hasSyncedSince(int partitionIndex, NodeId peer, long nanos);
  }

  private record ReceivedReport(Period period, long arrivalNanos) {}

  /** The request is a partition index. */
  static final RpcMethod<Integer, Knowledge> GET_KNOWLEDGE =
      RpcMethod.ofJson(
          66,
          "repair.get_delivery_records",
          TrafficClass.BACKGROUND,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Integer.class,
          Knowledge.class);

  /** The request is unused. */
  private static final RpcMethod<Boolean, Report> GET_REPORT =
      RpcMethod.ofJson(
          67,
          "repair.get_delivery_report",
          TrafficClass.BACKGROUND,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Boolean.class,
          Report.class);

  private static final long TIMEOUT_MS = 2_000;

  private final RepairContext context;
  private final Handoff handoff;
  private final CatchUp catchUp;
  private final IntactPeriod intactPeriod;
  private final SyncCheck syncCheck;
  private final BlobWriter<Saved> blob;
  private final Map<Period, BitSet> partitionsByPeriod = new LinkedHashMap<>();

  /** By holder: the report that waits for the syncs from it. */
  private final Map<NodeId, ReceivedReport> lastReports = new HashMap<>();

  private Report report = new Report(0, List.of(), 0, new byte[0]);
  private boolean hasUnsavedChanges;

  DeliveryRecords(RepairContext context, Handoff handoff, CatchUp catchUp, SyncCheck syncCheck) {
    this.context = context;
    this.handoff = handoff;
    this.catchUp = catchUp;
    this.intactPeriod = catchUp.getIntactPeriod();
    this.syncCheck = syncCheck;
    this.blob =
        new BlobWriter<>(context.node(), "delivery-records", Saved.class, this::createSaved);
    Saved saved = blob.readBlob();
    if (saved != null) {
      saved
          .periods()
          .forEach(it -> partitionsByPeriod.put(it.period(), BitSet.valueOf(it.partitionBits())));
    }
  }

  void start() {
    context
        .node()
        .rpc()
        .registerQuery(GET_REPORT, (sender, unused) -> CompletableFuture.completedFuture(report));
    context
        .node()
        .rpc()
        .registerQuery(
            GET_KNOWLEDGE,
            (sender, index) -> CompletableFuture.completedFuture(getKnowledge(index)));
  }

  private Knowledge getKnowledge(int partitionIndex) {
    return new Knowledge(
        new Period(
            context.node().selfId(),
            intactPeriod.getStartMs(),
            Long.MAX_VALUE,
            intactPeriod.listUncheckedStarts()),
        context.partitions().getCompleteTimeMs(partitionIndex),
        partitionsByPeriod.entrySet().stream()
            .filter(it -> it.getValue().get(partitionIndex))
            .map(Map.Entry::getKey)
            .toList(),
        listHolderPositions(partitionIndex));
  }

  private List<HolderPosition> listHolderPositions(int partitionIndex) {
    ClusterView view = context.topology().getView();
    return view == null
        ? List.of()
        : view.getHolders().getListedNodes(view.getPlacement(partitionIndex)).stream()
            .flatMap(
                holder ->
                    catchUp.listReportedPositions(holder).stream()
                        .map(it -> new HolderPosition(holder, it)))
            .toList();
  }

  /** Updates this node's report, and requests those of the other holders. */
  void runRound(@Nullable StampFloor floor) {
    ClusterView view = context.topology().getView();
    if (view == null) {
      return;
    }
    if (floor != null) {
      report = createReport(view, floor);
    }
    Map<NodeId, BitSet> partitionsByHolder = groupPartitionsByHolder(view);
    lastReports.keySet().retainAll(partitionsByHolder.keySet());
    dropUnusedPeriods(partitionsByHolder);
    if (hasUnsavedChanges) {
      hasUnsavedChanges = false;
      blob.requestWrite();
    }
    partitionsByHolder.forEach(
        (holder, partitions) -> {
          if (view.isBanned(holder)) {
            recordBan(holder, partitions);
          } else if (context.isPeerUsable().test(holder)) {
            Futures.detachFuture(
                context.loop(),
                context
                    .node()
                    .rpc()
                    .call(holder, GET_REPORT, true, TIMEOUT_MS)
                    .thenAccept(received -> recordReport(holder, partitions, received)));
          }
        });
  }

  private Report createReport(ClusterView view, StampFloor floor) {
    var delivered = new BitSet();
    for (int index = 0; index < view.getPartitionCount(); index++) {
      if (!view.getPlacement(index).isOwner(context.node().selfId())
          && handoff.hasDeliveredToQuorum(index, floor.syncedNanos())) {
        delivered.set(index);
      }
    }
    return new Report(
        intactPeriod.getStartMs(),
        intactPeriod.listUncheckedStarts(),
        floor.stampMs(),
        delivered.toByteArray());
  }

  private Map<NodeId, BitSet> groupPartitionsByHolder(ClusterView view) {
    Map<NodeId, BitSet> partitionsByHolder = new TreeMap<>();
    for (int index : context.getOwnedPartitions()) {
      for (NodeId holder : view.getHolders().getListedNodes(view.getPlacement(index))) {
        partitionsByHolder.computeIfAbsent(holder, unused -> new BitSet()).set(index);
      }
    }
    partitionsByHolder.remove(context.node().selfId());
    return partitionsByHolder;
  }

  /** A marker below the complete time is late without any record. */
  private void dropUnusedPeriods(Map<NodeId, BitSet> partitionsByHolder) {
    partitionsByPeriod.forEach(
        (period, partitions) -> {
          partitions.and(partitionsByHolder.getOrDefault(period.holder(), new BitSet()));
          for (int index : partitions.stream().toArray()) {
            partitions.set(index, context.partitions().getCompleteTimeMs(index) < period.endMs());
          }
        });
    hasUnsavedChanges |= partitionsByPeriod.values().removeIf(BitSet::isEmpty);
  }

  /** A banned node acknowledges no later write. */
  private void recordBan(NodeId holder, BitSet partitions) {
    partitionsByPeriod.forEach(
        (period, recorded) -> {
          if (period.holder().equals(holder) && period.endMs() == Long.MAX_VALUE) {
            partitions.andNot(recorded);
          }
        });
    if (context.node().stamps().hasHeardFromPeer()) {
      addPeriod(
          new Period(holder, context.node().stamps().getMillis(), Long.MAX_VALUE, List.of()),
          partitions);
    }
  }

  /** An equal start shows that the syncs since the last report have read the same disk. */
  private void recordReport(NodeId holder, BitSet partitions, Report received) {
    var period =
        new Period(
            holder, received.intactSinceMs(), received.floorMs(), received.uncheckedStarts());
    ReceivedReport last =
        lastReports.put(holder, new ReceivedReport(period, context.loop().getNanos()));
    if (last != null && last.period().startMs() == period.startMs()) {
      var synced = new BitSet();
      partitions.stream()
          .filter(index -> syncCheck.hasSyncedSince(index, holder, last.arrivalNanos()))
          .forEach(synced::set);
      addPeriod(
          new Period(holder, period.startMs(), last.period().endMs(), period.uncheckedStarts()),
          synced);
    }
    partitions.and(BitSet.valueOf(received.partitionBits()));
    addPeriod(period, partitions);
  }

  /**
   * A partition keeps the periods that no other includes. A longer period with a further unchecked
   * start does not replace a shorter one, because that start may prove to be a rollback.
   */
  private void addPeriod(Period added, BitSet partitions) {
    if (added.startMs() >= added.endMs()) {
      return;
    }
    partitionsByPeriod.forEach(
        (period, recorded) -> {
          if (period.includesPeriod(added)) {
            partitions.andNot(recorded);
          } else if (added.includesPeriod(period)) {
            recorded.andNot(partitions);
          }
        });
    if (!partitions.isEmpty()) {
      partitionsByPeriod.computeIfAbsent(added, unused -> new BitSet()).or(partitions);
      hasUnsavedChanges = true;
    }
  }

  private Saved createSaved() {
    return new Saved(
        partitionsByPeriod.entrySet().stream()
            .map(it -> new SavedPeriod(it.getKey(), it.getValue().toByteArray()))
            .toList());
  }
}
