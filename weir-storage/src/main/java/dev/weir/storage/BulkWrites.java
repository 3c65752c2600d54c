package dev.weir.storage;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.ValueLog;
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
final class BulkWrites {
  /** A lifetime class with less in a batch goes through the log, which costs no further sync. */
  private static final int MIN_CLASS_BYTES = 8 << 10;

  private static final int GROUP_BYTES = 1 << 20;
  private static final long GROUP_DELAY_MS = 20;

  /** An eighth of the unsynced values at which {@link DeltaWriter} refuses clients. */
  private static final long MAX_UNSYNCED_BYTES = 4 << 20;

  private static final class Write extends OperationQueue.Operation {
    final PartitionKey key;
    final Consumer<ApplyResult> callback;
    KeyState delta;

    Write(PartitionKey key, KeyState delta, Consumer<ApplyResult> callback) {
      this.key = key;
      this.delta = delta;
      this.callback = callback;
    }
  }

  /** Writes that share one sync of each segment. */
  private static final class Group {
    final List<Write> writes = new ArrayList<>();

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
  private final ArrayDeque<Write> queue = new ArrayDeque<>();
  private final OperationQueue<Write> unforwardedWrites = new OperationQueue<>();
  private Group openGroup = new Group();
  private long queuedBytes;
  private long unsyncedBytes;
  private boolean isBatchQueued;
  private boolean isTimerSet;

  BulkWrites(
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
    this.repairWrites = new RepairWrites(resources, index, writer);
  }

  void applyWrite(PartitionKey key, KeyState delta, Consumer<ApplyResult> callback) {
    if (queuedBytes > RepairWrites.MAX_QUEUED_BYTES) {
      writer.refuseWrite(callback);
      return;
    }
    var write = new Write(key, delta, callback);
    queue.add(write);
    unforwardedWrites.addOperation(write);
    queuedBytes += RepairWrites.computeCostBytes(delta);
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (!isBatchQueued && !queue.isEmpty() && unsyncedBytes < MAX_UNSYNCED_BYTES) {
      isBatchQueued = true;
      resources.loop.executeBackground(this::runBatch);
    }
  }

  private void runBatch() {
    long nowMs = System.currentTimeMillis();
    var batch = new ArrayList<Write>();
    long[] bytesByClass = new long[Long.SIZE];
    long minQueuedBytes = Math.max(0, queuedBytes - RepairWrites.MAX_BATCH_BYTES);
    while (queuedBytes > minQueuedBytes) {
      Write write = queue.remove();
      batch.add(write);
      queuedBytes -= RepairWrites.computeCostBytes(write.delta);
      for (Version version : write.delta.versions()) {
        bytesByClass[ValueLog.getLifetimeClass(version.expiresAtMs(), nowMs)] +=
            version.valueLength();
      }
    }
    for (Write write : batch) {
      long previousBytes = unsyncedBytes;
      if (writer.canAccept(write.key, write.delta, Origin.REPAIR)) {
        write.delta =
            write.delta.mapVersions(
                version ->
                    version.kind() == Version.Kind.VALUE
                            && bytesByClass[ValueLog.getLifetimeClass(version.expiresAtMs(), nowMs)]
                                >= MIN_CLASS_BYTES
                        ? appendValue(write.key, version)
                        : version);
      }
      if (unsyncedBytes > previousBytes) {
        openGroup.writes.add(write);
      } else {
        forwardWrite(write);
      }
    }
    if (!isTimerSet || openGroup.valueBytes >= GROUP_BYTES) {
      submitGroup();
    }
    isBatchQueued = false;
    scheduleBatch();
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
    if (group.writes.isEmpty()) {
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
      group.writes.forEach(this::forwardWrite);
    } else {
      for (Write write : group.writes) {
        writer.refuseWrite(write.callback);
        unforwardedWrites.finishOperation(write);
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
    scheduleBatch();
  }

  private void forwardWrite(Write write) {
    repairWrites.applyWrite(write.key, write.delta, write.callback);
    unforwardedWrites.finishOperation(write);
  }

  /** Completes when every write applied so far has been logged or refused. */
  CompletableFuture<Void> awaitLogged() {
    return unforwardedWrites
        .awaitEarlierOperations()
        .thenCompose(unused -> repairWrites.awaitLogged());
  }
}
