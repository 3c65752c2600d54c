package dev.weir.client;

import dev.weir.protocol.direct.ValueCompressor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a dictionary for the values that one event loop writes. It samples each period of values
 * evenly, and trains the next period's dictionary on another thread. Periods start short and grow,
 * so that compression starts early and its training soon costs nothing. Event loop only.
 */
final class DictionaryTrainer {
  /** A client that writes less would not recoup the dictionary's transfer to each node. */
  private static final int FIRST_PERIOD_VALUE_COUNT = 1_280;

  private static final int PERIOD_GROWTH_FACTOR = 8;
  private static final int MAX_PERIOD_VALUE_COUNT = 512 * FIRST_PERIOD_VALUE_COUNT;
  private static final int SAMPLE_COUNT = 160;

  /** A compressed value has about 12 bytes of headers. */
  private static final int MIN_VALUE_BYTES = 64;

  private static final Logger LOG = LoggerFactory.getLogger(DictionaryTrainer.class);

  /** A value, and the compressor whose dictionary a node needs for it. */
  record CompressedValue(ValueCompressor compressor, byte[] bytes) {}

  private final List<byte[]> samples = new ArrayList<>();
  private int periodValueCount = FIRST_PERIOD_VALUE_COUNT;
  private int valuesUntilSample;

  /** Null before the first training, and while the values are incompressible. */
  private volatile @Nullable ValueCompressor compressor;

  private static void startThread(Runnable task) {
    var thread = new Thread(task, "weir-client-dictionary");
    thread.setDaemon(true);
    // The application's handler may exit, although the client works without compression.
    thread.setUncaughtExceptionHandler(
        (unused, cause) -> LOG.warn("values stay uncompressed: {}", cause.toString()));
    thread.start();
  }

  /**
   * Returns null if {@code value} is better sent as it is. Thread-safe, so that callers take this
   * work from the event loop.
   */
  @Nullable CompressedValue compressValue(byte[] value) {
    ValueCompressor current = compressor;
    byte[] bytes = current == null || !hasEligibleSize(value) ? null : current.compressValue(value);
    return current == null || bytes == null ? null : new CompressedValue(current, bytes);
  }

  /** A connection has one dictionary, so a value with an earlier one would replace it again. */
  boolean isCurrent(CompressedValue value) {
    return value.compressor() == compressor;
  }

  /** {@code value} must not change afterwards. */
  void recordValue(byte[] value) {
    if (hasEligibleSize(value) && --valuesUntilSample <= 0) {
      addSample(value);
    }
  }

  private static boolean hasEligibleSize(byte[] value) {
    return value.length >= MIN_VALUE_BYTES && value.length <= ValueCompressor.MAX_VALUE_BYTES;
  }

  private void addSample(byte[] value) {
    samples.add(value);
    if (samples.size() == SAMPLE_COUNT) {
      List<byte[]> periodSamples = List.copyOf(samples);
      samples.clear();
      periodValueCount = Math.min(MAX_PERIOD_VALUE_COUNT, PERIOD_GROWTH_FACTOR * periodValueCount);
      startThread(() -> compressor = ValueCompressor.trainCompressor(periodSamples).orElse(null));
    }
    // An odd interval samples both kinds of a client that alternates between two.
    valuesUntilSample = periodValueCount / SAMPLE_COUNT - 1;
  }
}
