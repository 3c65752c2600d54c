package dev.weir.storage.run;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyBound;
import dev.weir.core.version.Key;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Locates the key blocks of a run by key and by entry index. Immutable.
 *
 * <pre>
 * directory = blockCount (orderHash:i64 firstKey {@link BlockAddress} entryCount shareMask:i64)...
 * </pre>
 *
 * <p>Bit i of a share mask stands for index i of {@link RunLayout#valueShares}.
 */
final class RunDirectory {
  private final byte[] content;
  private final int[] recordOffsets;

  /** Ends with the run's entry count. */
  private final int[] firstEntryIndexes;

  RunDirectory(byte[] content) {
    this.content = content;
    ByteBuf input = Wire.wrapBytes(content);
    recordOffsets = new int[Wire.readCount(input)];
    firstEntryIndexes = new int[recordOffsets.length + 1];
    for (int i = 0; i < recordOffsets.length; i++) {
      recordOffsets[i] = input.readerIndex();
      readAddress(input);
      firstEntryIndexes[i + 1] = firstEntryIndexes[i] + Wire.readVarInt(input);
      input.skipBytes(Long.BYTES);
    }
  }

  static void writeRecord(
      ByteBuf output, Key firstKey, BlockAddress block, int entryCount, long shareMask) {
    Key.CODEC.encode(firstKey, output.writeLong(firstKey.getOrderHash()));
    BlockAddress.CODEC.encode(block, output);
    Wire.writeVarLong(output, entryCount);
    output.writeLong(shareMask);
  }

  private static BlockAddress readAddress(ByteBuf record) {
    return BlockAddress.CODEC.decode(
        record.skipBytes(Wire.readCount(record.skipBytes(Long.BYTES))));
  }

  private ByteBuf openRecord(int blockIndex) {
    return Wire.wrapBytes(content).readerIndex(recordOffsets[blockIndex]);
  }

  int getBlockCount() {
    return recordOffsets.length;
  }

  BlockAddress getAddress(int blockIndex) {
    return readAddress(openRecord(blockIndex));
  }

  /** Returns the shares that hold the values of a block. */
  long getShareMask(int blockIndex) {
    ByteBuf record = openRecord(blockIndex);
    readAddress(record);
    Wire.readVarInt(record);
    return record.readLong();
  }

  /** Returns the position just below the first key of a block. */
  KeyBound getLowerBound(int blockIndex) {
    ByteBuf record = openRecord(blockIndex);
    return new KeyBound(record.readLong(), Wire.readBytes(record));
  }

  int getFirstEntryIndex(int blockIndex) {
    return firstEntryIndexes[blockIndex];
  }

  int findBlockOfEntry(int entryIndex) {
    int index = Arrays.binarySearch(firstEntryIndexes, entryIndex);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the last block whose first key is below {@code bound}, or -1. */
  int findLastBlockBelow(KeyBound bound) {
    int low = 0;
    for (int high = getBlockCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getLowerBound(middle).isBelow(bound)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
