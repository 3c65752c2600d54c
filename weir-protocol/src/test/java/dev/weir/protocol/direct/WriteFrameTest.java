package dev.weir.protocol.direct;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.weir.protocol.Limits;
import dev.weir.protocol.Reply;
import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteFrameTest {
  private static final long[] NUMBERS = {0, 0, 1, 127, 128, -1, Long.MAX_VALUE, Long.MIN_VALUE};

  private final Random random = new Random(1);
  private final WriteFrameEncoder encoder = new WriteFrameEncoder();

  private ByteBuf encodeCommand(List<FrameRecord> records) {
    ByteBuf output = Unpooled.buffer();
    encoder.startFrame(output);
    records.forEach(record -> encoder.appendRecord(output, record));
    encoder.finishFrame(output);
    return output;
  }

  private byte[] encodeFrame(List<FrameRecord> records) {
    ByteBuf command = encodeCommand(records);
    byte[][] arguments = ((Request.Command) new RequestDecoder().decode(command)).arguments();
    assertThat(command.readableBytes()).isZero();
    assertThat(arguments[0]).asString(US_ASCII).isEqualTo("DIRECT.WRITE");
    return arguments[1];
  }

  private long selectNumber() {
    return NUMBERS[random.nextInt(NUMBERS.length)];
  }

  /** A small alphabet gives shared prefixes, hash tags, and writers that end with them. */
  private byte[] createText(int minBytes, int maxBytes) {
    boolean isLong = random.nextInt(8) == 0;
    var text = new byte[isLong ? maxBytes : minBytes + random.nextInt(6)];
    for (int index = 0; index < text.length; index++) {
      text[index] = (byte) (index < text.length - 6 ? 'a' : "aa{}".charAt(random.nextInt(4)));
    }
    return text;
  }

  private FrameRecord createRandomRecord() {
    boolean isDelete = random.nextInt(4) == 0;
    return new FrameRecord(
        createText(0, Limits.MAX_KEY_BYTES),
        isDelete ? null : createText(0, 3_000),
        createText(1, Limits.MAX_WRITER_BYTES),
        selectNumber(),
        selectNumber(),
        isDelete ? 0 : selectNumber(),
        new DirectTime(selectNumber(), random.nextInt(2), random.nextInt(2)),
        new Recipients(
            random.nextBoolean() ? Recipients.NO_FALLBACK : random.nextInt(),
            random.ints(random.nextInt(4)).asLongStream().toArray()),
        random.nextBoolean() ? null : createText(0, Limits.MAX_KEY_BYTES));
  }

  private List<FrameRecord> createRandomRecords(int recordCount) {
    return Stream.generate(this::createRandomRecord).limit(recordCount).toList();
  }

  @Test
  void decodesWhatOneEncoderWroteInSuccessiveFrames() {
    for (int recordCount : List.of(1, 2, WriteFrame.MAX_RECORD_COUNT, 100, 100, 100, 1)) {
      List<FrameRecord> records = createRandomRecords(recordCount);
      assertThat(List.of(WriteFrameDecoder.decodeFrame(encodeFrame(records), null)))
          .usingRecursiveComparison()
          .isEqualTo(records);
    }
  }

  @Test
  void refusesEveryPrefixOfAFrame() {
    byte[] frame = encodeFrame(createRandomRecords(5));
    for (int length = 0; length < frame.length; length++) {
      byte[] prefix = Arrays.copyOf(frame, length);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> WriteFrameDecoder.decodeFrame(prefix, null));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0000, recordCount is 0",
    "0100 c002, a delete takes no TTL and no compression",
    "0101 48 00 016b 0177 00 8120, plainBytes=4097 exceeds 4096",
    "01ff 48 00 016b 0177 00 818001, plainBytes=16385 exceeds 16384",
    "0100 8004 00 016b 02, sharedKeyBytes=2",
    "0100 8008, flags=0x400 has an undefined bit",
    "0100 ffffffffffffffffffff, a varint exceeds 64 bits",
    "0100 a002, a delete takes no TTL",
    "0100 04 04, replicaCount=4",
    "0100 00 01, sharedKeyBytes=1",
    "0100 00 00 8108, keySuffix has 1025 bytes",
    "0100 00 00 016b, the writer is empty",
    "0100 10 00 016b, the key has none",
    "0100 08 00 016b 8101, writerPrefix has 129 bytes",
    "0100 08 00 016b 0177 00 ffffffff0f, value has 4294967295 bytes",
    "0100 08 00 016b 0177 00 00 00, 1 bytes follow the last record"
  })
  void namesTheProblemOfAMalformedFrame(String frameHex, String expectedProblem) {
    byte[] frame = HexFormat.of().parseHex(frameHex.replace(" ", ""));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WriteFrameDecoder.decodeFrame(frame, null))
        .withMessageContaining(expectedProblem);
  }

  /** Each replica is the primary of a third of the writes, and each write names a fallback. */
  @Test
  void reportTakesAtMost43BytesBesideItsValueInAFrameOf12() {
    long nowMs = 1_800_000_000_000L;
    List<FrameRecord> records =
        IntStream.range(0, 12)
            .mapToObj(
                index -> {
                  int vehicle = 1_000_000 + random.nextInt(3_000_000);
                  boolean isHistory = index % 2 == 0;
                  String suffix = isHistory ? "" + (nowMs + index) : "status";
                  return new FrameRecord(
                      ("vehicle:{" + vehicle + "}:" + suffix).getBytes(US_ASCII),
                      new byte[273],
                      ("vehicle-" + vehicle).getBytes(US_ASCII),
                      0,
                      nowMs + random.nextInt(1_000),
                      isHistory ? 86_400 : 0,
                      new DirectTime(9_000_000 + index, 8_990_000, nowMs + index),
                      new Recipients(random.nextInt(), new long[index % 3 == 0 ? 3 : 0]));
                })
            .toList();

    assertThat(encodeCommand(records).readableBytes() / records.size() - 273).isBetween(30, 43);
  }

  @Test
  void replyHasOneResultForEachRecord() {
    long vote = ReplicaAck.createVote(-1, 7, 0b100);
    var reply = new WriteFrameReply();
    reply.addAck(vote);
    reply.addError("SUPERSEDED by writer ü");
    reply.addAck(ReplicaAck.NONE);
    reply.addAck(vote);

    assertThat(WriteFrameReply.decodeResults(reply.toByteArray(), 4))
        .containsExactly(
            new Reply.Int(vote),
            new Reply.SimpleError("SUPERSEDED by writer ü"),
            new Reply.Int(ReplicaAck.NONE),
            new Reply.Int(vote));
    for (int recordCount : List.of(3, 5)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> WriteFrameReply.decodeResults(reply.toByteArray(), recordCount));
    }
  }
}
