package dev.weir.core.backup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replica.WriteBack;
import dev.weir.core.ring.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of a read whose result leaves the cluster. Thread ownership: the event loop.
 *
 * <p>Invariant: the result is durable on a quorum, unless all replicas have answered and no second
 * one can store it. Full disks must not prevent a backup, least of all that of a last copy.
 */
abstract class QuorumExport<T> {
  final NodeContext context;
  final Placement placement;
  final Quorum quorum;
  private final ReplicaCalls calls;
  private final List<NodeId> unansweredSources;

  QuorumExport(NodeContext context, Placement placement, ReplicaCalls calls, List<NodeId> sources) {
    this.context = context;
    this.placement = placement;
    this.calls = calls;
    quorum = new Quorum(placement);
    unansweredSources = new ArrayList<>(sources);
  }

  /** Adds the copy of {@code source}, and records it in {@link #quorum}. */
  abstract CompletableFuture<Void> readCopy(NodeId source);

  abstract T mergeCopies();

  /** Returns whether a quorum holds {@code merged}. */
  abstract CompletableFuture<Boolean> writeBack(T merged);

  /** Asks one source after another. */
  final CompletableFuture<T> readQuorum() {
    return calls
        .callUntilQuorum(
            unansweredSources.stream().map(List::of).toList(),
            quorum,
            source -> readCopy(source).thenRun(() -> unansweredSources.remove(source)))
        .thenApply(answered -> mergeCopies());
  }

  final CompletableFuture<T> exportState() {
    return readQuorum()
        .thenCompose(
            merged ->
                writeBack(merged)
                    .thenCompose(
                        isStored ->
                            isStored
                                ? CompletableFuture.completedFuture(merged)
                                : exportFromAllReplicas()));
  }

  private CompletableFuture<T> exportFromAllReplicas() {
    quorum.requireAllReplies();
    return readQuorum().thenCompose(merged -> writeBack(merged).thenApply(isStored -> merged));
  }

  final WriteBack createWriteBack() {
    return new WriteBack(context, BackupProtocol.TIMEOUT_MS);
  }
}
