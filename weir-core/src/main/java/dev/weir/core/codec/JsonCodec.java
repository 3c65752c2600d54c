package dev.weir.core.codec;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Length-prefixed JSON. Unknown properties are ignored, so a later version can add some. */
final class JsonCodec<T> implements Codec<T> {
  static final ObjectMapper DEFAULT_MAPPER =
      new ObjectMapper()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS);

  private final ObjectMapper mapper;
  private final Class<T> type;

  JsonCodec(ObjectMapper mapper, Class<T> type) {
    this.mapper = mapper;
    this.type = type;
  }

  @Override
  public void encode(T value, ByteBuf output) {
    try {
      Wire.writeBytes(output, mapper.writeValueAsBytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public T decode(ByteBuf input) {
    try {
      T value = mapper.readValue(Wire.readBytes(input), type);
      if (value == null) {
        throw new IllegalArgumentException("expected " + type.getSimpleName() + ", but found null");
      }
      return value;
    } catch (IOException e) {
      throw new IllegalArgumentException("malformed " + type.getSimpleName(), e);
    }
  }
}
