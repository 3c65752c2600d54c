package dev.weir.storage.run;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.storage.log.Addresses;

/**
 * Where a block is stored.
 *
 * @param address that of its frame
 * @param contentBytes its length after decompression
 */
public record BlockAddress(long address, int frameBytes, int contentBytes) {
  static final Codec<BlockAddress> CODEC =
      Codec.of(
          (block, output) -> {
            output.writeLong(block.address);
            Wire.writeVarLong(output, block.frameBytes);
            Wire.writeVarLong(output, block.contentBytes);
          },
          input ->
              new BlockAddress(input.readLong(), Wire.readVarInt(input), Wire.readVarInt(input)));

  public int getSegmentId() {
    return Addresses.getSegmentId(address);
  }
}
