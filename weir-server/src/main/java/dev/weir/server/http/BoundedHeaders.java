package dev.weir.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Request headers with a limited count. The codec limits only their bytes on the wire. */
final class BoundedHeaders extends DefaultHttpHeaders {
  static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return new BoundedHeaders();
        }
      };

  private static final int MAX_HEADER_COUNT = 128;

  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    if (size() >= MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException("more than " + MAX_HEADER_COUNT + " headers");
    }
    return super.add(name, value);
  }
}
