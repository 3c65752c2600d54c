package dev.weir.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Primitives of the peer and storage formats. Readers check a length before they allocate. */
public final class Wire {
  /** The top bit of each byte of a word, which in a varint means that another byte follows. */
  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private Wire() {}

  /**
   * Returns a growing heap buffer. Codecs should see no other heap class: the JIT compiler would
   * stop inlining, and they would take three times as long.
   */
  public static ByteBuf createBuffer(int initialCapacity) {
    return new ArrayBuffer(initialCapacity);
  }

  /** Returns a buffer that reads {@code bytes}, of the same class as {@link #createBuffer}. */
  public static ByteBuf wrapBytes(byte[] bytes) {
    return new ArrayBuffer(bytes);
  }

  /** Writes {@code value} as unsigned LEB128. It may overwrite 6 bytes past the writer index. */
  public static void writeVarLong(ByteBuf output, long value) {
    if (value >>> 7 == 0) {
      output.writeByte((int) value);
    } else if (value >>> 56 == 0 && output.writableBytes() >= Long.BYTES) {
      // One 8-byte store: timestamps take 6 bytes, and each call to the buffer checks its bounds.
      int length = (Long.SIZE - Long.numberOfLeadingZeros(value) + 6) / 7;
      long word = (value & 0x0FFFFFFFL) | (value & 0x00FFFFFFF0000000L) << 4;
      word = (word & 0x00003FFF00003FFFL) | (word & 0x0FFFC0000FFFC000L) << 2;
      word = (word & 0x007F007F007F007FL) | (word & 0x3F803F803F803F80L) << 1;
      int index = output.writerIndex();
      output.setLongLE(index, word | CONTINUATION_BITS >>> (Long.SIZE - 8 * (length - 1)));
      output.writerIndex(index + length);
    } else {
      writeVarLongBytewise(output, value);
    }
  }

  private static void writeVarLongBytewise(ByteBuf output, long value) {
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      output.writeByte((int) (remaining | 0x80));
      remaining >>>= 7;
    }
    output.writeByte((int) remaining);
  }

  public static long readVarLong(ByteBuf input) {
    byte first = input.readByte();
    if (first >= 0) {
      return first;
    }
    int index = input.readerIndex() - 1;
    long word = input.readableBytes() >= Long.BYTES - 1 ? input.getLongLE(index) : -1;
    long lastByteBits = ~word & CONTINUATION_BITS;
    if (lastByteBits == 0) {
      return readVarLongBytewise(input.readerIndex(index));
    }
    input.readerIndex(index + Long.numberOfTrailingZeros(lastByteBits) / 8 + 1);
    word &= lastByteBits ^ (lastByteBits - 1);
    word = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
    word = (word & 0x00003FFF00003FFFL) | (word & 0x3FFF00003FFF0000L) >>> 2;
    return (word & 0x0FFFFFFFL) | (word & 0x0FFFFFFF00000000L) >>> 4;
  }

  private static long readVarLongBytewise(ByteBuf input) {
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
