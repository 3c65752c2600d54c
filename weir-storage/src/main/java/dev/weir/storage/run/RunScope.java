package dev.weir.storage.run;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;

/**
 * What all entries of a run have in common, and the ranges of their times.
 *
 * @param window see {@link #getWindow}
 * @param lastCollectionMs the highest {@link KeyState#getCollectionTimeMs}
 */
public record RunScope(
    int partitionIndex, long window, long minStampMs, long maxStampMs, long lastCollectionMs) {
  static final Codec<RunScope> CODEC =
      Codec.of(
          (scope, output) ->
              output
                  .writeShort(scope.partitionIndex)
                  .writeLong(scope.window)
                  .writeLong(scope.minStampMs)
                  .writeLong(scope.maxStampMs)
                  .writeLong(scope.lastCollectionMs),
          input ->
              new RunScope(
                  input.readUnsignedShort(),
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  input.readLong()));

  private static final long MIN_WINDOW_MS = 1 << 16;
  private static final int MIN_WINDOWS_PER_TTL = 4;

  /**
   * Identifies a period of expiry times, a quarter to an eighth of the TTL long, by its midpoint.
   * Runs and their segments hold one window each.
   */
  public static long getWindow(Version version) {
    long widthMs =
        Long.highestOneBit(Math.max(MIN_WINDOW_MS, version.getTtlMs() / MIN_WINDOWS_PER_TTL));
    return (version.expiresAtMs() & -widthMs) + widthMs / 2;
  }

  /** {@code state} has one version. */
  public static RunScope of(int partitionIndex, KeyState state) {
    Version version = state.versions().get(0);
    return new RunScope(
        partitionIndex,
        getWindow(version),
        version.timestampMs(),
        version.timestampMs(),
        state.getCollectionTimeMs());
  }

  /** {@code toMs} is exclusive. */
  public boolean overlapsStamps(long fromMs, long toMs) {
    return minStampMs < toMs && maxStampMs >= fromMs;
  }

  public RunScope merge(RunScope other) {
    return new RunScope(
        partitionIndex,
        window,
        Math.min(minStampMs, other.minStampMs),
        Math.max(maxStampMs, other.maxStampMs),
        Math.max(lastCollectionMs, other.lastCollectionMs));
  }
}
