package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestDecoderTest {
  private static final String PING = "*1\r\n$4\r\nPING\r\n";

  private static List<String> decodeToText(
      RequestDecoder decoder, String stream, int fragmentBytes) {
    return Fragments.decodeAll(decoder::decode, stream.getBytes(ISO_8859_1), fragmentBytes).stream()
        .map(RequestDecoderTest::formatRequest)
        .toList();
  }

  private static List<String> decodeToText(String stream) {
    return decodeToText(new RequestDecoder(), stream, 4096);
  }

  private static String formatRequest(Request request) {
    if (request instanceof Request.Refused refused) {
      return refused.code() + " " + refused.message();
    }
    return Stream.of(((Request.Command) request).arguments())
        .map(argument -> new String(argument, ISO_8859_1))
        .collect(Collectors.joining("|"));
  }

  private static String encodeBulk(int length) {
    return "$" + length + "\r\n" + "x".repeat(length) + "\r\n";
  }

  @Property(seed = "1", tries = 300)
  void decodesAnyFragmentation(
      @ForAll @Size(max = 4) List<@Size(min = 1, max = 12) List<byte[]>> commands,
      @ForAll @IntRange(min = 1, max = 300) int fragmentBytes) {
    ByteBuf stream = Unpooled.buffer();
    for (List<byte[]> command : commands) {
      RespWriter.writeArrayHeader(stream, command.size());
      command.forEach(argument -> RespWriter.writeBulkString(stream, argument));
    }
    List<Request> requests =
        Fragments.decodeAll(
            new RequestDecoder()::decode, ByteBufUtil.getBytes(stream), fragmentBytes);
    assertThat(
            requests.stream()
                .map(request -> List.of(((Request.Command) request).arguments()))
                .toList())
        .usingRecursiveComparison()
        .isEqualTo(commands);
  }

  @Test
  void decodesInlineCommandsAndSkipsEmptyFrames() {
    assertThat(decodeToText("\r\n*0\r\n*-1\r\n  get \t k \r\nPING\n" + PING))
        .containsExactly("get|k", "PING", "PING");
  }

  @Test
  void refusesQuotedInlineArguments() {
    assertThat(decodeToText("KV.PUT k \"a\"\r\n"))
        .singleElement()
        .asString()
        .startsWith("ERR inline");
  }

  @Test
  void skipsOversizedArgumentAndContinues() {
    String stream =
        "*3\r\n" + encodeBulk(1) + encodeBulk(Limits.MAX_VALUE_BYTES + 1) + encodeBulk(2);
    assertThat(decodeToText(PING + stream + PING))
        .containsExactly(
            "PING", "TOOLARGE argument 1 has 1048577 bytes; the limit is 1048576", "PING");
  }

  @Test
  void skipsExcessArgumentsAndContinues() {
    assertThat(decodeToText("*10002\r\n" + encodeBulk(1).repeat(10_002) + PING))
        .containsExactly("TOOLARGE request has 10001 arguments; the limit is 10000", "PING");
  }

  @Test
  void capsTotalRequestBytes() {
    String stream = "*11\r\n" + encodeBulk(Limits.MAX_VALUE_BYTES).repeat(11);
    assertThat(decodeToText(stream + PING))
        .containsExactly(
            "TOOLARGE request has 10485760 bytes or more; the limit is 10241024", "PING");
  }

  @Test
  void appliesLoweredRequestLimit() {
    RequestDecoder decoder = new RequestDecoder();
    decoder.setMaxRequestBytes(4);
    assertThat(decodeToText(decoder, "*1\r\n" + encodeBulk(5) + PING, 1))
        .containsExactly("TOOLARGE request has 5 bytes or more; the limit is 4", "PING");
  }

  @Test
  void countsAnIncompleteRequestAndShedsOnePastTheAvailableMemory() {
    RequestDecoder decoder = new RequestDecoder();
    int overheadBytes = 2 * RequestDecoder.ARGUMENT_OVERHEAD_BYTES;
    decoder.setAvailableBytes(overheadBytes + 8);
    assertThat(decodeToText(decoder, "*2\r\n" + encodeBulk(5), 1)).isEmpty();
    assertThat(decoder.getBufferedBytes()).isEqualTo(overheadBytes + 5);
    assertThat(decodeToText(decoder, encodeBulk(5) + PING, 1))
        .containsExactly("OVERLOADED too many large requests are being received", "PING");
    assertThat(decoder.getBufferedBytes()).isZero();
  }

  @Test
  void skipsTheRemainderOfARequestThatIsAbandonedAtAnyOffset() {
    String request = "*2\r\n$4\r\nECHO\r\n$8\r\n\r\nQUIT\r\n\r\n";
    for (int offset = "*2\r\n".length(); offset < request.length(); offset++) {
      RequestDecoder decoder = new RequestDecoder();
      assertThat(decodeToText(decoder, request.substring(0, offset), 1)).isEmpty();
      assertThat(decoder.abandonRequest()).isNotNull();
      assertThat(decoder.abandonRequest()).isNull();
      assertThat(decoder.getBufferedBytes()).isZero();
      assertThat(decodeToText(decoder, request.substring(offset) + PING, 1))
          .containsExactly("PING");
    }
  }

  @Test
  void acceptsRequestsAtTheLimits() {
    String largestMultiGet =
        "*10001\r\n" + encodeBulk(7) + encodeBulk(Limits.MAX_KEY_BYTES).repeat(10_000);
    assertThat(decodeToText(largestMultiGet + "*1\r\n" + encodeBulk(Limits.MAX_VALUE_BYTES)))
        .extracting(String::length)
        .containsExactly(7 + 10_000 * 1025, Limits.MAX_VALUE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"*9223372036854775807\r\n$1\r\na\r\n", "*1\r\n$9223372036854775807\r\nabc"})
  void refusesHugeDeclaredLengthsBeforeThePayloadArrives(String stream) {
    assertThat(decodeToText(stream)).singleElement().asString().startsWith("TOOLARGE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*x\r\n",
        "*\r\n",
        "*-2\r\n",
        "*1\n",
        "*1\r\n:1\r\n",
        "*1\r\n$-1\r\n",
        "*1\r\n\r\n",
        "*1\r\n$1\r\nab\r\n",
        "*1\r\n$9223372036854775808\r\n",
        "POST / HTTP/1.1\r\n",
        "host: localhost\r\n"
      })
  void rejectsMalformedFrames(String stream) {
    assertThatThrownBy(() -> decodeToText(stream))
        .isInstanceOf(RespProtocolException.class)
        .hasMessageMatching("Protocol error: [ -~]+");
  }

  @Test
  void rejectsUnterminatedLineAtTheLimit() {
    assertThatThrownBy(() -> decodeToText("a".repeat(LineReader.MAX_LINE_BYTES + 1)))
        .hasMessageContaining("maxLineBytes=65536");
  }
}
