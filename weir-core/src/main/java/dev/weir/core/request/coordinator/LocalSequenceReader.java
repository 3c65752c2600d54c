package dev.weir.core.request.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.ReadQueue;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads writers' sequences from this node's index, in batches and without values.
 *
 * <p>Invariant: a request reaches the store only with half of its timeout left, and behind only as
 * many others as have recently finished in a quarter of it. The store's queue has no deadlines, and
 * repair shares it.
 *
 * <p>Thread ownership: the event loop.
 */
final class LocalSequenceReader {
  /** Bounds the heap of the requests that wait or run. */
  private static final int MAX_PENDING_KEY_COUNT = 32_768;

  /** One request can occupy all reader threads. The second covers the gaps between its pages. */
  private static final int MIN_RUNNING_REQUEST_COUNT = 2;

  /** Bounds the decoded states of one request. */
  private static final int MAX_PARALLEL_LOOKUP_COUNT = 32;

  private final NodeContext context;
  private final ReadQueue queue;
  private int pendingKeyCount;
  private int runningCount;
  private int maxRunningCount = MIN_RUNNING_REQUEST_COUNT;

  LocalSequenceReader(NodeContext context) {
    this.context = context;
    queue =
        new ReadQueue(context.loop(), MIN_RUNNING_REQUEST_COUNT, RejectedExecutionException::new);
  }

  void readSequences(
      ClusterView view, List<Key> keys, long timeoutNanos, ResultCallback<long[]> callback) {
    if (pendingKeyCount + keys.size() > MAX_PENDING_KEY_COUNT) {
      refuseRequest(callback);
      return;
    }
    pendingKeyCount += keys.size();
    CompletableFuture<long[]> lookups =
        queue.submitRead(timeoutNanos / 2, () -> runRequest(view, keys, timeoutNanos));
    var result = new CompletableFuture<long[]>();
    Cancellable timeout = context.loop().schedule(timeoutNanos, () -> result.cancel(false));
    lookups.whenComplete(
        (sequences, failure) -> {
          pendingKeyCount -= keys.size();
          timeout.cancel();
          if (failure == null) {
            result.complete(sequences);
          } else {
            result.completeExceptionally(failure);
          }
        });
    Futures.detachFuture(
        context.loop(),
        result.<@Nullable Void>handle(
            (sequences, failure) -> {
              if (failure == null) {
                callback.onSuccess(sequences);
              } else if (OperationException.unwrap(failure) instanceof RejectedExecutionException) {
                refuseRequest(callback);
              } else {
                callback.onFailure(ErrorCode.UNAVAILABLE, LocalRead.describeFailure(context));
              }
              return null;
            }));
  }

  private void refuseRequest(ResultCallback<long[]> callback) {
    callback.onFailure(
        ErrorCode.OVERLOADED, "too many local lookups: pendingKeyCount=" + pendingKeyCount);
  }

  /** On a busy event loop, a request mostly waits for its tasks, so more have to run at a time. */
  private CompletableFuture<long[]> runRequest(
      ClusterView view, List<Key> keys, long timeoutNanos) {
    long startNanos = context.loop().getNanos();
    boolean isAtLimit = ++runningCount >= maxRunningCount;
    return Futures.startAction(() -> lookUpSequences(view, keys))
        .whenComplete(
            (sequences, failure) -> {
              runningCount--;
              long durationNanos = context.loop().getNanos() - startNanos;
              if (durationNanos > timeoutNanos / 4) {
                maxRunningCount = Math.max(MIN_RUNNING_REQUEST_COUNT, maxRunningCount / 2);
              } else if (isAtLimit && durationNanos < timeoutNanos / 8) {
                maxRunningCount++;
              }
              queue.setMaxRunningCount(maxRunningCount);
            });
  }

  private CompletableFuture<long[]> lookUpSequences(ClusterView view, List<Key> keys) {
    Map<Integer, List<Integer>> keyIndexesByPartition = new LinkedHashMap<>();
    // A repeated key is read once, because its state may be large.
    var firstIndexesByKey = new Object2IntOpenHashMap<Key>(keys.size());
    int[] firstIndexes = new int[keys.size()];
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      firstIndexes[keyIndex] = firstIndexesByKey.mergeInt(keys.get(keyIndex), keyIndex, Math::min);
      if (firstIndexes[keyIndex] != keyIndex) {
        continue;
      }
      keyIndexesByPartition
          .computeIfAbsent(
              view.getPartitionIndex(keys.get(keyIndex).getSlot()), index -> new ArrayList<>())
          .add(keyIndex);
    }
    // In the order of the store, the keys of one block share its disk read.
    keyIndexesByPartition.values().forEach(it -> it.sort(Comparator.comparing(keys::get)));
    long[] sequences = new long[keys.size()];
    return Futures.forEachItem(
            context.loop(),
            List.copyOf(keyIndexesByPartition.entrySet()),
            MAX_PARALLEL_LOOKUP_COUNT,
            entry ->
                Futures.runQuery(
                    context.loop(),
                    "local sequence read",
                    () -> readPartition(entry.getKey(), keys, entry.getValue(), sequences)))
        .thenApply(unused -> Arrays.stream(firstIndexes).mapToLong(it -> sequences[it]).toArray());
  }

  private CompletableFuture<Void> readPartition(
      int partitionIndex, List<Key> keys, List<Integer> keyIndexes, long[] sequences) {
    return context
        .store()
        .visitMetadata(
            context.loop(),
            partitionIndex,
            keyIndexes.stream().map(keys::get).toList(),
            (state, i) ->
                sequences[keyIndexes.get(i)] =
                    findHighestSequence(state, context.stamps().getReadTime()));
  }

  private static long findHighestSequence(KeyState state, ReadTime time) {
    long sequence = -1;
    for (Version version : state.selectVisibleVersions(0).versions()) {
      if (time.isLive(version) && version.dot().actor().isWriter()) {
        sequence = Math.max(sequence, version.dot().sequence());
      }
    }
    return sequence;
  }
}
