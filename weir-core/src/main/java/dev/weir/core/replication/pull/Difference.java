package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.tree.BucketDifference;
import dev.weir.core.store.tree.HashTree;
import java.util.List;

/**
 * Where a puller's tree differs from its source's. All lists are sorted. Immutable.
 *
 * @param scanRanges what the source scans. They cover {@code ranges} and short gaps between them.
 * @param historyRanges the parts of {@code ranges} whose {@link HashTree#isHistory history} differs
 */
record Difference(
    List<ScanRange> scanRanges, List<ScanRange> ranges, List<ScanRange> historyRanges) {
  private static final Codec<List<ScanRange>> RANGES = Codec.listOf(ScanRange.CODEC);

  static final Codec<Difference> CODEC =
      Codec.of(
          (difference, output) -> {
            RANGES.encode(difference.scanRanges, output);
            RANGES.encode(difference.ranges, output);
            RANGES.encode(difference.historyRanges, output);
          },
          input ->
              new Difference(RANGES.decode(input), RANGES.decode(input), RANGES.decode(input)));

  static Difference ofRanges(List<ScanRange> ranges) {
    return new Difference(ranges, ranges, ranges);
  }

  /** Omits the buckets that end by {@code fromMs}. */
  static Difference ofBuckets(List<BucketDifference> differences, long fromMs) {
    List<BucketDifference> recent =
        differences.stream().filter(it -> it.remote().endMs() > fromMs).toList();
    return new Difference(
        ScanRange.coverBuckets(recent, fromMs),
        ScanRange.listExactRanges(recent),
        ScanRange.listExactRanges(recent.stream().filter(it -> !it.hasEqualHistory()).toList()));
  }

  Difference withScanRanges(List<ScanRange> part) {
    return new Difference(part, ranges, historyRanges);
  }

  /** Returns the ranges in which the puller may lack an entry of {@code run}. */
  List<ScanRange> getRanges(RunSummary run) {
    return run.hasOnlyHistory() ? historyRanges : ranges;
  }

  /**
   * Returns false only if the trees have shown that the puller holds, or has replaced, the state.
   */
  boolean mayInclude(KeyEntry entry) {
    return entry.state().versions().size() != 1
        || ScanRange.containsEntry(
            HashTree.isHistory(entry.state()) ? historyRanges : ranges, entry);
  }
}
