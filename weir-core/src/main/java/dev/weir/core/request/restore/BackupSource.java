package dev.weir.core.request.restore;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.EnumSet;
import java.util.Set;

/**
 * What a restore knows about the backup or the link that its states come from.
 *
 * @param startedAtMs wall time
 * @param stampOffsetMs the source's stamp clock minus wall time at the start, or {@link #NO_OFFSET}
 */
public record BackupSource(long clusterId, long startedAtMs, long stampOffsetMs, Set<Flag> flags) {
  public static final long NO_OFFSET = Long.MAX_VALUE;

  private static final long MAX_TIME_MS = 1L << 48;

  /** The ordinal is the bit in the encoding. */
  public enum Flag {
    /** Release 0.1.0 wrote the states. */
    FORMAT_1_STATES,
    /** The backup counts as a history of its own, which no floor covers. */
    NEW_ORIGIN,
    /** Release 0.1.0 or 0.2.0 wrote the backup, so a later writer floor can cover its values. */
    FORMAT_1_BACKUP,
    /** The operator has confirmed a jump of the target's clock far beyond wall time. */
    ACCEPTS_CLOCK_JUMP
  }

  public static final Codec<BackupSource> CODEC =
      Codec.of(
          (source, output) ->
              output
                  .writeLong(source.clusterId)
                  .writeLong(source.startedAtMs)
                  .writeByte(source.flags.stream().mapToInt(it -> 1 << it.ordinal()).sum())
                  .writeLong(source.stampOffsetMs),
          input -> {
            long clusterId = input.readLong();
            long startedAtMs = input.readLong();
            int bits = input.readByte();
            Set<Flag> flags = EnumSet.allOf(Flag.class);
            flags.removeIf(it -> (bits & (1 << it.ordinal())) == 0);
            return new BackupSource(clusterId, startedAtMs, input.readLong(), flags);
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
    flags = Set.copyOf(flags);
  }

  public BackupSource(long clusterId, long startedAtMs, long stampOffsetMs) {
    this(clusterId, startedAtMs, stampOffsetMs, Set.of());
  }

  public BackupSource withFlags(Set<Flag> addedFlags) {
    Set<Flag> union = EnumSet.noneOf(Flag.class);
    union.addAll(flags);
    union.addAll(addedFlags);
    return new BackupSource(clusterId, startedAtMs, stampOffsetMs, union);
  }

  public boolean hasFlag(Flag flag) {
    return flags.contains(flag);
  }

  /**
   * Returns a time that the source's stamp clock had reached when it exported {@code state}, or 0.
   *
   * @param wallMs the present time. The host that took the backup may have had a fast clock.
   */
  public long getMinStampMs(KeyState state, long wallMs) {
    long stampMs = stampOffsetMs == NO_OFFSET ? 0 : Math.min(startedAtMs, wallMs) + stampOffsetMs;
    for (Version version : state.versions()) {
      stampMs = Math.max(stampMs, version.timestampMs());
    }
    return stampMs;
  }
}
