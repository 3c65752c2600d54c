package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.Rpc;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyState;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers each {@link KeyOffer}, and fetches the keys of it that this node lacks. It confirms one
 * only if this node owned the partition, at one durable placement epoch, from before it compared
 * the entries until they were durable.
 *
 * <p>Thread ownership: the event loop.
 */
public final class OfferReceiver {
  /** In metadata entries, each of which takes about 200 bytes of heap. */
  private static final long MAX_PENDING_ENTRY_COUNT = 1 << 18;

  private static final long MAX_SENDER_ENTRY_COUNT = MAX_PENDING_ENTRY_COUNT / 8;

  /** The equivalent of one offer's futures. */
  private static final long OFFER_ENTRY_COUNT = 8;

  private final RepairContext context;
  private final PartitionPuller puller;
  private final EntryFetcher displacedFetcher;
  private final Deliveries deliveries;
  private final Map<NodeId, Long> pendingEntryCounts = new HashMap<>();
  private long pendingEntryCount;

  private @Nullable CompletableFuture<Void> queuedSync;

  public OfferReceiver(RepairContext context, PartitionPuller puller, Deliveries deliveries) {
    this.context = context;
    this.puller = puller;
    this.deliveries = deliveries;
    this.displacedFetcher = new EntryFetcher(context, PullProtocol.DISPLACED_FETCH);
  }

  public void start() {
    Rpc rpc = context.node().rpc();
    rpc.register(
        KeyOffer.METHOD, (sender, offer) -> acceptOffer(sender, offer, /* isDisplaced= */ false));
    rpc.register(
        KeyOffer.DISPLACED_METHOD,
        (sender, offer) -> acceptOffer(sender, offer, /* isDisplaced= */ true));
  }

  private CompletableFuture<Long> acceptOffer(NodeId sender, KeyOffer offer, boolean isDisplaced) {
    long epoch = deliveries.getOwnedEpoch(offer.partitionIndex());
    if (epoch == Deliveries.NOT_AN_OWNER) {
      return CompletableFuture.completedFuture(epoch);
    }
    // A sender that times out sends its next offer, while the last one is still queued here.
    long entryCount =
        offer.entries().stream().mapToLong(entry -> entry.state().countMetadataEntries()).sum()
            + OFFER_ENTRY_COUNT;
    if (pendingEntryCount >= MAX_PENDING_ENTRY_COUNT
        || pendingEntryCounts.getOrDefault(sender, 0L) >= MAX_SENDER_ENTRY_COUNT) {
      throw new OperationException(
          "node %s has too many pending offers: pendingEntryCount=%d"
              .formatted(context.node().selfId(), pendingEntryCount));
    }
    addPendingEntries(sender, entryCount);
    return Futures.startAction(() -> fetchMissing(sender, offer, isDisplaced))
        .whenComplete((unused, failure) -> addPendingEntries(sender, -entryCount))
        .thenApply(
            unused ->
                deliveries.getOwnedEpoch(offer.partitionIndex()) == epoch
                    ? epoch
                    : Deliveries.NOT_AN_OWNER);
  }

  /**
   * A displaced process cannot reach its successor, and the watermark does not wait for it. So a
   * backfill passes on whatever of its offer was missing here.
   */
  private CompletableFuture<Void> fetchMissing(NodeId sender, KeyOffer offer, boolean isDisplaced) {
    EntryFetcher fetcher = isDisplaced ? displacedFetcher : puller.getFetcher(WorkClass.HANDOFF);
    var target =
        new EntryFetcher.Target(
            puller.createClient(sender, WorkClass.HANDOFF),
            offer.partitionIndex(),
            WorkClass.HANDOFF);
    boolean[] needsBackfill = {false};
    BiConsumer<KeyEntry, KeyState> observer =
        (entry, local) ->
            needsBackfill[0] |= isDisplaced && fetcher.isMissing(target, entry, local);
    return Futures.forEachItem(
            context.loop(),
            EntryFetcher.splitIntoPages(offer.entries()),
            2,
            page -> fetcher.fetchMissing(target, page, observer))
        .thenCompose(result -> syncStore())
        .whenComplete(
            (result, failure) -> {
              if (needsBackfill[0]) {
                context.partitions().requestBackfill(offer.partitionIndex());
              }
            });
  }

  /** Offers share a sync that has not started, so that they do not fill the scheduler's slots. */
  private CompletableFuture<Void> syncStore() {
    if (queuedSync == null) {
      queuedSync =
          context
              .scheduler()
              .submit(
                  WorkClass.HANDOFF,
                  0,
                  () -> {
                    queuedSync = null;
                    return context.store().sync();
                  });
    }
    return queuedSync;
  }

  private void addPendingEntries(NodeId sender, long entryCount) {
    pendingEntryCount += entryCount;
    pendingEntryCounts.merge(sender, entryCount, Long::sum);
  }
}
