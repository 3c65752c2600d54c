package dev.weir.core.restore;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.ClusterOrigin;

/**
 * What a restore knows about the backup that its states come from.
 *
 * @param startedAtMs wall time
 * @param isFormat1 whether release 0.1.0 wrote the states
 * @param stampOffsetMs its stamp clock minus wall time at the start, or {@link #NO_OFFSET}
 * @param hasNewOrigin whether the backup counts as a history of its own, which no floor covers
 * @param wallHistory release 0.4.0 decodes only {@link WallHistory#UNKNOWN}
 */
public record BackupSource(
    long clusterId,
    long startedAtMs,
    boolean isFormat1,
    long stampOffsetMs,
    boolean hasNewOrigin,
    WallHistory wallHistory) {
  public static final long NO_OFFSET = Long.MAX_VALUE;

  private static final long MAX_TIME_MS = 1L << 48;
  private static final int FORMAT_1_FLAG = 1;
  private static final int NEW_ORIGIN_FLAG = 2;
  private static final int WALL_HISTORY_FLAG = 4;

  public static final Codec<BackupSource> CODEC =
      Codec.of(
          (source, output) -> {
            boolean hasWallHistory = !source.wallHistory.equals(WallHistory.UNKNOWN);
            output
                .writeLong(source.clusterId)
                .writeLong(source.startedAtMs)
                .writeByte(
                    (source.isFormat1 ? FORMAT_1_FLAG : 0)
                        | (source.hasNewOrigin ? NEW_ORIGIN_FLAG : 0)
                        | (hasWallHistory ? WALL_HISTORY_FLAG : 0))
                .writeLong(source.stampOffsetMs);
            if (hasWallHistory) {
              output
                  .writeLong(source.wallHistory.maxWallMs())
                  .writeLong(source.wallHistory.preStepOffsetMs());
            }
          },
          input -> {
            long clusterId = input.readLong();
            long startedAtMs = input.readLong();
            int flags = input.readByte();
            return new BackupSource(
                clusterId,
                startedAtMs,
                (flags & FORMAT_1_FLAG) != 0,
                input.readLong(),
                (flags & NEW_ORIGIN_FLAG) != 0,
                (flags & WALL_HISTORY_FLAG) == 0
                    ? WallHistory.UNKNOWN
                    : new WallHistory(input.readLong(), input.readLong()));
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
    this(
        clusterId,
        startedAtMs,
        isFormat1,
        stampOffsetMs,
        /* hasNewOrigin= */ false,
        WallHistory.UNKNOWN);
  }

  public BackupSource(long clusterId, long startedAtMs, boolean isFormat1) {
    this(clusterId, startedAtMs, isFormat1, NO_OFFSET);
  }

  /** Corrects the wall time of a backup that is known to have started by {@code maxMs}. */
  public BackupSource limitStartTime(long maxMs) {
    if (startedAtMs <= maxMs || stampOffsetMs == NO_OFFSET) {
      return this;
    }
    return new BackupSource(
        clusterId,
        maxMs,
        isFormat1,
        stampOffsetMs + startedAtMs - maxMs,
        hasNewOrigin,
        wallHistory);
  }

  public BackupSource withNewOrigin() {
    return new BackupSource(
        clusterId, startedAtMs, isFormat1, stampOffsetMs, /* hasNewOrigin= */ true, wallHistory);
  }

  public BackupSource withWallHistory(WallHistory history) {
    return new BackupSource(
        clusterId, startedAtMs, isFormat1, stampOffsetMs, hasNewOrigin, history);
  }
}
