package dev.weir.bench.findings;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a read-back or a convergence check. Times are seconds since its start.
 *
 * @param confirmedCount reads that found what the history requires
 * @param valueCount reads that also verified the value's bytes
 * @param unconfirmedCount keys or copies that were wrong or unreadable at their last read
 * @param complete whether every selected key was read at least once
 * @param elapsedSeconds the time of the last reply
 * @param lastMismatchSeconds the start of the last read that found a replica behind, or -1
 * @param examples descriptions of unconfirmed keys or copies
 */
public record SweepResult(
    long confirmedCount,
    long valueCount,
    long unconfirmedCount,
    boolean complete,
    double elapsedSeconds,
    double lastMismatchSeconds,
    List<String> examples) {
  public static final int MAX_EXAMPLE_COUNT = 3;

  public static @Nullable SweepResult merge(
      @Nullable SweepResult first, @Nullable SweepResult second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return add(first, second);
  }

  public static SweepResult add(SweepResult first, SweepResult second) {
    return new SweepResult(
        first.confirmedCount + second.confirmedCount,
        first.valueCount + second.valueCount,
        first.unconfirmedCount + second.unconfirmedCount,
        first.complete && second.complete,
        Math.max(first.elapsedSeconds, second.elapsedSeconds),
        Math.max(first.lastMismatchSeconds, second.lastMismatchSeconds),
        Stream.concat(first.examples.stream(), second.examples.stream())
            .limit(MAX_EXAMPLE_COUNT)
            .toList());
  }
}
