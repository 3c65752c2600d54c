package dev.weir.server.data;

import dev.weir.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream of UTF-8 into numbered lines. It skips a byte order mark and blank lines, and
 * holds at most the limit of one line beyond the bytes that were appended last. Not thread-safe.
 */
public final class LineBuffer {
  private static final byte[] UTF_8_BOM = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  /**
   * A line without its line feed. {@code bytes} is valid until the next append.
   *
   * @param endOffset the offset of the next line in the stream
   * @param refusal why the line cannot be read, or null
   */
  public record Line(
      long number,
      long endOffset,
      byte[] bytes,
      int start,
      int length,
      @Nullable RequestException refusal) {}

  private final int maxLineBytes;
  private byte[] bytes = {};
  private int start;
  private int end;

  /** No line feed lies between {@link #start} and this index. */
  private int scanIndex;

  private long lineCount;
  private long appendedBytes;
  private boolean isLineTooLong;
  private boolean isEnded;

  /** The stream continues at {@code offset}, after {@code lineCount} lines. */
  public LineBuffer(int maxLineBytes, long offset, long lineCount) {
    this.maxLineBytes = maxLineBytes;
    this.lineCount = lineCount;
    appendedBytes = offset;
  }

  /** Call only after {@link #readLine} has returned null. */
  public void appendBytes(ByteBuffer source) {
    int count = source.remaining();
    int heldBytes = end - start;
    if (end + count > bytes.length || (start > 0 && bytes.length > 8 * (heldBytes + count))) {
      int requiredBytes = heldBytes + count;
      boolean isReusable = bytes.length >= requiredBytes && bytes.length <= 8 * requiredBytes;
      byte[] target = isReusable ? bytes : new byte[2 * requiredBytes];
      System.arraycopy(bytes, start, target, 0, heldBytes);
      bytes = target;
      scanIndex -= start;
      start = 0;
      end = heldBytes;
    }
    source.get(bytes, end, count);
    end += count;
    appendedBytes += count;
  }

  /** Makes the remaining bytes a line. */
  public void endInput() {
    isEnded = true;
  }

  public int getCapacityBytes() {
    return bytes.length;
  }

  /** Returns the number of the first line that {@link #readLine} has not passed. */
  public long getNextLineNumber() {
    return lineCount + 1;
  }

  /** Returns null if the next line is incomplete. */
  public @Nullable Line readLine() {
    while (true) {
      int lineEnd = findLineFeed();
      isLineTooLong |= lineEnd - start > maxLineBytes;
      if (lineEnd == end && !(isEnded && (isLineTooLong || start < end))) {
        start = isLineTooLong ? end : start;
        return null;
      }
      Line line = takeLine(lineEnd);
      if (line.refusal != null || !isBlank(line)) {
        return line;
      }
    }
  }

  private int findLineFeed() {
    int index = scanIndex;
    while (index < end && bytes[index] != '\n') {
      index++;
    }
    scanIndex = index;
    return index;
  }

  private Line takeLine(int lineEnd) {
    int lineStart = start;
    RequestException refusal = null;
    if (isLineTooLong) {
      refusal =
          new RequestException(ErrorCode.TOOLARGE, "the line exceeds " + maxLineBytes + " bytes");
    } else if (lineCount == 0) {
      lineStart += startsWith(UTF_8_BOM, lineEnd) ? UTF_8_BOM.length : 0;
      refusal = findEncodingError(lineEnd);
    }
    isLineTooLong = false;
    start = Math.min(end, lineEnd + 1);
    scanIndex = start;
    return new Line(
        ++lineCount, appendedBytes - (end - start), bytes, lineStart, lineEnd - lineStart, refusal);
  }

  private @Nullable RequestException findEncodingError(int lineEnd) {
    if (startsWith(new byte[] {-1, -2}, lineEnd) || startsWith(new byte[] {-2, -1}, lineEnd)) {
      return new RequestException("the input is UTF-16, but must be UTF-8");
    }
    return startsWith(new byte[] {0x1f, (byte) 0x8b}, lineEnd)
        ? new RequestException("the input is compressed with gzip, but is read as text")
        : null;
  }

  private boolean startsWith(byte[] prefix, int lineEnd) {
    return Arrays.equals(
        bytes, start, Math.min(lineEnd, start + prefix.length), prefix, 0, prefix.length);
  }

  private boolean isBlank(Line line) {
    for (int index = line.start; index < line.start + line.length; index++) {
      if (bytes[index] != ' ' && bytes[index] != '\t' && bytes[index] != '\r') {
        return false;
      }
    }
    return true;
  }
}
