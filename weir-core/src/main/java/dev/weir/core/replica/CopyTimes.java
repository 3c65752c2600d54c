package dev.weir.core.replica;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;

/**
 * What a replica claims about the states that it has read.
 *
 * @param completeMs its complete time throughout the read
 * @param watermarkMs its watermark after the read
 */
public record CopyTimes(long completeMs, long watermarkMs) {
  public static final CopyTimes NONE = new CopyTimes(0, 0);

  public static final Codec<CopyTimes> CODEC =
      Codec.of(
          (times, output) -> {
            Wire.writeVarLong(output, times.completeMs);
            Wire.writeVarLong(output, times.watermarkMs);
          },
          input -> new CopyTimes(Wire.readVarLong(input), Wire.readVarLong(input)));

  /** Is false if the read lasted so long that its states may predate the watermark. */
  public boolean isCompleteToWatermark() {
    return completeMs >= watermarkMs;
  }
}
