package dev.weir.bench;

import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The change feed's entries for the writes of one phase; mergeable. Not thread-safe. */
final class FeedMeasurements {
  /** From the timestamp of a value to its first delivery. */
  final Histogram lagMs = new Histogram(2);

  /** The entries without a new value. */
  long repeatedCount;

  void add(FeedMeasurements other) {
    lagMs.add(other.lagMs);
    repeatedCount += other.repeatedCount;
  }

  PhaseReport.@Nullable Feed toFigures() {
    return lagMs.getTotalCount() == 0
        ? null
        : new PhaseReport.Feed(
            lagMs.getTotalCount(),
            repeatedCount,
            lagMs.getValueAtPercentile(50),
            lagMs.getValueAtPercentile(99),
            lagMs.getMaxValue());
  }
}
