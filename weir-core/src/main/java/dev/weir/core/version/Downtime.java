package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/**
 * Time that no stamp clock has counted: an outage of all nodes, or the time before the upgrade from
 * format 1 or a restore under an earlier peer protocol. Only wall clocks measure it, so it hides
 * values but frees none.
 *
 * @param endStampMs versions with a lower stamp may be older than their stamps say
 * @param offsetMs stamp minus wall time when the downtime ended. A later step of the wall clocks
 *     therefore does not lengthen it.
 * @param importEndStampMs untagged versions with a lower stamp may have been stamped after their
 *     TTL began
 */
public record Downtime(long endStampMs, long offsetMs, long importEndStampMs) {
  public static final Downtime NONE = new Downtime(0, 0, 0);

  public static final Codec<Downtime> CODEC =
      Codec.of(
          (downtime, output) ->
              output
                  .writeLong(downtime.endStampMs)
                  .writeLong(downtime.offsetMs)
                  .writeLong(downtime.importEndStampMs),
          input -> new Downtime(input.readLong(), input.readLong(), input.readLong()));

  /** The later downtime includes the earlier. Of two records of one, the longer counts. */
  public Downtime merge(Downtime other) {
    boolean isOtherLater =
        other.endStampMs > endStampMs
            || (other.endStampMs == endStampMs && other.offsetMs < offsetMs);
    Downtime later = isOtherLater ? other : this;
    return new Downtime(
        later.endStampMs, later.offsetMs, Math.max(importEndStampMs, other.importEndStampMs));
  }

  /**
   * Returns whether the TTL has ended at {@code stampMs} if the downtime counts. The version's wall
   * time may have been slow, so its stamp plus {@code lagMs} must agree, unless it was imported.
   */
  boolean hasExpired(Version version, long lagMs, long stampMs, OffsetHistory offsets) {
    long wallMs = stampMs - offsetMs;
    long writeStampMs = version.timestampMs() + lagMs;
    boolean mayBeImported =
        version.mayHaveImportStamp() && lagMs == 0 && writeStampMs < importEndStampMs;
    return writeStampMs < endStampMs
        && version.expiresAtMs() <= wallMs
        && (mayBeImported
            || version.getTtlMs() <= wallMs - (writeStampMs - offsets.getOffsetMs(writeStampMs)));
  }
}
