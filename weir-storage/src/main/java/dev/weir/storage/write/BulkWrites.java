package dev.weir.storage.write;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.ValueLog;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.OperationQueue;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Writes the values of large repairs once, and outside the clients' log (journal/bulk-fill.md).
 * They are synced in value segments first. Only then do their deltas reach {@link RepairWrites},
 * which logs and indexes them with their locations.
 *
 * <p>Invariant: neither the log nor the index refers to such a value before it is durable. Event
 * loop only.
 */
public final class BulkWrites {
  /** A lifetime class with less in a page goes through the log, which costs no further sync. */
  private static final int MIN_CLASS_BYTES = 8 << 10;

  private static final int GROUP_BYTES = 1 << 20;
  private static final long GROUP_DELAY_MS = 20;

  /** An eighth of the unsynced values at which {@link DeltaWriter} refuses clients. */
  private static final long MAX_UNSYNCED_BYTES = 4 << 20;

  private static final class Page extends OperationQueue.Operation {
    final int partitionIndex;
    final Origin origin;
    final Consumer<ApplyResult> callback;
    final long costBytes;
    List<KeyEntry> deltas;

    Page(int partitionIndex, List<KeyEntry> deltas, Origin origin, Consumer<ApplyResult> callback) {
      this.partitionIndex = partitionIndex;
      this.deltas = deltas;
      this.origin = origin;
      this.callback = callback;
      this.costBytes = RepairWrites.computeCostBytes(deltas);
    }
  }

  /** Pages that share one sync of each segment. */
  private static final class Group {
    final List<Page> pages = new ArrayList<>();

    /** The segments that it has pinned, with their lengths once it is submitted. */
    final Int2LongMap fileBytesBySegment = new Int2LongArrayMap();

    long valueBytes;
  }

  private final StoreResources resources;
  private final KeyIndex index;
  private final CommitLog log;
  private final DiskSpace diskSpace;
  private final DeltaWriter writer;
  private final RepairWrites repairWrites;
  private final ArrayDeque<Page> queue = new ArrayDeque<>();
  private final OperationQueue<Page> unforwardedPages = new OperationQueue<>();
  private Group openGroup = new Group();
  private long queuedBytes;
  private long unsyncedBytes;
  private boolean isTaskQueued;
  private boolean isTimerSet;

  public BulkWrites(
      StoreResources resources,
      KeyIndex index,
      CommitLog log,
      DiskSpace diskSpace,
      DeltaWriter writer) {
    this.resources = resources;
    this.index = index;
    this.log = log;
    this.diskSpace = diskSpace;
    this.writer = writer;
    this.repairWrites = new RepairWrites(resources, index, log, writer);
  }

  public void applyPage(
      int partitionIndex, List<KeyEntry> deltas, Origin origin, Consumer<ApplyResult> callback) {
    if (queuedBytes > RepairWrites.MAX_QUEUED_BYTES) {
      writer.refuseWrite(callback);
      return;
    }
    var page = new Page(partitionIndex, deltas, origin, callback);
    queue.add(page);
    unforwardedPages.addOperation(page);
    queuedBytes += page.costBytes;
    if (!isTaskQueued && unsyncedBytes < MAX_UNSYNCED_BYTES) {
      runTask(); // The values that the caller has just decoded are still in the CPU's cache.
    }
  }

  private void scheduleTask() {
    if (!isTaskQueued && !queue.isEmpty() && unsyncedBytes < MAX_UNSYNCED_BYTES) {
      isTaskQueued = true;
      resources.loop.executeBackground(this::runTask);
    }
  }

  private void runTask() {
    long minQueuedBytes = Math.max(0, queuedBytes - RepairWrites.MAX_TASK_BYTES);
    while (queuedBytes > minQueuedBytes) {
      Page page = queue.remove();
      queuedBytes -= page.costBytes;
      long previousBytes = unsyncedBytes;
      if (page.costBytes >= MIN_CLASS_BYTES && writer.acceptsAnyRepair()) {
        page.deltas = appendValues(page);
      }
      if (unsyncedBytes > previousBytes) {
        openGroup.pages.add(page);
      } else {
        forwardPage(page);
      }
    }
    if (!isTimerSet || openGroup.valueBytes >= GROUP_BYTES) {
      submitGroup();
    }
    isTaskQueued = false;
    scheduleTask();
  }

  /** Returns the page's deltas, with a location in place of each value that it has appended. */
  private List<KeyEntry> appendValues(Page page) {
    long nowMs = System.currentTimeMillis();
    long[] bytesByClass = new long[Long.SIZE];
    for (KeyEntry delta : page.deltas) {
      List<Version> versions = delta.state().versions();
      for (int i = 0; i < versions.size(); i++) {
        bytesByClass[ValueLog.getLifetimeClass(versions.get(i).expiresAtMs(), nowMs)] +=
            versions.get(i).valueLength();
      }
    }
    var located = new ArrayList<KeyEntry>(page.deltas.size());
    for (KeyEntry delta : page.deltas) {
      var key = new PartitionKey(page.partitionIndex, delta.key());
      KeyState state =
          delta
              .state()
              .mapVersions(
                  version ->
                      version.kind() == Version.Kind.VALUE
                              && bytesByClass[
                                      ValueLog.getLifetimeClass(version.expiresAtMs(), nowMs)]
                                  >= MIN_CLASS_BYTES
                          ? appendValue(key, version)
                          : version);
      located.add(new KeyEntry(delta.key(), state));
    }
    return located;
  }

  private Version appendValue(PartitionKey key, Version version) {
    Version located = index.moveValue(key, version);
    int segmentId = Addresses.getSegmentId(located.location());
    if (!openGroup.fileBytesBySegment.containsKey(segmentId)) {
      openGroup.fileBytesBySegment.put(segmentId, 0);
      resources.segments.pinSegment(segmentId);
    }
    int frameBytes = RecordFormat.getValueFrameBytes(key.key(), located);
    diskSpace.chargeBytes(frameBytes);
    openGroup.valueBytes += frameBytes;
    unsyncedBytes += frameBytes;
    return located;
  }

  /** The next group follows when it is full, or else after the delay. */
  private void submitGroup() {
    Group group = openGroup;
    if (group.pages.isEmpty()) {
      return;
    }
    openGroup = new Group();
    index.valueLog.flushSegments(group.fileBytesBySegment::containsKey);
    for (int segmentId : group.fileBytesBySegment.keySet().toIntArray()) {
      group.fileBytesBySegment.put(segmentId, resources.segments.getFileBytes(segmentId));
    }
    resources.valueWriter.awaitDurable(
        resources.valueWriter.getLastSequence(),
        isDurable -> resources.loop.executeBackground(() -> finishGroup(group, isDurable)));
    if (!isTimerSet) {
      isTimerSet = true;
      resources.loop.scheduleMillis(
          GROUP_DELAY_MS,
          () -> {
            isTimerSet = false;
            submitGroup();
          });
    }
  }

  private void finishGroup(Group group, boolean isDurable) {
    if (isDurable) {
      group.fileBytesBySegment.forEach(
          (segmentId, fileBytes) ->
              resources.records.appendValueSegment(log, segmentId, fileBytes));
      group.pages.forEach(this::forwardPage);
    } else {
      for (Page page : group.pages) {
        writer.refuseWrite(page.callback);
        unforwardedPages.finishOperation(page);
      }
    }
    Futures.detachFuture(
        resources.loop,
        repairWrites
            .awaitLogged()
            .thenRun(
                () -> {
                  for (int segmentId : group.fileBytesBySegment.keySet()) {
                    resources.segments.recordLogReference(
                        segmentId, resources.logWriter.getLastSequence());
                    resources.segments.unpinSegment(segmentId);
                  }
                }));
    unsyncedBytes -= group.valueBytes;
    scheduleTask();
  }

  private void forwardPage(Page page) {
    repairWrites.applyPage(
        page.partitionIndex, page.deltas, page.origin, page.costBytes, page.callback);
    unforwardedPages.finishOperation(page);
  }

  /** Completes when every page applied so far has been logged or refused. */
  public CompletableFuture<Void> awaitLogged() {
    return unforwardedPages
        .awaitEarlierOperations()
        .thenCompose(unused -> repairWrites.awaitLogged());
  }
}
