package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.Programs.Result;
import dev.weir.cli.api.Polling;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.NodeProcesses;
import dev.weir.cli.local.Ports;
import dev.weir.client.ReadResult;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs one cluster of real processes up and restores it into another, killing a node in each. */
class BackupIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int BATCH_SIZE = 100;
  private static final String PASSWORD = "operator-secret";
  private static final Map<String, String> ENVIRONMENT = Map.of("WEIR_OPERATOR_PASSWORD", PASSWORD);

  /** Makes each command last a few seconds, so that the kill falls within it. */
  private static final String THROTTLE = " --set scheduler.max_bytes_per_second=1000000";

  private final List<String> keys =
      IntStream.range(0, 3_000).mapToObj(index -> "key" + index).toList();

  @RegisterExtension
  final TestExecutionExceptionHandler logPrinter =
      (context, failure) -> {
        Stream.of("n0", "n1", "n2").map(this::readLog).forEach(System.err::println);
        throw failure;
      };

  @TempDir Path directory;
  private LocalCluster cluster;
  private Path clusterDirectory;
  private int port;

  @AfterEach
  void destroyCluster() {
    cluster.destroy();
  }

  /** Each release wrote its archive from the keys of {@code FormatCompatibilityTest}. */
  @ParameterizedTest
  @ValueSource(strings = {"release-0.1.0.zip", "release-0.2.0.zip"})
  void restoresArchivedBackup(String archiveName) throws Exception {
    Path backup = directory.resolve("backup");
    Path archive = Path.of(BackupIT.class.getResource("/backups/" + archiveName).toURI());
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> files = Files.walk(zip.getPath("/"))) {
      for (Path file : files.toList()) {
        Files.copy(file, Path.of(backup.toString(), file.toString()));
      }
    }
    startCluster("target", 3, 8);

    requireSuccess(runWeir("restore", backup));

    try (WeirClient client = connectClient()) {
      Map.of(
              "value:tail2", List.of(":tail2".repeat(400)),
              "ttl:tail0", List.of("ttl:tail0"),
              "siblings:tail0", List.of("with writer", "without writer"),
              "overwritten0", List.of("tail"),
              "deleted:tail0", List.<String>of(),
              "expired:tail0", List.<String>of())
          .forEach(
              (key, expected) ->
                  assertThat(client.get(encode(key)).join().siblings())
                      .as(key)
                      .map(sibling -> new String(sibling.value(), UTF_8))
                      .containsExactlyInAnyOrderElementsOf(expected));
    }
  }

  @Test
  void restoreIntoAnotherShapeKeepsEveryVersion() throws IOException {
    startCluster("source", 3, 8);
    List<List<Sibling>> expected = writeKeys();
    Path backup = directory.resolve("backup");
    writeBackupThroughFaults(backup);
    cluster.destroy();

    startCluster("target", 4, 32);
    CompletableFuture<Result> restore =
        CompletableFuture.supplyAsync(() -> runWeir("restore", backup));
    waitUntil(() -> readLog("n1").contains("/v1/restore/page requested by"));
    killNode("n1");
    assertThat(restore).isNotDone();
    requireSuccess(restore.join());
    startNode("n1");
    waitUntil(() -> runWeir("repair verify", null).exitStatus() == 0);
    assertSiblings(expected);

    requireSuccess(runWeir("restore --slots 0-4095", backup));
    assertSiblings(expected);

    Path file = backup.resolve("slots-08192-16383/partition-00005.weir");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertFailure(runWeir("restore", backup), file + " is damaged");
  }

  private void writeBackupThroughFaults(Path backup) throws IOException {
    Path wrongPassword = Files.writeString(directory.resolve("password"), "wrong");
    assertFailure(
        runWeir("backup --password-file " + wrongPassword, backup), "refused the password");

    String lowerHalf = "backup --slots 0-8191 --parallel 1";
    // --timeout also bounds each page before the kills, which can take 3 s on a busy host.
    CompletableFuture<Result> running =
        CompletableFuture.supplyAsync(() -> runWeir(lowerHalf + " --timeout 15", backup));
    waitForFirstPartition(backup.resolve("slots-00000-08191"), running);
    killNode("n1");
    killNode("n2");
    assertFailure(running.join(), "the backup is incomplete");
    assertFailure(runWeir("restore --dry-run", backup), "manifest.json is missing");
    assertFailure(runWeir(lowerHalf, backup), "add --resume");

    startNode("n1");
    startNode("n2");
    requireSuccess(runWeir(lowerHalf + " --resume", backup));
    assertFailure(runWeir(lowerHalf + " --resume", backup), "already holds the backup");
    assertFailure(runWeir("restore --dry-run", backup), "4 of 8 partitions");

    waitUntil(this::isHealthy);
    running =
        CompletableFuture.supplyAsync(
            () -> runWeir("backup --slots 8192-16383 --parallel 1", backup));
    waitForFirstPartition(backup.resolve("slots-08192-16383"), running);
    killNode("n1");
    assertThat(running).isNotDone();
    requireSuccess(running.join());
    assertThat(readLog("n0") + readLog("n2")).contains("/v1/backup/page requested by");
  }

  /** Includes a key that exceeds the limit of an ordinary HTTP body. */
  private List<List<Sibling>> writeKeys() {
    try (WeirClient client = connectClient()) {
      WriteOptions report = WriteOptions.ofWriter("vehicle", 5);
      assertThat(callOncePerKey(key -> client.put(encode(key), encode(key.repeat(400)), report)))
          .containsOnly(WriteOutcome.OK);
      for (String writer : List.of("b", "a")) {
        WriteOptions options = WriteOptions.ofWriter(writer, 1).withTtl(Duration.ofHours(1));
        client.put(encode("key0"), new byte[Limits.MAX_VALUE_BYTES], options).join();
      }
      client.delete(encode("key1"), WriteOptions.ofWriter("vehicle", 6)).join();
      return readSiblings(client);
    }
  }

  private void assertSiblings(List<List<Sibling>> expected) {
    try (WeirClient client = connectClient()) {
      List<List<Sibling>> actual = readSiblings(client);
      assertThat(
              IntStream.range(0, keys.size()).filter(i -> !actual.get(i).equals(expected.get(i))))
          .as("indexes of keys that differ")
          .isEmpty();
      assertThat(actual.get(0)).hasSize(3);
      assertThatThrownBy(
              () ->
                  client
                      .put(encode("key1"), encode("old"), WriteOptions.ofWriter("vehicle", 5))
                      .join())
          .hasMessageContaining("is replaced by sequence 6");
    }
  }

  private List<List<Sibling>> readSiblings(WeirClient client) {
    return callOncePerKey(key -> client.get(encode(key)).thenApply(ReadResult::siblings));
  }

  private <T> List<T> callOncePerKey(Function<String, CompletableFuture<T>> call) {
    List<T> results = new ArrayList<>();
    for (int first = 0; first < keys.size(); first += BATCH_SIZE) {
      keys.subList(first, first + BATCH_SIZE).stream()
          .map(call)
          .toList()
          .forEach(future -> results.add(future.join()));
    }
    return results;
  }

  private void startCluster(String name, int nodeCount, int partitionCount) {
    clusterDirectory = directory.resolve(name);
    port = Ports.findBasePort(nodeCount);
    cluster = new LocalCluster(clusterDirectory, TIMEOUT, PASSWORD, true);
    String line =
        "cluster start --small --nodes %d --partitions %d --base-port %d"
            .formatted(nodeCount, partitionCount, port);
    requireSuccess(runLauncher(line + THROTTLE, clusterDirectory));
    waitUntil(this::isHealthy);
  }

  private boolean isHealthy() {
    return cluster.getAdminClient(cluster.getNode("n0")).get("/v1/status").path("health").isEmpty();
  }

  private void startNode(String name) {
    requireSuccess(runLauncher("cluster start-node " + name, clusterDirectory));
  }

  private void killNode(String name) {
    NodeProcesses.killNodes(List.of(cluster.getNode(name)));
  }

  private WeirClient connectClient() {
    return WeirClient.builder().seeds("127.0.0.1:" + port).eventLoopThreadCount(1).build();
  }

  private String readLog(String name) {
    try {
      return Files.readString(cluster.getLogFile(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Result runWeir(String line, Path directoryOption) {
    return runLauncher(line + " --host 127.0.0.1:" + port, directoryOption);
  }

  private static Result runLauncher(String line, Path directoryOption) {
    List<String> command = new ArrayList<>(List.of(Programs.LAUNCHER.toString()));
    command.addAll(List.of(line.split(" ")));
    if (directoryOption != null) {
      command.addAll(List.of("--dir", directoryOption.toString()));
    }
    return Programs.runProgram(ENVIRONMENT, command);
  }

  private static void requireSuccess(Result result) {
    assertThat(result.exitStatus()).as("%s", result).isZero();
  }

  private static void assertFailure(Result result, String expectedMessage) {
    assertThat(result.exitStatus()).as("%s", result).isEqualTo(1);
    assertThat(result.stderr()).contains(expectedMessage);
  }

  private static void waitForFirstPartition(Path shard, CompletableFuture<Result> backup) {
    waitUntil(() -> hasPartitionFile(shard) || backup.isDone());
    assertThat(backup).isNotDone();
  }

  private static boolean hasPartitionFile(Path shard) {
    String[] names = shard.toFile().list((parent, name) -> name.matches("partition-\\d+\\.weir"));
    return names != null && names.length > 0;
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).isTrue();
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
