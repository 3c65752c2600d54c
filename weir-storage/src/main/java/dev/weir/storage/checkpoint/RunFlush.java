package dev.weir.storage.checkpoint;

import dev.weir.core.store.ExpiryRange;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.CheckpointWriter.Checkpoint;
import dev.weir.storage.index.FlushedRuns;
import dev.weir.storage.index.Generation;
import dev.weir.storage.index.Rows;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.PageReader;
import dev.weir.storage.log.SegmentTable.Segment;
import dev.weir.storage.run.RunOutput;
import dev.weir.storage.run.RunScope;
import dev.weir.storage.run.RunWriter;
import dev.weir.storage.state.LogDictionaries;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the new history of a checkpoint to runs. A key that it cannot take gets an index row like
 * any other, so a checkpoint never depends on it. One use, on the checkpoint thread.
 */
final class RunFlush {
  private static final Logger LOG = LoggerFactory.getLogger(RunFlush.class);

  /** Compressing this much takes about as long as writing an index row. */
  private static final int BYTES_PER_PACER_UNIT = 256;

  private static final int PREFETCH_COUNT = 32;

  private record PendingEntry(Key key, KeyState state, int reference) {}

  /** The segments of one window, and its open run. */
  private static final class Window {
    final RunOutput output;
    IntList references = new IntArrayList();
    @Nullable RunScope scope;

    Window(RunOutput output) {
      this.output = output;
    }
  }

  /** What the writes that arrive meanwhile demand of a flush. Any thread. */
  interface Pressure {
    /** The flush then syncs less often. */
    boolean isUrgent();

    /** No further pass starts while this holds. */
    boolean mustFinish();

    /** Returns the log's growth in checkpoint sizes. The flush ends once it has risen by 1. */
    double getLogProgress();
  }

  private final StoreResources resources;
  private final Checkpoint checkpoint;
  private final PageReader pages;
  private final Runnable pacer;
  private final Pressure pressure;
  private final int[] partitionIndexes;
  private final long nowMs;
  private final LongSet selectedWindows;
  private final IntSet sourceIds = new IntOpenHashSet();
  private final Long2ObjectMap<Window> windows = new Long2ObjectOpenHashMap<>();

  /** The references of the deferred entries by pass and partition, in key order. */
  private final Int2ObjectMap<Int2ObjectMap<IntList>> laterPasses = new Int2ObjectAVLTreeMap<>();

  private final FlushedRuns result = new FlushedRuns();
  private final byte[] frame = new byte[2 * RunWriter.MAX_KEY_BYTES + RunWriter.MAX_VALUE_BYTES];

  private final List<PendingEntry> pendingEntries = new ArrayList<>();

  /** Keeps the JIT compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  private double endLogProgress;
  private final AtomicLong syncedBytes = new AtomicLong();

  RunFlush(
      StoreResources resources,
      Checkpoint checkpoint,
      PageReader pages,
      Runnable pacer,
      Pressure pressure,
      int[] partitionIndexes,
      long nowMs) {
    this.resources = resources;
    this.checkpoint = checkpoint;
    this.pages = pages;
    this.pacer = pacer;
    this.pressure = pressure;
    this.partitionIndexes = partitionIndexes;
    this.nowMs = nowMs;
    selectedWindows = checkpoint.generation().runCandidates.selectWindows();
    checkpoint.manifest().segments().forEach(segment -> sourceIds.add(segment.id()));
  }

  /** Returns an upper bound for the disk space that the flush will still take. Any thread. */
  long estimateUnwrittenBytes() {
    return Math.max(0, checkpoint.generation().runCandidates.getByteCount() - syncedBytes.get());
  }

  private boolean isOverdue() {
    return pressure.getLogProgress() >= endLogProgress;
  }

  /** Returns the checkpoint with durable runs, or unchanged after an I/O error. */
  Checkpoint flushRuns() throws IOException {
    endLogProgress = pressure.getLogProgress() + 1;
    try {
      runFirstPass();
      for (Int2ObjectMap<IntList> pass : laterPasses.values()) {
        if (!pressure.mustFinish() && !isOverdue()) {
          runLaterPass(pass);
        }
      }
      for (Window window : windows.values()) {
        result.newSegments.addAll(window.output.finishSegments());
      }
    } catch (IOException e) {
      LOG.warn(
          "cannot write runs, so this checkpoint leaves its history uncompressed: {}",
          e.getMessage());
      deleteSegments();
      return checkpoint;
    }
    return result.applyToCheckpoint(checkpoint);
  }

  private void runFirstPass() throws IOException {
    Generation generation = checkpoint.generation();
    for (int partitionIndex : partitionIndexes) {
      generation.visitSorted(
          partitionIndex,
          flags -> (flags & Generation.RUN_CANDIDATE) != 0,
          entry -> addOrDeferEntry(partitionIndex, entry));
      addPendingEntries(partitionIndex);
      finishRuns();
    }
    pages.finishPass();
    resources.mailbox.post(resources.pages::returnPages); // The next flush's values need them.
  }

  private void runLaterPass(Int2ObjectMap<IntList> referencesByPartition) throws IOException {
    for (int partitionIndex : referencesByPartition.keySet()) {
      for (int reference : referencesByPartition.get(partitionIndex)) {
        KeyEntry entry = checkpoint.generation().readEntry(reference);
        addEntry(partitionIndex, entry.key(), entry.state(), reference);
      }
      finishRuns();
    }
    pages.finishPass();
  }

  private void addOrDeferEntry(int partitionIndex, Generation.Entry entry) throws IOException {
    KeyState state = Rows.decodeState(entry.state());
    if (!RunWriter.isEligible(entry.key(), state)) {
      return;
    }
    Version version = state.versions().get(0);
    if (!selectedWindows.contains(RunScope.getWindow(version))
        || version.expiresAtMs() <= nowMs
        || !sourceIds.contains(Addresses.getSegmentId(version.location()))) {
      return;
    }
    int passIndex = pages.assignPass(version.location());
    if (passIndex == 0) {
      pendingEntries.add(new PendingEntry(entry.key(), state, entry.reference()));
      if (pendingEntries.size() == PREFETCH_COUNT) {
        addPendingEntries(partitionIndex);
      }
    } else {
      laterPasses
          .computeIfAbsent(passIndex, unused -> new Int2ObjectLinkedOpenHashMap<>())
          .computeIfAbsent(partitionIndex, unused -> new IntArrayList())
          .add(entry.reference());
    }
  }

  /** Key order is random in the log, so the frames are loaded together first. */
  private void addPendingEntries(int partitionIndex) throws IOException {
    for (PendingEntry entry : pendingEntries) {
      prefetchSum += pages.touchFrame(entry.state().versions().get(0).location());
    }
    for (PendingEntry entry : pendingEntries) {
      addEntry(partitionIndex, entry.key(), entry.state(), entry.reference());
    }
    pendingEntries.clear();
  }

  private void addEntry(int partitionIndex, Key key, KeyState state, int reference)
      throws IOException {
    Version version = state.versions().get(0);
    int frameBytes = RecordFormat.getValueFrameBytes(key, version);
    ByteBuffer payload =
        isOverdue() ? null : pages.readPayload(version.location(), frameBytes, frame);
    byte[] value =
        payload == null
            ? null
            : LogDictionaries.decodeValue(
                RecordFormat.decodeFrame(payload), version.location(), resources.diskDictionaries);
    if (value == null) {
      return;
    }
    RunScope scope = RunScope.of(partitionIndex, state);
    Window window =
        windows.computeIfAbsent(
            scope.window(),
            unused ->
                new Window(
                    new RunOutput(
                        resources.files, resources.format, resources.runs, pressure::isUrgent)));
    long earlierBytes = window.output.getSyncedBytes();
    window.output.writer.addEntry(key, state, value, 0, value.length);
    window.output.addExpiry(ExpiryRange.of(version, ExpiryRange.NO_UPTIME));
    window.references.add(reference);
    window.scope = window.scope == null ? scope : window.scope.merge(scope);
    result.addKey(partitionIndex, key, state, frameBytes);
    if (window.output.getFileBytes() >= resources.segments.getSegmentBytes()
        || window.references.size() == RunWriter.MAX_ENTRY_COUNT) {
      finishRun(window);
      result.newSegments.addAll(window.output.finishSegments());
      windows.remove(scope.window());
    }
    if (window.output.getSyncedBytes() > earlierBytes) {
      syncedBytes.addAndGet(window.output.getSyncedBytes() - earlierBytes);
    }
    for (int pacedBytes = 0; pacedBytes < frameBytes; pacedBytes += BYTES_PER_PACER_UNIT) {
      pacer.run();
    }
  }

  private void finishRuns() throws IOException {
    for (Window window : windows.values()) {
      finishRun(window);
    }
  }

  private void finishRun(Window window) throws IOException {
    if (window.scope != null) {
      result.addRun(window.output.finishRun(window.scope), window.references);
      window.references = new IntArrayList();
      window.scope = null;
    }
  }

  private void deleteSegments() throws IOException {
    for (Window window : windows.values()) {
      window.output.deleteSegments();
    }
    for (Segment segment : result.newSegments) {
      resources.files.removeSegment(segment.id(), false);
    }
  }
}
