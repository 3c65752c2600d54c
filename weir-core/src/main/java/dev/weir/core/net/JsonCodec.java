package dev.weir.core.net;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Length-prefixed JSON. Unknown properties are ignored, so a later version can add some. */
final class JsonCodec<T> implements Codec<T> {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS);

  private final Class<T> type;

  JsonCodec(Class<T> type) {
    this.type = type;
  }

  @Override
  public void encode(T value, ByteBuf output) {
    try {
      Wire.writeBytes(output, MAPPER.writeValueAsBytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public T decode(ByteBuf input) {
    try {
      return MAPPER.readValue(Wire.readBytes(input), type);
    } catch (IOException e) {
      throw new IllegalArgumentException("malformed " + type.getSimpleName(), e);
    }
  }
}
