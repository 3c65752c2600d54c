package dev.weir.server.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Finds the extents of the tokens of one JSON text, and checks it against RFC 8259. Unlike a
 * parser, it decodes no name or number that it skips (journal/change-feed.md). Not thread-safe.
 */
final class JsonScanner {
  /** It has no stack trace, because many stored values are not JSON. */
  static final class SyntaxException extends Exception {
    private static final long serialVersionUID = 1L;

    SyntaxException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** Bounds the recursion. */
  private static final int MAX_DEPTH = 1_000;

  private static final int END = -1;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  private final byte[] json;
  private int index;
  private int depth;
  private int nameIndex;
  private int nameLength;
  private int lastEscapeIndex = -1;
  private boolean isAscii = true;

  JsonScanner(byte[] json) {
    this.json = json;
    trySkipBytes(BYTE_ORDER_MARK);
  }

  /** Returns whether an object follows, and then enters it. */
  boolean tryEnterObject() throws SyntaxException {
    return tryEnter('{');
  }

  /** Moves to the value of the current object's next member, or else leaves the object. */
  boolean nextMember(boolean isFirst) throws SyntaxException {
    if (!nextElement(isFirst, '}')) {
      return false;
    }
    require(peekToken() == '"');
    nameIndex = index + 1;
    skipString();
    nameLength = index - 1 - nameIndex;
    require(peekToken() == ':');
    index++;
    return true;
  }

  /** Returns the current member's name between its quotes, as it is written. */
  ByteBuffer getRawName() {
    return ByteBuffer.wrap(json, nameIndex, nameLength);
  }

  int getIndex() {
    return index;
  }

  int getRawNameLength() {
    return nameLength;
  }

  boolean hasEscapeInName() {
    return lastEscapeIndex >= nameIndex;
  }

  void skipValue() throws SyntaxException {
    int first = peekToken();
    if (first == '"') {
      skipString();
    } else if (first == '-' || isDigit(first)) {
      skipNumber();
    } else if (tryEnter('{')) {
      for (boolean isFirst = true; nextMember(isFirst); isFirst = false) {
        skipValue();
      }
    } else if (tryEnter('[')) {
      for (boolean isFirst = true; nextElement(isFirst, ']'); isFirst = false) {
        skipValue();
      }
    } else {
      require(trySkipBytes(first == 't' ? TRUE : first == 'f' ? FALSE : NULL));
    }
  }

  /** Copies the next value, without the whitespace between its tokens. */
  void copyValue(ByteBuf output) throws SyntaxException {
    boolean isContainer = peekToken() == '{' || peekToken() == '[';
    int startIndex = index;
    skipValue();
    if (!isContainer) {
      output.writeBytes(json, startIndex, index - startIndex);
      return;
    }
    boolean isInString = false;
    for (int i = startIndex; i < index; i++) {
      byte next = json[i];
      if (isInString || next > ' ') {
        output.writeByte(next);
      }
      if (next == '\\') {
        output.writeByte(json[++i]);
      }
      isInString ^= next == '"';
    }
  }

  void requireEnd() throws SyntaxException {
    require(
        peekToken() == END && (isAscii || ByteBufUtil.isText(Unpooled.wrappedBuffer(json), UTF_8)));
  }

  private static void require(boolean isValid) throws SyntaxException {
    if (!isValid) {
      throw new SyntaxException();
    }
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private int peekByte() {
    return index < json.length ? Byte.toUnsignedInt(json[index]) : END;
  }

  private int peekToken() {
    int next = peekByte();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      index++;
      next = peekByte();
    }
    return next;
  }

  private boolean trySkipByte(char expected) {
    boolean isNext = peekByte() == expected;
    index += isNext ? 1 : 0;
    return isNext;
  }

  private boolean trySkipBytes(byte[] expected) {
    int endIndex = Math.min(json.length, index + expected.length);
    boolean isNext = Arrays.equals(json, index, endIndex, expected, 0, expected.length);
    index = isNext ? endIndex : index;
    return isNext;
  }

  private boolean tryEnter(char opener) throws SyntaxException {
    if (peekToken() != opener) {
      return false;
    }
    index++;
    require(++depth <= MAX_DEPTH);
    return true;
  }

  private boolean nextElement(boolean isFirst, char closer) throws SyntaxException {
    if (peekToken() == closer) {
      index++;
      depth--;
      return false;
    }
    require(isFirst || trySkipByte(','));
    return true;
  }

  private void skipNumber() throws SyntaxException {
    trySkipByte('-');
    if (!trySkipByte('0')) {
      skipDigits();
    }
    if (trySkipByte('.')) {
      skipDigits();
    }
    if (trySkipByte('e') || trySkipByte('E')) {
      index += peekByte() == '+' || peekByte() == '-' ? 1 : 0;
      skipDigits();
    }
  }

  private void skipDigits() throws SyntaxException {
    int endIndex = index;
    while (endIndex < json.length && isDigit(json[endIndex])) {
      endIndex++;
    }
    require(endIndex > index);
    index = endIndex;
  }

  private void skipString() throws SyntaxException {
    index++;
    while (true) {
      skipPlainText();
      int next = peekByte();
      index++;
      if (next == '"') {
        return;
      }
      require(next >= ' ');
      isAscii &= next <= Byte.MAX_VALUE;
      if (next == '\\') {
        skipEscape();
      }
    }
  }

  /**
   * Moves to the next quote, backslash, control character or byte above ASCII, or into the last 8
   * bytes. A subtraction's borrow can only mark a byte that follows such a one.
   */
  private void skipPlainText() {
    for (; index <= json.length - Long.BYTES; index += Long.BYTES) {
      long word = (long) WORDS.get(json, index);
      long marks =
          HIGH_BITS
              & (word
                  | (word - LOW_BITS * ' ')
                  | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                  | ((word ^ (LOW_BITS * '\\')) - LOW_BITS));
      if (marks != 0) {
        index += Long.numberOfTrailingZeros(marks) / Byte.SIZE;
        return;
      }
    }
  }

  private void skipEscape() throws SyntaxException {
    lastEscapeIndex = index;
    if (trySkipByte('u')) {
      for (int count = 0; count < 4; count++, index++) {
        require(HexFormat.isHexDigit(peekByte()));
      }
    } else {
      require("\"\\/bfnrt".indexOf(peekByte()) >= 0);
      index++;
    }
  }
}
