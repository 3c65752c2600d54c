package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyCodecTest {
  private static String writeToText(Consumer<ByteBuf> writer) {
    ByteBuf output = Unpooled.buffer(0);
    writer.accept(output);
    return output.toString(UTF_8);
  }

  private static List<Reply> decodeText(String stream, int fragmentBytes) {
    return Fragments.decodeAll(
        new ReplyDecoder()::decode, stream.getBytes(ISO_8859_1), fragmentBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 10_000})
  void discardsOnlyTheReplyThatItsFilterRejects(int fragmentBytes) {
    String value = "$600\r\n" + "v".repeat(600) + "\r\n";
    String stream =
        "*2\r\n:1\r\n*2\r\n*2\r\n"
            + value
            + value
            + "*2\r\n:5\r\n"
            + value
            + "*2\r\n:2\r\n"
            + value;
    var decoder = new ReplyDecoder((firstElement, replyBytes) -> replyBytes < 1200);

    List<Reply> replies =
        Fragments.decodeAll(decoder::decode, stream.getBytes(ISO_8859_1), fragmentBytes);

    assertThat(replies).hasSize(2);
    assertThat(((Reply.Array) replies.get(0)).elements())
        .containsExactly(new Reply.Int(1), ReplyDecoder.DISCARDED);
    var accepted = (Reply.BulkString) ((Reply.Array) replies.get(1)).elements().get(1);
    assertThat(accepted.bytes()).hasSize(600);
  }

  private static void writeReply(ByteBuf output, Reply reply, RespVersion version) {
    if (reply instanceof Reply.SimpleString simple) {
      RespWriter.writeSimpleString(output, simple.text());
    } else if (reply instanceof Reply.SimpleError error) {
      RespWriter.writeError(output, error.text());
    } else if (reply instanceof Reply.Int integer) {
      RespWriter.writeInteger(output, integer.value());
    } else if (reply instanceof Reply.BulkString bulk) {
      RespWriter.writeBulkString(output, bulk.bytes());
    } else if (reply instanceof Reply.Array array) {
      RespWriter.writeArrayHeader(output, array.elements().size());
      array.elements().forEach(element -> writeReply(output, element, version));
    } else {
      RespWriter.writeNull(output, version);
    }
  }

  private static Arbitrary<Reply> generateReplies(int depth) {
    Arbitrary<String> texts = Arbitraries.strings().alpha().withChars(" é車");
    Arbitrary<Reply> scalars =
        Arbitraries.oneOf(
            texts.map(Reply.SimpleString::new),
            texts.map(Reply.SimpleError::new),
            Arbitraries.longs().map(Reply.Int::new),
            Arbitraries.bytes().array(byte[].class).map(Reply.BulkString::new),
            Arbitraries.of(Reply.Null.INSTANCE, new Reply.SimpleString("OK")));
    return depth == 0
        ? scalars
        : Arbitraries.oneOf(
            scalars, generateReplies(depth - 1).list().ofMaxSize(4).map(Reply.Array::new));
  }

  @Provide
  Arbitrary<List<Reply>> generateReplyLists() {
    return generateReplies(3).list().ofMaxSize(5);
  }

  @Property(seed = "1", tries = 500)
  void decodesWhatWasWritten(
      @ForAll("generateReplyLists") List<Reply> replies,
      @ForAll RespVersion version,
      @ForAll @IntRange(min = 1, max = 100) int fragmentBytes) {
    ByteBuf stream = Unpooled.buffer();
    replies.forEach(reply -> writeReply(stream, reply, version));
    assertThat(
            Fragments.decodeAll(
                new ReplyDecoder()::decode, ByteBufUtil.getBytes(stream), fragmentBytes))
        .usingRecursiveComparison()
        .withStrictTypeChecking()
        .isEqualTo(new ArrayList<>(replies));
  }

  @Property(seed = "1")
  void writesDecimalsAsTheJdkDoes(@ForAll long value) {
    assertThat(writeToText(output -> RespWriter.writeInteger(output, value)))
        .isEqualTo(":" + value + "\r\n");
    assertThat(writeToText(output -> RespWriter.writeBulkDecimal(output, value)))
        .isEqualTo("$" + Long.toString(value).length() + "\r\n" + value + "\r\n");
  }

  @ParameterizedTest
  @EnumSource
  void writesVersionSpecificTypes(RespVersion version) {
    String stream =
        writeToText(
            output -> {
              RespWriter.writeUnorderedHeader(output, 12);
              RespWriter.writeMapHeader(output, version, 1);
              RespWriter.writeNull(output, version);
              output
                  .writeByte(version == RespVersion.RESP2 ? '*' : '~')
                  .writeCharSequence("0\r\n", UTF_8);
            });
    assertThat(stream)
        .isEqualTo(
            "*2\r\n:12\r\n"
                + (version == RespVersion.RESP2 ? "*2\r\n$-1\r\n*0\r\n" : "%1\r\n_\r\n~0\r\n"));
    Reply map = new Reply.Array(List.of(Reply.Null.INSTANCE, new Reply.Array(List.of())));
    assertThat(decodeText(stream, 1))
        .containsExactly(new Reply.Array(List.of(new Reply.Int(12), map)));
  }

  @Test
  void keepsLineBreaksInMessagesInsideOneFrame() {
    assertThat(writeToText(output -> RespWriter.writeError(output, ErrorCode.ERR, "a\r\n+OK")))
        .isEqualTo("-ERR a  +OK\r\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?\r\n",
        "\r\n",
        ":\r\n",
        "$-2\r\n",
        "$2147483647\r\n",
        "*2147483647\r\n",
        "$1\r\nab\r\n"
      })
  void rejectsMalformedReplies(String stream) {
    assertThatThrownBy(() -> decodeText(stream, 1)).isInstanceOf(RespProtocolException.class);
  }

  @Test
  void rejectsDeepNesting() {
    assertThatThrownBy(() -> decodeText("*1\r\n".repeat(17), 100))
        .hasMessageContaining("maxDepth=16");
  }
}
