package dev.weir.core.replication;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.Store;
import dev.weir.core.version.Arrival;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each owner of a key the {@link Arrival} that limits the lag of a copy here, so that every
 * read quorum expires the value on time (journal/pause-receipts.md). Repair does not, because
 * arrivals are no part of a version's hash. The nodes that paused get them too, since an arrival
 * also dates the earlier writes of its coordinator. This class is idle unless a hidden pause has
 * left a lag.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ArrivalForwarder {
  private record Page(int partitionIndex, List<KeyEntry> entries) {}

  private record Destination(int partitionIndex, NodeId node) {}

  /** The progress of one scan for one {@link Destination}. */
  private static final class Scan {
    final StampLag lag;
    final WriteRange writes;

    /** A scan by time omits the versions below the watermark. */
    final boolean isByHash;

    byte @Nullable [] cursor;
    boolean isFinished;

    /** Whether the partition has gained an arrival since the scan started. */
    boolean isOutdated;

    Scan(StampLag lag, long watermarkMs) {
      this.lag = lag;
      writes =
          lag.groupWritesByJump().values().stream().reduce(WriteRange.EMPTY, WriteRange::merge);
      isByHash = watermarkMs > writes.minStampMs();
      isFinished = writes.equals(WriteRange.EMPTY);
    }
  }

  private static final Codec<List<KeyEntry>> ENTRIES_CODEC = Codec.listOf(KeyEntry.METADATA_CODEC);

  /** Answered with false if the recipient still lacks one of the writes, or could not store it. */
  private static final RpcMethod<Page, Boolean> FORWARD_ARRIVALS =
      new RpcMethod<>(
          123,
          "forward arrivals",
          TrafficClass.BACKGROUND,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Codec.of(
              (page, output) -> {
                Wire.writeVarLong(output, page.partitionIndex);
                ENTRIES_CODEC.encode(page.entries, output);
              },
              input -> new Page(Wire.readVarInt(input), ENTRIES_CODEC.decode(input))),
          Codec.BOOLEAN);

  private static final long POLL_INTERVAL_MS = 500;
  private static final long TIMEOUT_MS = 30_000;
  private static final long PAGE_COST_BYTES = 128L * Store.REPAIR_PAGE_KEY_COUNT;
  private static final int APPLY_CONCURRENCY = 8;

  private final NodeContext context;
  private final Store store;
  private final Topology topology;
  private final Scheduler scheduler;
  private final Map<Destination, Scan> scans = new HashMap<>();

  /** Each node is served by itself, so one that is down delays no other. */
  private final Set<NodeId> busyNodes = new HashSet<>();

  public ArrivalForwarder(NodeContext context, Topology topology, Scheduler scheduler) {
    this.context = context;
    this.store = context.store();
    this.topology = topology;
    this.scheduler = scheduler;
  }

  public void start() {
    context.rpc().register(FORWARD_ARRIVALS, (sender, page) -> adoptPage(page));
    context.loop().scheduleRepeating(POLL_INTERVAL_MS, this::startScans);
  }

  /** Records that {@code hints} are stored here, after which their recipient may delete them. */
  public void recordHints(int partitionIndex, List<KeyEntry> hints) {
    if (!scans.isEmpty() && !selectProven(context.stamps().getLag(), hints).isEmpty()) {
      scans.forEach(
          (destination, scan) -> scan.isOutdated |= destination.partitionIndex == partitionIndex);
    }
  }

  private void startScans() {
    ClusterView view = topology.getView();
    if (view == null || context.stamps().getLag().proofs().isEmpty()) {
      scans.clear();
      return;
    }
    Map<NodeId, List<Destination>> destinationsByNode =
        store.getPartitionsWithData().stream()
            .map(view::getPlacement)
            .flatMap(this::streamDestinations)
            .collect(Collectors.groupingBy(Destination::node, TreeMap::new, Collectors.toList()));
    destinationsByNode.forEach(
        (node, destinations) -> {
          if (!view.isBanned(node) && busyNodes.add(node)) {
            Futures.detachFuture(
                context.loop(),
                Futures.forEachItem(context.loop(), destinations, 1, this::advanceScan)
                    .whenComplete((result, failure) -> busyNodes.remove(node)));
          }
        });
  }

  private Stream<Destination> streamDestinations(Placement placement) {
    return Stream.of(
            placement.replicas(),
            placement.getNextReplicas(),
            context.stamps().getHiddenPauses().getRequesters())
        .flatMap(Collection::stream)
        .distinct()
        .filter(node -> !node.equals(context.selfId()))
        .map(node -> new Destination(placement.partitionIndex(), node));
  }

  /** Runs the scan until it ends, or until a page has to be sent again later. */
  private CompletableFuture<?> advanceScan(Destination destination) {
    StampLag lag = context.stamps().getLag();
    Scan scan =
        scans.compute(
            destination,
            (unused, last) ->
                last == null || (last.isFinished && (last.isOutdated || !last.lag.equals(lag)))
                    ? new Scan(lag, store.getWatermarkMs(destination.partitionIndex))
                    : last);
    return scan.isFinished
        ? CompletableFuture.completedFuture(null)
        : Futures.repeatUntilDone(context.loop(), () -> forwardPage(destination, scan));
  }

  private CompletableFuture<Boolean> forwardPage(Destination destination, Scan scan) {
    int partitionIndex = destination.partitionIndex;
    return scheduler
        .submit(WorkClass.READ_REPAIR, PAGE_COST_BYTES, () -> readPage(partitionIndex, scan))
        .thenCompose(
            page ->
                sendEntries(destination, selectProven(scan.lag, page.entries()))
                    .thenApply(
                        isAdopted -> {
                          scan.isOutdated |=
                              !scan.isByHash
                                  && store.getWatermarkMs(partitionIndex)
                                      > scan.writes.minStampMs();
                          if (isAdopted) {
                            scan.cursor = page.nextCursor();
                            scan.isFinished = scan.cursor == null;
                          }
                          return !isAdopted || scan.isFinished;
                        }));
  }

  private CompletableFuture<ScanPage> readPage(int partitionIndex, Scan scan) {
    int limit = Store.REPAIR_PAGE_KEY_COUNT;
    long endMs = scan.writes.maxStampMs() + 1;
    return scan.isByHash
        ? store.scanByHash(partitionIndex, 0, -1, scan.cursor, limit)
        : store.scanByTime(partitionIndex, scan.writes.minStampMs(), endMs, scan.cursor, limit);
  }

  /** Returns an entry for each version whose arrival shortens its lag, with the rank for that. */
  private static List<KeyEntry> selectProven(StampLag lag, List<KeyEntry> entries) {
    List<KeyEntry> selected = new ArrayList<>();
    for (KeyEntry entry : entries) {
      for (Version version : entry.state().versions()) {
        long keyHash = entry.key().getHash();
        long lagMs = lag.getLagMs(keyHash, version);
        if (lagMs < lag.getLagMs(keyHash, version.withArrivals(Arrival.NONE, Arrival.NONE))) {
          long ownLagMs =
              lag.getLagMs(keyHash, version.withArrivals(version.arrival(), Arrival.NONE));
          long arrival = ownLagMs == lagMs ? version.arrival() : version.forwardedArrival();
          Version ranked = version.withArrivals(Arrival.NONE, Arrival.assignRank(arrival, lagMs));
          selected.add(
              new KeyEntry(
                  entry.key(), StateParts.isolateVersions(entry.state(), List.of(ranked))));
        }
      }
    }
    return selected;
  }

  private CompletableFuture<Boolean> sendEntries(Destination destination, List<KeyEntry> entries) {
    var page = new Page(destination.partitionIndex, entries);
    return entries.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : context.rpc().call(destination.node, FORWARD_ARRIVALS, page, TIMEOUT_MS);
  }

  private CompletableFuture<Boolean> adoptPage(Page page) {
    StampLag lag = context.stamps().getLag();
    for (KeyEntry entry : page.entries) {
      entry
          .state()
          .versions()
          .forEach(it -> context.stamps().getHiddenPauses().recordArrival(entry.key(), it, lag));
    }
    ClusterView view = topology.getView();
    if (view == null || page.partitionIndex >= view.getPartitionCount()) {
      return CompletableFuture.completedFuture(false);
    }
    if (!view.getPlacement(page.partitionIndex).isOwner(context.selfId())) {
      return CompletableFuture.completedFuture(true);
    }
    boolean[] isComplete = {true};
    return Futures.forEachItem(
            context.loop(),
            page.entries,
            APPLY_CONCURRENCY,
            entry ->
                scheduler
                    .submit(
                        WorkClass.READ_REPAIR,
                        entry.state().getCostBytes(),
                        () -> adoptArrival(page.partitionIndex, entry))
                    .thenAccept(isAdopted -> isComplete[0] &= isAdopted))
        .thenApply(unused -> isComplete[0]);
  }

  private CompletableFuture<Boolean> adoptArrival(int partitionIndex, KeyEntry entry) {
    Version proven = entry.state().versions().get(0);
    long rank = Arrival.getRank(proven.forwardedArrival());
    boolean[] lacksWrite = {false};
    return store
        .readStates(
            partitionIndex,
            List.of(entry.key()),
            states -> {
              KeyState state = states.get(0);
              lacksWrite[0] =
                  state.lacksWritesOf(entry.state().collect(store.getWatermarkMs(partitionIndex)));
              List<Version> copies =
                  state.versions().stream()
                      .filter(
                          it -> it.equals(proven) && Arrival.getRank(it.forwardedArrival()) < rank)
                      .toList();
              return List.of(StateParts.isolateVersions(state, copies));
            })
        .thenCompose(
            states -> {
              if (states.get(0).isEmpty()) {
                return CompletableFuture.completedFuture(!lacksWrite[0]);
              }
              KeyState delta =
                  states
                      .get(0)
                      .mapVersions(
                          copy -> copy.withArrivals(copy.arrival(), proven.forwardedArrival()));
              var result = new CompletableFuture<ApplyResult>();
              store.apply(partitionIndex, entry.key(), delta, Origin.REPAIR, result::complete);
              return result.thenApply(ApplyResult.DURABLE::equals);
            });
  }
}
