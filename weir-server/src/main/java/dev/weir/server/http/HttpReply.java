package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The reply of a {@link Route}.
 *
 * @param body called on the HTTP thread, which keeps serialization off the node's event loop
 * @param resultBytes the heap that {@code body} refers to, with metadata. Its encoding is at most
 *     4/3 of that.
 * @param nextEvent continues a stream of server-sent events once {@code body} is sent
 */
public record HttpReply(
    int status,
    String contentType,
    Supplier<byte[]> body,
    long resultBytes,
    @Nullable Route nextEvent) {
  static final String EVENT_STREAM_TYPE = "text/event-stream";
  private static final byte[] EVENT_END = {'\n', '\n'};

  /** Writes properties in snake_case. */
  public static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  public HttpReply(int status, String contentType, Supplier<byte[]> body, long resultBytes) {
    this(status, contentType, body, resultBytes, null);
  }

  public HttpReply(int status, String contentType, Supplier<byte[]> body) {
    this(status, contentType, body, 0);
  }

  /** As {@link #ofJson}, for a {@code value} that holds {@code resultBytes} of read results. */
  static HttpReply ofValues(int status, Object value, long resultBytes) {
    return new HttpReply(
        status, "application/json", () -> encodeValues(value, resultBytes), resultBytes);
  }

  /** Jackson's own buffer would be a second copy of the encoding on the heap. */
  private static byte[] encodeValues(Object value, long resultBytes) {
    ByteBuf buffer = PooledByteBufAllocator.DEFAULT.directBuffer((int) (resultBytes * 3 / 2));
    try (OutputStream output = new ByteBufOutputStream(buffer)) {
      JSON.writeValue(output, value);
      return ByteBufUtil.getBytes(buffer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      buffer.release();
    }
  }

  /** {@code value} is serialized on another thread, so it must not change afterwards. */
  public static HttpReply ofJson(int status, Object value) {
    return new HttpReply(status, "application/json", () -> encodeJson(value));
  }

  public static HttpReply ofBytes(int status, String contentType, byte[] body) {
    return new HttpReply(status, contentType, () -> body);
  }

  public static boolean acceptsEvents(HttpHeaders headers) {
    return headers.get(HttpHeaderNames.ACCEPT, "").contains(EVENT_STREAM_TYPE);
  }

  /** Returns a server-sent event with this body. {@code fields} ends with "data: ". */
  public HttpReply toEvent(String fields, @Nullable Route next) {
    return new HttpReply(
        200,
        EVENT_STREAM_TYPE,
        () -> {
          byte[] data = body.get();
          return ByteBuffer.allocate(fields.length() + data.length + EVENT_END.length)
              .put(fields.getBytes(US_ASCII))
              .put(data)
              .put(EVENT_END)
              .array();
        },
        resultBytes,
        next);
  }

  HttpReply serializeBody() {
    byte[] bytes = body.get();
    return new HttpReply(status, contentType, () -> bytes, 0, nextEvent);
  }

  private static byte[] encodeJson(Object value) {
    try {
      return JSON.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
