package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.tree.HashTree;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers this node's copy of a partition to an owner, by making that owner pull it. The owner
 * answers with its cursor, so a delivery is proved by one comparison. model/handoff.pml is the
 * model.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Deliveries {
  /** The placement epoch of a node that is neither a replica nor the transfer target. */
  public static final long NOT_AN_OWNER = -1;

  /** The longest time for which an owner delays its answer while it pulls. */
  private static final long POLL_MS = 1_000;

  private record Request(int partitionIndex, WorkClass workClass, PullCursor cursor) {}

  /** The owner has passed {@code cursor}, and has saved {@code placementEpoch}. */
  public record Reply(long placementEpoch, PullCursor cursor) {}

  private record Source(int partitionIndex, NodeId node) {}

  private static final RpcMethod<Request, Reply> DELIVER =
      new RpcMethod<>(
          80,
          "repair.deliver",
          TrafficClass.BACKGROUND,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Codec.of(
              (request, output) -> {
                Wire.writeVarLong(output, request.partitionIndex());
                PullCursor.CODEC.encode(
                    request.cursor(), output.writeByte(request.workClass().ordinal()));
              },
              input ->
                  new Request(
                      Wire.readVarInt(input),
                      Wire.readEnum(input, WorkClass.values()),
                      PullCursor.CODEC.decode(input))),
          Codec.of(
              (reply, output) ->
                  PullCursor.CODEC.encode(reply.cursor(), output.writeLong(reply.placementEpoch())),
              input -> new Reply(input.readLong(), PullCursor.CODEC.decode(input))));

  private final RepairContext context;
  private final PartitionPuller puller;
  private final Map<Source, CompletableFuture<PullResult>> runningPulls = new HashMap<>();

  public Deliveries(RepairContext context, PartitionPuller puller) {
    this.context = context;
    this.puller = puller;
  }

  public void start() {
    context.node().rpc().register(DELIVER, this::handleRequest);
  }

  /** See {@link PartitionStates#readEndCursor}. */
  public CompletableFuture<PullCursor> readEndCursor(int partitionIndex) {
    return context.partitions().readEndCursor(partitionIndex);
  }

  /** Returns the last change of this node's {@code liveTree} that {@code cursor} has passed. */
  public long getPassedSequence(int partitionIndex, HashTree liveTree, PullCursor cursor) {
    return cursor.getSequenceIn(context.partitions().getTreeId(partitionIndex, liveTree));
  }

  /**
   * Makes {@code owner} pull from this node unless it has passed {@code cursor}. It answers when
   * that pull ends, or with its earlier cursor while the pull continues.
   */
  public CompletableFuture<Reply> requestPull(
      NodeId owner, int partitionIndex, WorkClass workClass, PullCursor cursor) {
    return context
        .node()
        .rpc()
        .call(
            owner,
            DELIVER,
            new Request(partitionIndex, workClass, cursor),
            PullProtocol.TIMEOUT_MS);
  }

  /**
   * Completes when {@code owner} durably holds, or has replaced, all that this node now has of the
   * partition. It fails unless the owner is at the epoch of {@code placement}.
   */
  public CompletableFuture<Void> deliverCopy(
      NodeId owner, Placement placement, WorkClass workClass) {
    int partitionIndex = placement.partitionIndex();
    return readEndCursor(partitionIndex)
        .thenCompose(
            end ->
                Futures.repeatUntilDone(
                    context.loop(), () -> pollDelivery(owner, placement, workClass, end)));
  }

  /** Returns whether {@code owner} has passed {@code end}. */
  private CompletableFuture<Boolean> pollDelivery(
      NodeId owner, Placement placement, WorkClass workClass, PullCursor end) {
    int partitionIndex = placement.partitionIndex();
    return requestPull(owner, partitionIndex, workClass, end)
        .thenCombine(
            readEndCursor(partitionIndex),
            (reply, current) -> {
              if (reply.placementEpoch() != placement.epoch() || !current.hasPassed(end)) {
                throw new OperationException(
                    "the placement or the tree of partitionIndex=%d changed during its delivery to node %s"
                        .formatted(partitionIndex, owner));
              }
              return reply.cursor().hasPassed(end);
            });
  }

  private CompletableFuture<Reply> handleRequest(NodeId sender, Request request) {
    var source = new Source(request.partitionIndex(), sender);
    Reply reply = createReply(source);
    if (reply.placementEpoch() == NOT_AN_OWNER || reply.cursor().hasPassed(request.cursor())) {
      return CompletableFuture.completedFuture(reply);
    }
    CompletableFuture<PullResult> pull = runningPulls.get(source);
    if (pull == null || pull.isDone()) {
      pull =
          puller.syncFrom(
              source.partitionIndex(),
              sender,
              PullOptions.of(request.workClass()).withScope(PullGoal.Scope.ALL_CHANGES));
      runningPulls.put(source, pull);
      Futures.detachFuture(
          context.loop(), pull.whenComplete((result, failure) -> runningPulls.remove(source)));
    }
    return CompletableFuture.anyOf(pull, context.loop().delayMillis(POLL_MS))
        .thenApply(unused -> createReply(source));
  }

  private Reply createReply(Source source) {
    return new Reply(
        getOwnedEpoch(source.partitionIndex()),
        context
            .partitions()
            .getCursor(source.partitionIndex(), source.node(), PullGoal.Scope.ALL_CHANGES));
  }

  /** Returns this node's durable placement epoch, or {@link #NOT_AN_OWNER}. */
  public long getOwnedEpoch(int partitionIndex) {
    ClusterView view = context.topology().getDurableView();
    if (view == null || partitionIndex < 0 || partitionIndex >= view.getPartitionCount()) {
      return NOT_AN_OWNER;
    }
    Placement placement = view.getPlacement(partitionIndex);
    return placement.isOwner(context.node().selfId()) ? placement.epoch() : NOT_AN_OWNER;
  }
}
