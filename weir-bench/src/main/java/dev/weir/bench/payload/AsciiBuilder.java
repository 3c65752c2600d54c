package dev.weir.bench.payload;

import java.util.Arrays;

/** Builds ASCII text in a fixed buffer, with no object per number. Not thread-safe. */
final class AsciiBuilder {
  private static final String HEX_DIGITS = "0123456789abcdef";

  private final byte[] bytes;
  private int length;

  AsciiBuilder(int capacity) {
    bytes = new byte[capacity];
  }

  /** {@code text} must be ASCII. */
  @SuppressWarnings("deprecation") // Only this overload copies without a temporary array.
  AsciiBuilder appendText(String text) {
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    return this;
  }

  /** Appends {@code prefix}, then {@code unscaledValue} with {@code scale} decimal places. */
  AsciiBuilder appendNumber(String prefix, long unscaledValue, int scale) {
    appendText(prefix);
    if (unscaledValue < 0) {
      bytes[length++] = '-';
    }
    long remainder = Math.abs(unscaledValue);
    int digitCount = 1;
    for (long limit = 10; limit <= remainder; limit *= 10) {
      digitCount++;
    }
    digitCount = Math.max(digitCount, scale + 1);
    length += scale > 0 ? digitCount + 1 : digitCount;
    int offset = length;
    for (int digitIndex = 0; digitIndex < digitCount; digitIndex++) {
      if (digitIndex == scale && scale > 0) {
        bytes[--offset] = '.';
      }
      bytes[--offset] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    }
    return this;
  }

  /** Appends {@code prefix}, then the last {@code digitCount} digits of the non-negative value. */
  AsciiBuilder appendDigits(String prefix, long value, int digitCount) {
    appendText(prefix);
    for (int offset = length + digitCount - 1; offset >= length; offset--, value /= 10) {
      bytes[offset] = (byte) ('0' + value % 10);
    }
    length += digitCount;
    return this;
  }

  AsciiBuilder appendHex(String prefix, long bits, int digitCount) {
    return appendText(prefix).appendSymbols(HEX_DIGITS, bits, digitCount);
  }

  /** Encodes the low {@code bits}. The length of {@code alphabet} must be a power of two. */
  AsciiBuilder appendSymbols(String alphabet, long bits, int symbolCount) {
    int bitsPerSymbol = Integer.numberOfTrailingZeros(alphabet.length());
    for (int index = 0; index < symbolCount; index++, bits >>>= bitsPerSymbol) {
      bytes[length++] = (byte) alphabet.charAt((int) bits & (alphabet.length() - 1));
    }
    return this;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }
}
