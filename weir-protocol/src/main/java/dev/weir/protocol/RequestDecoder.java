package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one connection's requests: arrays of bulk strings, and inline commands.
 *
 * <p>The decoder keeps partial frames itself and reads each byte once, so the caller needs no
 * cumulation buffer. A request past a limit yields {@link Request.Refused} at the header that
 * exceeds it, and its remainder is skipped without being buffered. Limits that depend on the
 * command, such as the key length, are the caller's.
 *
 * <p>Not thread-safe. Unusable after a {@link RespProtocolException}.
 */
public final class RequestDecoder {
  /** Counts the command name. */
  public static final int MAX_ARGUMENT_COUNT = Limits.MAX_MGET_KEY_COUNT + 1;

  /** The sum of the argument lengths; admits the largest {@code KV.MGET}. */
  public static final int MAX_REQUEST_BYTES = MAX_ARGUMENT_COUNT * Limits.MAX_KEY_BYTES;

  /** Approximates an array's header and reference, so that empty arguments count too. */
  public static final int ARGUMENT_OVERHEAD_BYTES = 20;

  private static final Request.Refused MEMORY_REFUSAL =
      new Request.Refused(ErrorCode.OVERLOADED, "too many large requests are being received");

  private static final byte[][] NO_ARGUMENTS = new byte[0][];

  private final LineReader line = new LineReader();
  private final BulkReader bulk = new BulkReader();
  private int maxRequestBytes = MAX_REQUEST_BYTES;
  private long availableBytes = Long.MAX_VALUE;
  private byte[][] arguments = NO_ARGUMENTS;
  private long remainingArgumentCount;
  private long requestBytes;
  private boolean isSkipping;

  /** Sets the limit on a request's summed argument lengths, for example lower before AUTH. */
  public void setMaxRequestBytes(int maxRequestBytes) {
    this.maxRequestBytes = maxRequestBytes;
  }

  /** Sets the memory that the caller can spare now. A larger request is {@code OVERLOADED}. */
  public void setAvailableBytes(long availableBytes) {
    this.availableBytes = availableBytes;
  }

  /** Returns the bytes allocated for the incomplete request. */
  public long getBufferedBytes() {
    long argumentBytes = arguments.length == 0 ? 0 : requestBytes;
    return argumentBytes + (long) arguments.length * ARGUMENT_OVERHEAD_BYTES + line.getExtraBytes();
  }

  /**
   * Frees the incomplete request and skips its remainder. Returns its refusal, or null if no array
   * is being buffered.
   */
  public Request.@Nullable Refused abandonRequest() {
    if (arguments.length == 0) {
      return null;
    }
    isSkipping = true;
    arguments = NO_ARGUMENTS;
    bulk.discardPayload();
    return MEMORY_REFUSAL;
  }

  /** Returns the declared argument count of the request that is being buffered, or 0. */
  public int getArgumentCount() {
    return arguments.length;
  }

  /** Returns whether the input so far ends inside a request. */
  public boolean isWithinRequest() {
    return remainingArgumentCount > 0 || line.isWithinLine();
  }

  /**
   * Returns the next request, or null once all of {@code input} is consumed. Keeps no reference to
   * {@code input}.
   *
   * @throws RespProtocolException if the stream is malformed
   */
  public @Nullable Request decode(ByteBuf input) {
    Request request = readRequest(input);
    line.shrinkBuffer();
    if (line.getExtraBytes() > availableBytes) {
      throw new RespProtocolException("line exceeds availableBytes=" + availableBytes);
    }
    return request;
  }

  private @Nullable Request readRequest(ByteBuf input) {
    while (true) {
      if (bulk.isActive()) {
        if (!bulk.readPayload(input)) {
          return null;
        }
        if (--remainingArgumentCount == 0 && !isSkipping) {
          return finishRequest();
        }
      }
      if (!line.readLine(input)) {
        return null;
      }
      Request request;
      if (remainingArgumentCount > 0) {
        request = startArgument();
      } else if (line.getLength() > 0 && line.getByte(0) == '*') {
        request = startRequest();
      } else {
        request = parseInlineCommand();
      }
      if (request != null) {
        return request;
      }
    }
  }

  private Request.@Nullable Refused startRequest() {
    long argumentCount = parseHeader('*');
    if (argumentCount < -1) {
      throw line.createError("invalid array length");
    }
    // As in Redis, an empty or null array is no request and gets no reply.
    remainingArgumentCount = Math.max(argumentCount, 0);
    requestBytes = 0;
    isSkipping = argumentCount > MAX_ARGUMENT_COUNT;
    if (isSkipping) {
      return createCountRefusal(argumentCount);
    }
    arguments = new byte[(int) remainingArgumentCount][];
    return getBufferedBytes() > availableBytes ? abandonRequest() : null;
  }

  private Request.@Nullable Refused startArgument() {
    long length = parseHeader('$');
    if (length < 0) {
      throw line.createError("invalid bulk string length");
    }
    Request.Refused refusal = null;
    if (!isSkipping) {
      int index = arguments.length - (int) remainingArgumentCount;
      requestBytes += length;
      if (length > Limits.MAX_VALUE_BYTES) {
        refusal = createRefusal("argument " + index, length, "bytes", Limits.MAX_VALUE_BYTES);
      } else if (requestBytes > maxRequestBytes) {
        refusal = createRefusal("request", requestBytes, "bytes or more", maxRequestBytes);
      } else if (getBufferedBytes() > availableBytes) {
        refusal = MEMORY_REFUSAL;
      } else {
        arguments[index] = new byte[(int) length];
        bulk.startPayload(length, arguments[index]);
        return null;
      }
    }
    isSkipping = true;
    arguments = NO_ARGUMENTS;
    bulk.startPayload(length, null);
    return refusal;
  }

  private long parseHeader(char expectedType) {
    if (line.getType() != expectedType) {
      throw line.createError("expected '" + expectedType + "'");
    }
    return line.parseInteger();
  }

  private Request finishRequest() {
    Request request = new Request.Command(arguments);
    arguments = NO_ARGUMENTS;
    return request;
  }

  /** Splits the line at spaces and tabs. Returns null for a blank line. */
  private @Nullable Request parseInlineCommand() {
    List<byte[]> words = new ArrayList<>();
    int startIndex = 0;
    for (int index = 0; index <= line.getLength(); index++) {
      byte next = index < line.getLength() ? line.getByte(index) : (byte) ' ';
      if (next == ' ' || next == '\t') {
        if (index > startIndex) {
          words.add(line.copyRange(startIndex, index));
        }
        startIndex = index + 1;
      }
    }
    if (words.isEmpty()) {
      return null;
    }
    // A web page can make a browser send HTTP to this port, with commands in the body.
    String name = new String(words.get(0), ISO_8859_1);
    if (name.equalsIgnoreCase("POST") || name.equalsIgnoreCase("Host:") || isRequestLine(words)) {
      throw line.createError("this port speaks RESP, and HTTP is on the next port");
    }
    if (line.getLength() > maxRequestBytes) {
      return createRefusal("request", line.getLength(), "bytes", maxRequestBytes);
    }
    if (words.size() > MAX_ARGUMENT_COUNT) {
      return createCountRefusal(words.size());
    }
    // Redis would remove the quotes, so storing them would be a silent difference.
    if (words.stream().anyMatch(word -> word[0] == '"' || word[0] == '\'')) {
      return new Request.Refused(
          ErrorCode.ERR, "inline commands do not support quoting; send an array of bulk strings");
    }
    return new Request.Command(words.toArray(NO_ARGUMENTS));
  }

  private static boolean isRequestLine(List<byte[]> words) {
    return words.size() == 3
        && words.get(1)[0] == '/'
        && new String(words.get(2), ISO_8859_1).matches("HTTP/1\\.[01]");
  }

  private static Request.Refused createCountRefusal(long argumentCount) {
    return createRefusal("request", argumentCount - 1, "arguments", MAX_ARGUMENT_COUNT - 1);
  }

  private static Request.Refused createRefusal(String subject, long size, String unit, int limit) {
    return new Request.Refused(
        ErrorCode.TOOLARGE, subject + " has " + size + " " + unit + "; the limit is " + limit);
  }
}
