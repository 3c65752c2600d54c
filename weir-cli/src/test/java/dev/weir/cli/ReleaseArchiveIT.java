package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.Polling;
import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirException;
import dev.weir.client.WriteOptions;
import dev.weir.core.store.StoreStatus;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.WeirServer;
import java.io.IOException;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades the data directories of each release. */
@ParameterizedClass
@ValueSource(strings = {"0.3.0", "0.4.0", "0.4.1"})
class ReleaseArchiveIT extends ReleaseArchiveFixture {
  /** The archived ring has fixed ports, so concurrent builds on one host take turns. */
  private static final int LOCK_PORT = 24_969;

  private ServerSocket portLock;

  @AfterEach
  @Override
  void stopNodes() throws IOException {
    super.stopNodes();
    if (portLock != null) {
      portLock.close();
    }
  }

  @Test
  void readsEveryValueAndDeliversTheHints() {
    startArchivedCluster();
    Map<String, List<String>> expected = toValues(expectedDirectories.get("values"));

    assertValues(expected);
    assertRecordedReads();
    assertCopies(expected);
    if (expectedDirectories.has("cursor")) {
      assertCursorResumes(expected);
    }
    for (WeirServer server : servers) {
      StoreStatus status = server.queryNode(node -> node.getContext().store().getStatus());
      assertThat(status.corruptionCount()).isZero();
    }

    // The second start reads what this release has written.
    servers.forEach(WeirServer::close);
    servers.clear();
    startNodes("data-directories", ports);
    waitUntilUpgraded();
    assertValues(expected);
    assertRecordedReads();
  }

  @Test
  void resumesTheLinkAndCopiesAllKeysInBothDirections() throws InterruptedException {
    assumeTrue(expectedDirectories.has("source_ports"));
    startArchivedCluster();
    List<Integer> sourcePorts = toPorts(expectedDirectories.get("source_ports"));
    startNodes("data-directories/source", sourcePorts);
    String sourceAddress = HOST + ":" + sourcePorts.get(0);
    runCommand("status", "--wait", "--host", sourceAddress);
    Map<String, List<String>> expected = toValues(expectedDirectories.get("values"));
    expected.putAll(toValues(expectedDirectories.get("unlinked_values")));
    replaceLinkedValues(sourceAddress, expected);
    Path linkDirectory = directory.resolve("data-directories/link");
    assertThat(runLink(sourceAddress, formatAddress(0), linkDirectory))
        .doesNotContain("copying all keys again");
    assertValues(expected);

    runLink(sourceAddress, formatAddress(0), directory.resolve("second-link"));
    assertValues(expected);

    runLink(formatAddress(0), sourceAddress, directory.resolve("failback-link"));
    runLink(sourceAddress, formatAddress(0), linkDirectory);
    assertValues(expected);
    ports = sourcePorts;
    assertValues(expected);
  }

  /** Returns the output of the link, once the target has caught up. */
  private static String runLink(String source, String target, Path linkDirectory)
      throws InterruptedException {
    var output = new StringWriter();
    String[] arguments = {
      "replication", "run", "--host", source, "--target", target, "--dir", linkDirectory.toString()
    };
    var link = new Thread(() -> executeCommand(output, arguments));
    link.start();
    try {
      runCommand("replication", "wait", "--dir", linkDirectory.toString());
    } finally {
      link.interrupt();
      link.join();
    }
    return output.toString();
  }

  private static void replaceLinkedValues(String address, Map<String, List<String>> expected) {
    try (WeirClient client = connectClient(address)) {
      for (String kind : List.of("value", "ttl", "writer", "writer-ttl", "siblings")) {
        String replacedKey = "linked:" + kind + ":0";
        client.put(encode(replacedKey), encode("new"), readContext(client, replacedKey)).join();
        expected.put(replacedKey, List.of("new"));
        String deletedKey = "linked:" + kind + ":2";
        client.delete(encode(deletedKey), readContext(client, deletedKey)).join();
        expected.put(deletedKey, List.of());
      }
      for (String key : List.of("linked:writer:{1}", "linked:writer-ttl:{1}")) {
        client.put(encode(key), encode("new"), WriteOptions.ofWriter("w", 12)).join();
        expected.put(key, List.of("new"));
      }
    }
  }

  private static WriteOptions readContext(WeirClient client, String key) {
    return WriteOptions.ofContext(client.get(encode(key)).join().context());
  }

  @Test
  void remembersSequencesAndAcceptsItsContexts() {
    startArchivedCluster();

    try (WeirClient client = connectClient()) {
      for (Map.Entry<String, JsonNode> key : expectedDirectories.get("sequences").properties()) {
        if (!key.getKey().contains("expired")) {
          key.getValue()
              .properties()
              .forEach(it -> assertSuperseded(client, key.getKey(), it.getKey(), it.getValue()));
        }
      }
      for (Map.Entry<String, JsonNode> entry : expectedDirectories.get("contexts").properties()) {
        byte[] key = encode(entry.getKey());
        client.put(key, encode("new"), WriteOptions.ofContext(entry.getValue().asText())).join();
        assertThat(listLabels(client.get(key).join())).as(entry.getKey()).containsExactly("new");
      }
    }
  }

  @Test
  void restoresIntoTheUpgradedClusterBringBackOnlyTheLostValues() throws IOException {
    startArchivedCluster();
    Map<String, List<String>> expected = toValues(expectedDirectories.get("values"));

    restoreBackup("source");
    restoreBackup("final");
    if (expectedBackups.has("before-first-loss")) {
      restoreBackup("before-first-loss");
    }
    assertValues(expected);

    restoreBackup("before-loss");
    addValues(expected, expectedBackups.get("lost_values"));
    assertValues(expected);

    if (expectedDirectories.has("discarded_values")) {
      restoreDiscardedValues();
      addValues(expected, expectedDirectories.get("discarded_values"));
      assertValues(expected);
    }
  }

  @Test
  void continuesTheChainOfBackups() {
    assumeTrue(expectedDirectories.has("cursor"));
    startArchivedCluster();
    Path backups = directory.resolve("backups");

    runWeir(
        "backup",
        "--dir",
        backups.resolve("next").toString(),
        "--since",
        backups.resolve("final").toString());
    servers.forEach(WeirServer::close);
    servers.clear();
    startNewCluster();
    restoreBackup("next");

    assertValues(toValues(expectedDirectories.get("values")));
  }

  private void restoreDiscardedValues() throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("data-directories/n0/discarded"), 2)) {
      for (Path shard : files.filter(it -> getName(it).startsWith("slots-")).toList()) {
        String slots = getName(shard).substring("slots-".length());
        runWeir("restore", "--dir", shard.getParent().toString(), "--slots", slots);
      }
    }
  }

  private static void assertSuperseded(
      WeirClient client, String key, String writer, JsonNode sequence) {
    // A write that outlasts the higher sequence's TTL gets HINTED if one replica is slow.
    var options = WriteOptions.ofWriter(writer, sequence.asLong() - 1).withTtl(Duration.ofHours(1));
    assertThatThrownBy(() -> client.put(encode(key), encode("old"), options).join(), "%s", key)
        .cause()
        .isInstanceOfSatisfying(
            WeirException.class,
            error -> assertThat(error.getCode()).as(key).isEqualTo(ErrorCode.SUPERSEDED));
  }

  private void assertRecordedReads() {
    if (!expectedDirectories.has("reads")) {
      return;
    }
    try (WeirClient client = connectClient()) {
      assertThat(toValues(expectedDirectories.get("reads")))
          .isNotEmpty()
          .allSatisfy(
              (key, siblings) ->
                  assertThat(client.get(encode(key)).join().siblings())
                      .as(key)
                      .map(ReleaseArchiveIT::formatSibling)
                      .containsExactlyElementsOf(siblings));
    }
  }

  private static String formatSibling(Sibling sibling) {
    String writer = sibling.writer() == null ? "-" : new String(sibling.writer(), UTF_8);
    return "%s %s %d %d"
        .formatted(getLabel(sibling), writer, sibling.sequence(), sibling.timestampMs());
  }

  private void assertCursorResumes(Map<String, List<String>> expected) {
    Map<String, List<String>> delivered = new TreeMap<>();
    try (WeirClient client = connectClient()) {
      String cursor = expectedDirectories.get("cursor").asText();
      ChangePage page;
      do {
        page = client.getChanges(ChangeQuery.NOW.after(cursor)).join();
        page.entries()
            .forEach(it -> delivered.put(new String(it.key(), UTF_8), listLabels(it.result())));
        cursor = page.cursor();
      } while (!page.isCaughtUp());
    }
    assertThat(expectedDirectories.get("changed_keys"))
        .isNotEmpty()
        .allSatisfy(
            key ->
                assertThat(delivered.get(key.asText()))
                    .as(key.asText())
                    .containsExactlyInAnyOrderElementsOf(expected.get(key.asText())));
  }

  private void assertCopies(Map<String, List<String>> expected) {
    runWeir("repair", "verify");
    try (WeirClient client = connectClient()) {
      for (String key : expected.keySet()) {
        for (InetSocketAddress replica : client.getReplicaAddresses(encode(key))) {
          assertThat(listLabels(client.getLocal(replica, encode(key)).join()))
              .as("%s on %s", key, replica)
              .containsExactlyInAnyOrderElementsOf(expected.get(key));
        }
      }
    }
  }

  private static List<Integer> toPorts(JsonNode json) {
    return MAPPER.convertValue(json, new TypeReference<>() {});
  }

  private void startArchivedCluster() {
    assertThat(Polling.waitUntil(TIMEOUT.multipliedBy(3), this::tryLockPorts)).isTrue();
    ports = toPorts(expectedDirectories.get("ports"));
    startNodes("data-directories", ports);
    // The archived transfers were stopped by a fault, which the ring records.
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () ->
                    executeCommand(new StringWriter(), "fault", "clear", "--host", formatAddress(0))
                        == 0))
        .isTrue();
    waitUntilUpgraded();
  }

  private void waitUntilUpgraded() {
    runWeir("status", "--wait", "--timeout", Long.toString(TIMEOUT.toSeconds()));
    for (WeirServer server : servers) {
      assertThat(
              Polling.waitUntil(
                  TIMEOUT,
                  () ->
                      server.queryNode(
                          node ->
                              node.getTopology().getView().getControl().protocol().isCurrent())))
          .isTrue();
    }
  }

  private boolean tryLockPorts() {
    try {
      portLock = new ServerSocket(LOCK_PORT, 1, InetAddress.getAllByName(HOST)[0]);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static String getName(Path path) {
    return path.getFileName().toString();
  }
}
