package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.cli.local.Ports;
import dev.weir.client.ReadResult;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;

/**
 * Extracts the data directories and backups that a release wrote in {@code
 * tools/reproducers/generate_release_archives.py}. A released archive never changes.
 *
 * <p>The directories have a log tail, hints, values from the backup {@code source} of another
 * cluster, a clock lag, and an acknowledged loss of values that the backup {@code before-loss} has.
 * The backup {@code final} lacks only the last writes.
 *
 * <p>Those of 0.3.0 also have discarded values. Those of 0.4.0 have runs and a change log with a
 * cursor, and their {@code final} is an increment.
 *
 * <p>Those of 0.4.1 were written in January 2020 by their wall clocks. They also have an outage of
 * 10 days, writers with several origins and branches, transfers in progress, and the directories of
 * a link from the cluster {@code source}. Their {@code reads} are the replies of that release.
 */
abstract class ReleaseArchiveFixture {
  static final ObjectMapper MAPPER = new ObjectMapper();
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final String HOST = "127.0.0.1";

  final List<WeirServer> servers = new ArrayList<>();

  @Parameter String release;
  @TempDir Path directory;
  JsonNode expectedDirectories;
  JsonNode expectedBackups;
  List<Integer> ports;

  @BeforeEach
  void extractArchives() throws IOException {
    expectedDirectories = extractArchive("data-directories");
    expectedBackups = extractArchive("backups");
  }

  @AfterEach
  void stopNodes() throws IOException {
    servers.forEach(WeirServer::close);
  }

  void assertValues(Map<String, List<String>> expected) {
    try (WeirClient client = connectClient()) {
      assertThat(expected.keySet())
          .isNotEmpty()
          .allSatisfy(
              key ->
                  assertThat(listLabels(client.get(encode(key)).join()))
                      .as(key)
                      .containsExactlyInAnyOrderElementsOf(expected.get(key)));
    }
  }

  static List<String> listLabels(ReadResult result) {
    return result.siblings().stream().map(ReleaseArchiveFixture::getLabel).toList();
  }

  /** A large value is its label, padded with underscores. */
  static String getLabel(Sibling sibling) {
    return new String(sibling.value(), UTF_8).replace("_", "");
  }

  static Map<String, List<String>> toValues(JsonNode json) {
    return MAPPER.convertValue(json, new TypeReference<TreeMap<String, List<String>>>() {});
  }

  static void addValues(Map<String, List<String>> values, JsonNode added) {
    toValues(added).forEach((key, labels) -> values.get(key).addAll(labels));
  }

  void startNewCluster() {
    int basePort = Ports.findBasePort(3);
    ports = List.of(basePort, basePort + 3, basePort + 6);
    startNodes("new", ports);
    runWeir("cluster", "init", "--expect-nodes", "3", "--partitions", "16");
  }

  void startNodes(String parentName, List<Integer> nodePorts) {
    for (int index = 0; index < nodePorts.size(); index++) {
      String name = "n" + index;
      String address = HOST + ":" + nodePorts.get(index);
      servers.add(
          WeirServer.start(
              ServerOptions.builder(directory.resolve(parentName).resolve(name), name, address)
                  .overrides(
                      Stream.concat(
                              StorageSettings.SMALL_FOOTPRINT.entrySet().stream()
                                  .map(entry -> entry.getKey() + "=" + entry.getValue()),
                              Stream.of("fault_injection.enabled=true"))
                          .toList())
                  .seeds(List.of(HOST + ":" + nodePorts.get(0)))
                  .environment(Map.of())
                  .build()));
    }
  }

  String formatAddress(int nodeIndex) {
    return HOST + ":" + ports.get(nodeIndex);
  }

  WeirClient connectClient() {
    return connectClient(formatAddress(0));
  }

  static WeirClient connectClient(String address) {
    return WeirClient.builder().seeds(address).eventLoopThreadCount(1).build();
  }

  void restoreBackup(String name) {
    runWeir("restore", "--dir", directory.resolve("backups").resolve(name).toString());
  }

  void runWeir(String... words) {
    runCommand(
        Stream.concat(Stream.of(words), Stream.of("--host", formatAddress(0)))
            .toArray(String[]::new));
  }

  static void runCommand(String... arguments) {
    var output = new StringWriter();
    int exitStatus = executeCommand(output, arguments);
    assertThat(exitStatus).as("%s: %s", List.of(arguments), output).isZero();
  }

  static int executeCommand(StringWriter output, String... arguments) {
    var writer = new PrintWriter(output, true);
    return Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
  }

  /** Returns the archive's {@code expected.json}. */
  private JsonNode extractArchive(String kind) throws IOException {
    Path root = directory.resolve(kind);
    try (var input =
        new ZipInputStream(
            getClass().getResourceAsStream("/" + kind + "/release-" + release + ".zip"))) {
      for (ZipEntry entry; (entry = input.getNextEntry()) != null; ) {
        Path file = root.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
    return MAPPER.readTree(root.resolve("expected.json").toFile());
  }

  static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
