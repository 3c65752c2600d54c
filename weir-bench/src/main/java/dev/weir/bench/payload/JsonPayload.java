package dev.weir.bench.payload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** {@link TelemetryReport}s, whose first field is the write index. */
public final class JsonPayload implements Payload {
  public static final int NOMINAL_SIZE = 1024;

  private static final byte[] PREFIX = TelemetryReport.PREFIX.getBytes(US_ASCII);
  private static final double REPORT_INTERVAL_MS = 10_000;

  /** A write log's 58 hours hold fewer writes, and the report's time cannot overflow. */
  private static final int MAX_INDEX_DIGIT_COUNT = 12;

  private final long runSeed;
  private final double millisPerWrite;

  /**
   * A report's time follows from its write index, such that each of the {@code vehicleCount}
   * vehicles that share those indexes reports every 10 s on average.
   */
  public JsonPayload(long runSeed, int vehicleCount) {
    this.runSeed = runSeed;
    millisPerWrite = REPORT_INTERVAL_MS / vehicleCount;
  }

  @Override
  public int getNominalSize() {
    return NOMINAL_SIZE;
  }

  @Override
  public byte[] createValue(int vehicleId, long keyHash, long writeIndex) {
    return new TelemetryReport(
            HashCommon.murmurHash3(runSeed + vehicleId),
            HashCommon.murmurHash3(keyHash + writeIndex),
            (long) (writeIndex * millisPerWrite))
        .format(vehicleId, writeIndex);
  }

  @Override
  public long parseWriteIndex(long keyHash, byte[] value) {
    int endOffset = PREFIX.length + MAX_INDEX_DIGIT_COUNT;
    if (value.length <= endOffset
        || !Arrays.equals(value, 0, PREFIX.length, PREFIX, 0, PREFIX.length)) {
      return -1;
    }
    long writeIndex = 0;
    for (int offset = PREFIX.length; value[offset] != ','; offset++) {
      if (offset == endOffset || value[offset] < '0' || value[offset] > '9') {
        return -1;
      }
      writeIndex = writeIndex * 10 + value[offset] - '0';
    }
    return writeIndex;
  }
}
