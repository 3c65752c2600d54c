package dev.weir.core.clock;

import dev.weir.core.codec.Codec;

/**
 * The latest return of a disk that the horizon passed without its reports, because it was replaced
 * or fenced. Only such a disk holds writes that a complete copy has never merged.
 *
 * @param endStampMs all writes on the disk have lower stamps
 * @param returnStampMs the cluster's clock at the return
 */
public record OldDiskReturn(long endStampMs, long returnStampMs) {
  static final OldDiskReturn NONE = new OldDiskReturn(0, 0);

  static final Codec<OldDiskReturn> CODEC =
      Codec.of(
          (value, output) -> output.writeLong(value.endStampMs).writeLong(value.returnStampMs),
          input -> new OldDiskReturn(input.readLong(), input.readLong()));

  OldDiskReturn merge(OldDiskReturn other) {
    return other.endStampMs <= endStampMs && other.returnStampMs <= returnStampMs
        ? this
        : new OldDiskReturn(
            Math.max(endStampMs, other.endStampMs), Math.max(returnStampMs, other.returnStampMs));
  }
}
