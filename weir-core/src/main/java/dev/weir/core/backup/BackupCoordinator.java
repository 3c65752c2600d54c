package dev.weir.core.backup;

import dev.weir.core.backup.BackupProtocol.ReadPartRequest;
import dev.weir.core.backup.BackupProtocol.WriteRequest;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.core.version.RestoredState;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.WriteTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads and restores one page at a time, each with the quorum of a client's read or write. Nothing
 * connects two calls, so the caller may repeat a failed one on any node, in any later ring.
 *
 * <p>Thread ownership: the event loop.
 */
public final class BackupCoordinator {
  private final NodeContext context;
  private final Topology topology;
  private final Predicate<NodeId> isUsable;

  public BackupCoordinator(NodeContext context, Topology topology, Predicate<NodeId> isUsable) {
    this.context = context;
    this.topology = topology;
    this.isUsable = isUsable;
  }

  /**
   * Returns the keys that follow {@code afterKey}, or the first ones. Each state holds or replaces
   * every write that was answered {@code OK} before the call. Fails with {@link LargeKeyException}
   * if the first needs {@link #readPart}.
   */
  public CompletableFuture<BackupPage> readPage(
      ClusterView view, int partitionIndex, @Nullable Key afterKey) {
    Placement placement = view.getPlacement(partitionIndex);
    List<NodeId> sources = listSources(view, placement);
    List<NodeId> partSources = sources.stream().filter(this::sendsParts).toList();
    boolean usesParts =
        placement.isQuorum(partSources.stream().mapToInt(placement::getOwnerBit).sum());
    return new PageRead(context, placement, afterKey, usesParts)
        .readFrom((usesParts ? partSources : sources).iterator());
  }

  /** Answers {@code request} with the merged state of a quorum. */
  public CompletableFuture<KeyState> readPart(ClusterView view, PartRequest request) {
    Placement placement = view.getPlacement(view.getPartitionIndex(request.key().getSlot()));
    return mergeParts(
        listSources(view, placement).stream().filter(this::sendsParts).iterator(),
        new ReadPartRequest(placement.partitionIndex(), placement.epoch(), request),
        new Quorum(placement),
        KeyState.EMPTY);
  }

  private CompletableFuture<KeyState> mergeParts(
      Iterator<NodeId> sources, ReadPartRequest request, Quorum quorum, KeyState merged) {
    if (quorum.isReached() || !sources.hasNext()) {
      quorum.requireReached();
      return CompletableFuture.completedFuture(merged);
    }
    NodeId source = sources.next();
    return context
        .rpc()
        .call(source, BackupProtocol.READ_PART, request, BackupProtocol.TIMEOUT_MS)
        .handle(
            (part, failure) -> {
              if (failure != null) {
                quorum.recordFailure(context.loop().reportIfUnexpected("backup read", failure));
                return merged;
              }
              quorum.recordSuccess(source);
              return StateParts.attachValues(
                  StateParts.attachValues(merged.merge(part), merged::findVersion),
                  part::findVersion);
            })
        .thenCompose(state -> mergeParts(sources, request, quorum, state));
  }

  private List<NodeId> listSources(ClusterView view, Placement placement) {
    return view.listOwners(placement, isUsable, context.selfId()).stream()
        .filter(node -> placement.isReplica(node) || placement.isFenced())
        .toList();
  }

  private boolean sendsParts(NodeId node) {
    return context.messenger().getProtocolVersion(node) >= PartRequest.MIN_PROTOCOL_VERSION;
  }

  /**
   * Merges the entries of {@code body}, which belong to the partition, into a quorum of its
   * replicas; see {@link RestoredState}.
   */
  public CompletableFuture<Void> restoreEntries(
      ClusterView view, int partitionIndex, RestorePage body) {
    Placement placement = view.getPlacement(partitionIndex);
    if (!context.clock().isConfirmed() || !context.stamps().isStarted()) {
      return CompletableFuture.failedFuture(
          new OperationException(context.describeUnconfirmedClock()));
    }
    WriteTime time = context.stamps().getWriteTime();
    // A restored value keeps its expiry time, which its new stamp does not show.
    context.stamps().recordImport();
    var request =
        new RestoreRequest(
            partitionIndex,
            placement.epoch(),
            view.getClusterId(),
            time,
            body.source(),
            body.page());
    var quorum = new Quorum(placement);
    // A degraded replica is written only if the quorum needs it. Otherwise it pulls the keys later.
    List<NodeId> owners = view.listOwners(placement, isUsable, context.selfId());
    List<NodeId> usableOwners = owners.stream().filter(isUsable).toList();
    List<NodeId> otherOwners = owners.stream().filter(isUsable.negate()).toList();
    return writeTo(usableOwners, request, quorum)
        .thenCompose(
            written -> writeTo(quorum.isReached() ? List.of() : otherOwners, request, quorum))
        .thenRun(quorum::requireReached);
  }

  private CompletableFuture<Long> sendPage(NodeId node, RestoreRequest request) {
    if (context.messenger().getProtocolVersion(node) >= RestoreRequest.MIN_PROTOCOL_VERSION) {
      return context.rpc().call(node, BackupProtocol.RESTORE, request, BackupProtocol.TIMEOUT_MS);
    }
    WriteRequest deltas =
        request.createDeltas(
            context, Collections.nCopies(request.page().entries().size(), KeyState.EMPTY));
    return context.rpc().call(node, BackupProtocol.WRITE, deltas, BackupProtocol.TIMEOUT_MS);
  }

  /** Waits for every node, which keeps the slowest replica's queue bounded. */
  private CompletableFuture<Void> writeTo(
      List<NodeId> nodes, RestoreRequest request, Quorum quorum) {
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (NodeId node : nodes) {
      calls.add(
          sendPage(node, request)
              .thenAccept(
                  epoch -> {
                    if (epoch != quorum.getEpoch()) {
                      topology.onEpochMismatch(node);
                      throw new OperationException(
                          "node %s is not caught up at placementEpoch=%d"
                              .formatted(node, quorum.getEpoch()));
                    }
                    quorum.recordSuccess(node);
                  })
              .exceptionally(
                  failure -> {
                    quorum.recordFailure(context.loop().failIfUnexpected(failure));
                    return null;
                  }));
    }
    return Futures.awaitAll(calls);
  }
}
