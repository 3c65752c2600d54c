package dev.weir.core.replication.catchup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.runtime.Futures;
import dev.weir.core.version.LossPeriod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Replicates the records of each partition's data losses. No record is ever deleted: an operator's
 * acknowledgement marks it, so an old directory cannot report it again.
 *
 * <p>Invariant: a catch-up or a transfer finishes only after this node has durably merged the
 * partition's records of every source. A change is also sent to the other replicas.
 *
 * <p>Thread ownership: the event loop.
 */
public final class LossRecords {
  private static final long CALL_TIMEOUT_MS = 10_000;
  private static final long SEND_INTERVAL_MS = 1_000;

  /** {@code loss} identifies the entry. */
  record Entry(DataLoss loss, LossPeriod period, boolean acknowledged) {
    Entry {
      // Release 0.3.0 stored none for a loss that 0.2.0 had found.
      period = Objects.requireNonNullElse(period, new LossPeriod(0, 0));
    }

    /** A possible loss is found after the watermark may have passed it, so it never stops that. */
    boolean stopsWatermark() {
      return !acknowledged && !loss.isOnlyPossible();
    }

    Entry mergeEntry(Entry other) {
      return new Entry(loss, period, acknowledged || other.acknowledged).raisePeriod(other.period);
    }

    Entry raisePeriod(LossPeriod minimum) {
      return new Entry(loss, period.merge(minimum), acknowledged);
    }
  }

  record PartitionEntries(int partitionIndex, List<Entry> entries) {}

  record Saved(Map<Integer, List<Entry>> entriesByPartition) {}

  /** Takes the caller's entries, and returns them merged with those of the receiver. */
  private static final RpcMethod<PartitionEntries, PartitionEntries> EXCHANGE =
      RpcMethod.ofJson(
          63,
          "repair.exchange_losses",
          TrafficClass.CONTROL,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          PartitionEntries.class,
          PartitionEntries.class);

  private record Destination(int partitionIndex, NodeId replica) {}

  private final RepairContext context;

  private final BlobWriter<Saved> blob;

  /** The lists are immutable. */
  private final Map<Integer, List<Entry>> entriesByPartition = new TreeMap<>();

  private final Set<Integer> changedPartitions = new TreeSet<>();

  private final Map<Destination, List<Entry>> lastResponses = new HashMap<>();
  private final Set<Destination> busyDestinations = new HashSet<>();

  LossRecords(RepairContext context) {
    this.context = context;

    this.blob =
        new BlobWriter<>(
            context.node(),
            "repair-loss-records",
            Saved.class,
            () -> new Saved(entriesByPartition));
    Saved saved = blob.readBlob();
    if (saved != null) {
      entriesByPartition.putAll(saved.entriesByPartition());
      // An old directory may lack the acknowledgement for a partition that it does not catch up on.
      entriesByPartition.values().stream()
          .flatMap(List::stream)
          .filter(it -> !it.acknowledged() || it.period().untilMs() == 0)
          .forEach(it -> changedPartitions.add(it.loss().partitionIndex()));
    }
  }

  void start() {
    context
        .node()
        .rpc()
        .register(
            EXCHANGE,
            (sender, request) -> {
              request.entries().forEach(this::mergeEntry);
              return completedFuture(createMessage(request.partitionIndex()));
            });
    context.loop().scheduleRepeating(SEND_INTERVAL_MS, this::sendChanges);
  }

  /** Returns one unacknowledged loss of two copies for each partition that has any, by index. */
  public List<DataLoss> listLosses() {
    return DataLoss.mergeByPartition(
        listUnacknowledged().stream().filter(Entry::stopsWatermark).map(Entry::loss));
  }

  /** As {@link #listLosses}, for those that are {@link DataLoss#isOnlyPossible}. */
  public List<DataLoss> listPossibleLosses() {
    return listUnacknowledged().stream().map(Entry::loss).filter(DataLoss::isOnlyPossible).toList();
  }

  /** Returns whether {@link #listLosses} has the partition. */
  public boolean hasLoss(int partitionIndex) {
    return getEntries(partitionIndex).stream().anyMatch(Entry::stopsWatermark);
  }

  /** Includes the periods of acknowledged losses. */
  public List<LossPeriod> listLossPeriods(int partitionIndex) {
    return getEntries(partitionIndex).stream().map(Entry::period).distinct().toList();
  }

  /** Returns the losses that were unacknowledged, once the acknowledgement is durable. */
  public CompletableFuture<List<DataLoss>> acknowledgeLosses() {
    List<DataLoss> losses = listUnacknowledged().stream().map(Entry::loss).toList();
    listUnacknowledged().forEach(it -> mergeEntry(new Entry(it.loss(), it.period(), true)));
    return losses.isEmpty()
        ? completedFuture(losses)
        : blob.awaitDurability().thenApply(durable -> losses);
  }

  /** Returns the least loss epoch whose floors may pass all acknowledged and possible losses. */
  public long getRequiredLossEpoch() {
    return entriesByPartition.values().stream()
        .flatMap(List::stream)
        .filter(it -> !it.stopsWatermark() && !it.period().pinned())
        .mapToLong(it -> it.period().untilMs() + 1)
        .reduce(0, Math::max);
  }

  /** Records a loss that this node has just found. */
  public void addLoss(DataLoss loss) {
    mergeEntry(new Entry(loss, new LossPeriod(0, 0), false));
  }

  /** Records that this node has served without writes of its name. An open record is extended. */
  void addPossibleLoss(int partitionIndex) {
    List<NodeId> nodes = List.of(context.node().selfId());
    getEntries(partitionIndex).stream()
        .filter(it -> !it.acknowledged() && it.loss().nodes().equals(nodes))
        .findFirst()
        .ifPresentOrElse(
            it ->
                mergeEntry(it.raisePeriod(new LossPeriod(0, context.node().stamps().getMillis()))),
            () -> addLoss(new DataLoss(partitionIndex, nodes, context.node().clock().getMillis())));
  }

  /** Completes when the present records are durable on this node. */
  public CompletableFuture<Void> awaitDurability() {
    return blob.awaitDurability();
  }

  /** Completes when this node durably has the records that {@code peer} has of the partition. */
  public CompletableFuture<Void> exchangeRecords(int partitionIndex, NodeId peer) {
    return context
        .node()
        .rpc()
        .call(peer, EXCHANGE, createMessage(partitionIndex), CALL_TIMEOUT_MS)
        .thenCompose(
            response -> {
              if (response.entries().isEmpty()) {
                return completedFuture(null);
              }
              response.entries().forEach(this::mergeEntry);
              lastResponses.put(new Destination(partitionIndex, peer), response.entries());
              return blob.awaitDurability();
            });
  }

  private void sendChanges() {
    for (int partitionIndex : List.copyOf(changedPartitions)) {
      getEntries(partitionIndex).forEach(this::mergeEntry); // Sets a missing untilMs.
      List<Entry> entries = getEntries(partitionIndex);
      List<Destination> outdated =
          context.getOtherReplicas(partitionIndex).stream()
              .map(replica -> new Destination(partitionIndex, replica))
              .filter(it -> !lastResponses.getOrDefault(it, List.of()).containsAll(entries))
              .toList();
      if (outdated.isEmpty()) {
        changedPartitions.remove(partitionIndex);
      }
      for (Destination destination : outdated) {
        if (busyDestinations.add(destination)) {
          Futures.detachFuture(
              context.loop(),
              exchangeRecords(partitionIndex, destination.replica())
                  .whenComplete((unused, failure) -> busyDestinations.remove(destination)));
        }
      }
    }
  }

  private void mergeEntry(Entry entry) {
    int partitionIndex = entry.loss().partitionIndex();
    List<Entry> entries = new ArrayList<>(getEntries(partitionIndex));
    int index = entries.stream().map(Entry::loss).toList().indexOf(entry.loss());
    if (index < 0) {
      // No complete time passes a lost write before the acknowledgement.
      long completeMs =
          entry.acknowledged() ? 0 : context.partitions().getCompleteTimeMs(partitionIndex);
      index = entries.size();
      entries.add(entry.raisePeriod(new LossPeriod(completeMs, 0)));
    }
    entries.set(index, closePeriod(entries.get(index).mergeEntry(entry)));
    if (!entries.equals(entriesByPartition.put(partitionIndex, List.copyOf(entries)))) {
      changedPartitions.add(partitionIndex);
      blob.requestWrite();
    }
  }

  /** The first node whose stamp clock has caught up with a peer's sets {@code untilMs}. */
  private Entry closePeriod(Entry entry) {

    ClusterMonotonicClock stamps = context.node().stamps();
    return entry.period().untilMs() == 0 && stamps.hasHeardFromPeer()
        ? entry.raisePeriod(new LossPeriod(0, stamps.getMillis()))
        : entry;
  }

  private PartitionEntries createMessage(int partitionIndex) {
    return new PartitionEntries(partitionIndex, getEntries(partitionIndex));
  }

  private List<Entry> getEntries(int partitionIndex) {
    return entriesByPartition.getOrDefault(partitionIndex, List.of());
  }

  private List<Entry> listUnacknowledged() {
    return entriesByPartition.values().stream()
        .flatMap(List::stream)
        .filter(entry -> !entry.acknowledged())
        .toList();
  }
}
