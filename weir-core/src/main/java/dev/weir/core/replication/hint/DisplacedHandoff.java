package dev.weir.core.replication.hint;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.Deliveries;
import dev.weir.core.replication.pull.KeyOffer;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.ScanPage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers all data of a displaced process to the owners. Such a process was the member until an
 * operator gave its name to another one without the data loss check, and may have acknowledged
 * writes until it learned of that. It deletes nothing.
 *
 * <p>Invariant: only a process that the view lists as displaced offers data, so a copied directory
 * at another address does not.
 *
 * <p>Thread ownership: the event loop.
 */
public final class DisplacedHandoff {
  private static final Logger LOGGER = LoggerFactory.getLogger(DisplacedHandoff.class);
  private static final long ROUND_INTERVAL_MS = 1_000;

  private record Destination(NodeId owner, int partitionIndex) {}

  /** The offer of one partition to one owner. */
  private static final class Scan {
    byte @Nullable [] cursor;
    boolean isComplete;
  }

  /** The progress since this process was displaced. */
  private final class Delivery {
    /** Once it is done, a scan finds every write that this process accepted as the member. */
    final CompletableFuture<Void> sync = context.store().sync();

    final Map<Destination, Scan> scans = new HashMap<>();
    boolean isComplete;
  }

  private final NodeContext context;
  private final Topology topology;
  private final Scheduler scheduler;
  private final Set<NodeId> busyOwners = new HashSet<>();
  private @Nullable Delivery delivery;

  public DisplacedHandoff(NodeContext context, Topology topology, Scheduler scheduler) {
    this.context = context;
    this.topology = topology;
    this.scheduler = scheduler;
  }

  public void start() {
    context.loop().scheduleRepeating(ROUND_INTERVAL_MS, this::runRound);
  }

  private void runRound() {
    ClusterView view = topology.getView();
    if (view == null
        || !view.hasAddressConflict(context.self())
        || view.isBanned(context.selfId())
        || !view.getControl().displacedProcesses().contains(context.self().toProcessId())) {
      delivery = null;
    } else if (delivery == null) {
      LOGGER.warn("this process was replaced by force, and hands off its data; keep it running");
      delivery = new Delivery();
    } else if (!delivery.isComplete && delivery.sync.isDone()) {
      advanceDelivery(view, delivery);
    }
  }

  private void advanceDelivery(ClusterView view, Delivery current) {
    Map<NodeId, List<Destination>> pendingByOwner = new TreeMap<>();
    for (int partitionIndex : context.store().getPartitionsWithData()) {
      for (NodeId owner : view.getPlacement(partitionIndex).replicas()) {
        var destination = new Destination(owner, partitionIndex);
        if (!owner.equals(context.selfId())
            && !view.isBanned(owner)
            && !current.scans.computeIfAbsent(destination, unused -> new Scan()).isComplete) {
          pendingByOwner.computeIfAbsent(owner, unused -> new ArrayList<>()).add(destination);
        }
      }
    }
    if (pendingByOwner.isEmpty()) {
      current.isComplete = true;
      LOGGER.warn("this replaced process has handed off its data, and can be stopped");
    }
    pendingByOwner.forEach(
        (owner, destinations) -> {
          if (busyOwners.add(owner)) {
            Futures.detachFuture(
                context.loop(),
                Futures.forEachItem(
                        context.loop(), destinations, 1, it -> offerPartition(current, it))
                    .whenComplete((result, failure) -> busyOwners.remove(owner)));
          }
        });
  }

  /** A failure ends only this partition's attempt, which the next round resumes. */
  private CompletableFuture<?> offerPartition(Delivery current, Destination destination) {
    Scan scan = current.scans.computeIfAbsent(destination, unused -> new Scan());
    return Futures.toOptional(
        context.loop(),
        Futures.repeatUntilDone(
                context.loop(),
                () ->
                    scheduler
                        .submit(
                            WorkClass.HANDOFF,
                            HintRemover.PAGE_KEY_COUNT * HintRemover.KEY_COST_BYTES,
                            () ->
                                context
                                    .store()
                                    .scanByHash(
                                        destination.partitionIndex(),
                                        0,
                                        -1,
                                        scan.cursor,
                                        HintRemover.PAGE_KEY_COUNT))
                        .thenCompose(page -> offerPage(destination, scan, page)))
            .thenApply(unused -> true));
  }

  /** Returns whether {@code scan} is complete. */
  private CompletableFuture<Boolean> offerPage(Destination destination, Scan scan, ScanPage page) {
    var offer = new KeyOffer(destination.partitionIndex(), page.entries());
    return context
        .rpc()
        .call(destination.owner(), KeyOffer.DISPLACED_METHOD, offer, KeyOffer.TIMEOUT_MS)
        .thenApply(
            epoch -> {
              if (epoch == Deliveries.NOT_AN_OWNER) {
                topology.onEpochMismatch(destination.owner());
                throw new OperationException("no longer an owner: " + destination);
              }
              scan.cursor = page.nextCursor();
              scan.isComplete = scan.cursor == null;
              return scan.isComplete;
            });
  }
}
