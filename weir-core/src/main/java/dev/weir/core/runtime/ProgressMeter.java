package dev.weir.core.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures one run of some work. The rate is the mean since the oldest of the last few samples that
 * showed progress, so it suits steps of any length and falls while the work is stalled.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ProgressMeter {
  private static final int MAX_SAMPLE_COUNT = 16;
  private static final long MIN_SAMPLE_INTERVAL_NANOS = 1_000_000_000;

  private record Sample(long nanos, long doneCount) {}

  private final EventLoop loop;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long doneCount;

  /** Starts the run now. */
  public ProgressMeter(EventLoop loop) {
    this.loop = loop;
    samples.add(new Sample(loop.getNanos(), 0));
  }

  public void recordDone(long count) {
    doneCount += count;
    if (count > 0 && loop.getNanos() - samples.getLast().nanos() >= MIN_SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(loop.getNanos(), doneCount));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.remove();
      }
    }
  }

  public WorkProgress getProgress(long remainingCount) {
    Sample oldest = samples.getFirst();
    double ratePerSecond =
        1e9 * (doneCount - oldest.doneCount()) / Math.max(1, loop.getNanos() - oldest.nanos());
    return new WorkProgress(
        doneCount,
        remainingCount,
        ratePerSecond,
        ratePerSecond > 0 && remainingCount > 0
            ? (long) Math.ceil(remainingCount / ratePerSecond)
            : null);
  }
}
