package dev.weir.core.request.range;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.quorum.ReplicaPage;
import dev.weir.core.request.range.RangeProtocol.Request;
import dev.weir.core.request.replica.QuorumEligibilityCheck;
import dev.weir.core.runtime.ReadQueue;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.PageLimit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Serves pages of range reads from the local store. Thread ownership: the event loop. */
public final class RangeReplica {

  /** Bounds the pages that can queue ahead of a write on the event loop. */
  private static final int MAX_RUNNING_COUNT = 2;

  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeContext context;
  private final QuorumEligibilityCheck guard;
  private final ReadQueue queue;

  public RangeReplica(NodeContext context, QuorumEligibilityCheck guard) {
    this.context = context;
    this.guard = guard;
    this.queue = new ReadQueue(context.loop(), MAX_RUNNING_COUNT, RangeException::createOverloaded);
  }

  public void start() {
    for (var method : List.of(RangeProtocol.READ, RangeProtocol.LIST)) {
      context
          .rpc()
          .registerQuery(
              method,
              (sender, request) ->
                  queue.submitRead(MAX_WAIT_NANOS, () -> readPage(sender, request)));
    }
  }

  private CompletableFuture<ReplicaPage> readPage(NodeId sender, Request request) {
    int partitionIndex = request.partitionIndex();
    boolean neededAllReplicas =
        guard.checkMergeable(sender, partitionIndex, request.placementEpoch());
    long startWatermarkMs = guard.replica().getCompleteTimeMs(partitionIndex);
    return guard
        .replica()
        .readRange(partitionIndex, request.range(), request.limit())
        .thenApply(
            page -> {
              boolean needsAllReplicas =
                  guard.checkMergeable(sender, partitionIndex, request.placementEpoch());
              long watermarkMs =
                  guard.replica().getReadWatermarkMs(partitionIndex, startWatermarkMs);
              return createResponse(
                  watermarkMs, page, request.limit(), neededAllReplicas || needsAllReplicas);
            });
  }

  private static ReplicaPage createResponse(
      long watermarkMs, KeyPage page, PageLimit limit, boolean needsAllReplicas) {
    List<KeyEntry> entries = page.entries();
    for (int i = 0; i < entries.size(); i++) {
      if (limit.isOversized(entries.get(i).state())) {
        return new ReplicaPage(
            new KeyPage(entries.subList(0, i), entries.get(i).key()),
            /* omitsLastKey= */ true,
            needsAllReplicas,
            watermarkMs);
      }
    }
    return new ReplicaPage(page, /* omitsLastKey= */ false, needsAllReplicas, watermarkMs);
  }
}
