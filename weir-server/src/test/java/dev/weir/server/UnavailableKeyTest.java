package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void keysWithAQuorumAreReadBehindAnyNumberOfKeysWithout(@TempDir Path directory)
      throws Exception {
    int[] ports = IntStream.generate(TestSupport::findFreePorts).limit(5).toArray();
    try (var cluster = new TestCluster(directory, ports, Map.of());
        RespTestClient client = cluster.connect(0)) {
      cluster.formRing();
      Map<String, List<?>> replicas = new LinkedHashMap<>();
      for (int index = 0; index < 64; index++) {
        String key = "key" + index;
        TestSupport.waitUntil(
            key + " is on its replicas",
            () -> client.call("KV.PUT", key, key, "WRITER", "w", "SEQ", "1").equals("+OK"));
        replicas.put(key, client.callForList("KV.REPLICAS", key));
      }
      List<?> frozenNames =
          replicas.get("key0").stream().filter(name -> !name.equals("n0")).limit(2).toList();
      List<String> allKeys = List.copyOf(replicas.keySet());
      String healthyKey =
          allKeys.stream()
              .filter(key -> !replicas.get(key).containsAll(frozenNames))
              .findFirst()
              .orElseThrow();
      frozenNames.forEach(
          name -> cluster.freezeNode(Integer.parseInt(name.toString().substring(1))));

      var random = new Random(1);
      List<Batch> batches = new ArrayList<>();
      for (Mode mode : Mode.values()) {
        for (int leadingCount :
            List.of(16, 17 + random.nextInt(300), 1_100 + random.nextInt(500))) {
          List<String> keys = new ArrayList<>(Collections.nCopies(leadingCount, "key0"));
          random.ints(50, 0, allKeys.size()).mapToObj(allKeys::get).forEach(keys::add);
          var batch = new Batch(cluster.connect(0), mode, keys);
          batches.add(batch);
          batch.sendReads();
        }
      }

      client
          .appendRaw("KV.RANGE key0\r\n".repeat(16))
          .appendCommand("KV.RANGE", healthyKey)
          .flush();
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
}
