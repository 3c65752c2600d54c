package dev.weir.core.replication.hint;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Offers the writes of a transfer target to the replicas, on request. Its copy counts towards
 * {@code HINTED}, but no quorum read includes it before the fence. The replicas have everything
 * below the watermark, so the cost follows the writes during the transfer.
 *
 * <p>Thread ownership: the event loop.
 */
public final class TargetDelivery {
  private final NodeContext context;
  private final Scheduler scheduler;

  /** The last scan of each partition. */
  private final Map<Integer, Scan> scans = new HashMap<>();

  public TargetDelivery(NodeContext context, Scheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
  }

  /** Returns whether a quorum has every write that this target had at {@code nanos}. */
  public boolean hasDeliveredSince(Placement placement, long nanos) {
    Scan scan = scans.get(placement.partitionIndex());
    return scan != null && scan.isConfirmedSince(placement, nanos);
  }

  /** Starts a scan, unless one is running. */
  public void requestDelivery(Placement placement) {
    Scan previous = scans.get(placement.partitionIndex());
    if (previous == null || !previous.isRunning) {
      var scan = new Scan(placement, previous == null ? null : previous.confirmation);
      scans.put(placement.partitionIndex(), scan);
      Futures.detachFuture(
          context.loop(),
          Futures.repeatUntilDone(context.loop(), scan::offerPage)
              .whenComplete((result, failure) -> scan.finishScan(failure == null)));
    }
  }

  private record Confirmation(long placementEpoch, long startNanos) {}

  private final class Scan {
    final Placement placement;
    final long startNanos = context.loop().getNanos();
    final long fromMs;

    /** The replicas that have confirmed every page so far. */
    final List<NodeId> replicas;

    @Nullable Confirmation confirmation;
    byte @Nullable [] cursor;
    boolean isRunning = true;

    Scan(Placement placement, @Nullable Confirmation previous) {
      this.placement = placement;
      fromMs = context.store().getWatermarkMs(placement.partitionIndex());
      replicas = new ArrayList<>(placement.replicas());
      confirmation = previous;
    }

    boolean isConfirmedSince(Placement current, long nanos) {
      return confirmation != null
          && confirmation.placementEpoch == current.epoch()
          && confirmation.startNanos - nanos > 0;
    }

    boolean hasQuorum() {
      return placement.isQuorum(
          placement.getOwnerBit(context.selfId())
              + replicas.stream().mapToInt(placement::getOwnerBit).sum());
    }

    void finishScan(boolean isComplete) {
      isRunning = false;
      if (isComplete && hasQuorum()) {
        confirmation = new Confirmation(placement.epoch(), startNanos);
      }
    }

    /** Returns whether the scan has ended. */
    CompletableFuture<Boolean> offerPage() {
      int index = placement.partitionIndex();
      return scheduler
          .submit(
              WorkClass.HANDOFF,
              Handoff.BATCH_KEY_COUNT * Handoff.KEY_COST_BYTES,
              () ->
                  context
                      .store()
                      .scanByTime(index, fromMs, Long.MAX_VALUE, cursor, Handoff.BATCH_KEY_COUNT))
          .thenCompose(
              page -> {
                cursor = page.nextCursor();
                return Futures.awaitAll(
                    List.copyOf(replicas).stream()
                        .map(it -> sendOffer(it, page.entries()))
                        .toList());
              })
          .thenApply(answered -> cursor == null || !hasQuorum());
    }

    private CompletableFuture<Void> sendOffer(NodeId replica, List<KeyEntry> entries) {
      var offer = new HintOffer(placement.partitionIndex(), entries, HintOffer.Deferral.NEVER);
      return context
          .rpc()
          .call(replica, HintOffer.METHOD, offer, Handoff.OFFER_TIMEOUT_MS)
          .handle(
              (epoch, failure) -> {
                if (failure != null || epoch != placement.epoch()) {
                  replicas.remove(replica);
                }
                return null;
              });
    }
  }
}
