package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.ReplicaAck;
import dev.weir.protocol.direct.WriteHeader;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectCommandsTest extends SharedCluster {
  @BeforeEach
  void waitForClock() throws Exception {
    TestSupport.waitUntil(
        "the node gives a sample", () -> client.call("DIRECT.CLOCK") instanceof List);
  }

  private long readClockPeriod() throws IOException {
    return (Long) client.callForList("DIRECT.CLOCK").get(1) / ClusterMonotonicClock.FLOOR_LAG_MS;
  }

  private String createHeader(long sequence, long ttlSeconds) throws IOException {
    long[] sample =
        client.callForList("DIRECT.CLOCK").stream().mapToLong(Long.class::cast).toArray();
    var time = new DirectTime(sample[1], sample[2], sample[3]);
    var header =
        new WriteHeader(
            0,
            sequence,
            ttlSeconds,
            time,
            new Recipients(Recipients.NO_FALLBACK, new long[] {sample[0]}));
    return new String(header.encode(), ISO_8859_1);
  }

  @Test
  void writesReadsAndDeletesWithOneVote() throws IOException {
    Object vote = client.call("DIRECT.WRITE", "direct", "w", createHeader(5, 0), "stored");
    long firstPeriod = readClockPeriod();
    List<?> primary = client.callForList("DIRECT.READ", "direct", "PRIMARY");
    List<?> secondary = client.callForList("DIRECT.READ", "direct", "SECONDARY");
    Object[] readVotes =
        LongStream.rangeClosed(firstPeriod, readClockPeriod())
            .mapToObj(
                period ->
                    ReplicaAck.bindToPeriod((Long) vote, Hashing.xxh3_64().hashLongToLong(period)))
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
    assertThat(client.callForText("DIRECT.WRITE", "direct", "w", createHeader(4, 0)))
        .startsWith("-SUPERSEDED");
    assertThat(client.call("DIRECT.WRITE", "direct", "w", createHeader(6, 0))).isEqualTo(vote);
    assertThat(client.callForList("KV.LOCAL", "direct").get(1)).isEqualTo(List.of());
  }

  @Test
  void clockSampleReportsItsWaitInTheSocket() throws IOException {
    var freezeEnd = new CompletableFuture<Void>();
    cluster.freezeNodeUntil(0, freezeEnd);
    client.appendCommand("DIRECT.CLOCK").flush();
    freezeEnd.completeOnTimeout(null, 100, TimeUnit.MILLISECONDS).join();

    long waitMicros = (Long) ((List<?>) client.readReply()).get(5);

    assertThat(waitMicros).isGreaterThanOrEqualTo(100_000);
  }

  @Test
  void refusesInvalidArguments() throws IOException {
    assertThat(client.callForText("DIRECT.WRITE", "k", "w", "short", "v"))
        .startsWith("-ERR the header has 5 bytes");
    assertThat(client.callForText("DIRECT.WRITE", "k", "", createHeader(1, 0), "v"))
        .startsWith("-ERR WRITER must not be empty");
    assertThat(client.callForText("DIRECT.WRITE", "k", "w", createHeader(1, 9)))
        .startsWith("-ERR a delete takes no TTL");
    assertThat(client.callForText("DIRECT.WRITE", "k", "w", createHeader(-1, 0), "v"))
        .startsWith("-ERR sequence -1");
    assertThat(client.callForText("DIRECT.READ", "k", "other")).startsWith("-ERR expected one of");
  }
}
