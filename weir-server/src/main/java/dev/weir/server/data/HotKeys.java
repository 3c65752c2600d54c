package dev.weir.server.data;

import dev.weir.core.version.Key;
import dev.weir.protocol.Limits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Estimates the most requested keys of the last one to two windows. A request costs one decrement.
 * The gap between samples grows with the window's request count, so a quiet node counts exactly and
 * a busy one keeps a few thousand keys.
 *
 * <p>Thread ownership: the event loop only.
 */
public final class HotKeys {
  static final long WINDOW_MS = 10_000;
  private static final int LISTED_KEY_COUNT = 16;

  /** A sample stands for about this fraction of the window's earlier requests. */
  private static final int GAP_DIVISOR = 512;

  /** Of the reads or of the writes. A single sample stands for up to 0.4% of them. */
  private static final double MIN_SHARE = 0.01;

  /** The requests for one key that arrive at this node. */
  public record HotKey(byte[] key, double writesPerSecond, double readsPerSecond) {}

  private final LongSupplier clockNanos;
  private final RandomGenerator random;
  private final Sampler writes = new Sampler();
  private final Sampler reads = new Sampler();
  private long previousStartNanos;
  private long currentStartNanos;

  HotKeys(LongSupplier clockNanos, RandomGenerator random) {
    this.clockNanos = clockNanos;
    this.random = random;
    currentStartNanos = clockNanos.getAsLong();
    previousStartNanos = currentStartNanos;
  }

  public void recordWrite(Key key) {
    writes.recordRequest(key);
  }

  public void recordRead(Key key) {
    reads.recordRequest(key);
  }

  /** Call every {@link #WINDOW_MS}. */
  void startWindow() {
    previousStartNanos = currentStartNanos;
    currentStartNanos = clockNanos.getAsLong();
    writes.startWindow();
    reads.startWindow();
  }

  /** Returns the most requested keys first, and none whose rate would be mostly sampling noise. */
  public List<HotKey> listKeys() {
    double seconds = Math.max(1, (clockNanos.getAsLong() - previousStartNanos) / 1e9);
    Map<Key, Long> totals = new HashMap<>();
    writes.addHotKeys(totals);
    reads.addHotKeys(totals);
    return totals.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(LISTED_KEY_COUNT)
        .map(Map.Entry::getKey)
        .map(
            key ->
                new HotKey(
                    key.getBytes(), writes.getRate(key, seconds), reads.getRate(key, seconds)))
        .toList();
  }

  private final class Sampler {
    private Map<Key, Long> previous = new HashMap<>();
    private Map<Key, Long> current = new HashMap<>();
    private long previousRequestCount;
    private long requestCount;
    private long gap = 1;
    private long remainingGap = 1;

    void recordRequest(Key key) {
      if (--remainingGap == 0) {
        takeSample(key);
      }
    }

    private void takeSample(Key key) {
      if (key.getBytes().length <= Limits.MAX_KEY_BYTES) {
        current.merge(key, gap, Long::sum);
      }
      requestCount += gap;
      // Random, so that the samples do not follow a cycle of the keys.
      gap = 1 + random.nextLong(1 + 2 * requestCount / GAP_DIVISOR);
      remainingGap = gap;
    }

    void addHotKeys(Map<Key, Long> totals) {
      Map<Key, Long> counts = new HashMap<>(previous);
      current.forEach((key, count) -> counts.merge(key, count, Long::sum));
      counts.forEach(
          (key, count) -> {
            if (isHot(count)) {
              totals.merge(key, count, Long::sum);
            }
          });
    }

    private boolean isHot(long count) {
      return count >= MIN_SHARE * (previousRequestCount + requestCount);
    }

    void startWindow() {
      previousRequestCount = requestCount;
      previous = current;
      current = new HashMap<>();
      requestCount = 0;
      gap = 1;
      remainingGap = 1;
    }

    double getRate(Key key, double seconds) {
      long count = previous.getOrDefault(key, 0L) + current.getOrDefault(key, 0L);
      return isHot(count) ? Math.rint(10.0 * count / seconds) / 10 : 0;
    }
  }
}
