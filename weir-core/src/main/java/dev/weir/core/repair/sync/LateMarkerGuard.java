package dev.weir.core.repair.sync;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LateMarkers;
import dev.weir.core.version.LateMarkers.Source;
import dev.weir.core.version.ReplacedOriginals;
import dev.weir.core.version.RestartFlags;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

  private final RepairContext context;

  LateMarkerGuard(RepairContext context) {
    this.context = context;
  }

  /**
   * Returns {@code deltas}, each with the local values that its late markers would remove, and with
   * the flags of its late values. It completes at once unless one has a marker below this node's
   * write horizon, or a member runs an earlier release.
   */
  CompletableFuture<List<KeyEntry>> addPreservedValues(
      int partitionIndex, NodeId sourceId, List<KeyEntry> deltas) {
    long completeMs = context.partitions().getCompleteTimeMs(partitionIndex);
    long purgeTimeMs = context.partitions().getPurgeTimeMs(partitionIndex);
    long horizonMs = context.node().stamps().getWriteTime().horizonMs();
    long watermarkMs = context.store().getWatermarkMs(partitionIndex);
    boolean isUpgraded = context.node().protocol7Features().isOpen();
    List<Integer> oldIndexes =
        IntStream.range(0, deltas.size())
            .filter(
                index ->
                    !isUpgraded
                        || LateMarkers.hasMarkerBefore(deltas.get(index).state(), horizonMs)
                        || !LateMarkers.flagLateValues(
                                KeyState.EMPTY, purgeTimeMs, deltas.get(index).state())
                            .isEmpty())
            .boxed()
            .toList();
    if (oldIndexes.isEmpty()) {
      return CompletableFuture.completedFuture(deltas);
    }
    long nowMs = context.node().stamps().getMillis();
    Map<Integer, KeyState> coveredCopies = new TreeMap<>();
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
                      isUpgraded
                          ? ReplacedOriginals.preserveMarkers(local, completeMs, nowMs, remote)
                              .merge(
                                  ReplacedOriginals.preserveMarkers(
                                      remote, /* completeMs= */ 0, nowMs, local))
                          : RestartFlags.createFlags(local.merge(remote), watermarkMs));
              if (!added.isEmpty()) {
                extended.set(index, new KeyEntry(deltas.get(index).key(), remote.merge(added)));
              }
              if (LateMarkers.coversValue(local, completeMs, nowMs, remote, Source.ONLY_HOLDER)) {
                coveredCopies.put(index, local);
              }
            })
        .thenCompose(
            visited ->
                coveredCopies.isEmpty()
                    ? CompletableFuture.completedFuture(extended)
                    : classifySources(
                            context
                                .sourceClassifiers()
                                .createClassifier(context, partitionIndex, sourceId),
                            completeMs,
                            nowMs,
                            deltas,
                            coveredCopies)
                        .thenCompose(
                            sources ->
                                extendDeltas(
                                    partitionIndex, completeMs, nowMs, extended, sources)));
  }

  /** Returns the indexes of {@code coveredCopies} with a version to preserve, and their sources. */
  private CompletableFuture<Map<Integer, Source>> classifySources(
      SourceClassifier classifier,
      long completeMs,
      long nowMs,
      List<KeyEntry> deltas,
      Map<Integer, KeyState> coveredCopies) {
    Map<Integer, Source> sources = new TreeMap<>();
    return Futures.forEachItem(
            context.loop(),
            List.copyOf(coveredCopies.entrySet()),
            CHECK_CONCURRENCY,
            entry -> {
              KeyEntry delta = deltas.get(entry.getKey());
              KeyState local = entry.getValue();
              Function<Source, List<Version>> listCovered =
                  source ->
                      LateMarkers.selectCoveredValues(
                              local, completeMs, nowMs, delta.state(), source)
                          .versions();
              List<Version> undecided = new ArrayList<>(listCovered.apply(Source.ONLY_HOLDER));
              undecided.removeAll(listCovered.apply(Source.ANY_HOLDER));
              return (undecided.isEmpty()
                      ? CompletableFuture.completedFuture(Source.ANY_HOLDER)
                      : classifier.classifySource(delta.key(), local, undecided))
                  .thenAccept(
                      source -> {
                        if (!listCovered.apply(source).isEmpty()) {
                          sources.put(entry.getKey(), source);
                        }
                      });
            })
        .thenApply(classified -> sources);
  }

  private CompletableFuture<List<KeyEntry>> extendDeltas(
      int partitionIndex,
      long completeMs,
      long nowMs,
      List<KeyEntry> deltas,
      Map<Integer, Source> sources) {
    return Futures.forEachItem(
            context.loop(),
            List.copyOf(sources.entrySet()),
            1,
            entry ->
                extendDelta(
                        partitionIndex,
                        completeMs,
                        nowMs,
                        deltas.get(entry.getKey()),
                        entry.getValue())
                    .thenAccept(delta -> deltas.set(entry.getKey(), delta)))
        .thenApply(
            loaded -> {
              if (!sources.isEmpty()) {
                LOGGER.warn(
                    "a returning node has brought higher sequences for keyCount={} in partitionIndex={};"
                        + " the later values stay as siblings, and their writers need a higher EPOCH",
                    sources.size(),
                    partitionIndex);
              }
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
                            context.node().protocol7Features().isOpen()))));
  }
}
