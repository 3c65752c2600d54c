package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/**
 * What a restore knows about the backup that its states come from.
 *
 * @param startedAtMs wall time
 * @param isFormat1 whether the states have format 1
 * @param stampOffsetMs its stamp clock minus wall time at the start, or {@link #NO_OFFSET}
 */
public record BackupSource(
    long clusterId, long startedAtMs, boolean isFormat1, long stampOffsetMs) {
  public static final long NO_OFFSET = Long.MAX_VALUE;

  /** For a command that does not name the source. It counts as another cluster. */
  public static final BackupSource UNKNOWN = new BackupSource(0, 0, false);

  public static final Codec<BackupSource> CODEC =
      Codec.of(
          (source, output) ->
              output
                  .writeLong(source.clusterId)
                  .writeLong(source.startedAtMs)
                  .writeBoolean(source.isFormat1)
                  .writeLong(source.stampOffsetMs),
          input ->
              new BackupSource(
                  input.readLong(), input.readLong(), input.readBoolean(), input.readLong()));

  public BackupSource {
    if (stampOffsetMs < -SourceEntries.ABOVE_ALL_FLOORS_MS) {
      throw new IllegalArgumentException("no clock has stampOffsetMs=" + stampOffsetMs);
    }
  }

  public BackupSource(long clusterId, long startedAtMs, boolean isFormat1) {
    this(clusterId, startedAtMs, isFormat1, NO_OFFSET);
  }
}
