package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.SourceClassifier.Evidence;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LateMarkers;
import dev.weir.core.version.LateMarkers.Source;
import dev.weir.core.version.ReplacedOriginals;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
  private static final int CHECK_CONCURRENCY = 16;

  /** The {@code versions} of {@code local} whose fate depends on the other holders. */
  private record Conflict(int deltaIndex, KeyState local, List<Version> versions) {}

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
    long maxCompleteMs = context.node().stamps().getHorizonFloorMs();
    List<Conflict> conflicts = new ArrayList<>();
    Map<Integer, Evidence> evidenceByIndex = new TreeMap<>();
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
              KeyState added = LateMarkers.flagLateValues(local, purgeTimeMs, remote);
              added =
                  added.merge(
                      ReplacedOriginals.preserveMarkers(local, completeMs, nowMs, remote)
                          .merge(
                              ReplacedOriginals.preserveMarkers(
                                  remote, /* completeMs= */ 0, nowMs, local)));
              if (!added.isEmpty()) {
                extended.set(index, new KeyEntry(deltas.get(index).key(), remote.merge(added)));
              }
              List<Version> undecided =
                  LateMarkers.listUndecidedVersions(
                      local, completeMs, maxCompleteMs, nowMs, remote);
              if (!undecided.isEmpty()) {
                conflicts.add(new Conflict(index, local, undecided));
              }
              if (LateMarkers.coversValue(local, completeMs, nowMs, remote)) {
                evidenceByIndex.put(index, new Evidence(completeMs, Source.ANY_HOLDER));
              }
            })
        .thenCompose(
            visited ->
                conflicts.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : classifySources(
                        context
                            .sourceClassifiers()
                            .createClassifier(context, partitionIndex, sourceId),
                        completeMs,
                        nowMs,
                        deltas,
                        conflicts,
                        evidenceByIndex))
        .thenCompose(
            classified ->
                evidenceByIndex.isEmpty()
                    ? CompletableFuture.completedFuture(extended)
                    : extendDeltas(partitionIndex, nowMs, extended, evidenceByIndex));
  }

  /** Adds to {@code evidenceByIndex} those {@code conflicts} that have a version to preserve. */
  private CompletableFuture<Void> classifySources(
      SourceClassifier classifier,
      long completeMs,
      long nowMs,
      List<KeyEntry> deltas,
      List<Conflict> conflicts,
      Map<Integer, Evidence> evidenceByIndex) {
    return Futures.forEachItem(
        context.loop(),
        conflicts,
        CHECK_CONCURRENCY,
        conflict -> {
          KeyEntry delta = deltas.get(conflict.deltaIndex());
          return classifier
              .classifySource(delta.key(), conflict.local(), delta.state(), conflict.versions())
              .thenAccept(
                  evidence -> {
                    long timeMs = Math.max(completeMs, evidence.completeMs());
                    if (LateMarkers.coversValue(
                        conflict.local(), timeMs, nowMs, delta.state(), evidence.source())) {
                      evidenceByIndex.put(
                          conflict.deltaIndex(), new Evidence(timeMs, evidence.source()));
                    }
                  });
        });
  }

  private CompletableFuture<List<KeyEntry>> extendDeltas(
      int partitionIndex,
      long nowMs,
      List<KeyEntry> deltas,
      Map<Integer, Evidence> evidenceByIndex) {
    return Futures.forEachItem(
            context.loop(),
            List.copyOf(evidenceByIndex.entrySet()),
            1,
            entry ->
                extendDelta(
                        partitionIndex,
                        entry.getValue().completeMs(),
                        nowMs,
                        deltas.get(entry.getKey()),
                        entry.getValue().source())
                    .thenAccept(delta -> deltas.set(entry.getKey(), delta)))
        .thenApply(
            loaded -> {
              LOGGER.warn(
                  "a returning node has brought higher sequences for keyCount={} in partitionIndex={};"
                      + " the later values stay as siblings, and their writers need a higher EPOCH",
                  evidenceByIndex.size(),
                  partitionIndex);
              return deltas;
            });
  }

  private CompletableFuture<KeyEntry> extendDelta(
      int partitionIndex, long completeMs, long nowMs, KeyEntry delta, Source source) {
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
                            /* keepsWriter= */ true))));
  }
}
