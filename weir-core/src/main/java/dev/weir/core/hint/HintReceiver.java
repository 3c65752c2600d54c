package dev.weir.core.hint;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.KeyEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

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

  private final NodeContext context;
  private final Topology topology;
  private final Fetcher fetcher;
  private final IntPredicate isPulling;
  private final BooleanSupplier isCatchingUp;

  public HintReceiver(
      NodeContext context,
      Topology topology,
      Fetcher fetcher,
      IntPredicate isPulling,
      BooleanSupplier isCatchingUp) {
    this.context = context;
    this.topology = topology;
    this.fetcher = fetcher;
    this.isPulling = isPulling;
    this.isCatchingUp = isCatchingUp;
  }

  public void start() {
    context.rpc().register(HintOffer.METHOD, this::acceptOffer);
  }

  private CompletableFuture<Long> acceptOffer(NodeId sender, HintOffer offer) {
    long epoch = getOwnedEpoch(offer.partitionIndex());
    if (epoch == HintOffer.NOT_AN_OWNER) {
      return CompletableFuture.completedFuture(epoch);
    }
    if (shouldDefer(offer)) {
      return CompletableFuture.completedFuture(HintOffer.DEFERRED);
    }
    return fetcher
        .fetchMissing(offer.partitionIndex(), sender, offer.entries())
        .thenApply(
            unused ->
                getOwnedEpoch(offer.partitionIndex()) == epoch ? epoch : HintOffer.NOT_AN_OWNER);
  }

  private boolean shouldDefer(HintOffer offer) {
    return switch (offer.deferral()) {
      case NEVER -> false;
      case DURING_PULL -> isPulling.test(offer.partitionIndex());
      case DURING_CATCH_UP -> isPulling.test(offer.partitionIndex()) || isCatchingUp.getAsBoolean();
    };
  }

  private long getOwnedEpoch(int partitionIndex) {
    ClusterView view = topology.getDurableView();
    if (view == null || partitionIndex >= view.getPartitionCount()) {
      return HintOffer.NOT_AN_OWNER;
    }
    Placement placement = view.getPlacement(partitionIndex);
    return placement.isOwner(context.selfId()) ? placement.epoch() : HintOffer.NOT_AN_OWNER;
  }
}
