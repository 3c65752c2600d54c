package dev.weir.server.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;

/** Parses the arguments that RESP and HTTP share. Failures are {@link RequestException}s. */
public final class Arguments {
  private static final int MAX_QUOTED_BYTES = 64;

  private Arguments() {}

  public static Key parseKey(byte[] bytes) {
    if (bytes.length > Limits.MAX_KEY_BYTES) {
      throw new RequestException(
          ErrorCode.TOOLARGE,
          "key has " + bytes.length + " bytes; the limit is " + Limits.MAX_KEY_BYTES);
    }
    return new Key(bytes);
  }

  /** Parses decimal digits without creating a string. {@code min} is not negative. */
  public static long parseInteger(String name, byte[] digits, long min) {
    long value = digits.length == 0 ? -1 : 0;
    for (int index = 0; index < digits.length && value >= 0; index++) {
      int digit = digits[index] - '0';
      boolean isValid = digit >= 0 && digit <= 9 && value <= (Long.MAX_VALUE - digit) / 10;
      value = isValid ? value * 10 + digit : -1;
    }
    if (value < min) {
      throw new RequestException(
          name + " must be an integer from " + min + " to 2^63-1, but is " + quoteArgument(digits));
    }
    return value;
  }

  /** Compares without regard to letter case. {@code keyword} is upper-case ASCII. */
  public static boolean matchesKeyword(byte[] argument, String keyword) {
    return matchesKeyword(argument, 0, argument.length, keyword);
  }

  public static boolean matchesKeyword(byte[] bytes, int offset, int length, String keyword) {
    if (length != keyword.length()) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      int next = bytes[offset + index];
      if ((next >= 'a' && next <= 'z' ? next - 'a' + 'A' : next) != keyword.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the start of {@code argument} for an error message, without control characters. */
  public static String quoteArgument(byte[] argument) {
    String text = new String(argument, 0, Math.min(argument.length, MAX_QUOTED_BYTES), UTF_8);
    return "'"
        + text.replaceAll("\\p{Cc}", "?")
        + (argument.length > MAX_QUOTED_BYTES ? "...'" : "'");
  }
}
