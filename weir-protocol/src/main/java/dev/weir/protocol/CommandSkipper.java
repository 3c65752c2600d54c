package dev.weir.protocol;

import io.netty.buffer.ByteBuf;

/**
 * Counts and discards commands that are refused unread. It allocates nothing and scans a plain
 * array, so it is fast before the optimizing compiler has run.
 *
 * <p>It skips only what {@link RequestDecoder} would decode as a command, and leaves every other
 * frame to it. Not thread-safe; one instance can serve many connections.
 */
public final class CommandSkipper {
  /** A larger command is not skipped. */
  private static final int WINDOW_BYTES = 16 * 1024;

  /** Selects the commands to skip. */
  @FunctionalInterface
  public interface NameFilter {
    boolean matchesName(byte[] bytes, int offset, int length);
  }

  private final NameFilter filter;

  /** A zero byte follows the content, so no token can extend past it. */
  private final byte[] window = new byte[WINDOW_BYTES + 1];

  public CommandSkipper(NameFilter filter) {
    this.filter = filter;
  }

  /**
   * Skips some of the complete commands at the start of {@code input}, and returns their count. It
   * is 0 only if the first cannot be skipped. {@code input} must be at the start of a request.
   */
  public int skipCommands(ByteBuf input) {
    int windowLength = Math.min(WINDOW_BYTES, input.readableBytes());
    input.getBytes(input.readerIndex(), window, 0, windowLength);
    window[windowLength] = 0;
    int skippedBytes = 0;
    int commandCount = 0;
    for (int endIndex; (endIndex = findCommandEnd(skippedBytes, windowLength)) > 0; ) {
      skippedBytes = endIndex;
      commandCount++;
    }
    input.skipBytes(skippedBytes);
    return commandCount;
  }

  /** Returns -1 if the command at {@code startIndex} cannot be skipped. */
  private int findCommandEnd(int startIndex, int windowLength) {
    byte[] bytes = window;
    int index = startIndex;
    int argumentCount = 0;
    // Header 0 is that of the array.
    for (int headerIndex = 0; headerIndex <= argumentCount; headerIndex++) {
      if (bytes[index] != (headerIndex == 0 ? '*' : '$') || !isDigit(bytes[index + 1])) {
        return -1;
      }
      int number = bytes[index + 1] - '0';
      for (index += 2; isDigit(bytes[index]) && number < WINDOW_BYTES; index++) {
        number = number * 10 + bytes[index] - '0';
      }
      if (!isLineEnd(bytes, index)) {
        return -1;
      }
      index += 2;
      if (headerIndex == 0) {
        argumentCount = number;
      } else if (index + number < windowLength
          && isLineEnd(bytes, index + number)
          && (headerIndex > 1 || filter.matchesName(bytes, index, number))) {
        index += number + 2;
      } else {
        return -1;
      }
    }
    return argumentCount > 0 ? index : -1;
  }

  private static boolean isDigit(byte next) {
    return next >= '0' && next <= '9';
  }

  private static boolean isLineEnd(byte[] bytes, int index) {
    return bytes[index] == '\r' && bytes[index + 1] == '\n';
  }
}
