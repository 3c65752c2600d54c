package dev.weir.core.request.replica;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.KeyOffer;
import dev.weir.core.request.replica.ReplicaProtocol.ContextCheck;
import dev.weir.core.request.replica.ReplicaProtocol.ContextReply;
import dev.weir.core.request.replica.ReplicaProtocol.SequenceReply;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.ContextEntries;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers a coordinator's checks of a write with a writer and a context. It stores no such write.
 *
 * <p>Thread ownership: the event loop.
 */
public final class SequenceCheckService {
  private static final int MAX_PENDING_OFFER_COUNT = 64;
  private static final int MAX_PENDING_SYNC_COUNT = 8_192;
  private static final long OFFER_TIMEOUT_MS = 1_000;

  /** This node's copy of a key, and its answer to the check of the sequence. */
  private record Lookup(Placement placement, KeyState state, long horizonMs, SequenceReply reply) {}

  private final NodeContext context;
  private final QuorumEligibilityCheck guard;
  private final Replica replica;
  private int pendingOfferCount;
  private int pendingSyncCount;

  public SequenceCheckService(NodeContext context, QuorumEligibilityCheck guard) {
    this.context = context;
    this.guard = guard;
    this.replica = guard.replica();
  }

  public void start() {
    context.rpc().registerQuery(ReplicaProtocol.READ_METADATA, this::readMetadata);
    context.rpc().registerQuery(ReplicaProtocol.CHECK_CONTEXT, this::checkContext);

    context
        .rpc()
        .registerQuery(
            ReplicaProtocol.CHECK_SEQUENCE,
            (coordinator, write) -> lookUpKey(coordinator, write).thenApply(Lookup::reply));
  }

  private CompletableFuture<KeyState> readMetadata(NodeId coordinator, Key key) {
    Placement placement = replica.findPlacement(coordinator, key);
    if (placement == null) {
      throw new OperationException("node " + context.selfId() + " refuses the metadata read");
    }
    return readState(placement.partitionIndex(), key);
  }

  private Placement requirePlacement(NodeId sender, KeyEntry write) {
    Placement placement = replica.findPlacement(sender, write.key());
    if (placement == null || write.state().versions().size() != 1) {
      throw new OperationException("node " + context.selfId() + " refuses the sequence check");
    }
    return placement;
  }

  private CompletableFuture<KeyState> readState(int partitionIndex, Key key) {
    var read = new CompletableFuture<@Nullable KeyState>();
    context.store().read(partitionIndex, key, /* maxValueBytes= */ 0, read::complete);
    return read.thenApply(
        state -> {
          if (state == null) {
            throw new OperationException("a lookup failed in partitionIndex=" + partitionIndex);
          }
          return state;
        });
  }

  private CompletableFuture<ContextReply> checkContext(NodeId coordinator, ContextCheck check) {
    KeyEntry write = check.write();
    return lookUpKey(coordinator, write)
        .thenCompose(
            lookup -> {
              if (check.requestsRepair()) {
                offerState(lookup.placement(), new KeyEntry(write.key(), lookup.state()));
              }
              if (lookup.reply().refusal() != null
                  || ContextEntries.addsEntry(lookup.state(), write.state(), lookup.horizonMs())) {
                return CompletableFuture.completedFuture(new ContextReply(lookup.reply(), false));
              }
              return syncStore(new ContextReply(lookup.reply(), true));
            });
  }

  /**
   * Returns {@code reply} after a sync, because a lookup also sees writes that a crash would
   * remove.
   */
  private <T> CompletableFuture<T> syncStore(T reply) {
    if (pendingSyncCount >= MAX_PENDING_SYNC_COUNT) {
      throw new OperationException(
          "node %s has pendingSyncCount=%d".formatted(context.selfId(), pendingSyncCount));
    }
    pendingSyncCount++;
    return context
        .store()
        .sync()
        .whenComplete((synced, failure) -> pendingSyncCount--)
        .thenApply(synced -> reply);
  }

  private CompletableFuture<Lookup> lookUpKey(NodeId coordinator, KeyEntry write) {
    Placement placement = requirePlacement(coordinator, write);
    int partitionIndex = placement.partitionIndex();
    long startEpoch = replica.getQuorumEpoch(partitionIndex);
    boolean neededAllReplicas = guard.needsAllReplicas(partitionIndex, placement.epoch());
    return readState(partitionIndex, write.key())
        .thenCompose(
            state -> {
              if (replica.getQuorumEpoch(partitionIndex) != startEpoch) {
                throw new OperationException(
                    "the lookup overlapped a change of partitionIndex=" + partitionIndex);
              }
              // A coordinator with an old disk has an old horizon, which a forgotten write would
              // cover.
              Version sent = write.state().versions().get(0);
              long horizonMs =
                  Math.max(sent.horizonMs(), context.stamps().getState().horizonFloorMs());
              Version version = sent.withStamp(Math.max(sent.timestampMs(), horizonMs), horizonMs);
              boolean needsAllReplicas =
                  neededAllReplicas && guard.needsAllReplicas(partitionIndex, placement.epoch());
              var reply =
                  new SequenceReply(
                      needsAllReplicas ? placement.epoch() : startEpoch,
                      WriteRule.findRefusal(state, version),
                      needsAllReplicas);
              var lookup = new Lookup(placement, state, horizonMs, reply);
              return reply.refusal() == null
                  ? CompletableFuture.completedFuture(lookup)
                  : syncStore(lookup);
            });
  }

  /** Lets the other owners fetch what they lack of {@code entry}, ahead of anti-entropy. */
  private void offerState(Placement placement, KeyEntry entry) {
    if (entry.state().isEmpty() || pendingOfferCount >= MAX_PENDING_OFFER_COUNT) {
      return;
    }
    pendingOfferCount++;
    Futures.detachFuture(
        context.loop(),
        context
            .rpc()
            .callAll(
                placement.listQuorumMembers().stream()
                    .filter(node -> !node.equals(context.selfId()))
                    .toList(),
                KeyOffer.METHOD,
                new KeyOffer(placement.partitionIndex(), List.of(entry)),
                OFFER_TIMEOUT_MS)
            .whenComplete((epochs, failure) -> pendingOfferCount--));
  }
}
