package dev.weir.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;

/** Refuses a change whose headers ask for a condition or a decoding that no route applies. */
final class UnsupportedHeaders {
  private static final List<String> CONDITION_NAMES =
      List.of("If-Match", "If-None-Match", "If-Unmodified-Since", "Content-Range");

  private UnsupportedHeaders() {}

  /** Throws {@link HttpError} if the request is refused. */
  static void checkRequest(HttpRequest request, boolean acceptsGzip) {
    if (request.method().equals(HttpMethod.GET)) {
      return;
    }
    for (String name : CONDITION_NAMES) {
      if (request.headers().contains(name)) {
        throw HttpError.createBadRequest(
            name + " is not supported, because no write is conditional or partial");
      }
    }
    checkEncoding(request, "Transfer-Encoding", "chunked");
    checkEncoding(
        request, "Content-Encoding", acceptsGzip && isGzip(request) ? "gzip" : "identity");
  }

  static boolean isGzip(HttpRequest request) {
    return request.headers().contains("Content-Encoding", "gzip", /* ignoreCase= */ true);
  }

  private static void checkEncoding(HttpRequest request, String name, String supportedValue) {
    for (String value : request.headers().getAll(name)) {
      if (!value.equalsIgnoreCase(supportedValue)) {
        throw HttpError.createBadRequest(
            "%s must be absent or '%s', but is '%s'".formatted(name, supportedValue, value));
      }
    }
  }
}
