package dev.weir.core.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.Futures;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads writers' sequences from this node's index, in batches and without values.
 *
 * <p>Thread ownership: the event loop.
 */
final class LocalSequenceReader {
  /** Bounds the lookups that a stalled disk holds, also after their requests have timed out. */
  private static final int MAX_PENDING_KEY_COUNT = 32_768;

  /** Bounds the decoded states of one request. */
  private static final int MAX_PARALLEL_LOOKUP_COUNT = 32;

  private final NodeContext context;
  private int pendingKeyCount;

  LocalSequenceReader(NodeContext context) {
    this.context = context;
  }

  void readSequences(
      ClusterView view, List<Key> keys, long timeoutNanos, ResultCallback<long[]> callback) {
    if (pendingKeyCount + keys.size() > MAX_PENDING_KEY_COUNT) {
      callback.onFailure(
          ErrorCode.OVERLOADED, "too many local lookups: pendingKeyCount=" + pendingKeyCount);
      return;
    }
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
    long[] sequences = new long[keys.size()];
    CompletableFuture<Void> lookups =
        Futures.forEachItem(
            context.loop(),
            List.copyOf(keyIndexesByPartition.entrySet()),
            MAX_PARALLEL_LOOKUP_COUNT,
            entry ->
                Futures.runQuery(
                    context.loop(),
                    "local sequence read",
                    () -> readPartition(entry.getKey(), keys, entry.getValue(), sequences)));
    pendingKeyCount += keys.size();
    var hasSucceeded = new CompletableFuture<Boolean>();
    Cancellable timeout = context.loop().schedule(timeoutNanos, () -> hasSucceeded.complete(false));
    lookups.whenComplete(
        (result, failure) -> {
          pendingKeyCount -= keys.size();
          timeout.cancel();
          hasSucceeded.complete(failure == null);
        });
    Futures.detachFuture(
        context.loop(),
        hasSucceeded.thenAccept(
            isSuccess -> {
              if (isSuccess) {
                Arrays.setAll(sequences, keyIndex -> sequences[firstIndexes[keyIndex]]);
                callback.onSuccess(sequences);
              } else {
                callback.onFailure(ErrorCode.UNAVAILABLE, LocalRead.describeFailure(context));
              }
            }));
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
                    findHighestSequence(
                        state,
                        context.stamps().getReadTime().withKey(keys.get(keyIndexes.get(i)))));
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
