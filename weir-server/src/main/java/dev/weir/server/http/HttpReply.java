package dev.weir.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.UncheckedIOException;
import java.util.function.Supplier;

/**
 * The reply of a {@link Route}.
 *
 * @param body called on the HTTP thread, which keeps serialization off the node's event loop
 * @param valueBytes the size of the stored values that {@code body} refers to
 */
public record HttpReply(int status, String contentType, Supplier<byte[]> body, long valueBytes) {
  /** Writes properties in snake_case. */
  public static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  public HttpReply(int status, String contentType, Supplier<byte[]> body) {
    this(status, contentType, body, 0);
  }

  public HttpReply withValueBytes(long byteCount) {
    return new HttpReply(status, contentType, body, byteCount);
  }

  /** {@code value} is serialized on another thread, so it must not change afterwards. */
  public static HttpReply ofJson(int status, Object value) {
    return new HttpReply(status, "application/json", () -> encodeJson(value));
  }

  public static HttpReply ofBytes(int status, String contentType, byte[] body) {
    return new HttpReply(status, contentType, () -> body);
  }

  private static byte[] encodeJson(Object value) {
    try {
      return JSON.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
