package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Fuzzer;
import dev.weir.protocol.Limits;
import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespProtocolException;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.FrameRecord;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.WriteFrame;
import dev.weir.protocol.direct.WriteFrameDecoder;
import dev.weir.protocol.direct.WriteFrameEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RespFuzzTest {
  @Test
  void damagedFrameIsRefusedOrDecodedWithinItsCharge() {
    Fuzzer.fuzzParser(
        List.of(
            createFrame(1, 10), createFrame(8, 10), createFrame(WriteFrame.MAX_RECORD_COUNT, 900)),
        60_000,
        frame -> {
          FrameRecord[] records;
          try {
            records = WriteFrameDecoder.decodeFrame(frame, null);
          } catch (IllegalArgumentException refusal) {
            assertThat(refusal.getMessage()).startsWith("malformed frame");
            return;
          }
          int decodedBytes = 0;
          for (FrameRecord record : records) {
            assertThat(record.key().length).isLessThanOrEqualTo(Limits.MAX_KEY_BYTES);
            assertThat(record.writer().length).isBetween(1, Limits.MAX_WRITER_BYTES);
            decodedBytes += record.key().length + record.writer().length;
            decodedBytes += record.value() == null ? 0 : record.value().length;
          }
          byte[][] arguments = {"DIRECT.WRITE".getBytes(US_ASCII), frame};
          assertThat(decodedBytes)
              .isLessThan(CommandDispatcher.estimateRequestBytes(Command.DIRECT_WRITE, arguments));
        });
  }

  /** The keys share up to {@code keyPrefixBytes}, which the decoder expands. */
  private static byte[] createFrame(int recordCount, int keyPrefixBytes) {
    ByteBuf command = Unpooled.buffer();
    var encoder = new WriteFrameEncoder();
    encoder.startFrame(command);
    for (int index = 0; index < recordCount; index++) {
      boolean isDelete = index % 3 == 2;
      encoder.appendRecord(
          command,
          new FrameRecord(
              ("k".repeat(Math.min(keyPrefixBytes, 250 + index % 9 * 80)) + "{" + index + "}")
                  .getBytes(US_ASCII),
              isDelete ? null : new byte[index % 5],
              ("vehicle-" + index / 2 * 2).getBytes(US_ASCII),
              index % 2,
              1_800_000_000_000L + index,
              isDelete ? 0 : index,
              new DirectTime(index / 2, -index, 1_800_000_000_000L),
              new Recipients(index % 2, new long[index % 4])));
    }
    encoder.finishFrame(command);
    return ((Request.Command) new RequestDecoder().decode(command)).arguments()[1];
  }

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
