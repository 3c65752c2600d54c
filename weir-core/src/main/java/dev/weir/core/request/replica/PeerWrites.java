package dev.weir.core.request.replica;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol.Write;
import dev.weir.core.request.replica.ReplicaProtocol.WriteReply;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores the writes of coordinators, this node included. Those that arrive in one pass of the event
 * loop form one batch, and consecutive writes of a coordinator share one reply message.
 *
 * <p>Invariant: a write is checked in the task that passes it to the store.
 *
 * <p>Thread ownership: the event loop.
 */
final class PeerWrites {
  /** The values of a batch this large are still in the CPU's cache when the store copies them. */
  private static final int MAX_BATCH_SIZE = 64;

  private record ReceivedWrite(NodeId coordinator, Write write) {}

  /** What the reply to a write needs. A stalled disk must not retain its value. */
  private record WriteHeader(
      NodeId coordinator, long requestId, int partitionIndex, Key key, Dot dot, long holderEpoch) {}

  private final NodeContext context;
  private final Topology topology;
  private final Replica replica;
  private final WriteService writeService;
  private final List<ReceivedWrite> receivedWrites = new ArrayList<>();
  private final Runnable storeTask = this::storeReceivedWrites;

  PeerWrites(NodeContext context, Topology topology, Replica replica, WriteService writeService) {
    this.context = context;
    this.topology = topology;
    this.replica = replica;
    this.writeService = writeService;
  }

  void handleWrite(NodeId coordinator, Write write) {
    receivedWrites.add(new ReceivedWrite(coordinator, write));
    if (receivedWrites.size() == 1) {
      context.loop().execute(storeTask);
    } else if (receivedWrites.size() == MAX_BATCH_SIZE) {
      storeReceivedWrites();
    }
  }

  private void storeReceivedWrites() {
    if (receivedWrites.isEmpty()) {
      return;
    }
    var batch = new ReplicaBatch(context.selfId(), receivedWrites.size());
    var headers = new ArrayList<WriteHeader>(receivedWrites.size());
    context.loop().runWithCachedTime(() -> admitWrites(batch, headers));
    if (!headers.isEmpty()) {
      writeService.storeBatch(batch, () -> sendReplies(batch, headers));
    }
  }

  private void admitWrites(ReplicaBatch batch, List<WriteHeader> headers) {
    for (int i = 0; i < receivedWrites.size(); i++) {
      NodeId coordinator = receivedWrites.get(i).coordinator();
      Write write = receivedWrites.get(i).write();
      Version version = write.delta().versions().get(0);
      var header =
          new WriteHeader(
              coordinator,
              write.requestId(),
              write.partitionIndex(),
              write.key(),
              version.dot(),
              write.holderEpoch());
      Placement placement = replica.findPlacement(coordinator, write.partitionIndex());
      WriteReply refusal =
          placement == null
              ? createReply(header, ApplyResult.FAILED)
              : findRefusal(header, placement, version, write.isSpare());
      if (refusal != null) {
        context.messenger().send(coordinator, ReplicaProtocol.WRITE_REPLY, List.of(refusal));
      } else {
        batch.addWrite(
            Objects.requireNonNull(placement),
            write.key(),
            write.latestKey(),
            write.delta(),
            write.isSpare());
        headers.add(header);
      }
    }
    receivedWrites.clear();
  }

  private @Nullable WriteReply findRefusal(
      WriteHeader header, Placement placement, Version version, boolean isSpare) {
    if (isSpare && writeService.isDiskSpaceLow()) {
      return createReply(header, ApplyResult.FAILED);
    }
    // An old disk or a stopped clock would otherwise both stamp a write too low and accept it.
    boolean isUnchecked =
        header.coordinator().equals(context.selfId())
            && !context.stamps().tryAcceptOwnStamp(version.timestampMs());
    if (isUnchecked
        || replica.isUnrecorded()
        || (!placement.isOwner(context.selfId()) && !writeService.isEligibleFallback())) {
      return createReply(header, ApplyResult.NOT_ADMITTED);
    }
    return context.stamps().tryAcceptWrite(version.timestampMs(), version.horizonMs())
        ? null
        : new WriteReply(
            header.requestId(),
            ReplicaProtocol.NO_EPOCH,
            ApplyResult.FAILED,
            PriorAttemptOutcome.NONE,
            context.stamps().getState(),
            /* fenceEpoch= */ 0,
            /* holders= */ null);
  }

  private void sendReplies(ReplicaBatch batch, List<WriteHeader> headers) {
    var replies = new ArrayList<WriteReply>();
    for (int i = 0; i < headers.size(); i++) {
      NodeId coordinator = headers.get(i).coordinator();
      replies.add(createReply(headers.get(i), batch.getResult(i)));
      if (i + 1 == headers.size() || !headers.get(i + 1).coordinator().equals(coordinator)) {
        context.messenger().send(coordinator, ReplicaProtocol.WRITE_REPLY, replies);
        replies = new ArrayList<>();
      }
    }
  }

  private WriteReply createReply(WriteHeader header, ApplyResult result) {
    boolean mayCountAsCopy =
        result.status() == ApplyResult.Status.DURABLE
            || result.status() == ApplyResult.Status.SUPERSEDED;
    return new WriteReply(
        header.requestId(),
        replica.getQuorumEpoch(header.partitionIndex()),
        result,
        replica.assessCopies(header.key(), header.dot(), result),
        /* stamps= */ null,
        getFenceEpoch(header.coordinator()),
        mayCountAsCopy ? findNewerHolders(header) : null);
  }

  /** A displaced {@code coordinator} must learn of the move before it counts its own copy. */
  private long getFenceEpoch(NodeId coordinator) {
    ClusterView view = topology.getView();
    return view != null && topology.isUnrecorded(coordinator) ? view.getEpoch() : 0;
  }

  private ReplicaProtocol.@Nullable NewerHolders findNewerHolders(WriteHeader header) {
    ClusterView view = Objects.requireNonNull(topology.getView());
    Placement placement = view.getPlacement(header.partitionIndex());
    long holderEpoch = placement.formerHolders().viewEpoch();
    return holderEpoch > header.holderEpoch()
        ? new ReplicaProtocol.NewerHolders(holderEpoch, view.getHolders().listHolders(placement))
        : null;
  }
}
