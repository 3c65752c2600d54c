package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects one line across buffers, reading each byte once. Not thread-safe. */
final class LineReader {
  static final int MAX_LINE_BYTES = 64 * 1024;
  private static final int MAX_QUOTED_BYTES = 32;

  private static final int INITIAL_CAPACITY_BYTES = 64;

  private byte[] bytes = new byte[INITIAL_CAPACITY_BYTES];
  private int length;
  private boolean complete;
  private boolean endsWithCrLf;

  /** Consumes {@code input} through the next LF. Returns false if {@code input} ended first. */
  boolean readLine(ByteBuf input) {
    if (complete) {
      length = 0;
      complete = false;
    }
    int endIndex = input.writerIndex();
    for (int index = input.readerIndex(); index < endIndex; index++) {
      byte next = input.getByte(index);
      if (next == '\n') {
        input.readerIndex(index + 1);
        endsWithCrLf = length > 0 && bytes[length - 1] == '\r';
        if (endsWithCrLf) {
          length--;
        }
        complete = true;
        return true;
      }
      if (length == bytes.length) {
        growBuffer();
      }
      bytes[length++] = next;
    }
    input.readerIndex(endIndex);
    return false;
  }

  boolean isWithinLine() {
    return !complete && length > 0;
  }

  /** Frees the memory of a long line that is complete and no longer needed. */
  void shrinkBuffer() {
    if (complete && bytes.length > INITIAL_CAPACITY_BYTES) {
      bytes = new byte[INITIAL_CAPACITY_BYTES];
    }
  }

  /** Returns the memory that this line takes beyond that of a short one. */
  int getExtraBytes() {
    return bytes.length - INITIAL_CAPACITY_BYTES;
  }

  private void growBuffer() {
    if (length == MAX_LINE_BYTES) {
      throw new RespProtocolException("line exceeds maxLineBytes=" + MAX_LINE_BYTES);
    }
    bytes = Arrays.copyOf(bytes, length * 2);
  }

  int getLength() {
    return length;
  }

  byte getByte(int index) {
    return bytes[index];
  }

  byte[] copyRange(int fromIndex, int toIndex) {
    return Arrays.copyOfRange(bytes, fromIndex, toIndex);
  }

  /** Returns the line's first byte, which names the frame type. */
  byte getType() {
    if (length == 0 || !endsWithCrLf) {
      throw createError("expected a type byte and CRLF");
    }
    return bytes[0];
  }

  /** Returns the text after the type byte. */
  String getText() {
    return new String(bytes, 1, length - 1, UTF_8);
  }

  /** Parses the decimal integer after the type byte. */
  long parseInteger() {
    boolean negative = length > 1 && bytes[1] == '-';
    int index = negative ? 2 : 1;
    if (index >= length) {
      throw createError("expected an integer");
    }
    try {
      // Accumulated as a negative number, whose range includes Long.MIN_VALUE.
      long negated = 0;
      for (; index < length; index++) {
        int digit = bytes[index] - '0';
        if (digit < 0 || digit > 9) {
          throw createError("expected an integer");
        }
        negated = Math.subtractExact(Math.multiplyExact(negated, 10L), digit);
      }
      return negative ? negated : Math.negateExact(negated);
    } catch (ArithmeticException overflow) {
      throw createError("integer exceeds 64 bits");
    }
  }

  /** Returns an error that quotes the start of the line in printable ASCII. */
  RespProtocolException createError(String problem) {
    String start = new String(bytes, 0, Math.min(length, MAX_QUOTED_BYTES), UTF_8);
    return new RespProtocolException(problem + ", got '" + start.replaceAll("[^ -~]", "?") + "'");
  }
}
