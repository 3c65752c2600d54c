package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static dev.weir.server.RespTestClient.getValues;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.version.Actor;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.Limits;
import dev.weir.protocol.RetryAdvice;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RespCommandsTest extends SharedCluster {
  @Test
  void listsAndKillsClients() throws IOException {
    try (RespTestClient other = cluster.connect(0)) {
      other.call("CLIENT", "SETNAME", "gateway 1\n");
      String id = other.call("CLIENT", "ID").toString();
      String line = client.callForText("CLIENT", "LIST", "ID", id);
      assertThat(line)
          .hasLineCount(1)
          .startsWith("id=" + id + " addr=127.0.0.1:")
          .contains(" name=gateway?1? ", " tot-cmds=2 ", " cmd=client ");
      assertThat(client.callForText("CLIENT", "LIST"))
          .contains("id=" + id + " ", "id=" + client.call("CLIENT", "ID") + " ");

      assertThat(client.callForText("CLIENT", "KILL", "SKIPME", "no")).startsWith("-ERR");
      assertThat(client.callForText("CLIENT", "KILL", "127.0.0.1:1"))
          .isEqualTo("-ERR No such client");
      assertThat(client.call("CLIENT", "KILL", "ID", id, "NAME", "another")).isEqualTo(0L);
      assertThat(client.call("CLIENT", "KILL", "ADDR", line.split("[ =]", -1)[3])).isEqualTo(1L);
      assertThat(other.readRawToEnd()).isEmpty();
    }
    String ownId = client.call("CLIENT", "ID").toString();
    assertThat(client.call("CLIENT", "KILL", "ID", ownId)).isEqualTo(0L);
    assertThat(client.call("CLIENT", "KILL", "ID", ownId, "SKIPME", "no")).isEqualTo(1L);
    assertThat(client.readRawToEnd()).isEmpty();
  }

  @Test
  void readsABatchOverHttpAndReportsItsHotKey() throws IOException {
    client.call("KV.PUT", "hot,key", "value");
    var thirdNode = new HttpTestClient(cluster.getPort(2));
    String uri = "/v1/kv?stale&key=absent&key=" + "k".repeat(2000) + "&key=hot,key".repeat(254);

    JsonNode entries = thirdNode.get(uri).getJson().path("entries");

    assertThat(entries).hasSize(256);
    assertThat(entries.at("/0/siblings").toString()).isEqualTo("[]");
    assertThat(entries.at("/1/error").asText()).isEqualTo("TOOLARGE");
    assertThat(entries.at("/255/siblings/0/value").binaryValue()).asString().isEqualTo("value");
    assertThat(thirdNode.get(uri + "&key=excess").status()).isEqualTo(400);
    assertThat(thirdNode.get("/v1/hot-keys").getJson().at("/hot_keys/0/key").binaryValue())
        .asString()
        .isEqualTo("hot,key");
    try (RespTestClient other = cluster.connect(2)) {
      assertThat(asList(other.callForList("KV.HOTKEYS").get(0)).subList(0, 2))
          .isEqualTo(List.of("hot,key", "0.0"));
    }
  }

  @Test
  void returnsWriterSequenceAndSourceThroughAnotherNode() throws IOException {
    String sequence = Long.toString(Long.MAX_VALUE);
    assertThat(client.call("kv.put", "a\0\r\nÿ", "v\r\n", "seq", sequence, "Writer", "w"))
        .isEqualTo("+OK");

    try (RespTestClient other = cluster.connect(1)) {
      List<?> reply = other.callForList("KV.GET", "a\0\r\nÿ", "STALE");
      List<?> sibling = asList(asList(reply.get(1)).get(0));
      assertThat(sibling.subList(0, 3)).isEqualTo(List.of("v\r\n", "w", sequence));
      assertThat((Long) sibling.get(3)).isLessThanOrEqualTo(System.currentTimeMillis());
      assertThat(reply.get(2)).isEqualTo("QUORUM");
    }
  }

  @Test
  void keepsConcurrentWritesUntilAContextReplacesThem() throws IOException {
    client.call("KV.PUT", "siblings", "a");
    client.call("KV.PUT", "siblings", "b");
    List<?> read = client.callForList("KV.GET", "siblings");
    assertThat(getValues(read)).containsExactlyInAnyOrder("a", "b");
    assertThat(client.callForText("GET", "siblings")).startsWith("-SIBLINGS");

    client.call("KV.PUT", "siblings", "c", "CONTEXT", (String) read.get(0));
    assertThat(client.call("GET", "siblings")).isEqualTo("c");

    String context = (String) client.callForList("KV.GET", "siblings").get(0);
    assertThat(client.call("KV.DEL", "siblings", "CONTEXT", context)).isEqualTo("+OK");
    assertThat(client.call("GET", "siblings")).isNull();
  }

  @Test
  void reportsASupersededSequence() throws IOException {
    client.call("KV.PUT", "superseded", "new", "WRITER", "w", "SEQ", "9");
    assertThat(client.callForText("KV.PUT", "superseded", "old", "WRITER", "w", "SEQ", "3"))
        .startsWith("-SUPERSEDED");
  }

  @Test
  void laterEpochRestartsTheSequenceWithoutASibling() throws IOException {
    client.call("KV.PUT", "reset", "frozen", "WRITER", "w", "SEQ", "4070908800000");

    assertThat(client.call("KV.PUT", "reset", "moving", "WRITER", "w", "SEQ", "1", "epoch", "1"))
        .isEqualTo("+OK");
    assertThat(client.callForText("KV.PUT", "reset", "late", "WRITER", "w", "SEQ", "4070908800001"))
        .matches(
            "-SUPERSEDED (on two replicas, )?sequence 4070908800001 of writer w is replaced by sequence 1 in epoch 1");
    assertThat(client.call("GET", "reset")).isEqualTo("moving");
    assertThat(client.call("KV.DEL", "reset", "WRITER", "w", "SEQ", "2", "EPOCH", "1"))
        .isEqualTo("+OK");
    assertThat(client.call("GET", "reset")).isNull();
    assertThat(client.callForText("KV.PUT", "reset", "v", "EPOCH", "1"))
        .isEqualTo("-ERR EPOCH needs WRITER and SEQ");
  }

  @Test
  void laterAttemptOfAWriteThatWasReadIsNotRefused() throws Exception {
    client.call("KV.PUT", "attempts", "old", "WRITER", "w", "SEQ", "1");
    assertThat(client.call("GET", "attempts")).isEqualTo("old");
    client.call("KV.PUT", "attempts", "new", "WRITER", "w", "SEQ", "2");

    assertThat(client.call("KV.PUT", "attempts", "old", "WRITER", "w", "SEQ", "1", "ATTEMPT", "2"))
        .isEqualTo("+HINTED");
    assertThat(client.call("GET", "attempts")).isEqualTo("new");
    assertThat(client.callForText("KV.PUT", "attempts", "v", "ATTEMPT", "2"))
        .isEqualTo("-ERR ATTEMPT needs WRITER and SEQ");
  }

  @Test
  void answersEachPositionOfARepeatedKeyInASequenceRead() throws Exception {
    client.call("KV.PUT", "twice", "v", "WRITER", "w", "SEQ", "7");
    TestSupport.waitUntil(
        "n0 has its copy", () -> client.callForList("KV.LOCALSEQ", "twice").get(0) != null);

    assertThat(client.call("KV.LOCALSEQ", "twice", "absent", "twice"))
        .isEqualTo(Arrays.asList("7", null, "7"));
  }

  @Test
  void refusesAContextWithTooManyEntries() throws IOException {
    VersionVector context =
        IntStream.rangeClosed(0, Limits.MAX_CONTEXT_ENTRY_COUNT)
            .mapToObj(index -> new Dot(new Actor(false, new byte[1]), 2L * index, 0))
            .map(dot -> KeyState.ofWrite(Version.ofTombstone(dot, 1), VersionVector.EMPTY).vector())
            .reduce(VersionVector.EMPTY, VersionVector::merge);
    long clusterId =
        cluster.getServer(0).queryNode(node -> node.getTopology().getView().getClusterId());
    String token = new String(ContextToken.encode(clusterId, Key.of("gaps"), context), UTF_8);

    assertThat(client.callForText("KV.PUT", "gaps", "v", "CONTEXT", token))
        .isEqualTo("-TOOLARGE the context has 4097 entries; the limit is 4096");
  }

  @Test
  void readsTheLocalCopyAndListsReplicas() throws Exception {
    client.call("KV.PUT", "local", "v", "TTL", "3600");
    TestSupport.waitUntil(
        "node 0 has its copy",
        () -> getValues(client.call("KV.LOCAL", "local")).equals(List.of("v")));
    assertThat(client.callForList("KV.LOCAL", "local").get(2)).isEqualTo("LOCAL");
    assertThat(client.callForList("KV.REPLICAS", "local").toArray())
        .containsExactlyInAnyOrder("n0", "n1", "n2");
  }

  @Test
  void localSequencesOmitAbsentDeletedAndWriterlessValues() throws Exception {
    client.call("KV.PUT", "seq:siblings", "v", "WRITER", "a", "SEQ", "9223372036854775807");
    client.call("KV.PUT", "seq:siblings", "v", "WRITER", "b", "SEQ", "3");
    client.call("KV.PUT", "seq:writerless", "v");
    client.call("KV.PUT", "seq:deleted", "v", "WRITER", "a", "SEQ", "1");
    client.call("KV.DEL", "seq:deleted", "WRITER", "a", "SEQ", "2");
    client.call("KV.PUT", "seq:zero", "v", "WRITER", "a", "SEQ", "0");
    List<String> expected = Arrays.asList("9223372036854775807", null, null, null, "0");
    TestSupport.waitUntil(
        "node 0 has the sequences " + expected,
        () ->
            client
                .callForList(
                    "KV.LOCALSEQ",
                    "seq:siblings",
                    "seq:writerless",
                    "seq:deleted",
                    "seq:absent",
                    "seq:zero")
                .equals(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          KV.PUT bad | -ERR wrong number of arguments
          KV.PUT bad v WRITER w | -ERR WRITER and SEQ
          KV.PUT bad v SEQ 1 | -ERR WRITER and SEQ
          KV.PUT bad v WRITER w SEQ -1 | -ERR SEQ must be
          KV.PUT bad v WRITER w SEQ 9223372036854775808 | -ERR SEQ must be
          KV.PUT bad v WRITER w SEQ 18446744073709551617 | -ERR SEQ must be
          KV.PUT bad v TTL 0 | -ERR TTL must be
          KV.PUT bad v TTL 1.5 | -ERR TTL must be
          KV.PUT bad v TTL 9223372036854775807 | -ERR TTL
          KV.PUT bad v TTL | -ERR TTL needs a value
          KV.PUT bad v TTL 1 TTL 2 | -ERR TTL is given twice
          KV.PUT bad v EX 1 | -ERR unknown option
          KV.PUT bad v CONTEXT junk | -BADCONTEXT
          KV.DEL bad | -ERR a delete needs
          KV.DEL bad WRITER w SEQ 1 TTL 5 | -ERR a delete takes no TTL
          KV.GET bad FRESH | -ERR expected STALE
          SET bad v | -ERR SET would drop concurrent writes; use KV.PUT
          DEL bad | -ERR DEL would drop concurrent writes; use KV.DEL
          FLUSHALL | -ERR unknown command
          CLUSTER MEET | -ERR unknown subcommand
          SELECT 1 | -ERR only database 0
          HELLO 4 | -NOPROTO
          AUTH secret | -ERR a password was sent
          """)
  void refusesBadSyntaxAndStoresNothing(String command, String expectedPrefix) throws IOException {
    assertThat(client.callForText(command.split(" "))).startsWith(expectedPrefix);
    assertThat(client.call("GET", "bad")).isNull();
  }

  @Test
  void acceptsEachLimitAndRefusesOneMore() throws IOException {
    String key = "k".repeat(Limits.MAX_KEY_BYTES);
    String value = "v".repeat(Limits.MAX_VALUE_BYTES);
    String writer = "w".repeat(Limits.MAX_WRITER_BYTES);
    assertThat(client.call("KV.PUT", key, value, "WRITER", writer, "SEQ", "0")).isEqualTo("+OK");

    assertThat(client.callForText("KV.PUT", key + "k", "v")).startsWith("-TOOLARGE");
    assertThat(client.callForText("KV.PUT", key, value + "v")).startsWith("-TOOLARGE");
    assertThat(client.callForText("KV.PUT", key, "v", "WRITER", writer + "w", "SEQ", "0"))
        .startsWith("-TOOLARGE");
    assertThat(client.call("GET", key)).isEqualTo(value);
  }

  @Test
  void answersEachKeyOfAMultiGetInOrder() throws IOException {
    List<String> keys = IntStream.range(0, 100).mapToObj(index -> "multi" + index).toList();
    for (String key : keys) {
      client.call("KV.PUT", key, key);
    }
    assertThat(client.callForList(prependArgument("KV.MGET", keys)))
        .flatMap(RespTestClient::getValues)
        .isEqualTo(keys);
    List<?> replies = client.callForList("KV.MGET", "k".repeat(2000), "absent");
    assertThat((String) replies.get(0)).startsWith("-TOOLARGE");
    assertThat(getValues(replies.get(1))).isEmpty();
  }

  @Test
  void answersEachDistinctKeyOfTheLargestMultiGet() throws IOException {
    client.call("KV.PUT", "distinct9999", "last");
    List<String> keys =
        IntStream.range(0, Limits.MAX_MGET_KEY_COUNT)
            .mapToObj(index -> index == 0 ? "k".repeat(2000) : "distinct" + index)
            .toList();
    List<?> replies = client.callForList(prependArgument("KV.MGET", keys));

    assertThat(replies).hasSize(keys.size());
    assertThat((String) replies.get(0)).startsWith("-TOOLARGE");
    assertThat(replies.subList(1, 9999)).allMatch(reply -> getValues(reply).isEmpty());
    assertThat(getValues(replies.get(9999))).containsExactly("last");
  }

  @Test
  void acceptsTheLargestMultiGetAndRefusesOneMoreKey() throws IOException {
    client.call("KV.PUT", "repeated", "v");
    List<String> keys = Collections.nCopies(Limits.MAX_MGET_KEY_COUNT, "repeated");
    List<?> replies = client.callForList(prependArgument("KV.MGET", keys));

    assertThat(replies)
        .hasSize(keys.size())
        .allSatisfy(reply -> assertThat(getValues(reply)).containsExactly("v"));
    assertThat(client.callForText(prependArgument("KV.MGET", Collections.nCopies(10_001, "k"))))
        .startsWith("-TOOLARGE");
  }

  private static String[] prependArgument(String first, List<String> others) {
    return Stream.concat(Stream.of(first), others.stream()).toArray(String[]::new);
  }

  @Test
  void switchesTheProtocolVersionAfterEarlierReplies() throws IOException {
    String replies = client.appendRaw("GET absent\r\nHELLO 3\r\nGET absent\r\n").readRawToEnd();
    assertThat(replies).startsWith("$-1\r\n%7\r\n").contains("proto\r\n:3").endsWith("\r\n_\r\n");
  }

  @Test
  void coversEverySlotWithThreeReplicas() throws IOException {
    long nextSlot = 0;
    for (Object entry : client.callForList("CLUSTER", "SLOTS")) {
      List<?> range = asList(entry);
      assertThat(range).hasSize(5).first().isEqualTo(nextSlot);
      assertThat((String) asList(range.get(2)).get(2)).matches("[0-9a-f]{40}");
      nextSlot = (Long) range.get(1) + 1;
    }
    assertThat(nextSlot).isEqualTo(16_384);
    assertThat(client.callForText("CLUSTER", "NODES").lines())
        .hasSize(3)
        .allMatch(line -> line.matches("\\w{40} 127.0.0.1:\\d+@\\d+ \\S+ - 0 0 \\d+ connected.*"))
        .filteredOn(line -> line.contains("myself"))
        .singleElement()
        .asString()
        .startsWith(client.callForText("CLUSTER", "MYID"));
    assertThat(client.callForList("CLUSTER", "SHARDS")).hasSize(3);
    assertThat(client.callForText("CLUSTER", "INFO")).contains("cluster_state:ok\r\n");
    assertThat(client.call("CLUSTER", "KEYSLOT", "foo")).isEqualTo(12_182L);
  }

  @Test
  void describesKeyPositionsAndTheProcess() throws IOException {
    List<?> commands = client.callForList("COMMAND", "INFO", "kv.put", "kv.localseq", "kv.mget");
    assertThat(asList(commands.get(0)).subList(3, 6)).isEqualTo(List.of(1L, 1L, 1L));
    assertThat(asList(commands.get(1)).subList(3, 6)).isEqualTo(List.of(0L, 0L, 0L));
    assertThat(asList(commands.get(2)).subList(3, 6)).isEqualTo(List.of(1L, 1L, 1L));
    assertThat(client.callForText("INFO"))
        .contains("weir_node_name:n0\r\n", "weir_partition_count:8\r\n", "used_memory_rss:")
        .containsPattern("used_cpu_user:\\d+\\.\\d+");
    assertThat(client.callForText("INFO", "cluster"))
        .isEqualTo("# Cluster\r\ncluster_enabled:1\r\n");
  }

  @ParameterizedTest
  @CsvSource({"EXEC, -EXECABORT", "DISCARD, +OK"})
  void runsNoCommandOfATransaction(String lastCommand, String expectedReply) throws IOException {
    client
        .appendCommand("MULTI")
        .appendCommand("KV.PUT", "transaction", "v")
        .appendCommand(lastCommand)
        .flush();
    client.readReply();
    assertThat((String) client.readReply()).startsWith("-ERR transactions are not supported");
    assertThat((String) client.readReply()).startsWith(expectedReply);
    assertThat(client.call("GET", "transaction")).isNull();
  }

  @Test
  void malformedMultiStartsNoTransaction() throws IOException {
    assertThat(client.callForText("MULTI", "x")).startsWith("-ERR");
    assertThat(client.call("PING")).isEqualTo("+PONG");
  }

  @Test
  void refusesSetAndDelWithoutArguments() throws IOException {
    assertThat(client.callForText("SET")).startsWith("-ERR");
    assertThat(client.callForText("DEL")).startsWith("-ERR");
  }

  @Test
  void doesNotRunHttpRequestLine() throws IOException {
    try (RespTestClient browser = cluster.connect(0)) {
      assertThat(browser.appendRaw("KV.PUT /browser HTTP/1.1\r\n").readRawToEnd())
          .startsWith("-ERR");
    }
    assertThat(client.call("GET", "/browser")).isNull();
  }

  @Test
  void endsALargeMultiGetEarlyOnlyForAClientThatRetriesKeys() throws IOException {
    client.call("KV.PUT", "batched", "v".repeat(100_000));
    String[] command = Collections.nCopies(201, "batched").toArray(String[]::new);
    command[0] = "KV.MGET";
    assertThat(client.callForList(command)).hasOnlyElementsOfType(List.class);

    client.call("CLIENT", "SETINFO", RetryAdvice.RETRIES_KEYS_FIELD, "1");
    List<?> replies = client.callForList(command);
    assertThat(replies.get(0)).isInstanceOf(List.class);
    assertThat(replies.get(199))
        .isInstanceOf(String.class)
        .asString()
        .endsWith(RetryAdvice.READ_FEWER_KEYS);
  }
}
