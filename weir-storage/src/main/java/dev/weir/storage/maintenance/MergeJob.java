package dev.weir.storage.maintenance;

import dev.weir.storage.checkpoint.MergePlanner;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentTable.Segment;
import dev.weir.storage.run.Run;
import dev.weir.storage.run.RunMerge;
import dev.weir.storage.run.RunOutput;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes merges of one window to two new segments. The event loop owns it, except while the merge
 * thread runs a step.
 */
final class MergeJob {
  /** {@code output} is null if no entry was left. */
  private record Result(
      MergePlanner.Merge merge, List<int[]> outputIndexes, @Nullable StoredRun output) {}

  final List<MergePlanner.Merge> merges;
  private final StoreResources resources;
  private final RunOutput output;
  private final List<Result> results = new ArrayList<>();
  private final IntSet corruptSegmentIds = new IntOpenHashSet();
  private @Nullable RunMerge current;
  private @Nullable List<Segment> newSegments;

  MergeJob(StoreResources resources, List<MergePlanner.Merge> merges) {
    this.resources = resources;
    this.merges = merges;
    output = new RunOutput(resources.files, resources.format, resources.runs);
    for (MergePlanner.Merge merge : merges) {
      merge
          .copiedIds()
          .forEach(segmentId -> output.addExpiry(resources.segments.getExpiry(segmentId)));
    }
  }

  long estimateUnwrittenBytes() {
    long outputBytes = merges.stream().mapToLong(MergePlanner.Merge::outputBytes).sum();
    return isWritten()
        ? 0
        : Math.max(0, outputBytes - output.getSyncedBytes()) + 2 * Addresses.BLOCK_BYTES;
  }

  boolean isWritten() {
    return newSegments != null;
  }

  /** Returns the bytes processed. Blocks. */
  long writeEntries(long maxBytes) throws IOException {
    long byteCount = 0;
    while (results.size() < merges.size()) {
      MergePlanner.Merge merge = merges.get(results.size());
      List<Run> inputs = merge.inputs().stream().map(input -> input.run).toList();
      if (current == null) {
        current =
            new RunMerge(
                inputs,
                merge.copiedIds()::contains,
                resources.files,
                resources.format,
                output.writer);
      }
      byteCount += current.copyEntries(maxBytes - byteCount);
      if (byteCount >= maxBytes) {
        return byteCount;
      }
      StoredRun merged =
          output.writer.getEntryCount() == 0 ? null : output.finishRun(merge.computeScope());
      results.add(
          new Result(merge, inputs.stream().map(current::getOutputIndexes).toList(), merged));
      corruptSegmentIds.addAll(current.getCorruptSegmentIds());
      current = null;
    }
    newSegments = output.finishSegments();
    return Math.max(1, byteCount);
  }

  /** Blocks. */
  void deleteSegments() throws IOException {
    output.deleteSegments();
  }

  /** Replaces the inputs, none of which is retired. The next checkpoint makes that durable. */
  void commitRuns(DataLossTracker dataLoss) {
    Objects.requireNonNull(newSegments).forEach(resources.segments::addSegment);
    dataLoss.damagedSegmentIds.addAll(corruptSegmentIds);
    for (Result result : results) {
      List<StoredRun> inputs = result.merge().inputs();
      var deadIndexes = new IntArrayList();
      for (int i = 0; i < inputs.size(); i++) {
        int[] outputIndexes = result.outputIndexes().get(i);
        inputs.get(i).run.copyDeadEntries().stream()
            .map(index -> outputIndexes[index])
            .filter(index -> index >= 0)
            .forEach(deadIndexes::add);
        if (!corruptSegmentIds.isEmpty()) {
          dataLoss.dropEntries(
              inputs.get(i),
              IntStream.range(0, outputIndexes.length)
                  .filter(index -> outputIndexes[index] == RunMerge.NOT_COPIED));
        }
      }
      StoredRun merged = result.output();
      long inputCount = inputs.stream().mapToLong(StoredRun::getLiveCount).sum();
      long outputCount = (merged == null ? 0L : merged.getLiveCount()) - deadIndexes.size();
      if (inputCount != outputCount) {
        throw new IllegalStateException(
            "a merge has inputCount=%d, outputCount=%d".formatted(inputCount, outputCount));
      }
      if (merged != null) {
        // Before a reader can see them: their keys may have left the cache.
        deadIndexes.forEach(merged::markDead);
        resources.runs.replaceRuns(inputs, merged);
      }
    }
  }
}
