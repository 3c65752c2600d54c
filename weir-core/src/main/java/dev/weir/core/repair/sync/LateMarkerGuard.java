package dev.weir.core.repair.sync;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LateMarkers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@link LateMarkers} to fetched states, before the store merges them.
 *
 * <p>Thread ownership: the event loop.
 */
final class LateMarkerGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(LateMarkerGuard.class);

  private final RepairContext context;

  LateMarkerGuard(RepairContext context) {
    this.context = context;
  }

  /**
   * Returns {@code deltas}, each with the local values that its late markers would remove, and with
   * the flags of its late values. It completes at once unless one has a marker below this node's
   * write horizon.
   */
  CompletableFuture<List<KeyEntry>> addPreservedValues(
      int partitionIndex, NodeId sourceId, List<KeyEntry> deltas) {
    long completeMs = context.partitions().getCompleteTimeMs(partitionIndex);
    long purgeTimeMs = context.partitions().getPurgeTimeMs(partitionIndex);
    long horizonMs = context.node().stamps().getWriteTime().horizonMs();
    List<Integer> oldIndexes =
        IntStream.range(0, deltas.size())
            .filter(
                index ->
                    LateMarkers.hasMarkerBefore(deltas.get(index).state(), horizonMs)
                        || !LateMarkers.flagLateValues(
                                KeyState.EMPTY, purgeTimeMs, deltas.get(index).state())
                            .isEmpty())
            .boxed()
            .toList();
    if (oldIndexes.isEmpty()) {
      return CompletableFuture.completedFuture(deltas);
    }
    long nowMs = context.node().stamps().getMillis();
    LateMarkers.Source source =
        context.getPlacement(partitionIndex).isReplica(sourceId)
            ? LateMarkers.Source.REPLICA
            : LateMarkers.Source.FALLBACK;
    List<Integer> coveringIndexes = new ArrayList<>();
    List<KeyEntry> extended = new ArrayList<>(deltas);
    return context
        .store()
        .visitMetadata(
            context.loop(),
            partitionIndex,
            oldIndexes.stream().map(index -> deltas.get(index).key()).toList(),
            (local, i) -> {
              int index = oldIndexes.get(i);
              KeyState remote = deltas.get(index).state();
              KeyState flags = LateMarkers.flagLateValues(local, purgeTimeMs, remote);
              if (!flags.isEmpty()) {
                extended.set(index, new KeyEntry(deltas.get(index).key(), remote.merge(flags)));
              }
              if (LateMarkers.coversValue(local, completeMs, nowMs, remote, source)) {
                coveringIndexes.add(index);
              }
            })
        .thenCompose(
            visited ->
                Futures.forEachItem(
                    context.loop(),
                    coveringIndexes,
                    1,
                    index ->
                        extendDelta(partitionIndex, completeMs, nowMs, extended.get(index), source)
                            .thenAccept(delta -> extended.set(index, delta))))
        .thenApply(
            loaded -> {
              if (!coveringIndexes.isEmpty()) {
                LOGGER.warn(
                    "a returning node has brought higher sequences for keyCount={} in partitionIndex={};"
                        + " the later values stay as siblings, and their writers need a higher EPOCH",
                    coveringIndexes.size(),
                    partitionIndex);
              }
              return extended;
            });
  }

  private CompletableFuture<KeyEntry> extendDelta(
      int partitionIndex, long completeMs, long nowMs, KeyEntry delta, LateMarkers.Source source) {
    KeyState remote = delta.state();
    return context
        .store()
        .readStates(
            partitionIndex,
            List.of(delta.key()),
            states ->
                List.of(
                    LateMarkers.selectCoveredValues(
                        states.get(0), completeMs, nowMs, remote, source)))
        .thenApply(
            states ->
                new KeyEntry(
                    delta.key(),
                    remote.merge(
                        LateMarkers.preserveValues(
                            states.get(0),
                            completeMs,
                            nowMs,
                            remote,
                            source,
                            context.node().protocol7Features().isOpen()))));
  }
}
