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

  /** Replaces all but the first element of an array that the {@link Filter} has rejected. */
  public static final Reply DISCARDED = new Reply.SimpleError("OVERLOADED the reply was discarded");

  /** Decides whether the rest of an array reply is allocated. */
  @FunctionalInterface
  public interface Filter {
    /**
     * Runs before each bulk string that follows {@code firstElement} of the outermost array, until
     * it returns false. {@code replyBytes} estimates the reply's heap, including that string.
     */
    boolean tryAccept(Reply firstElement, long replyBytes);
  }

  private static final class OpenArray {
    final List<Reply> elements;
    int remainingCount;

    OpenArray(int elementCount) {
      elements = new ArrayList<>(Math.min(elementCount, MAX_INITIAL_CAPACITY));
      remainingCount = elementCount;
    }
  }

  private final LineReader line = new LineReader();
  private final BulkReader bulk = new BulkReader();
  private final ArrayDeque<OpenArray> openArrays = new ArrayDeque<>();
  private final Filter filter;
  private @Nullable Reply openBulk;
  private long replyBytes;
  private boolean isDiscarding;

  /** Creates a decoder that discards nothing. */
  public ReplyDecoder() {
    this((firstElement, replyBytes) -> true);
  }

  public ReplyDecoder(Filter filter) {
    this.filter = filter;
  }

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
        replyBytes += Reply.ELEMENT_OVERHEAD_BYTES + line.getLength();
        value = parseLine();
      } else {
        return null;
      }
      while (value != null) {
        OpenArray parent = openArrays.peek();
        if (parent == null) {
          replyBytes = 0;
          isDiscarding = false;
          return value;
        }
        if (!isDiscarding) {
          parent.elements.add(value);
        }
        value = --parent.remainingCount == 0 ? new Reply.Array(openArrays.pop().elements) : null;
      }
    }
  }

  /** Frees what an incomplete reply holds after its first element, and skips the rest of it. */
  public void discardReply() {
    OpenArray outermost = openArrays.peekLast();
    if (outermost == null || outermost.elements.isEmpty()) {
      return;
    }
    Reply firstElement = outermost.elements.get(0);
    openArrays.forEach(array -> array.elements.clear());
    outermost.elements.addAll(List.of(firstElement, DISCARDED));
    bulk.discardPayload();
    openBulk = DISCARDED;
    isDiscarding = true;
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
    replyBytes += length;
    OpenArray outermost = openArrays.peekLast();
    if (!isDiscarding
        && outermost != null
        && !outermost.elements.isEmpty()
        && !filter.tryAccept(outermost.elements.get(0), replyBytes)) {
      discardReply();
    }
    byte[] bytes = isDiscarding ? null : new byte[length];
    openBulk = bytes == null ? DISCARDED : new Reply.BulkString(bytes);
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
    openArrays.push(new OpenArray(elementCount));
    return null;
  }
}
