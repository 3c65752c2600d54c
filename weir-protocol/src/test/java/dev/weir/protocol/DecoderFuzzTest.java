package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** On any input, a decoder returns values or a protocol error, whatever the fragment size. */
class DecoderFuzzTest {
  /** Returns streams of protocol tokens, which reach deeper decoder states than random bytes. */
  @Provide
  Arbitrary<String> generateTokenStreams() {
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

  @Property(seed = "1", tries = 5000)
  void requestDecoderIgnoresFragmentation(@ForAll("generateTokenStreams") String stream) {
    assertSameResult(() -> new RequestDecoder()::decode, stream);
  }

  @Property(seed = "1", tries = 5000)
  void replyDecoderIgnoresFragmentation(@ForAll("generateTokenStreams") String stream) {
    assertSameResult(() -> new ReplyDecoder()::decode, stream);
  }

  @Property(seed = "1", tries = 20_000)
  void skipperSkipsOnlyWholeCommands(@ForAll("generateTokenStreams") String stream) {
    byte[] bytes = ("*1\r\n$1\r\na\r\n*1\r\n" + stream).getBytes(ISO_8859_1);
    ByteBuf skipped = Unpooled.wrappedBuffer(bytes);
    int commandCount = new CommandSkipper((name, offset, length) -> true).skipCommands(skipped);

    var decoder = new RequestDecoder();
    ByteBuf decoded = Unpooled.wrappedBuffer(bytes);
    for (int index = 0; index < commandCount; index++) {
      assertThat(decoder.decode(decoded)).isInstanceOf(Request.Command.class);
    }
    assertThat(decoder.isWithinRequest()).isFalse();
    assertThat(skipped.readerIndex()).isPositive().isEqualTo(decoded.readerIndex());
  }

  private static void assertSameResult(
      Supplier<Function<ByteBuf, Object>> decoders, String stream) {
    assertThat(decodeOrGetError(decoders.get(), stream, 1))
        .usingRecursiveComparison()
        .withStrictTypeChecking()
        .isEqualTo(decodeOrGetError(decoders.get(), stream, 4096));
  }

  private static List<Object> decodeOrGetError(
      Function<ByteBuf, Object> decoder, String stream, int fragmentBytes) {
    try {
      return Fragments.decodeAll(decoder, stream.getBytes(ISO_8859_1), fragmentBytes);
    } catch (RespProtocolException malformed) {
      return List.of(malformed.getMessage());
    }
  }
}
