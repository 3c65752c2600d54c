package dev.weir.protocol.direct;

import java.util.Arrays;

/**
 * Reads what a {@link FieldWriter} wrote. Malformed input causes an {@link
 * IllegalArgumentException} before anything is allocated for it.
 */
final class FieldReader {
  private final byte[] bytes;
  private int offset;

  FieldReader(byte[] bytes) {
    this.bytes = bytes;
  }

  int readByte() {
    checkRemaining(1);
    return Byte.toUnsignedInt(bytes[offset++]);
  }

  int readInt() {
    return readByte() << 24 | readByte() << 16 | readByte() << 8 | readByte();
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw createError("a varint exceeds 64 bits");
  }

  long readDelta(long previous) {
    long zigzag = readVarint();
    return previous + (zigzag >>> 1 ^ -(zigzag & 1));
  }

  /** Reads the length of the field {@code name}, whose bytes follow. */
  int readLength(String name, int maxBytes) {
    long length = readVarint();
    if (length < 0 || length > maxBytes) {
      throw createError(
          name + " has " + Long.toUnsignedString(length) + " bytes; the limit is " + maxBytes);
    }
    checkRemaining((int) length);
    return (int) length;
  }

  byte[] readBytes(String name, int maxBytes) {
    int length = readLength(name, maxBytes);
    offset += length;
    return Arrays.copyOfRange(bytes, offset - length, offset);
  }

  /** Fills {@code target} from {@code startIndex} to its end. */
  void readInto(byte[] target, int startIndex) {
    int length = target.length - startIndex;
    checkRemaining(length);
    System.arraycopy(bytes, offset, target, startIndex, length);
    offset += length;
  }

  void checkEnd() {
    if (offset < bytes.length) {
      throw createError((bytes.length - offset) + " bytes follow the last record");
    }
  }

  IllegalArgumentException createError(String problem) {
    return new IllegalArgumentException("malformed frame at offset=" + offset + ": " + problem);
  }

  private void checkRemaining(int byteCount) {
    if (byteCount > bytes.length - offset) {
      throw createError("expected " + byteCount + " more bytes, got " + (bytes.length - offset));
    }
  }
}
