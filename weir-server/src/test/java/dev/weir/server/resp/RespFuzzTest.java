package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Fuzzer;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RespFuzzTest {
  @Test
  void damagedRequestIsConsumedOrRefusedWithinTheLimits() {
    // Loads the classes, which would otherwise count towards the first input's allocation limit.
    assertThat(new RequestDecoder().decode(Unpooled.copiedBuffer("PING\r\n", US_ASCII)))
        .isNotNull();
    Fuzzer.fuzzParser(
        Stream.of(
                "*3\r\n$6\r\nKV.PUT\r\n$1\r\nk\r\n$5\r\nvalue\r\n*1\r\n$4\r\nPING\r\n",
                "*10001\r\n$7\r\nKV.MGET\r\n$1024\r\nk",
                "GET key\r\n*0\r\n*2\r\n$0\r\n\r\n$1048576\r\nv")
            .map(text -> text.getBytes(US_ASCII))
            .toList(),
        5_000,
        bytes -> {
          var decoder = new RequestDecoder();
          ByteBuf input = Unpooled.wrappedBuffer(bytes);
          try {
            while (decoder.decode(input) != null) {}
          } catch (RespProtocolException expected) {
            return;
          }
          assertThat(input.readableBytes()).isZero();
        });
  }
}
