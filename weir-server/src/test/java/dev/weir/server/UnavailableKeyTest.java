package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import dev.weir.server.resp.SimulatedClientPort;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two of five nodes are frozen, so some keys have a quorum and others do not. */
class UnavailableKeyTest {
  private enum Mode {
    UNORDERED,
    ORDERED,
    MULTI_GET
  }

  private record Batch(RespTestClient client, Mode mode, List<String> keys) {
    void sendReads() throws IOException {
      if (mode == Mode.MULTI_GET) {
        client.appendCommand(
            Stream.concat(Stream.of("KV.MGET"), keys.stream()).toArray(String[]::new));
      } else {
        if (mode == Mode.UNORDERED) {
          client.call("KV.UNORDERED");
        }
        keys.forEach(key -> client.appendCommand("KV.GET", key));
      }
      client.flush();
    }

    List<?> readReplies() throws IOException {
      if (mode == Mode.MULTI_GET) {
        return RespTestClient.asList(client.readReply());
      }
      var replies = new Object[keys.size()];
      for (int index = 0; index < replies.length; index++) {
        Object reply = client.readReply();
        if (mode == Mode.ORDERED) {
          replies[index] = reply;
        } else {
          List<?> pair = RespTestClient.asList(reply);
          replies[((Long) pair.get(0)).intValue()] = pair.get(1);
        }
      }
      return List.of(replies);
    }
  }

  private final Map<String, List<?>> replicas = new LinkedHashMap<>();
  private SimulatedClientPort port;
  private RespTestClient client;
  private List<?> frozenNames;
  private String healthyKey;
  private String unavailableContext;

  private SimulatedCluster freezeTwoReplicas(SimulatedCluster.Builder builder) throws IOException {
    SimulatedCluster cluster = builder.nodeCount(5).build();
    port = new SimulatedClientPort(cluster);
    client = new RespTestClient(port.openSocket());
    for (int index = 0; index < 64; index++) {
      String key = "key" + index;
      assertThat(client.call("KV.PUT", key, key, "WRITER", "w", "SEQ", "1")).isEqualTo("+OK");
      replicas.put(key, client.callForList("KV.REPLICAS", key));
    }
    frozenNames =
        replicas.get("key0").stream().filter(name -> !name.equals("n0")).limit(2).toList();
    healthyKey =
        replicas.keySet().stream()
            .filter(key -> !replicas.get(key).containsAll(frozenNames))
            .findFirst()
            .orElseThrow();
    unavailableContext = (String) client.callForList("KV.GET", "key0").get(0);
    frozenNames.forEach(name -> cluster.getHost(new NodeId(name.toString())).getLoop().pause());
    return cluster;
  }

  @AfterEach
  void closePort() throws IOException {
    client.close();
    port.close();
  }

  @Test
  void multiGetIsStaleOnlyOnRequest() throws IOException {
    freezeTwoReplicas(SimulatedCluster.builder());
    client.call("READONLY");
    assertThat(client.callForList("KV.MGET", "key0").get(0)).asString().startsWith("-UNAVAILABLE");
    assertStaleBatch("KV.MGETSTALE");
    client.call("READONLY", "STALE");
    client.call("READONLY");
    assertStaleBatch("KV.MGET");
    client.call("READWRITE");
    assertThat(client.callForList("KV.MGET", "key0").get(0)).asString().startsWith("-UNAVAILABLE");
  }

  private void assertStaleBatch(String command) throws IOException {
    List<String> keys =
        Collections.nCopies(32, replicas.keySet()).stream().flatMap(Set::stream).toList();
    assertThat(
            client.callForList(
                Stream.concat(Stream.of(command), keys.stream()).toArray(String[]::new)))
        .zipSatisfy(
            keys,
            (reply, key) -> {
              assertThat(RespTestClient.getValues(reply)).containsExactly(key);
              assertThat(RespTestClient.asList(reply).get(2))
                  .isEqualTo(replicas.get(key).containsAll(frozenNames) ? "STALE" : "QUORUM");
            });
  }

  @Test
  void readsWithoutAQuorumSpendNoTimeOfAWriteBehindABarrier() throws IOException {
    // The first read takes this whole timeout, since a replica counts as silent only after 1 s.
    freezeTwoReplicas(SimulatedCluster.builder().setting("request.timeout_ms", "600"));
    client.appendRaw("KV.GET key0\r\nHELLO 2\r\n".repeat(2));
    client.appendCommand("KV.PUT", healthyKey, "value").flush();

    for (int index = 0; index < 2; index++) {
      assertThat(client.readReply()).asString().startsWith("-");
      client.readReply();
    }
    assertThat(client.readReply()).isEqualTo("+OK");
  }

  @Test
  void sequenceChecksWithoutAQuorumNeitherFailNorDelayAPlainWrite() throws IOException {
    SimulatedCluster cluster =
        freezeTwoReplicas(SimulatedCluster.builder().setting("request.timeout_ms", "600"));
    EventLoop loop = cluster.getHost(0).getLoop();
    long startNanos = loop.getNanos();
    client
        .appendRaw(
            ("KV.PUT key0 v WRITER w SEQ 2 CONTEXT "
                    + unavailableContext
                    + "\r\nHELLO 2\r\nKV.PUT "
                    + healthyKey
                    + " v\r\n")
                .repeat(12))
        .flush();

    for (int index = 0; index < 12; index++) {
      assertThat(client.readReply()).asString().startsWith("-OVERLOADED");
      client.readReply();
      assertThat(client.readReply()).isEqualTo("+OK");
    }
    assertThat(Duration.ofNanos(loop.getNanos() - startNanos))
        .as("simulated time")
        .isLessThan(SimulatedCluster.REQUEST_TIMEOUT);
  }

  @Test
  void serialReadsWithoutAQuorumFailWithinOneDeadline() throws IOException {
    SimulatedCluster cluster = freezeTwoReplicas(SimulatedCluster.builder());
    assertSerialFailuresWithinOneDeadline(cluster, "KV.GET key0");
  }

  @Test
  void serialSequenceChecksWithoutAQuorumFailWithinOneDeadline() throws IOException {
    SimulatedCluster cluster = freezeTwoReplicas(SimulatedCluster.builder());
    assertSerialFailuresWithinOneDeadline(
        cluster, "KV.PUT key0 v WRITER w SEQ 2 CONTEXT " + unavailableContext);
  }

  @Test
  void serialRangeReadsWithoutAQuorumFailWithinOneDeadline() throws IOException {
    SimulatedCluster cluster = freezeTwoReplicas(SimulatedCluster.builder());
    assertSerialFailuresWithinOneDeadline(cluster, "KV.RANGE key0");
  }

  @Test
  @ExpectedToFail("CL-32: each serial read waits a whole timeout for replicas that are not silent")
  void serialReadsOfStalledDisksFailWithinOneDeadline() throws IOException {
    SimulatedCluster cluster = freezeTwoReplicas(SimulatedCluster.builder());
    for (Object name : frozenNames) {
      SimulatedHost host = cluster.getHost(new NodeId(name.toString()));
      host.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
      host.getLoop().resume();
    }
    assertSerialFailuresWithinOneDeadline(cluster, "KV.GET key0");
  }

  @Test
  void firstMessageOfASkippedReplicaEndsTheSkipping() throws IOException {
    SimulatedCluster cluster = freezeTwoReplicas(SimulatedCluster.builder());
    assertThat(client.call("KV.GET", "key0")).asString().startsWith("-UNAVAILABLE");
    var frozenId = new NodeId(frozenNames.get(0).toString());
    Peer peer = cluster.getHost(0).getNode().getHealth().getPeer(frozenId);
    EventLoop loop = cluster.getHost(0).getLoop();
    assertThat(peer.isSkipped(loop.getNanos())).isTrue();

    cluster.getHost(frozenId).getLoop().resume();
    cluster.runFor(Duration.ofMillis(10));

    assertThat(peer.isSkipped(loop.getNanos())).isFalse();
  }

  private void assertSerialFailuresWithinOneDeadline(SimulatedCluster cluster, String command)
      throws IOException {
    int commandCount = 300;
    EventLoop loop = cluster.getHost(0).getLoop();
    long startNanos = loop.getNanos();
    client.appendRaw((command + "\r\nHELLO 2\r\n").repeat(commandCount)).flush();

    for (int index = 0; index < commandCount; index++) {
      assertThat(client.readReply()).asString().startsWith("-");
      client.readReply();
      assertThat(Duration.ofNanos(loop.getNanos() - startNanos))
          .as("simulated time")
          .isLessThan(SimulatedCluster.REQUEST_TIMEOUT);
    }
  }

  @Test
  void keysWithAQuorumAreReadBehindAnyNumberOfKeysWithout() throws IOException {
    freezeTwoReplicas(SimulatedCluster.builder());
    List<String> allKeys = List.copyOf(replicas.keySet());
    var random = new Random(1);
    List<Batch> batches = new ArrayList<>();
    for (Mode mode : Mode.values()) {
      for (int leadingCount : List.of(16, 17 + random.nextInt(300), 1_100 + random.nextInt(500))) {
        List<String> keys = new ArrayList<>(Collections.nCopies(leadingCount, "key0"));
        random.ints(50, 0, allKeys.size()).mapToObj(allKeys::get).forEach(keys::add);
        var batch = new Batch(new RespTestClient(port.openSocket()), mode, keys);
        batches.add(batch);
        batch.sendReads();
      }
    }

    client.appendRaw("KV.RANGE key0\r\n".repeat(16)).appendCommand("KV.RANGE", healthyKey).flush();
    for (int index = 0; index < 16; index++) {
      assertThat(client.readReply()).asString().startsWith("-");
    }
    assertThat(client.readReply()).isInstanceOf(List.class);

    for (Batch batch : batches) {
      assertThat(batch.readReplies())
          .as("mode=%s, keyCount=%d", batch.mode(), batch.keys().size())
          .zipSatisfy(
              batch.keys(),
              (reply, key) -> {
                if (replicas.get(key).containsAll(frozenNames)) {
                  assertThat(reply).asString().startsWith("-UNAVAILABLE");
                } else {
                  assertThat(RespTestClient.getValues(reply)).containsExactly(key);
                }
              });
      batch.client().close();
    }
  }
}
