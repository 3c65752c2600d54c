package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.protocol.Reply;
import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.FrameRecord;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.ReplicaAck;
import dev.weir.protocol.direct.ValueCompressor;
import dev.weir.protocol.direct.WriteFrame;
import dev.weir.protocol.direct.WriteFrameEncoder;
import dev.weir.protocol.direct.WriteFrameReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectCommandsTest extends SharedCluster {
  @BeforeEach
  void waitForClock() throws Exception {
    TestSupport.waitUntil(
        "the node gives a sample",
        () -> client.call("DIRECT.CLOCK", WriteFrame.PROTOCOL_VERSION) instanceof List);
  }

  private long readClockPeriod() throws IOException {
    return (Long) client.callForList("DIRECT.CLOCK", WriteFrame.PROTOCOL_VERSION).get(1)
        / ClusterMonotonicClock.FLOOR_LAG_MS;
  }

  private FrameRecord createRecord(String key, long sequence, @Nullable String value)
      throws IOException {
    long[] sample =
        client.callForList("DIRECT.CLOCK", WriteFrame.PROTOCOL_VERSION).stream()
            .mapToLong(Long.class::cast)
            .toArray();
    return new FrameRecord(
        key.getBytes(ISO_8859_1),
        value == null ? null : value.getBytes(ISO_8859_1),
        "w".getBytes(ISO_8859_1),
        0,
        sequence,
        0,
        new DirectTime(sample[1], sample[2], sample[3]),
        new Recipients(Recipients.NO_FALLBACK, new long[] {sample[0]}));
  }

  static String encodeFrame(FrameRecord... records) {
    ByteBuf command = Unpooled.buffer();
    var encoder = new WriteFrameEncoder();
    encoder.startFrame(command);
    Stream.of(records).forEach(record -> encoder.appendRecord(command, record));
    encoder.finishFrame(command);
    return new String(
        ((Request.Command) new RequestDecoder().decode(command)).arguments()[1], ISO_8859_1);
  }

  private Reply[] writeRecords(FrameRecord... records) throws IOException {
    String reply = client.callForText("DIRECT.WRITE", encodeFrame(records));
    return WriteFrameReply.decodeResults(reply.getBytes(ISO_8859_1), records.length);
  }

  private long writeRecord(FrameRecord record) throws IOException {
    return ((Reply.Int) writeRecords(record)[0]).value();
  }

  @Test
  void givesEachRecordOfAFrameItsOwnResult() throws IOException {
    long vote = writeRecord(createRecord("{frame}old", 9, "newer"));

    Reply[] results =
        writeRecords(
            createRecord("{frame}first", 1, "one"),
            createRecord("{frame}old", 8, "older"),
            createRecord("{frame}invalid", -1, "negative"),
            createRecord("{frame}last", 1, "two"));

    assertThat(List.of(results[0], results[3])).containsOnly(new Reply.Int(vote));
    assertThat(((Reply.SimpleError) results[1]).text()).startsWith("SUPERSEDED");
    assertThat(((Reply.SimpleError) results[2]).text()).startsWith("ERR sequence -1");
    assertThat(client.callForList("KV.LOCAL", "{frame}first").toString()).contains("one");
    assertThat(client.callForList("KV.LOCAL", "{frame}old").toString()).contains("newer");
    assertThat(client.callForList("KV.LOCAL", "{frame}invalid").get(1)).isEqualTo(List.of());
    assertThat(client.callForList("KV.LOCAL", "{frame}last").toString()).contains("two");
  }

  @Test
  void dictionaryServesOnlyItsConnectionUntilItIsReplaced() throws IOException {
    String value = "{\"speed\":88,\"fuel\":42}".repeat(20);
    ValueCompressor compressor =
        ValueCompressor.trainCompressor(
                IntStream.range(0, 160).mapToObj(i -> (value + i).getBytes(ISO_8859_1)).toList())
            .orElseThrow();
    FrameRecord record = createRecord("compressed", 1, value);
    ByteBuf command = Unpooled.buffer();
    var encoder = new WriteFrameEncoder();
    encoder.startFrame(command);
    encoder.appendRecord(command, record, compressor.compressValue(record.value()));
    encoder.finishFrame(command);
    String frame =
        new String(
            ((Request.Command) new RequestDecoder().decode(command)).arguments()[1], ISO_8859_1);
    String dictionary = new String(compressor.getDictionary(), ISO_8859_1);

    try (RespTestClient owner = cluster.connect(0)) {
      assertThat(owner.callForText("DIRECT.DICTIONARY", dictionary)).isEqualTo("+OK");
      assertThat(client.callForText("DIRECT.WRITE", frame)).contains("no dictionary");
      assertThat(owner.callForText("DIRECT.WRITE", frame)).doesNotStartWith("-");
      String stored = client.callForList("KV.LOCAL", "compressed").get(1).toString();
      assertThat(stored).contains(value);
      // An uncompressed retry is the same write.
      assertThat(client.callForText("DIRECT.WRITE", encodeFrame(record))).doesNotStartWith("-");
      assertThat(client.callForList("KV.LOCAL", "compressed").get(1)).hasToString(stored);

      assertThat(owner.callForText("DIRECT.DICTIONARY", "x".repeat(16_385)))
          .startsWith("-ERR the dictionary has 16385 bytes");
      assertThat(owner.callForText("DIRECT.WRITE", frame)).contains("no dictionary");
    }
  }

  @Test
  void refusesFurtherDictionariesUntilAConnectionCloses() throws Exception {
    var owners = new ArrayList<RespTestClient>();
    try (RespTestClient lateClient = cluster.connect(1)) {
      for (int index = 0; index < 1_024; index++) {
        owners.add(cluster.connect(1));
        assertThat(owners.get(index).callForText("DIRECT.DICTIONARY", "sample")).isEqualTo("+OK");
      }

      assertThat(lateClient.callForText("DIRECT.DICTIONARY", "sample"))
          .startsWith("-OVERLOADED the node has 1024 dictionaries");

      owners.get(0).close();
      TestSupport.waitUntil(
          "the node accepts a dictionary",
          () -> lateClient.callForText("DIRECT.DICTIONARY", "sample").equals("+OK"));
    } finally {
      for (RespTestClient owner : owners) {
        owner.close();
      }
    }
  }

  @Test
  void storesNoRecordOfATruncatedFrame() throws IOException {
    String frame = encodeFrame(createRecord("intact", 1, "v"), createRecord("truncated", 1, "v"));

    assertThat(client.callForText("DIRECT.WRITE", frame.substring(0, frame.length() - 1)))
        .startsWith("-ERR malformed frame");
    assertThat(client.callForList("KV.LOCAL", "intact").get(1)).isEqualTo(List.of());
  }

  /** Without a sample, the clients of releases up to 0.4.1 use plain commands. */
  @Test
  void givesNoSampleForAnotherVersion() throws IOException {
    assertThat(client.callForText("DIRECT.CLOCK")).startsWith("-ERR wrong number of arguments");
    assertThat(client.callForText("DIRECT.CLOCK", "3")).startsWith("-ERR expected version 2");
  }

  @Test
  void writesReadsAndDeletesWithOneVote() throws IOException {
    long vote = writeRecord(createRecord("direct", 5, "stored"));
    long firstPeriod = readClockPeriod();
    List<?> primary = client.callForList("DIRECT.READ", "direct", "PRIMARY");
    List<?> secondary = client.callForList("DIRECT.READ", "direct", "SECONDARY");
    Object[] readVotes =
        LongStream.rangeClosed(firstPeriod, readClockPeriod())
            .mapToObj(
                period -> ReplicaAck.bindToPeriod(vote, Hashing.xxh3_64().hashLongToLong(period)))
            .toArray();

    assertThat(vote).isNotEqualTo(0L);
    assertThat(primary.get(0)).isIn(readVotes);
    assertThat(secondary.get(0)).isIn(readVotes);
    assertThat(primary.get(5))
        .isEqualTo(client.call("KV.GET", "direct"))
        .asString()
        .contains("stored");
    assertThat(secondary.subList(1, 5)).isEqualTo(primary.subList(1, 5));
    assertThat(secondary.get(5)).isNull();
    assertThat(client.callForText("DIRECT.WRITE", encodeFrame(createRecord("direct", 4, null))))
        .startsWith("-SUPERSEDED");
    assertThat(writeRecord(createRecord("direct", 6, null))).isEqualTo(vote);
    assertThat(client.callForList("KV.LOCAL", "direct").get(1)).isEqualTo(List.of());
  }

  @Test
  void boundedReadBehindAFrameReturnsOnlySmallValues() throws IOException {
    writeRecords(createRecord("small", 1, "stored"), createRecord("large", 1, "x".repeat(9_000)));

    client
        .appendCommand("DIRECT.WRITE", encodeFrame(createRecord("other", 1, "v")))
        .appendCommand("DIRECT.READ", "small", "BOUNDED")
        .appendCommand("DIRECT.READ", "large", "BOUNDED")
        .flush();

    assertThat(client.readReply()).asString().doesNotStartWith("-");
    assertThat(RespTestClient.asList(client.readReply()).get(5)).asString().contains("stored");
    assertThat(RespTestClient.asList(client.readReply()).get(5)).isNull();
  }

  @Test
  void refusesInvalidArguments() throws IOException {
    assertThat(client.callForText("DIRECT.WRITE", "")).startsWith("-ERR malformed frame");
    assertThat(client.callForText("DIRECT.WRITE", encodeFrame(createRecord("k", -1, "v"))))
        .startsWith("-ERR sequence -1");
    assertThat(client.callForText("DIRECT.READ", "k", "other")).startsWith("-ERR expected one of");
  }
}
