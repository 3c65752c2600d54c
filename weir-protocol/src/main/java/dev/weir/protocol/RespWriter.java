package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Appends RESP values to a buffer. Only nulls, maps and sets differ between the versions. */
public final class RespWriter {
  private static final int CRLF = ('\r' << 8) | '\n';

  private RespWriter() {}

  /** Writes {@code text} with line breaks replaced by spaces, so that it cannot end the frame. */
  public static void writeSimpleString(ByteBuf output, String text) {
    writeLine(output, '+', text);
  }

  /** Writes {@code -CODE message}, with line breaks replaced by spaces. */
  public static void writeError(ByteBuf output, ErrorCode code, String message) {
    writeError(output, code.name() + ' ' + message);
  }

  /** Writes an error whose {@code text} starts with a Redis code such as {@code NOPROTO}. */
  public static void writeError(ByteBuf output, String text) {
    writeLine(output, '-', text);
  }

  public static void writeInteger(ByteBuf output, long value) {
    writeHeader(output, ':', value);
  }

  public static void writeBulkString(ByteBuf output, byte[] bytes) {
    writeHeader(output, '$', bytes.length);
    output.writeBytes(bytes).writeShort(CRLF);
  }

  /** Writes {@code text} as UTF-8. */
  public static void writeBulkString(ByteBuf output, String text) {
    writeBulkString(output, text.getBytes(UTF_8));
  }

  /** Writes {@code value} as a bulk string of decimal digits. */
  public static void writeBulkDecimal(ByteBuf output, long value) {
    writeHeader(output, '$', countCharacters(value));
    writeDecimalLine(output, value);
  }

  public static void writeNull(ByteBuf output, RespVersion version) {
    if (version == RespVersion.RESP3) {
      output.writeByte('_').writeShort(CRLF);
    } else {
      writeHeader(output, '$', -1);
    }
  }

  public static void writeArrayHeader(ByteBuf output, int elementCount) {
    writeHeader(output, '*', elementCount);
  }

  /** Starts a map, which in RESP2 is an array of alternating keys and values. */
  public static void writeMapHeader(ByteBuf output, RespVersion version, int entryCount) {
    if (version == RespVersion.RESP3) {
      writeHeader(output, '%', entryCount);
    } else {
      writeArrayHeader(output, 2 * entryCount);
    }
  }

  /** Starts {@code [commandIndex, reply]}, the form of every reply after {@code KV.UNORDERED}. */
  public static void writeUnorderedHeader(ByteBuf output, long commandIndex) {
    writeArrayHeader(output, 2);
    writeInteger(output, commandIndex);
  }

  private static void writeLine(ByteBuf output, char type, String text) {
    output.writeByte(type);
    output.writeCharSequence(text.replace('\r', ' ').replace('\n', ' '), UTF_8);
    output.writeShort(CRLF);
  }

  private static void writeHeader(ByteBuf output, char type, long value) {
    if (value >= 0 && value <= 9) {
      output.writeInt((type << 24) | (('0' + (int) value) << 16) | CRLF);
    } else {
      writeDecimalLine(output.writeByte(type), value);
    }
  }

  private static void writeDecimalLine(ByteBuf output, long value) {
    int characterCount = countCharacters(value);
    output.ensureWritable(characterCount + 2);
    int startIndex = output.writerIndex();
    long remaining = value;
    for (int index = startIndex + characterCount - 1; index >= startIndex; index--) {
      output.setByte(index, '0' + Math.abs((int) (remaining % 10)));
      remaining /= 10;
    }
    if (value < 0) {
      output.setByte(startIndex, '-');
    }
    output.writerIndex(startIndex + characterCount).writeShort(CRLF);
  }

  private static int countCharacters(long value) {
    int characterCount = value < 0 ? 2 : 1;
    for (long remaining = value / 10; remaining != 0; remaining /= 10) {
      characterCount++;
    }
    return characterCount;
  }
}
