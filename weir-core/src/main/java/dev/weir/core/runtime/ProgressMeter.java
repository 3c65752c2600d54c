package dev.weir.core.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Measures one run of some work. The rate is the mean since the oldest of the last few samples that
 * showed progress, so it suits steps of any length. Work that is stalled has no rate, and work that
 * grows as fast as it is done has no estimate.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ProgressMeter {
  private static final int MAX_SAMPLE_COUNT = 16;
  private static final long MIN_SAMPLE_INTERVAL_NANOS = 1_000_000_000;

  /** Work is stalled after this many of its usual intervals between samples. */
  private static final int STALL_INTERVAL_COUNT = 5;

  /** {@code totalCount} is the done and remaining work at the first query after {@code nanos}. */
  private record Sample(long nanos, long doneCount, @Nullable Long totalCount) {}

  private final EventLoop loop;
  private final List<Sample> samples = new ArrayList<>();
  private long doneCount;

  /** Starts the run now. */
  public ProgressMeter(EventLoop loop) {
    this.loop = loop;
    samples.add(new Sample(loop.getNanos(), 0, null));
  }

  public void recordDone(long count) {
    doneCount += count;
    if (count > 0 && loop.getNanos() - getNewestSample().nanos() >= MIN_SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(loop.getNanos(), doneCount, null));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.remove(0);
      }
    }
  }

  public WorkProgress getProgress(long remainingCount) {
    long totalCount = doneCount + remainingCount;
    samples.replaceAll(
        each ->
            each.totalCount() == null
                ? new Sample(each.nanos(), each.doneCount(), totalCount)
                : each);
    Sample oldest = samples.get(0);
    double ratePerSecond = isStalled() ? 0 : computeRate(doneCount - oldest.doneCount(), oldest);
    // The first samples of a run can precede the discovery of its work.
    Sample middle = samples.get(samples.size() / 2);
    long addedCount = Math.max(0, totalCount - Objects.requireNonNull(middle.totalCount()));
    double netRatePerSecond = ratePerSecond - computeRate(addedCount, middle);
    return new WorkProgress(
        doneCount,
        remainingCount,
        ratePerSecond,
        netRatePerSecond > 0 && remainingCount > 0
            ? (long) Math.ceil(remainingCount / netRatePerSecond)
            : null);
  }

  private double computeRate(long count, Sample since) {
    return 1e9 * count / Math.max(1, loop.getNanos() - since.nanos());
  }

  private boolean isStalled() {
    long intervalNanos =
        (getNewestSample().nanos() - samples.get(0).nanos()) / Math.max(1, samples.size() - 1);
    return loop.getNanos() - getNewestSample().nanos()
        > STALL_INTERVAL_COUNT * Math.max(MIN_SAMPLE_INTERVAL_NANOS, intervalNanos);
  }

  private Sample getNewestSample() {
    return samples.get(samples.size() - 1);
  }
}
