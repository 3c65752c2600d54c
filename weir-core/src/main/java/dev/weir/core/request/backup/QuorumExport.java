package dev.weir.core.request.backup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.request.replica.WriteBack;
import dev.weir.core.ring.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of a read whose result leaves the cluster. Thread ownership: the event loop.
 *
 * <p>Invariant: the result is durable on a quorum, unless no second replica that answers can store
 * it, and all have been asked. Full disks must not prevent a backup, least of all that of a last
 * copy. The result then names the nodes whose loss would undo it.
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

  abstract CompletableFuture<WriteBack.Outcome> writeBack(T merged);

  /** Returns the copies of each key of {@code merged} that no quorum had. */
  abstract Collection<List<ReplicaCopy>> listUnreplicatedCopies(T merged);

  final CompletableFuture<T> readQuorum() {
    return callSources().thenRun(quorum::requireReached).thenApply(answered -> mergeCopies());
  }

  /** Asks one source after another. */
  private CompletableFuture<Void> callSources() {
    return calls.callGroups(
        unansweredSources.stream().map(List::of).toList(),
        quorum,
        source -> readCopy(source).thenRun(() -> unansweredSources.remove(source)));
  }

  final CompletableFuture<Export<T>> exportState() {
    return readQuorum()
        .thenCompose(
            merged ->
                writeBack(merged)
                    .thenCompose(
                        outcome ->
                            outcome == WriteBack.Outcome.STORED
                                ? CompletableFuture.completedFuture(
                                    new Export<>(merged, List.<NodeId>of()))
                                : exportFromAllReplicas()));
  }

  /** A quorum has answered already, so the read is complete without the remaining sources. */
  private CompletableFuture<Export<T>> exportFromAllReplicas() {
    quorum.requireAllReplies();
    return callSources()
        .thenCompose(
            answered -> {
              T merged = mergeCopies();
              return writeBack(merged)
                  .thenApply(
                      outcome -> {
                        if (outcome == WriteBack.Outcome.UNANSWERED) {
                          quorum.requireReached();
                        }
                        return new Export<>(
                            merged,
                            outcome == WriteBack.Outcome.STORED
                                ? List.of()
                                : listSoleHolders(merged));
                      });
            });
  }

  private List<NodeId> listSoleHolders(T merged) {
    return listUnreplicatedCopies(merged).stream()
        .flatMap(it -> WriteBack.listSoleHolders(it, ReplicaCopy.getWatermarkMs(it)).stream())
        .distinct()
        .toList();
  }

  final WriteBack createWriteBack() {
    return new WriteBack(context, BackupProtocol.TIMEOUT_MS);
  }
}
