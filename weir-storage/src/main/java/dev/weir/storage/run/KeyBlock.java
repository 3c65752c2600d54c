package dev.weir.storage.run;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyBound;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Consecutive entries of a run. Each has a key, its state without a location, and a reference to
 * its value. All integers are varints. Immutable.
 *
 * <pre>
 * block = entryCount keyBytes valueBlockCount {@link BlockAddress}... key... value... {@link StateColumns}
 * key   = sharedPrefixBytes suffixBytes suffix
 * value = valueBlockIndex gapBytes valueBytes; the gap follows the previous value of that block
 * </pre>
 */
public final class KeyBlock {
  private final byte[] keys;
  private final List<BlockAddress> valueBlocks;
  private final int[] keyOffsets;
  private final StateColumns states;

  /** The block index, offset and length of each value, in turn. */
  private final int[] valueFields;

  KeyBlock(byte[] content) {
    ByteBuf input = Wire.wrapBytes(content);
    int entryCount = Wire.readCount(input);
    keys = new byte[Math.min(Wire.readVarInt(input), entryCount * RunWriter.MAX_KEY_BYTES)];
    valueBlocks = Builder.ADDRESSES_CODEC.decode(input);
    keyOffsets = new int[entryCount + 1];
    for (int i = 0; i < entryCount; i++) {
      int sharedBytes = Wire.readVarInt(input);
      int suffixBytes = Wire.readVarInt(input);
      System.arraycopy(keys, keyOffsets[Math.max(0, i - 1)], keys, keyOffsets[i], sharedBytes);
      System.arraycopy(
          content, input.readerIndex(), keys, keyOffsets[i] + sharedBytes, suffixBytes);
      input.readerIndex(input.readerIndex() + suffixBytes);
      keyOffsets[i + 1] = keyOffsets[i] + sharedBytes + suffixBytes;
    }
    valueFields = new int[3 * entryCount];
    int[] endOffsets = new int[valueBlocks.size()];
    for (int i = 0; i < valueFields.length; i += 3) {
      int blockIndex = Wire.readVarInt(input);
      valueFields[i] = blockIndex;
      valueFields[i + 1] = endOffsets[blockIndex] + Wire.readVarInt(input);
      valueFields[i + 2] = Wire.readVarInt(input);
      endOffsets[blockIndex] = valueFields[i + 1] + valueFields[i + 2];
    }
    states = new StateColumns(content, input, entryCount);
  }

  int getEntryCount() {
    return keyOffsets.length - 1;
  }

  Key getKey(int index) {
    return new Key(Arrays.copyOfRange(keys, keyOffsets[index], keyOffsets[index + 1]));
  }

  boolean hasKey(int index, Key key) {
    return Arrays.equals(
        keys, keyOffsets[index], keyOffsets[index + 1], key.getBytes(), 0, key.getBytes().length);
  }

  KeyState getState(int index) {
    return states.getState(index);
  }

  byte[] getEncodedState(int index) {
    return states.getEncodedState(index);
  }

  ValueReference getValue(int index) {
    return new ValueReference(
        valueBlocks.get(valueFields[3 * index]),
        valueFields[3 * index + 1],
        valueFields[3 * index + 2]);
  }

  /** Returns the number of keys below {@code bound}. */
  int countKeysBelow(KeyBound bound) {
    int low = 0;
    for (int high = getEntryCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (bound.isBelow(getKey(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Encodes one block after another. */
  static final class Builder {
    private static final Codec<List<BlockAddress>> ADDRESSES_CODEC =
        Codec.listOf(BlockAddress.CODEC);

    /** Stands for the value block that is still being filled. */
    static final BlockAddress OPEN_BLOCK = new BlockAddress(0, 0, 0);

    private final ByteBuf keyColumn = Wire.createBuffer(1024);
    private final ByteBuf valueColumn = Wire.createBuffer(1024);
    private final StateColumns.Builder states = new StateColumns.Builder();
    private final ByteBuf output = Wire.createBuffer(1024);
    private final List<BlockAddress> valueBlocks = new ArrayList<>();
    private final IntArrayList endOffsets = new IntArrayList();
    private byte[] previousKey = {};
    private int entryCount;
    private int keyBytes;

    int getEntryCount() {
      return entryCount;
    }

    int getContentBytes() {
      return keyBytes + states.getByteCount();
    }

    /** The values of one block must come in the order of their offsets. */
    void addEntry(Key key, Consumer<ByteBuf> keyState, ValueReference value) {
      byte[] bytes = key.getBytes();
      int sharedBytes = Arrays.mismatch(previousKey, bytes);
      Wire.writeVarLong(keyColumn, sharedBytes);
      Wire.writeVarLong(keyColumn, bytes.length - sharedBytes);
      keyColumn.writeBytes(bytes, sharedBytes, bytes.length - sharedBytes);
      previousKey = bytes;
      keyBytes += bytes.length;
      entryCount++;
      addValue(value);
      states.addState(keyState);
    }

    private void addValue(ValueReference value) {
      int blockIndex = valueBlocks.lastIndexOf(value.block());
      if (blockIndex < 0) {
        blockIndex = valueBlocks.size();
        valueBlocks.add(value.block());
        endOffsets.add(0);
      }
      int previousEnd = endOffsets.set(blockIndex, value.offset() + value.length());
      Wire.writeVarLong(valueColumn, blockIndex);
      Wire.writeVarLong(
          valueColumn, Objects.checkIndex(value.offset() - previousEnd, Integer.MAX_VALUE));
      Wire.writeVarLong(valueColumn, value.length());
    }

    boolean usesSegment(int segmentId) {
      return valueBlocks.stream().anyMatch(block -> block.getSegmentId() == segmentId);
    }

    void resolveOpenBlock(BlockAddress address) {
      valueBlocks.set(valueBlocks.lastIndexOf(OPEN_BLOCK), address);
    }

    /** Returns the block's content, valid until the next call, and starts an empty block. */
    ByteBuf finishBlock() {
      Wire.writeVarLong(output.clear(), entryCount);
      Wire.writeVarLong(output, keyBytes);
      ADDRESSES_CODEC.encode(valueBlocks, output);
      for (ByteBuf column : List.of(keyColumn, valueColumn)) {
        output.writeBytes(column.array(), 0, column.writerIndex());
        column.clear();
      }
      states.finishColumns(output);
      valueBlocks.clear();
      endOffsets.clear();
      previousKey = new byte[0];
      entryCount = 0;
      keyBytes = 0;
      return output;
    }
  }
}
