package dev.weir.core.request.backup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.quorum.Quorum;
import dev.weir.core.request.quorum.QuorumCalls;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.request.replica.WriteBack;
import dev.weir.core.ring.Placement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of a read whose result leaves the cluster. It asks one source after another. Thread
 * ownership: the event loop.
 *
 * <p>Invariant: the result is durable on a quorum, unless no second replica that answers can store
 * it, and all have been asked. Full disks must not prevent a backup, least of all that of a last
 * copy. The result then names the nodes whose loss would undo it.
 */
abstract class QuorumExport<R, T> extends QuorumCalls<R> {
  final NodeContext context;
  final Placement placement;
  final Quorum quorum;
  private final OverdueNodes overdueNodes;
  private final List<NodeId> sources;
  private boolean needsAllReplies;

  QuorumExport(
      NodeContext context, Placement placement, OverdueNodes overdueNodes, List<NodeId> sources) {
    super(context.loop());
    this.context = context;
    this.placement = placement;
    this.overdueNodes = overdueNodes;
    this.sources = sources;
    quorum = new Quorum(placement);
  }

  abstract CompletableFuture<R> readCopy(NodeId source);

  abstract T mergeCopies();

  abstract CompletableFuture<WriteBack.Outcome> writeBack(T merged);

  /** Returns the copies of each key of {@code merged} that no quorum had. */
  abstract List<List<ReplicaCopy>> listUnreplicatedCopies(T merged);

  @Override
  protected final CompletableFuture<R> callNode(NodeId source) {
    return overdueNodes.trackCall(source, readCopy(source));
  }

  @Override
  protected final boolean isSufficient() {
    return quorum.isReached() && (!needsAllReplies || quorum.hasAllReplicas());
  }

  @Override
  protected final long getHedgeDelayNanos() {
    return overdueNodes.getThresholdNanos();
  }

  final CompletableFuture<T> readQuorum() {
    return callSources()
        .thenRun(() -> quorum.requireReached(describeFailures()))
        .thenApply(answered -> mergeCopies());
  }

  private CompletableFuture<Void> callSources() {
    return callGroups(sources.stream().filter(it -> !quorum.hasReply(it)).map(List::of).toList());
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
    needsAllReplies = true;
    return callSources()
        .thenCompose(
            answered -> {
              T merged = mergeCopies();
              return writeBack(merged)
                  .thenApply(
                      outcome -> {
                        if (outcome == WriteBack.Outcome.UNANSWERED && !isSufficient()) {
                          throw quorum.createError(describeFailures());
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
