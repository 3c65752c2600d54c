package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;

/**
 * A position between two entries of a {@link ChangeLog}.
 *
 * @param runId identifies the process that created the block
 * @param checksum covers all earlier entries of that process. A process that is restored from a
 *     memory snapshot repeats the other components.
 */
public record ChangePosition(long runId, long blockNumber, int offset, int checksum) {
  /** Part of the cursor format. */
  public static final Codec<ChangePosition> CODEC =
      Codec.of(
          (position, output) -> {
            Wire.writeVarLong(output.writeLong(position.runId), position.blockNumber);
            Wire.writeVarLong(output, position.offset);
            output.writeInt(position.checksum);
          },
          input ->
              new ChangePosition(
                  input.readLong(),
                  Wire.readVarLong(input),
                  Wire.readVarInt(input),
                  input.readInt()));
}
