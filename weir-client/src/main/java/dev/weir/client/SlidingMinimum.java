package dev.weir.client;

/** The minimum of the latest samples, which are initially 0. Not thread-safe. */
final class SlidingMinimum {
  private final long[] samples;
  private int nextIndex;

  SlidingMinimum(int sampleCount) {
    samples = new long[sampleCount];
  }

  void addSample(long sample) {
    samples[nextIndex] = sample;
    nextIndex = (nextIndex + 1) % samples.length;
  }

  long getMinimum() {
    long minimum = Long.MAX_VALUE;
    for (long sample : samples) {
      minimum = Math.min(minimum, sample);
    }
    return minimum;
  }
}
