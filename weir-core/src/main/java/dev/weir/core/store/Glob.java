package dev.weir.core.store;

import java.io.ByteArrayOutputStream;
import java.util.BitSet;

/**
 * A pattern over bytes, with {@code *}, {@code ?}, {@code [a-c]}, {@code [^a-c]} and backslash
 * escapes. Immutable.
 *
 * <p>Matching is the bit-parallel Shift-And simulation of an NFA, so it reads each input byte once.
 * State {@code i} means that the first {@code i} elements other than {@code *} have matched.
 */
public final class Glob {
  /** Limits the state set to five words. */
  public static final int MAX_PATTERN_BYTES = 256;

  private static final int BYTE_VALUE_COUNT = 256;

  private final byte[] pattern;
  private final int wordCount;
  private final int finalState;

  /** For each byte value, {@link #wordCount} words with the states that it advances. */
  private final long[] advancingStates;

  /** The states that a {@code *} keeps active. */
  private final long[] loopingStates;

  /**
   * Takes ownership of {@code pattern}. Throws {@link IllegalArgumentException} if it is invalid.
   */
  public Glob(byte[] pattern) {
    if (pattern.length > MAX_PATTERN_BYTES) {
      throw new IllegalArgumentException(
          "the pattern has " + pattern.length + " bytes; the limit is " + MAX_PATTERN_BYTES);
    }
    this.pattern = pattern;
    wordCount = getWordCount(pattern.length);
    advancingStates = new long[BYTE_VALUE_COUNT * wordCount];
    loopingStates = new long[wordCount];
    int state = 0;
    for (var parser = new Parser(pattern); parser.hasInput(); ) {
      if (parser.skipByte('*')) {
        loopingStates[state / Long.SIZE] |= 1L << state;
      } else {
        for (int value : parser.parseElement().stream().toArray()) {
          advancingStates[value * wordCount + state / Long.SIZE] |= 1L << state;
        }
        state++;
      }
    }
    finalState = state;
  }

  private static int getWordCount(int patternBytes) {
    return patternBytes / Long.SIZE + 1;
  }

  /** Returns the heap that the tables of a pattern of {@code patternBytes} take. */
  public static int getTableBytes(int patternBytes) {
    return (BYTE_VALUE_COUNT + 1)
        * getWordCount(Math.min(patternBytes, MAX_PATTERN_BYTES))
        * Long.BYTES;
  }

  /** Returns the pattern's own array, which the caller must not modify. */
  public byte[] getPattern() {
    return pattern;
  }

  /** Returns the longest prefix that all matching inputs share. */
  byte[] getLiteralPrefix() {
    var prefix = new ByteArrayOutputStream();
    for (var parser = new Parser(pattern); parser.hasInput() && !parser.skipByte('*'); ) {
      BitSet values = parser.parseElement();
      if (values.cardinality() != 1) {
        break;
      }
      prefix.write(values.nextSetBit(0));
    }
    return prefix.toByteArray();
  }

  /**
   * Returns false if no input that ends with {@code lastByte} matches. It tells the history of a
   * vehicle from its status without reading the prefix that they share.
   */
  public boolean acceptsLastByte(byte lastByte) {
    int lastState = finalState - 1;
    return (loopingStates[finalState / Long.SIZE] & (1L << finalState)) != 0
        || (lastState >= 0
            && (advancingStates[Byte.toUnsignedInt(lastByte) * wordCount + lastState / Long.SIZE]
                    & (1L << lastState))
                != 0);
  }

  public boolean matches(byte[] input) {
    return wordCount == 1 ? matchesWithOneWord(input) : matchesWithManyWords(input);
  }

  /** Allocates nothing, because it checks the key of each request of a user. */
  private boolean matchesWithOneWord(byte[] input) {
    long looping = loopingStates[0];
    long finalBit = 1L << finalState;
    long states = 1;
    for (int i = 0; i < input.length && states != 0 && (states & looping & finalBit) == 0; i++) {
      states = (states & looping) | ((states & advancingStates[Byte.toUnsignedInt(input[i])]) << 1);
    }
    return (states & finalBit) != 0;
  }

  private boolean matchesWithManyWords(byte[] input) {
    long[] states = new long[wordCount];
    states[0] = 1;
    int finalWordIndex = finalState / Long.SIZE;
    long finalBit = 1L << finalState;
    for (byte value : input) {
      if ((states[finalWordIndex] & loopingStates[finalWordIndex] & finalBit) != 0) {
        return true;
      }
      long carry = 0;
      for (int i = 0; i < wordCount; i++) {
        long advancing = states[i] & advancingStates[Byte.toUnsignedInt(value) * wordCount + i];
        states[i] = (states[i] & loopingStates[i]) | (advancing << 1) | carry;
        carry = advancing >>> (Long.SIZE - 1);
      }
    }
    return (states[finalWordIndex] & finalBit) != 0;
  }

  private static final class Parser {
    private final byte[] pattern;
    private int index;

    Parser(byte[] pattern) {
      this.pattern = pattern;
    }

    boolean hasInput() {
      return index < pattern.length;
    }

    boolean skipByte(char expected) {
      boolean isNext = hasInput() && pattern[index] == expected;
      index += isNext ? 1 : 0;
      return isNext;
    }

    /** Returns the byte values that the next element accepts. */
    BitSet parseElement() {
      var values = new BitSet(BYTE_VALUE_COUNT);
      if (skipByte('?')) {
        values.set(0, BYTE_VALUE_COUNT);
      } else if (skipByte('[')) {
        boolean isNegated = skipByte('^');
        while (!skipByte(']')) {
          int first = parseLiteral();
          boolean isRange =
              index + 1 < pattern.length && pattern[index + 1] != ']' && skipByte('-');
          int last = isRange ? parseLiteral() : first;
          values.set(Math.min(first, last), Math.max(first, last) + 1);
        }
        if (isNegated) {
          values.flip(0, BYTE_VALUE_COUNT);
        }
      } else {
        values.set(parseLiteral());
      }
      return values;
    }

    private int parseLiteral() {
      boolean isEscaped = skipByte('\\');
      if (!hasInput()) {
        throw new IllegalArgumentException(
            isEscaped
                ? "the pattern ends with a backslash; write a literal one as \\\\"
                : "the pattern has a [ without a ]; write a literal one as \\[");
      }
      return Byte.toUnsignedInt(pattern[index++]);
    }
  }
}
