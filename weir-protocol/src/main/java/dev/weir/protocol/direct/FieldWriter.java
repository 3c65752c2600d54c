package dev.weir.protocol.direct;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects small fields in an array, since each call to a pooled buffer costs several checks. */
final class FieldWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[128];
  private int length;

  void writeByte(int value) {
    ensureCapacity(1);
    bytes[length++] = (byte) value;
  }

  void writeInt(int value) {
    ensureCapacity(Integer.BYTES);
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[length++] = (byte) (value >>> shift);
    }
  }

  void writeVarint(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    long remaining = value;
    for (; remaining >>> 7 != 0; remaining >>>= 7) {
      bytes[length++] = (byte) (remaining | 0x80);
    }
    bytes[length++] = (byte) remaining;
  }

  void writeDelta(long value, long previous) {
    long delta = value - previous;
    writeVarint(delta << 1 ^ delta >> (Long.SIZE - 1));
  }

  /** Writes the length and the bytes of a range of {@code source}. */
  void writeBytes(byte[] source, int startIndex, int endIndex) {
    int byteCount = endIndex - startIndex;
    writeVarint(byteCount);
    ensureCapacity(byteCount);
    System.arraycopy(source, startIndex, bytes, length, byteCount);
    length += byteCount;
  }

  /** Appends the fields to {@code output}, and removes them from this writer. */
  void drainTo(ByteBuf output) {
    output.writeBytes(bytes, 0, length);
    length = 0;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  private void ensureCapacity(int addedBytes) {
    if (length + addedBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + addedBytes));
    }
  }
}
