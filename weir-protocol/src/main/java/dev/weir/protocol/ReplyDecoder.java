package dev.weir.protocol;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one connection's replies, of every RESP2 and RESP3 type that {@link RespWriter} writes.
 *
 * <p>The decoder keeps partial frames itself and reads each byte once. Not thread-safe. Unusable
 * after a {@link RespProtocolException}.
 */
public final class ReplyDecoder {
  private static final int MAX_DEPTH = 16;
  private static final int MAX_BULK_BYTES = 16 * Limits.MAX_VALUE_BYTES;
  private static final int MAX_ELEMENT_COUNT = 1 << 20;
  private static final int MAX_INITIAL_CAPACITY = 1024;
  private static final Reply OK = new Reply.SimpleString("OK");

  private record OpenArray(List<Reply> elements, int expectedCount) {}

  private final LineReader line = new LineReader();
  private final BulkReader bulk = new BulkReader();
  private final ArrayDeque<OpenArray> openArrays = new ArrayDeque<>();
  private @Nullable Reply openBulk;

  /**
   * Returns the next reply, or null once all of {@code input} is consumed. Keeps no reference to
   * {@code input}.
   *
   * @throws RespProtocolException if the stream is malformed
   */
  public @Nullable Reply decode(ByteBuf input) {
    while (true) {
      Reply value;
      if (bulk.isActive()) {
        if (!bulk.readPayload(input)) {
          return null;
        }
        value = openBulk;
        openBulk = null;
      } else if (line.readLine(input)) {
        value = parseLine();
      } else {
        return null;
      }
      while (value != null) {
        OpenArray parent = openArrays.peek();
        if (parent == null) {
          return value;
        }
        parent.elements.add(value);
        boolean full = parent.elements.size() == parent.expectedCount;
        value = full ? new Reply.Array(openArrays.pop().elements) : null;
      }
    }
  }

  /** Returns null if the line is the header of a value that is still incomplete. */
  private @Nullable Reply parseLine() {
    return switch (line.getType()) {
      case '+' ->
          line.getLength() == 3 && line.getByte(1) == 'O' && line.getByte(2) == 'K'
              ? OK
              : new Reply.SimpleString(line.getText());
      case '-' -> new Reply.SimpleError(line.getText());
      case ':' -> new Reply.Int(line.parseInteger());
      case '_' -> Reply.Null.INSTANCE;
      case '$' -> startBulk(parseLength(MAX_BULK_BYTES));
      case '*', '~' -> startArray(parseLength(MAX_ELEMENT_COUNT));
      case '%' -> startArray(2 * parseLength(MAX_ELEMENT_COUNT));
      default -> throw line.createError("unsupported reply type");
    };
  }

  private int parseLength(int maxLength) {
    long length = line.parseInteger();
    if (length < -1 || length > maxLength) {
      throw line.createError("expected a length from -1 to " + maxLength);
    }
    return (int) length;
  }

  private @Nullable Reply startBulk(int length) {
    if (length < 0) {
      return Reply.Null.INSTANCE;
    }
    byte[] bytes = new byte[length];
    openBulk = new Reply.BulkString(bytes);
    bulk.startPayload(length, bytes);
    return null;
  }

  private @Nullable Reply startArray(int elementCount) {
    if (elementCount <= 0) {
      return elementCount < 0 ? Reply.Null.INSTANCE : new Reply.Array(List.of());
    }
    if (openArrays.size() == MAX_DEPTH) {
      throw line.createError("nesting exceeds maxDepth=" + MAX_DEPTH);
    }
    int capacity = Math.min(elementCount, MAX_INITIAL_CAPACITY);
    openArrays.push(new OpenArray(new ArrayList<>(capacity), elementCount));
    return null;
  }
}
