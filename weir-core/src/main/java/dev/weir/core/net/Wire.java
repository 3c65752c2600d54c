package dev.weir.core.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Primitives of the peer and storage formats. Readers check a length before they allocate. */
public final class Wire {
  private Wire() {}

  /** Writes {@code value} as unsigned LEB128. */
  public static void writeVarLong(ByteBuf output, long value) {
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      output.writeByte((int) (remaining | 0x80));
      remaining >>>= 7;
    }
    output.writeByte((int) remaining);
  }

  public static long readVarLong(ByteBuf input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = input.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("varint is longer than 10 bytes");
  }

  public static int readVarInt(ByteBuf input) {
    return readBoundedInt(input, Integer.MAX_VALUE);
  }

  /** Reads the number of elements that follow, each of which takes at least one byte. */
  public static int readCount(ByteBuf input) {
    int count = readVarInt(input);
    if (count > input.readableBytes()) {
      throw new IllegalArgumentException(
          "count=" + count + " exceeds readableBytes=" + input.readableBytes());
    }
    return count;
  }

  public static void writeBytes(ByteBuf output, byte[] bytes) {
    writeVarLong(output, bytes.length);
    output.writeBytes(bytes);
  }

  public static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readCount(input)];
    input.readBytes(bytes);
    return bytes;
  }

  public static void writeString(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(UTF_8));
  }

  public static String readString(ByteBuf input) {
    return new String(readBytes(input), UTF_8);
  }

  /** Reads the ordinal of one of {@code constants}. */
  public static <E extends Enum<E>> E readEnum(ByteBuf input, E[] constants) {
    return constants[readBoundedInt(input, constants.length - 1)];
  }

  private static int readBoundedInt(ByteBuf input, int max) {
    long value = readVarLong(input);
    if (value < 0 || value > max) {
      throw new IllegalArgumentException("value=" + value + " is outside 0.." + max);
    }
    return (int) value;
  }
}
