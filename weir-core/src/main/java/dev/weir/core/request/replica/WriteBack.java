package dev.weir.core.request.replica;

import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a merged state durable on a quorum before it leaves the cluster. No later change would
 * correct a consumer or a backup that has a write whose only disk is then lost.
 *
 * <p>All {@code copies} are durable states of replicas that counted in the read, and {@code merged}
 * includes their merge. Thread ownership: the event loop.
 */
public record WriteBack(NodeContext context, long timeoutMs) {
  /** As {@link ReplicaProtocol#READ_REPAIR}, but unscheduled, because a page waits for it. */
  static final RpcMethod<KeyEntry, Boolean> METHOD =
      new RpcMethod<>(
          127,
          "write back",
          TrafficClass.RANGE,
          MessageSafety.CONTROL,
          MessageSafety.REPLICA_ACKNOWLEDGEMENT,
          KeyEntry.VALUES_CODEC,
          Codec.BOOLEAN);

  public enum Outcome {
    STORED,
    /** Each replica that lacks a write has answered, but too few can store it. */
    REFUSED,
    UNANSWERED
  }

  public static boolean isOnQuorum(Placement placement, KeyState merged, List<ReplicaCopy> copies) {
    return placement.isQuorum(getHolderMask(placement, merged, copies));
  }

  /** Returns the node of each copy whose writes no other of {@code copies} has. */
  public static List<NodeId> listSoleHolders(List<ReplicaCopy> copies, long watermarkMs) {
    List<NodeId> holders = new ArrayList<>();
    for (ReplicaCopy copy : copies) {
      KeyState state = copy.state().collect(copy.state().limitWatermark(watermarkMs));
      if (copies.stream()
          .allMatch(it -> it.node().equals(copy.node()) || it.state().lacksWritesOf(state))) {
        holders.add(copy.node());
      }
    }
    return holders;
  }

  /** A copy may have collected what the watermark has passed. */
  private static int getHolderMask(Placement placement, KeyState merged, List<ReplicaCopy> copies) {
    KeyState required = merged.collect(merged.limitWatermark(ReplicaCopy.getWatermarkMs(copies)));
    int holderMask = 0;
    for (ReplicaCopy copy : copies) {
      if (!copy.state().lacksWritesOf(required)) {
        holderMask |= placement.getOwnerBit(copy.node());
      }
    }
    return holderMask;
  }

  /**
   * Returns whether a quorum holds {@code merged}, which has its values unless {@link #isOnQuorum}
   * holds. The future does not fail.
   */
  public CompletableFuture<Boolean> storeOnQuorum(
      Placement placement, KeyEntry merged, List<ReplicaCopy> copies) {
    return storeState(placement, merged, copies).thenApply(outcome -> outcome == Outcome.STORED);
  }

  /** As {@link #storeOnQuorum}, with the cause of a failure. */
  public CompletableFuture<Outcome> storeState(
      Placement placement, KeyEntry merged, List<ReplicaCopy> copies) {
    int[] holderMask = {getHolderMask(placement, merged.state(), copies)};
    if (placement.isQuorum(holderMask[0])) {
      return CompletableFuture.completedFuture(Outcome.STORED);
    }
    var entry = new KeyEntry(merged.key(), PinnedLosses.removeEntry(merged.state()));

    var result = new CompletableFuture<Outcome>();
    Outcome[] failure = {Outcome.REFUSED};
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (ReplicaCopy copy : copies) {
      int ownerBit = placement.getOwnerBit(copy.node());
      if ((holderMask[0] & ownerBit) == 0) {
        calls.add(
            Futures.toOptional(
                    context.loop(), context.rpc().call(copy.node(), METHOD, entry, timeoutMs))
                .thenAccept(
                    isStored -> {
                      failure[0] = isStored.isEmpty() ? Outcome.UNANSWERED : failure[0];
                      holderMask[0] |= isStored.orElse(false) ? ownerBit : 0;
                      if (placement.isQuorum(holderMask[0])) {
                        result.complete(Outcome.STORED);
                      }
                    }));
      }
    }
    Futures.detachFuture(
        context.loop(), Futures.awaitAll(calls).thenRun(() -> result.complete(failure[0])));
    return result;
  }
}
