package dev.weir.core.codec;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A self-delimiting binary form of {@code T}. On malformed input {@link #decode} throws {@link
 * IllegalArgumentException} or {@link IndexOutOfBoundsException}. A decoded value never refers to
 * the buffer.
 */
public interface Codec<T> {
  Codec<Boolean> BOOLEAN = of((value, output) -> output.writeBoolean(value), ByteBuf::readBoolean);

  void encode(T value, ByteBuf output);

  T decode(ByteBuf input);

  static <T> Codec<T> of(BiConsumer<T, ByteBuf> encoder, Function<ByteBuf, T> decoder) {
    return new Codec<>() {
      @Override
      public void encode(T value, ByteBuf output) {
        encoder.accept(value, output);
      }

      @Override
      public T decode(ByteBuf input) {
        return decoder.apply(input);
      }
    };
  }

  /** Returns a codec for small, infrequent control records. */
  static <T> Codec<T> json(Class<T> type) {
    return json(JsonCodec.DEFAULT_MAPPER, type);
  }

  static <T> Codec<T> json(ObjectMapper mapper, Class<T> type) {
    return new JsonCodec<>(mapper, type);
  }

  /** Writes a presence byte, and then {@code value} unless it is null. */
  default void encodeNullable(@Nullable T value, ByteBuf output) {
    output.writeBoolean(value != null);
    if (value != null) {
      encode(value, output);
    }
  }

  default @Nullable T decodeNullable(ByteBuf input) {
    return input.readBoolean() ? decode(input) : null;
  }

  static <T> Codec<List<T>> listOf(Codec<T> elementCodec) {
    return of(
        (elements, output) -> {
          Wire.writeVarLong(output, elements.size());
          elements.forEach(element -> elementCodec.encode(element, output));
        },
        input -> {
          int count = Wire.readCount(input);
          List<T> elements = new ArrayList<>();
          for (int i = 0; i < count; i++) {
            elements.add(elementCodec.decode(input));
          }
          return elements;
        });
  }

  default byte[] toBytes(T value) {
    ByteBuf output = Wire.createBuffer(256);
    encode(value, output);
    return ByteBufUtil.getBytes(output);
  }

  default T fromBytes(byte[] bytes) {
    return decode(Wire.wrapBytes(bytes));
  }
}
