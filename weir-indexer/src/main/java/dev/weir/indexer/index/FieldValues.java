package dev.weir.indexer.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of the indexed fields of one key, in one array. Each is {@code length:u16 json}, with
 * a length of 0 for an absent field. Unused bytes can follow the last.
 */
public final class FieldValues {
  /** Bounds the memory of a key. A longer value counts as absent. */
  public static final int MAX_VALUE_BYTES = 1024;

  private static final byte[] NONE = {};

  private FieldValues() {}

  public static byte[] encodeValues(byte[][] values) {
    if (values.length == 0) {
      return NONE;
    }
    int totalBytes = 0;
    for (byte[] value : values) {
      totalBytes += Character.BYTES + getStoredLength(value);
    }
    ByteBuffer output = ByteBuffer.allocate(totalBytes);
    for (byte[] value : values) {
      int length = getStoredLength(value);
      output.putChar((char) length).put(value == null ? NONE : value, 0, length);
    }
    return output.array();
  }

  private static int getStoredLength(byte @Nullable [] value) {
    return value == null || value.length > MAX_VALUE_BYTES ? 0 : value.length;
  }

  /** Returns the JSON of a field, or null if it is absent. */
  public static @Nullable String findValue(byte[] fields, int fieldIndex) {
    int offset = getOffset(fields, fieldIndex);
    int length = getLength(fields, offset);
    return length == 0 ? null : new String(fields, offset + Character.BYTES, length, UTF_8);
  }

  static boolean hasValue(byte[] fields, int fieldIndex, byte[] json) {
    int offset = getOffset(fields, fieldIndex);
    int start = offset + Character.BYTES;
    return json.length > 0
        && Arrays.equals(fields, start, start + getLength(fields, offset), json, 0, json.length);
  }

  private static int getOffset(byte[] fields, int fieldIndex) {
    int offset = 0;
    for (int index = 0; index < fieldIndex; index++) {
      offset += Character.BYTES + getLength(fields, offset);
    }
    return offset;
  }

  private static int getLength(byte[] fields, int offset) {
    return Byte.toUnsignedInt(fields[offset]) << Byte.SIZE | Byte.toUnsignedInt(fields[offset + 1]);
  }
}
