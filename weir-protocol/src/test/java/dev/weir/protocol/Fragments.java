package dev.weir.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;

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

  /** Returns streams of protocol tokens, which reach deeper decoder states than random bytes. */
  static Arbitrary<String> generateTokenStreams() {
    return Arbitraries.of(
            "*1\r\n",
            "*2\r\n",
            "*0\r\n",
            "*-1\r\n",
            "$1\r\na\r\n",
            "$0\r\n\r\n",
            "%1\r\n",
            ":7\r\n",
            "*",
            "$",
            "+",
            "-",
            "_",
            "\r\n",
            "\n",
            "\r",
            "1",
            "2147483648",
            "9223372036854775807",
            " ",
            "\"",
            "a",
            "\u00ff")
        .list()
        .ofMaxSize(12)
        .map(tokens -> String.join("", tokens));
  }
}
