package dev.weir.storage.run;

import dev.weir.core.codec.Wire;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;

/**
 * The encoded states of a key block, stored by byte position. The constant fields of a tag then
 * form long repetitions, and the random ones are apart from them. Immutable.
 *
 * <pre>
 * columns = stateBytes:varint... column...
 * column  = one byte of each state, or 0 beyond its end
 * </pre>
 */
final class StateColumns {
  private final byte[] content;
  private final int firstOffset;
  private final int[] stateLengths;

  /** {@code input} reads {@code content}, which ends with the columns. */
  StateColumns(byte[] content, ByteBuf input, int stateCount) {
    this.content = content;
    stateLengths = new int[stateCount];
    for (int i = 0; i < stateCount; i++) {
      stateLengths[i] = Wire.readCount(input);
    }
    firstOffset = input.readerIndex();
  }

  KeyState getState(int index) {
    return KeyStateCodec.METADATA.fromBytes(getEncodedState(index));
  }

  byte[] getEncodedState(int index) {
    byte[] encoded = new byte[stateLengths[index]];
    for (int i = 0; i < encoded.length; i++) {
      encoded[i] = content[firstOffset + i * stateLengths.length + index];
    }
    return encoded;
  }

  /** Encodes the states of one block after another. */
  static final class Builder {
    private final ByteBuf rows = Wire.createBuffer(1024);
    private final IntArrayList stateLengths = new IntArrayList();
    private int columnCount;

    /** {@code state} writes the form of {@link KeyStateCodec#METADATA}. */
    void addState(Consumer<ByteBuf> state) {
      int offset = rows.writerIndex();
      state.accept(rows);
      stateLengths.add(rows.writerIndex() - offset);
      columnCount = Math.max(columnCount, rows.writerIndex() - offset);
    }

    int getByteCount() {
      return columnCount * stateLengths.size();
    }

    void finishColumns(ByteBuf output) {
      stateLengths.forEach(length -> Wire.writeVarLong(output, length));
      int offset = output.writerIndex();
      byte[] target = output.writeZero(getByteCount()).array();
      byte[] source = rows.array();
      int stateCount = stateLengths.size();
      for (int index = 0, sourceOffset = 0; index < stateCount; index++) {
        int length = stateLengths.getInt(index);
        for (int i = 0; i < length; i++) {
          target[offset + i * stateCount + index] = source[sourceOffset + i];
        }
        sourceOffset += length;
      }
      rows.clear();
      stateLengths.clear();
      columnCount = 0;
    }
  }
}
