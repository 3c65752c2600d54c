package dev.weir.core.replication.hint;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.Deliveries;
import dev.weir.core.replication.pull.HintOffer;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Answers hint offers. It confirms one only if this node owned the partition, at one durable
 * placement epoch, from before it compared the entries until they were durable.
 *
 * <p>Thread ownership: the event loop.
 */
public final class HintReceiver {
  /** Fetches from {@code source} the entries that this node lacks, and syncs all of them. */
  @FunctionalInterface
  public interface Fetcher {
    CompletableFuture<?> fetchMissing(int partitionIndex, NodeId source, List<KeyEntry> entries);
  }

  /** In metadata entries, each of which takes about 200 bytes of heap. */
  private static final long MAX_PENDING_ENTRY_COUNT = 1 << 18;

  private static final long MAX_SENDER_ENTRY_COUNT = MAX_PENDING_ENTRY_COUNT / 8;

  /** The equivalent of one offer's futures. */
  private static final long OFFER_ENTRY_COUNT = 8;

  private final NodeContext context;
  private final Deliveries deliveries;
  private final Map<NodeId, Long> pendingEntryCounts = new HashMap<>();
  private long pendingEntryCount;

  public HintReceiver(NodeContext context, Deliveries deliveries) {
    this.context = context;
    this.deliveries = deliveries;
  }

  /** {@code displacedFetcher} serves the offers of {@link DisplacedHandoff}. */
  public void start(Fetcher fetcher, Fetcher displacedFetcher) {
    context
        .rpc()
        .register(HintOffer.METHOD, (sender, offer) -> acceptOffer(sender, offer, fetcher));
    context
        .rpc()
        .register(
            HintOffer.DISPLACED_METHOD,
            (sender, offer) -> acceptOffer(sender, offer, displacedFetcher));
  }

  private CompletableFuture<Long> acceptOffer(NodeId sender, HintOffer offer, Fetcher fetcher) {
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
              .formatted(context.selfId(), pendingEntryCount));
    }
    addPendingEntries(sender, entryCount);
    return Futures.startAction(
            () -> fetcher.fetchMissing(offer.partitionIndex(), sender, offer.entries()))
        .whenComplete((unused, failure) -> addPendingEntries(sender, -entryCount))
        .thenApply(
            unused ->
                deliveries.getOwnedEpoch(offer.partitionIndex()) == epoch
                    ? epoch
                    : Deliveries.NOT_AN_OWNER);
  }

  private void addPendingEntries(NodeId sender, long entryCount) {
    pendingEntryCount += entryCount;
    pendingEntryCounts.merge(sender, entryCount, Long::sum);
  }
}
