package dev.weir.storage.write;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.StateCache;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.OperationQueue;
import dev.weir.storage.state.StoreResources;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The append queue of repair, handoff and transfer. It looks keys up first, and bounds its unsynced
 * bytes, so that a client write shares its sync with little else. Event loop only.
 */
public final class RepairWrites {
  /** About 0.5 ms on the event loop. */
  public static final long MAX_TASK_BYTES = 256 << 10;

  /** With this much unsynced in the log, which adds about 0.5 ms to a commit, a task waits. */
  private static final long MAX_UNSYNCED_BYTES = 3 * MAX_TASK_BYTES;

  /** With this many bytes waiting for lookups, the next task waits for those of the last. */
  private static final long MAX_LOOKUP_BYTES = MAX_TASK_BYTES;

  static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final int WRITE_OVERHEAD_BYTES = 256;

  /** Deltas of one partition that get one answer. */
  private static final class Page extends OperationQueue.Operation {
    final int partitionIndex;
    final List<KeyEntry> deltas;
    final Origin origin;
    final Consumer<ApplyResult> callback;
    final long costBytes;
    boolean isRefused;

    Page(
        int partitionIndex,
        List<KeyEntry> deltas,
        Origin origin,
        long costBytes,
        Consumer<ApplyResult> callback) {
      this.partitionIndex = partitionIndex;
      this.deltas = deltas;
      this.origin = origin;
      this.callback = callback;
      this.costBytes = costBytes;
    }
  }

  /** A delta whose key may be in the database. */
  private record Lookup(Page page, PartitionKey key, KeyState delta) {}

  private final StoreResources resources;
  private final KeyIndex index;
  private final CommitLog log;
  private final DeltaWriter writer;
  private final ArrayDeque<Page> queue = new ArrayDeque<>();
  private final OperationQueue<Page> unfinishedPages = new OperationQueue<>();
  private long queuedBytes;
  private long lookupBytes;
  private boolean isRunning;

  RepairWrites(StoreResources resources, KeyIndex index, CommitLog log, DeltaWriter writer) {
    this.resources = resources;
    this.index = index;
    this.log = log;
    this.writer = writer;
  }

  static long computeCostBytes(List<KeyEntry> deltas) {
    long costBytes = 0;
    for (int i = 0; i < deltas.size(); i++) {
      costBytes += computeCostBytes(deltas.get(i).state());
    }
    return costBytes;
  }

  private static long computeCostBytes(KeyState delta) {
    return delta.getCostBytes() + WRITE_OVERHEAD_BYTES;
  }

  /** A value that is not loaded must be durable at its location. */
  void applyPage(
      int partitionIndex,
      List<KeyEntry> deltas,
      Origin origin,
      long costBytes,
      Consumer<ApplyResult> callback) {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      writer.refuseWrite(callback);
      return;
    }
    var page = new Page(partitionIndex, deltas, origin, costBytes, callback);
    queue.add(page);
    unfinishedPages.addOperation(page);
    queuedBytes += page.costBytes;
    if (!isRunning) {
      isRunning = true;
      resources.loop.executeBackground(this::runTask);
    }
  }

  /**
   * The deltas whose key needs a lookup are applied later, so that a few false positives of the key
   * filter do not hold up the queue. Deltas commute.
   */
  private void runTask() {
    isRunning = !queue.isEmpty();
    if (!isRunning) {
      return;
    }
    var lookups = new ArrayList<Lookup>();
    var waitingPages = new ArrayList<Page>();
    for (long taskBytes = 0; taskBytes < MAX_TASK_BYTES && !queue.isEmpty(); ) {
      Page page = queue.remove();
      taskBytes += page.costBytes;
      int lookupCount = lookups.size();
      applyKnownKeys(page, lookups);
      if (lookups.size() == lookupCount) {
        finishPage(page);
      } else {
        waitingPages.add(page);
      }
    }
    CompletableFuture<Void> applied = applyAfterLookup(lookups, waitingPages);
    if (lookupBytes >= MAX_LOOKUP_BYTES) {
      applied = applied.thenRun(this::scheduleNextTask);
    } else {
      scheduleNextTask();
    }
    Futures.detachFuture(resources.loop, applied);
  }

  /** Adds the other deltas of {@code page} to {@code lookups}. */
  private void applyKnownKeys(Page page, List<Lookup> lookups) {
    for (List<KeyEntry> deltas : Futures.splitList(page.deltas, StateCache.PREFETCH_COUNT)) {
      List<PartitionKey> keys = KeyIndex.listPartitionKeys(page.partitionIndex, deltas);
      index.prefetchWrites(keys);
      boolean acceptsAll = writer.acceptsAnyRepair();
      for (int i = 0; i < keys.size(); i++) {
        PartitionKey key = keys.get(i);
        KeyState delta = deltas.get(i).state();
        KeyState cached = index.getCachedState(key);
        if (cached != null) {
          mergeDelta(page, key, cached, delta);
        } else if (!index.isAbsentFromDatabase(key)) {
          lookups.add(new Lookup(page, key, delta));
        } else if (acceptsAll || writer.canAccept(key, delta, Origin.REPAIR)) {
          addNewKey(key, delta);
        } else {
          page.isRefused = true;
        }
      }
    }
  }

  /** The delta of a key that the store lacks is its state, and needs no merge. */
  private void addNewKey(PartitionKey key, KeyState delta) {
    if (!delta.isEmpty()) {
      index.addRepairedKey(key, writer.appendDelta(key, delta, /* isNewKey= */ true));
    }
  }

  private void mergeDelta(Page page, PartitionKey key, KeyState current, KeyState delta) {
    if (writer.canAccept(key, delta, Origin.REPAIR)) {
      writer.storeDelta(key, current, /* isNewKey= */ false, delta, page.origin);
    } else {
      page.isRefused = true;
    }
  }

  /** Completes normally, also if the pages are refused. */
  private CompletableFuture<Void> applyAfterLookup(List<Lookup> lookups, List<Page> pages) {
    if (lookups.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long costBytes = lookups.stream().mapToLong(each -> computeCostBytes(each.delta())).sum();
    lookupBytes += costBytes;
    return index
        .visitStates(
            lookups.stream().map(Lookup::key).toList(),
            (keyIndex, current) -> {
              Lookup lookup = lookups.get(keyIndex);
              mergeDelta(lookup.page(), lookup.key(), current, lookup.delta());
            })
        .handle(
            (unused, failure) -> {
              if (failure != null) {
                resources.translateFailure(failure);
                pages.forEach(page -> page.isRefused = true);
              }
              lookupBytes -= costBytes;
              pages.forEach(this::finishPage);
              return null;
            });
  }

  private void finishPage(Page page) {
    if (page.isRefused) {
      writer.refuseWrite(page.callback);
    } else {
      // An unchanged state may rest on any record that is not durable yet.
      writer.answerWhenDurable(
          resources.logWriter.getLastSequence(), ApplyResult.DURABLE, page.callback);
    }
    queuedBytes -= page.costBytes;
    unfinishedPages.finishOperation(page);
  }

  private void scheduleNextTask() {
    if (log.getUnsyncedBytes() < MAX_UNSYNCED_BYTES) {
      resources.loop.executeBackground(this::runTask);
    } else {
      resources.logWriter.awaitDurable(
          resources.logWriter.getLastSequence(),
          isDurable -> resources.loop.executeBackground(this::runTask));
    }
  }

  /** Completes when every page applied so far has been logged or refused. */
  CompletableFuture<Void> awaitLogged() {
    return unfinishedPages.awaitEarlierOperations();
  }
}
