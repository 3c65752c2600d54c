package dev.weir.sim.version;

import static dev.weir.sim.RepairFixture.GRACE_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cluster with a short grace period, and a client of one key. */
public abstract class SingleKeyScenario {
  /** The ways to make a quorum read. */
  public enum ReadPath {
    COORDINATOR,
    DIRECT,
    RANGE
  }

  public static final String KEY = "key";
  public static final int WRITE_MESSAGE_ID = 1;
  public static final int TOKEN_REQUEST_ID = 16;
  public static final int GET_TIME_MESSAGE_ID = 19;
  public static final int RAFT_MESSAGE_ID = 25;
  public static final int HORIZON_MESSAGE_ID = 65;
  public static final long HOUR_MS = 3_600_000;
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  public final RepairFixture fixture;
  public final SimulatedCluster cluster;
  public final List<SimulatedHost> replicas;
  public final List<SimulatedHost> fallbacks;
  public final SimulatedHost first;
  public final SimulatedHost second;
  public final SimulatedHost third;

  public SingleKeyScenario(int nodeCount) {
    this(SimulatedCluster.builder().nodeCount(nodeCount).partitionCount(8));
  }

  public SingleKeyScenario(SimulatedCluster.Builder builder) {
    fixture = new RepairFixture(builder.setting("tombstone.grace_ms", Long.toString(GRACE_MS)));
    cluster = fixture.cluster;
    replicas = cluster.getReplicas(KEY);
    fallbacks = cluster.getFallbacks(KEY);
    first = replicas.get(0);
    second = replicas.get(1);
    third = replicas.get(2);
  }

  /** The value is {@code writer:sequence}. */
  public Response<WriteOutcome> putSequence(
      SimulatedHost coordinator, long sequence, long ttlSeconds) {
    return writeKey(coordinator, "writer", sequence, "writer:" + sequence, null, ttlSeconds);
  }

  public Response<WriteOutcome> writeKey(
      SimulatedHost coordinator,
      @Nullable String writer,
      long sequence,
      @Nullable String value,
      byte @Nullable [] context,
      long ttlSeconds) {
    return cluster.waitForResponse(
        submitWrite(coordinator, writer, sequence, value, context, ttlSeconds));
  }

  public Response<WriteOutcome> submitWrite(
      SimulatedHost coordinator,
      @Nullable String writer,
      long sequence,
      @Nullable String value,
      byte @Nullable [] context,
      long ttlSeconds) {
    var request =
        new WriteRequest(
            Key.of(KEY), encodeText(value), encodeText(writer), sequence, context, ttlSeconds);
    return cluster.submitWrite(coordinator, request);
  }

  public byte[] readContext(SimulatedHost coordinator) {
    return cluster
        .waitForResponse(cluster.submitRead(coordinator, KEY, false))
        .getResult()
        .context();
  }

  /** The first of {@code hosts} coordinates, also a direct read that finds no quorum. */
  public List<String> readValues(ReadPath path, List<SimulatedHost> hosts) {
    SimulatedHost coordinator = hosts.get(0);
    if (path == ReadPath.RANGE) {
      return readRange(coordinator).stream()
          .flatMap(entry -> decodeValues(entry.result()).stream())
          .toList();
    }
    if (path == ReadPath.DIRECT) {
      var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
      client.pollClocks(hosts);
      fixture.runSeconds(0.005);
      var read = new Response<ReadResult>();
      client.read(hosts, Key.of(KEY), read);
      if (cluster.waitForResponse(read).isSuccess()) {
        return decodeValues(read.getResult());
      }
    }
    return cluster.readValues(coordinator, KEY);
  }

  List<RangeResult.Entry> readRange(SimulatedHost coordinator) {
    var range = new Response<RangeResult>();
    Key key = Key.of(KEY);
    var query = new RangeQuery(key, KeyRange.ofPrefix(key.getOrderHash(), new byte[0], false), 3);
    coordinator.getNode().getRanges().readRange(query, coordinator.getLoop().getNanos(), range);
    return cluster.waitForResponse(range).getResult().entries();
  }

  private static List<String> decodeValues(ReadResult result) {
    return result.siblings().stream().map(it -> new String(it.value(), UTF_8)).toList();
  }

  public KeyState getState(SimulatedHost host) {
    return host.getStore().getState(fixture.getPartitionIndex(KEY), Key.of(KEY));
  }

  public List<Integer> listLostPartitions(SimulatedHost host) {
    return cluster.callNode(host, node -> node.getAdmin().getClusterStatus()).dataLosses().stream()
        .map(DataLoss::partitionIndex)
        .toList();
  }

  public static ClusterMonotonicClock getStamps(SimulatedHost host) {
    return host.getNode().getContext().stamps();
  }

  public void dropMessages(Integer... messageIds) {
    cluster.getNetwork().setFrameFilter((from, to, id) -> !List.of(messageIds).contains(id));
  }

  /** No stamp clock is confirmed until that member returns. */
  public void rebootAllHostsExceptOneFallback() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHosts().stream()
        .filter(host -> host != fallbacks.get(0))
        .forEach(SimulatedHost::start);
    fixture.runSeconds(30);
  }

  public void separateFallbacks() {
    separateHosts(fallbacks);
  }

  public void separateHosts(List<SimulatedHost> hosts) {
    for (SimulatedHost host : hosts) {
      for (SimulatedHost other : cluster.getHosts()) {
        if (!hosts.contains(other)) {
          cluster.getNetwork().blockLink(host.getId(), other.getId());
          cluster.getNetwork().blockLink(other.getId(), host.getId());
        }
      }
    }
  }

  public void waitUntilWatermarkPassesNow() {
    fixture.waitUntilWatermarkPasses(KEY, getStamps(second).getMillis());
  }

  public void waitUntilCollected(List<SimulatedHost> hosts) {
    fixture.waitUntil(() -> hosts.stream().allMatch(host -> getState(host).isEmpty()), TIMEOUT);
  }

  public void assertReplicasHold(String... expectedValues) {
    cluster.waitUntilConverged();
    fixture.runSeconds(0.1);
    assertThat(cluster.readValues(second, KEY)).containsExactlyInAnyOrder(expectedValues);
    for (SimulatedHost replica : replicas) {
      assertThat(cluster.getDurableValues(replica, KEY)).containsExactlyInAnyOrder(expectedValues);
    }
  }

  private static byte @Nullable [] encodeText(@Nullable String text) {
    return text == null ? null : text.getBytes(UTF_8);
  }
}
