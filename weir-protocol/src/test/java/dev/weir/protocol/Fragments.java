package dev.weir.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Feeds a byte stream to a decoder in fragments. */
final class Fragments {
  private Fragments() {}

  static <T> List<T> decodeAll(Function<ByteBuf, T> decoder, byte[] stream, int fragmentBytes) {
    List<T> values = new ArrayList<>();
    for (int offset = 0; offset < stream.length; offset += fragmentBytes) {
      ByteBuf fragment =
          Unpooled.wrappedBuffer(stream, offset, Math.min(fragmentBytes, stream.length - offset));
      T value;
      while ((value = decoder.apply(fragment)) != null) {
        values.add(value);
      }
      assertThat(fragment.readableBytes()).isZero();
    }
    return values;
  }
}
