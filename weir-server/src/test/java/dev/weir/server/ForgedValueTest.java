package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.FrameRecord;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.ValueCompressor;
import dev.weir.protocol.direct.WriteFrame;
import dev.weir.protocol.direct.WriteFrameEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compressed values whose checksum is valid, and whose hash, length or block is wrong. */
class ForgedValueTest extends SharedCluster {
  private static final int REPLICA_COUNT = 3;
  private static final int VALUE_BYTES = 500;
  private static final long WRONG_HASH = 1;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final ValueCompressor compressor =
      ValueCompressor.trainCompressor(
              IntStream.range(0, 160)
                  .mapToObj(index -> createValue(index).getBytes(ISO_8859_1))
                  .toList())
          .orElseThrow();

  private static String createValue(int number) {
    return (number + "{\"speed\":88,\"fuel\":42}".repeat(30)).substring(0, VALUE_BYTES);
  }

  private byte[] compressValue(int number) {
    return Objects.requireNonNull(
        compressor.compressValue(createValue(number).getBytes(ISO_8859_1)));
  }

  /** Gives {@code bytes} the hash {@link #WRONG_HASH}, and the checksum for {@code plainLength}. */
  private byte[] forgeHeader(byte[] bytes, int plainLength) {
    ByteBuffer header = ByteBuffer.wrap(bytes).putLong(Short.BYTES, WRONG_HASH);
    long checksum =
        HASHER.hashLongLongLongToLong(
            HASHER.hashBytesToLong(bytes, Short.BYTES, bytes.length - Short.BYTES),
            plainLength,
            HASHER.hashBytesToLong(compressor.getDictionary()));
    header.putShort(0, (short) checksum);
    return bytes;
  }

  private long[] readClock(int nodeIndex) throws Exception {
    try (RespTestClient node = cluster.connect(nodeIndex)) {
      var samples = new Object[1];
      TestSupport.waitUntil(
          "the node gives a sample",
          () -> {
            samples[0] = node.call("DIRECT.CLOCK", WriteFrame.PROTOCOL_VERSION);
            return samples[0] instanceof List;
          });
      return RespTestClient.asList(samples[0]).stream().mapToLong(Long.class::cast).toArray();
    }
  }

  /** Returns a record that names all replicas, so that no node forwards it. */
  private FrameRecord createRecord(String key, int plainLength) throws Exception {
    var nodeHashes = new long[REPLICA_COUNT];
    for (int index = 0; index < REPLICA_COUNT; index++) {
      nodeHashes[index] = readClock(index)[0];
    }
    long[] sample = readClock(0);
    return new FrameRecord(
        key.getBytes(ISO_8859_1),
        new byte[plainLength],
        new byte[] {'w'},
        /* epoch= */ 0,
        /* sequence= */ 1,
        /* ttlSeconds= */ 0,
        new DirectTime(sample[1], sample[2], sample[3]),
        new Recipients(Recipients.NO_FALLBACK, nodeHashes));
  }

  /** The frame starts with an intact value, so that the dictionary has been used before. */
  private String sendRecord(int nodeIndex, FrameRecord record, byte[] bytes) throws Exception {
    ByteBuf command = Unpooled.buffer();
    var encoder = new WriteFrameEncoder();
    encoder.startFrame(command);
    encoder.appendRecord(command, createRecord("intact", VALUE_BYTES), compressValue(0));
    encoder.appendRecord(command, record, bytes);
    encoder.finishFrame(command);
    byte[] frame = ((Request.Command) new RequestDecoder().decode(command)).arguments()[1];
    try (RespTestClient node = cluster.connect(nodeIndex)) {
      node.call("DIRECT.DICTIONARY", new String(compressor.getDictionary(), ISO_8859_1));
      return node.callForText("DIRECT.WRITE", new String(frame, ISO_8859_1));
    }
  }

  private List<List<String>> readCopies(String key) throws IOException {
    var copies = new ArrayList<List<String>>();
    for (int index = 0; index < REPLICA_COUNT; index++) {
      try (RespTestClient node = cluster.connect(index)) {
        copies.add(RespTestClient.getValues(node.call("KV.LOCAL", key)));
      }
    }
    return copies;
  }

  @ParameterizedTest
  @ValueSource(strings = {"hash", "length", "block"})
  void nodeRefusesTheValueAndStoresNothing(String wrongField) throws Exception {
    int plainLength = wrongField.equals("length") ? 2 * VALUE_BYTES : VALUE_BYTES;
    byte[] bytes = compressValue(1);
    if (wrongField.equals("block")) {
      Arrays.fill(bytes, (byte) -1);
    }
    forgeHeader(bytes, plainLength);

    String reply = sendRecord(0, createRecord(wrongField, plainLength), bytes);

    assertThat(reply).startsWith("-ERR").contains("is invalid").doesNotContain("checksum");
    assertThat(reply.contains("its hash is wrong")).as(reply).isEqualTo(wrongField.equals("hash"));
    assertThat(reply.contains("it has only")).as(reply).isEqualTo(wrongField.equals("length"));

    String validKey = "valid-" + wrongField;
    TestSupport.waitUntil(
        "all replicas have " + validKey,
        () -> {
          FrameRecord record = createRecord(validKey, VALUE_BYTES);
          for (int index = 0; index < REPLICA_COUNT; index++) {
            sendRecord(index, record, compressValue(1));
          }
          return readCopies(validKey).stream().noneMatch(List::isEmpty);
        });
    assertThat(readCopies(validKey)).containsOnly(List.of(createValue(1)));
    assertThat(readCopies(wrongField)).containsOnly(List.of());
  }
}
