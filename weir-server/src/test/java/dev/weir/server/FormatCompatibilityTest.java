package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static dev.weir.server.RespTestClient.getValues;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.store.StoreStatus;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.server.config.ConfigurationException;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts nodes on the committed data directories of every released format. A released archive is
 * never generated again; weir-storage/README.md has the command that adds one.
 */
class FormatCompatibilityTest {
  /** The archived ring has these addresses. */
  private static final int[] PORTS = {24_990, 24_993, 24_996};

  private static final int KEYS_PER_KIND = 8;
  private static final String FAR_TTL_SECONDS = Integer.toString(60 * 365 * 86_400);

  /** Where a key's last write is: in the index, or only in the log after the checkpoint. */
  private static final List<String> PHASES = List.of("checkpoint", "tail");

  /** Whether half of the keys have a hash tag, as in every archive but the first. */
  private boolean hasTags = true;

  private boolean isFormat1;
  private ServerSocket portLock;

  /** Concurrent builds on one host would otherwise both find {@link #PORTS} free. */
  @BeforeEach
  void lockPorts() throws Exception {
    TestSupport.waitUntil(
        "no other build uses the archive's ports",
        () -> {
          try {
            portLock = TestSupport.bindLoopback(PORTS[0] - 1);
            return true;
          } catch (BindException e) {
            return false;
          }
        });
  }

  @AfterEach
  void unlockPorts() throws IOException {
    portLock.close();
  }

  private String formatIndex(int index) {
    return hasTags && index % 2 == 1 ? "{" + index + "}" : Integer.toString(index);
  }

  /** Values by key. A deleted or expired key has none, but is still stored. */
  private Map<String, List<String>> listExpectedValues() {
    var values = new LinkedHashMap<String, List<String>>();
    for (int i = 0; i < KEYS_PER_KIND; i++) {
      for (String phase : PHASES) {
        String suffix = ":" + phase + formatIndex(i);
        values.put("value" + suffix, List.of(suffix.repeat(200 * i)));
        values.put("ttl" + suffix, List.of("ttl" + suffix));
        values.put("siblings" + suffix, List.of("with writer", "without writer"));
        values.put("deleted" + suffix, List.of());
        values.put("expired" + suffix, List.of());
      }
      values.put("overwritten" + formatIndex(i), List.of("tail"));
    }
    return values;
  }

  private void writePhase(RespTestClient client, String phase) throws IOException {
    String sequence = Integer.toString(10 + PHASES.indexOf(phase));
    for (int i = 0; i < KEYS_PER_KIND; i++) {
      String suffix = ":" + phase + formatIndex(i);
      for (String[] command :
          new String[][] {
            {"KV.PUT", "value" + suffix, suffix.repeat(200 * i)},
            {"KV.PUT", "ttl" + suffix, "ttl" + suffix, "TTL", FAR_TTL_SECONDS},
            {"KV.PUT", "siblings" + suffix, "with writer", "WRITER", "w", "SEQ", "1"},
            {"KV.PUT", "siblings" + suffix, "without writer"},
            {"KV.PUT", "deleted" + suffix, "deleted", "WRITER", "w", "SEQ", "1"},
            {"KV.DEL", "deleted" + suffix, "WRITER", "w", "SEQ", "2"},
            {"KV.PUT", "expired" + suffix, "expired", "TTL", "1"},
            {"KV.PUT", "overwritten" + formatIndex(i), phase, "WRITER", "w", "SEQ", sequence}
          }) {
        assertThat(client.call(command)).as(Arrays.toString(command)).isIn("+OK", "+HINTED");
      }
    }
  }

  private void verifyNode(WeirServer server, int port) throws IOException {
    Map<String, List<String>> expected = listExpectedValues();
    try (var client = new RespTestClient(port)) {
      for (String key : expected.keySet()) {
        List<String> values = getValues(client.call("KV.LOCAL", key));
        if (key.startsWith("expired:")) { // Without a peer's clock, a node hides nothing.
          assertThat(values).as(key).isSubsetOf("expired");
        } else {
          assertThat(values).as(key).containsExactlyInAnyOrderElementsOf(expected.get(key));
        }
      }
    }
    for (String phase : PHASES) {
      assertThat(readMetadata(server, "deleted:" + phase + "0").versions())
          .allMatch(version -> !isFormat1 || version.horizonMs() > 0, "has been converted");
    }
    StoreStatus status = server.queryNode(node -> node.getContext().store().getStatus());
    assertThat(status.keyCount()).isEqualTo(expected.size());
    assertThat(status.corruptionCount()).isZero();
  }

  private static KeyState readMetadata(WeirServer server, String name) {
    Key key = Key.of(name);
    return server
        .queryNode(
            node ->
                node.getContext()
                    .store()
                    .readMetadata(
                        node.getTopology().getView().getPartitionIndex(key.getSlot()),
                        List.of(key)))
        .join()
        .get(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"format-1.zip", "format-1-tagged.zip", "format-2.zip", "release-0.2.0.zip"})
  void readsArchivedDataDirectories(String archiveName, @TempDir Path directory) throws Exception {
    hasTags = !archiveName.equals("format-1.zip");
    isFormat1 = archiveName.startsWith("format-1");
    extractArchive(archiveName, directory);
    TestSupport.waitUntil(
        "the archive's ports are free",
        () -> IntStream.range(PORTS[0], PORTS[2] + 3).allMatch(TestSupport::isPortFree));

    List<String> overrides = isFormat1 ? List.of("upgrade.previous_grace_ms=600000") : List.of();
    if (isFormat1) {
      assertThatThrownBy(
              () ->
                  WeirServer.start(
                      TestCluster.createOptions(directory, "n0", PORTS[0], List.of()).build()))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("set upgrade.previous_grace_ms");
    }

    // Alone, a node can neither repair what it failed to read nor collect the tombstones.
    for (int index = 0; index < PORTS.length; index++) {
      try (WeirServer server =
          WeirServer.start(
              TestCluster.createOptions(directory, "n" + index, PORTS[index], overrides).build())) {
        verifyNode(server, PORTS[index]);
      }
    }

    try (var cluster =
            new TestCluster(directory, PORTS, Map.of(), overrides.toArray(String[]::new));
        RespTestClient client = cluster.connect(0)) {
      for (var expected : listExpectedValues().entrySet()) {
        String key = expected.getKey();
        TestSupport.waitUntil(
            key + " is readable", () -> client.call("KV.GET", key) instanceof List);
        assertThat(getValues(client.call("KV.GET", key)))
            .containsExactlyInAnyOrderElementsOf(expected.getValue());
      }
      assertThat(client.callForText("KV.PUT", "overwritten0", "old", "WRITER", "w", "SEQ", "10"))
          .startsWith("-SUPERSEDED");
      String key = "siblings:checkpoint0";
      String context = (String) asList(client.call("KV.GET", key)).get(0);
      assertThat(client.call("KV.PUT", key, "resolved", "CONTEXT", context)).isEqualTo("+OK");
      assertThat(client.call("GET", key)).isEqualTo("resolved");
      TestSupport.waitUntil(
          "the metadata log has a leader",
          () ->
              cluster
                  .getServer(0)
                  .queryNode(node -> node.getOperations().getQuorumStatus())
                  .get()
                  .available());
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "weir.formatArchive", matches = ".+")
  void generateArchive(@TempDir Path directory) throws Exception {
    try (var cluster =
        new TestCluster(directory, PORTS, Map.of(), "storage.checkpoint_interval_ms=100")) {
      cluster.formRing();
      try (RespTestClient client = cluster.connect(0)) {
        writePhase(client, "checkpoint");
      }
      Thread.sleep(2000); // The third copies arrive, and a checkpoint follows.
    }

    try (var cluster =
            new TestCluster(directory, PORTS, Map.of(), "storage.checkpoint_interval_ms=3600000");
        RespTestClient client = cluster.connect(0)) {
      for (String key : listExpectedValues().keySet()) {
        TestSupport.waitUntil(
            key + " is readable", () -> client.call("KV.GET", key) instanceof List);
      }
      writePhase(client, "tail");
      Thread.sleep(6000); // The short TTLs pass, and the nodes save their peers' log positions.
      for (int index = 0; index < PORTS.length; index++) {
        verifyNode(cluster.getServer(index), PORTS[index]);
      }
    }
    writeArchive(directory, Path.of(System.getProperty("weir.formatArchive")));
  }

  /** Leaves out RocksDB's diagnostic files, which describe the machine and are never read. */
  private static void writeArchive(Path directory, Path archive) throws IOException {
    try (var output = new ZipOutputStream(Files.newOutputStream(archive, CREATE_NEW));
        Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        if (!file.getFileName().toString().startsWith("LOG") && !file.endsWith("reserve")) {
          output.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
          Files.copy(file, output);
        }
      }
    }
  }

  private static void extractArchive(String archiveName, Path directory) throws IOException {
    try (InputStream resource =
            FormatCompatibilityTest.class.getResourceAsStream("/data-directories/" + archiveName);
        var input = new ZipInputStream(resource)) {
      for (ZipEntry entry; (entry = input.getNextEntry()) != null; ) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }
}
