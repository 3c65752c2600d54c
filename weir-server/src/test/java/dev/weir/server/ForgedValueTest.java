package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** The frame starts with an intact value, because a node verifies a dictionary's first value. */
  private boolean tryStoreRecord(int nodeIndex, FrameRecord record, byte[] bytes) throws Exception {
    ByteBuf command = Unpooled.buffer();
    var encoder = new WriteFrameEncoder();
    encoder.startFrame(command);
    encoder.appendRecord(command, createRecord("intact", VALUE_BYTES), compressValue(0));
    encoder.appendRecord(command, record, bytes);
    encoder.finishFrame(command);
    byte[] frame = ((Request.Command) new RequestDecoder().decode(command)).arguments()[1];
    try (RespTestClient node = cluster.connect(nodeIndex)) {
      node.call("DIRECT.DICTIONARY", new String(compressor.getDictionary(), ISO_8859_1));
      String reply = node.callForText("DIRECT.WRITE", new String(frame, ISO_8859_1));
      return !reply.startsWith("-")
          && WriteFrameReply.decodeResults(reply.getBytes(ISO_8859_1), 2)[1]
              instanceof Reply.Int ack
          && ack.value() != ReplicaAck.NONE;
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
  void repairSpreadsOneValueAndHarmsNoOtherKey(String wrongField) throws Exception {
    int plainLength = wrongField.equals("length") ? 2 * VALUE_BYTES : VALUE_BYTES;
    byte[] bytes = compressValue(1);
    if (wrongField.equals("block")) {
      Arrays.fill(bytes, (byte) -1);
    }
    forgeHeader(bytes, plainLength);

    TestSupport.waitUntil(
        "node 0 stores the value",
        () -> tryStoreRecord(0, createRecord(wrongField, plainLength), bytes));

    for (String key : List.of(wrongField, "intact")) {
      TestSupport.waitUntil(
          "all replicas have " + key, () -> readCopies(key).stream().noneMatch(List::isEmpty));
    }
    String expectedValue = wrongField.equals("hash") ? createValue(1) : "\0".repeat(plainLength);
    assertThat(readCopies(wrongField)).containsOnly(List.of(expectedValue));
    assertThat(readCopies("intact")).containsOnly(List.of(createValue(0)));
  }

  @Test
  @ExpectedToFail("VE-98: the digest of a dot comes from the client's hash, which no node verifies")
  void replicasStoreNoDifferentValuesUnderOneHash() throws Exception {
    var attemptCount = new AtomicInteger();

    // Copies with one stamp. A node refuses a stamp that is old, so each attempt has a new key.
    TestSupport.waitUntil(
        "all replicas store their values",
        () -> {
          FrameRecord record = createRecord("key" + attemptCount.incrementAndGet(), VALUE_BYTES);
          boolean isStored = true;
          for (int index = 0; index < REPLICA_COUNT; index++) {
            isStored &=
                tryStoreRecord(index, record, forgeHeader(compressValue(index), VALUE_BYTES));
          }
          return isStored;
        });

    assertThat(readCopies("key" + attemptCount.get()).stream().distinct()).hasSize(1);
  }
}
