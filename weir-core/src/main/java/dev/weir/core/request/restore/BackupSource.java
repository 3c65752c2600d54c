package dev.weir.core.request.restore;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.ClusterOrigin;

/**
 * What a restore knows about the backup that its states come from.
 *
 * @param startedAtMs wall time
 * @param isFormat1 whether release 0.1.0 wrote the states
 * @param stampOffsetMs its stamp clock minus wall time at the start, or {@link #NO_OFFSET}
 * @param hasNewOrigin whether the backup counts as a history of its own, which no floor covers
 */
public record BackupSource(
    long clusterId, long startedAtMs, boolean isFormat1, long stampOffsetMs, boolean hasNewOrigin) {
  public static final long NO_OFFSET = Long.MAX_VALUE;

  private static final long MAX_TIME_MS = 1L << 48;
  private static final int FORMAT_1_FLAG = 1;
  private static final int NEW_ORIGIN_FLAG = 2;

  public static final Codec<BackupSource> CODEC =
      Codec.of(
          (source, output) ->
              output
                  .writeLong(source.clusterId)
                  .writeLong(source.startedAtMs)
                  .writeByte(
                      (source.isFormat1 ? FORMAT_1_FLAG : 0)
                          | (source.hasNewOrigin ? NEW_ORIGIN_FLAG : 0))
                  .writeLong(source.stampOffsetMs),
          input -> {
            long clusterId = input.readLong();
            long startedAtMs = input.readLong();
            int flags = input.readByte();
            return new BackupSource(
                clusterId,
                startedAtMs,
                (flags & FORMAT_1_FLAG) != 0,
                input.readLong(),
                (flags & NEW_ORIGIN_FLAG) != 0);
          });

  public BackupSource {
    if (clusterId == ClusterOrigin.THIS_CLUSTER) {
      throw new IllegalArgumentException("no cluster has clusterId=" + clusterId);
    }
    if (startedAtMs < 0 || startedAtMs > MAX_TIME_MS) {
      throw new IllegalArgumentException("no clock has startedAtMs=" + startedAtMs);
    }
    if (stampOffsetMs != NO_OFFSET
        && (stampOffsetMs < -MAX_TIME_MS || stampOffsetMs > MAX_TIME_MS)) {
      throw new IllegalArgumentException("no clock has stampOffsetMs=" + stampOffsetMs);
    }
  }

  public BackupSource(long clusterId, long startedAtMs, boolean isFormat1, long stampOffsetMs) {
    this(clusterId, startedAtMs, isFormat1, stampOffsetMs, /* hasNewOrigin= */ false);
  }

  public BackupSource(long clusterId, long startedAtMs, boolean isFormat1) {
    this(clusterId, startedAtMs, isFormat1, NO_OFFSET);
  }

  /** Corrects the wall time of a backup that is known to have started by {@code maxMs}. */
  public BackupSource limitStartTime(long maxMs) {
    if (startedAtMs <= maxMs || stampOffsetMs == NO_OFFSET) {
      return this;
    }
    return withStart(maxMs, stampOffsetMs + startedAtMs - maxMs);
  }

  public BackupSource withStart(long newStartedAtMs, long newStampOffsetMs) {
    return new BackupSource(clusterId, newStartedAtMs, isFormat1, newStampOffsetMs, hasNewOrigin);
  }

  public BackupSource withNewOrigin() {
    return new BackupSource(
        clusterId, startedAtMs, isFormat1, stampOffsetMs, /* hasNewOrigin= */ true);
  }
}
