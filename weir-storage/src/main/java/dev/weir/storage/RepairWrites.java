package dev.weir.storage;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.StateCache;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The append queue of repair, handoff and transfer. It looks keys up first, and bounds its unsynced
 * bytes, so that a client write shares its sync with little else. Event loop only.
 */
final class RepairWrites {
  /** About 0.5 ms on the event loop. */
  static final long MAX_BATCH_BYTES = 256 << 10;

  /** Together they add about 0.5 ms to a commit. */
  private static final int MAX_UNSYNCED_BATCH_COUNT = 4;

  /** With this many bytes waiting for lookups, the next batch waits for those of the last. */
  private static final long MAX_LOOKUP_BYTES = MAX_BATCH_BYTES;

  static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final int WRITE_OVERHEAD_BYTES = 256;

  private static final class Write extends OperationQueue.Operation {
    final PartitionKey key;
    final KeyState delta;
    final Consumer<ApplyResult> callback;
    final long byteCount;

    Write(PartitionKey key, KeyState delta, Consumer<ApplyResult> callback) {
      this.key = key;
      this.delta = delta;
      this.callback = callback;
      this.byteCount = computeCostBytes(delta);
    }
  }

  private final StoreResources resources;
  private final KeyIndex index;
  private final DeltaWriter writer;
  private final ArrayDeque<Write> queue = new ArrayDeque<>();
  private final OperationQueue<Write> unfinishedWrites = new OperationQueue<>();

  /** The commits of the latest batches, some of which may be durable. */
  private final ArrayDeque<Long> unsyncedSequences = new ArrayDeque<>();

  private long queuedBytes;
  private long lookupBytes;
  private boolean isRunning;

  RepairWrites(StoreResources resources, KeyIndex index, DeltaWriter writer) {
    this.resources = resources;
    this.index = index;
    this.writer = writer;
  }

  static long computeCostBytes(KeyState delta) {
    return delta.getCostBytes() + WRITE_OVERHEAD_BYTES;
  }

  void applyWrite(PartitionKey key, KeyState delta, Consumer<ApplyResult> callback) {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      writer.refuseWrite(callback);
      return;
    }
    var write = new Write(key, delta, callback);
    queue.add(write);
    unfinishedWrites.addOperation(write);
    queuedBytes += write.byteCount;
    if (!isRunning) {
      isRunning = true;
      resources.loop.executeBackground(this::runBatch);
    }
  }

  /**
   * The writes whose key needs a lookup are applied later, so that a few false positives of the key
   * filter do not hold up the queue. Deltas commute.
   */
  private void runBatch() {
    isRunning = !queue.isEmpty();
    if (!isRunning) {
      return;
    }
    var writes = new ArrayList<Write>();
    var keys = new ArrayList<PartitionKey>();
    for (long batchBytes = 0; batchBytes < MAX_BATCH_BYTES && !queue.isEmpty(); ) {
      Write write = queue.remove();
      batchBytes += write.byteCount;
      writes.add(write);
      keys.add(write.key);
    }
    var unknownWrites = new ArrayList<Write>();
    for (int i = 0; i < writes.size(); i++) {
      if (i % StateCache.PREFETCH_COUNT == 0) {
        index.prefetchWrites(keys.subList(i, Math.min(keys.size(), i + StateCache.PREFETCH_COUNT)));
      }
      Write write = writes.get(i);
      KeyState current = index.getKnownState(write.key);
      if (current == null) {
        unknownWrites.add(write);
        lookupBytes += write.byteCount;
      } else {
        applyQueuedWrite(write, current);
        finishWrite(write);
      }
    }
    CompletableFuture<Void> lookups = applyAfterLookup(unknownWrites);
    if (lookupBytes >= MAX_LOOKUP_BYTES) {
      lookups = lookups.thenRun(this::scheduleNextBatch);
    } else {
      scheduleNextBatch();
    }
    Futures.detachFuture(resources.loop, lookups);
  }

  /** Completes normally, also if the writes are refused. */
  private CompletableFuture<Void> applyAfterLookup(List<Write> writes) {
    List<PartitionKey> keys = writes.stream().map(write -> write.key).toList();
    return index
        .visitStates(keys, (keyIndex, current) -> applyQueuedWrite(writes.get(keyIndex), current))
        .handle(
            (unused, failure) -> {
              if (failure != null) {
                resources.translateFailure(failure);
                writes.forEach(write -> writer.refuseWrite(write.callback));
              }
              for (Write write : writes) {
                lookupBytes -= write.byteCount;
                finishWrite(write);
              }
              return null;
            });
  }

  private void finishWrite(Write write) {
    queuedBytes -= write.byteCount;
    unfinishedWrites.finishOperation(write);
  }

  private void scheduleNextBatch() {
    unsyncedSequences.add(resources.logWriter.getLastSequence());
    if (unsyncedSequences.size() < MAX_UNSYNCED_BATCH_COUNT) {
      resources.loop.executeBackground(this::runBatch);
    } else {
      resources.logWriter.awaitDurable(
          unsyncedSequences.remove(),
          isDurable -> resources.loop.executeBackground(this::runBatch));
    }
  }

  private void applyQueuedWrite(Write write, KeyState current) {
    if (writer.canAccept(write.key, write.delta, Origin.REPAIR)) {
      boolean isNewKey =
          index.isAbsentFromDatabase(write.key) && index.getCachedState(write.key) == null;
      writer.applyDelta(write.key, current, isNewKey, write.delta, Origin.REPAIR, write.callback);
    } else {
      writer.refuseWrite(write.callback);
    }
  }

  /** Completes when every write applied so far has been logged or refused. */
  CompletableFuture<Void> awaitLogged() {
    return unfinishedWrites.awaitEarlierOperations();
  }
}
