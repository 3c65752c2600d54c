package dev.weir.server.resp;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Delay-based congestion control for the writes of ordered pipelines (journal/write-windows.md).
 *
 * <p>Invariant: the excess of a flood waits in its own connection, and not in the queues that other
 * clients' writes must pass. The connections that write share a small base window equally. Each
 * earns more while its writes take little longer than with the base window alone, and loses it
 * while they take longer. No earned window is usable beyond half of the admission limit.
 *
 * <p>Windows count weights, so that they bound bytes too.
 *
 * <p>Thread ownership: the event loop only.
 */
final class WriteWindows {
  private static final int BASE_WEIGHT = 128;
  private static final int MAX_EARNED_WEIGHT = 2048;

  /**
   * A connection that uses less of its earned window loses none. So a gateway that sends at its own
   * pace is not slowed by a delay that it does not cause.
   */
  private static final double MIN_USED_FRACTION = 0.125;

  /** One connection may hold this multiple of the admission that is still free. */
  private static final int MAX_HELD_TO_FREE_RATIO = 15;

  /** The ratio of the default admission limits for bytes and for requests. */
  static final int BYTES_PER_WEIGHT = 4096;

  private static final double MIN_TARGET_DELAY_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(16);

  /** A window changes by at most these fractions of the weight in flight per round trip. */
  private static final double MAX_GAIN = 1;

  private static final double MIN_GAIN = -0.5;

  private final IntSupplier admissionLimit;
  private final long maxWriteBytes;
  private int totalWeight;
  private int totalCount;
  private long totalBytes;
  private int activeWindowCount;
  private int baseSampleCount;

  /** When a write last started beyond its connection's share of the base window. */
  private long lastExcessNanos;

  /** The moving mean of the latency that the pipelines of this node do not cause. */
  private double baseLatencyNanos;

  WriteWindows(IntSupplier admissionLimit, long maxWriteBytes, long nowNanos) {
    this.maxWriteBytes = maxWriteBytes;
    lastExcessNanos = nowNanos;
    this.admissionLimit = admissionLimit;
  }

  private static int computeWeight(int requestBytes) {
    return 1 + requestBytes / BYTES_PER_WEIGHT;
  }

  /** Returns the part of the admission limit that pipelines may fill. */
  int getPipelineLimit() {
    return (admissionLimit.getAsInt() + 1) / 2;
  }

  Window createWindow() {
    return new Window();
  }

  /** The running writes of one connection. */
  final class Window {
    private int runningWeight;
    private int runningCount;
    private long runningBytes;

    /** Falls below 0, so that lasting lateness ends its use until the base latency is measured. */
    private double earnedWeight;

    boolean hasCapacity() {
      return isWithinShare(totalWeight < getPipelineLimit() ? Math.max(0, (int) earnedWeight) : 0);
    }

    /**
     * Returns whether a further write must be refused, to leave admission for lighter connections.
     * It applies only to a connection without backpressure: an unordered or a stalled one.
     */
    boolean isOverflowing() {
      return exceedsShare(runningCount, (long) admissionLimit.getAsInt() - totalCount)
          || exceedsShare(runningBytes, maxWriteBytes - totalBytes);
    }

    private static boolean exceedsShare(long heldAmount, long freeAmount) {
      return heldAmount > (double) MAX_HELD_TO_FREE_RATIO * Math.max(0, freeAmount);
    }

    private boolean isWithinShare(int extraWeight) {
      int baseWeight = Math.min(BASE_WEIGHT, getPipelineLimit() / 4);
      return runningWeight == 0 || runningWeight < baseWeight / activeWindowCount + extraWeight;
    }

    void startWrite(int requestBytes, long nowNanos) {
      if (!isWithinShare(0)) {
        lastExcessNanos = nowNanos;
      }
      activeWindowCount += runningWeight == 0 ? 1 : 0;
      addRunningWrites(1, requestBytes);
    }

    private void addRunningWrites(int count, int requestBytes) {
      int weight = count * computeWeight(requestBytes);
      runningWeight += weight;
      totalWeight += weight;
      runningCount += count;
      totalCount += count;
      runningBytes += (long) count * requestBytes;
      totalBytes += (long) count * requestBytes;
    }

    void recordSuccess(int requestBytes, long startedNanos, long nowNanos) {
      long latencyNanos = nowNanos - startedNanos;
      // A write waits for earlier ones, and for later ones of its batch.
      if (baseSampleCount == 0 || startedNanos - lastExcessNanos > latencyNanos) {
        baseSampleCount = Math.min(BASE_WEIGHT, baseSampleCount + 1);
        baseLatencyNanos += (latencyNanos - baseLatencyNanos) / baseSampleCount;
      }
      finishWrite(requestBytes, latencyNanos, MAX_GAIN);
    }

    /** A fast failure is no evidence of capacity, so it earns nothing. */
    void recordFailure(int requestBytes, long latencyNanos) {
      finishWrite(requestBytes, latencyNanos, 0);
    }

    private void finishWrite(int requestBytes, long latencyNanos, double maxGain) {
      double minGain = runningWeight < MIN_USED_FRACTION * earnedWeight ? 0 : MIN_GAIN;
      addRunningWrites(-1, requestBytes);
      activeWindowCount -= runningWeight == 0 ? 1 : 0;
      double targetDelayNanos = Math.max(MIN_TARGET_DELAY_NANOS, baseLatencyNanos / 2);
      double gain = 1 - (latencyNanos - baseLatencyNanos) / targetDelayNanos;
      earnedWeight += computeWeight(requestBytes) * Math.max(minGain, Math.min(maxGain, gain));
      earnedWeight = Math.max(-BASE_WEIGHT, Math.min(MAX_EARNED_WEIGHT, earnedWeight));
    }
  }
}
