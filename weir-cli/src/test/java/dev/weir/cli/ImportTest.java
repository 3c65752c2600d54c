package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.client.RangePage;
import dev.weir.client.RetryingWriter;
import dev.weir.client.ScanQuery;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code weir import} into three nodes in this process. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImportTest {
  private final StringWriter output = new StringWriter();
  private Path directory;
  private InProcessCluster cluster;
  private WeirClient client;

  @BeforeAll
  @Timeout(120)
  void startCluster(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    cluster = new InProcessCluster(directory);
    client = cluster.client;
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void repeatedImportOfAnExportStoresEachSiblingOnce() throws IOException {
    byte[] binary = {-1, 0, '\n'};
    byte[] key = "old:a".getBytes(UTF_8);
    client.put(key, binary, WriteOptions.ofWriter(binary, Long.MAX_VALUE)).join();
    client.put(key, "ü\"".getBytes(UTF_8), WriteOptions.NONE).join();
    Path file = directory.resolve("export.jsonl");
    assertThat(runWeir("export", file.toString(), "--match", "old:*")).isZero();
    Files.writeString(file, Files.readString(file).replace("old:", "new:"));

    assertThat(runWeir("import", file.toString())).isZero();
    assertThat(runWeir("import", file.toString())).isZero();

    assertThat(output.toString()).contains("Imported 2 values");
    assertThat(readSiblings("new:a"))
        .satisfiesExactlyInAnyOrder(
            it ->
                assertThat(it)
                    .isEqualTo(new Sibling(binary, binary, Long.MAX_VALUE, it.timestampMs())),
            it -> assertThat(it.value()).asString(UTF_8).isEqualTo("ü\""));
    assertThat(directory.resolve("export.jsonl.import")).doesNotExist();
  }

  @Test
  void keepsASiblingFromAnEarlierImportBesideOneWithoutAWriter() throws IOException {
    String line =
        """
        {"key":"twice","siblings":[{"value":"new","timestamp_ms":2},\
        {"value":"old","writer":"import-0","sequence":"1","timestamp_ms":1}]}
        """;
    Path file = Files.writeString(directory.resolve("twice"), line);

    assertThat(runWeir("import", file.toString())).isZero();
    assertThat(runWeir("import", file.toString())).isZero();

    assertThat(readSiblings("twice"))
        .extracting(sibling -> new String(sibling.value(), UTF_8))
        .containsExactlyInAnyOrder("new", "old");
  }

  @Test
  void importOfAnExportKeepsTheExpiryTime() throws IOException {
    long startMs = System.currentTimeMillis();
    client
        .put(
            "history".getBytes(UTF_8),
            new byte[1],
            WriteOptions.ofWriter("w", 1).withTtl(Duration.ofHours(1)))
        .join();
    Path file = directory.resolve("history.jsonl");
    assertThat(runWeir("export", file.toString(), "--match", "history")).isZero();
    Files.writeString(file, Files.readString(file).replace("history", "copy"));

    assertThat(runWeir("import", file.toString())).isZero();

    assertThat(readExpiryMs("copy") - startMs).isBetween(3_590_000L, 3_660_000L);
  }

  @Test
  void reportsBadLinesAndImportsTheOthers() throws IOException {
    client.put("newer".getBytes(UTF_8), new byte[1], WriteOptions.ofWriter("w", 2)).join();
    String text =
        "\uFEFF"
            + String.join(
                "\r\n",
                formatLine("first", 0),
                "{\"key\":\"a\",\"siblings\":5}",
                formatLine("k".repeat(2_000), 0),
                "",
                formatLine("newer", 0),
                formatLine("last", 0));

    assertThat(runWeir("import", Files.writeString(directory.resolve("bad"), text).toString()))
        .isOne();

    assertThat(output.toString())
        .containsSubsequence(
            "line 2: expected an array",
            "line 3: TOOLARGE",
            "Imported 2 values, and skipped 1 superseded",
            "Failed lines: 2");
    assertThat(List.of(readSiblings("first"), readSiblings("last"))).noneMatch(List::isEmpty);
  }

  @Test
  void ttlCountsFromTheTimestamp() throws IOException {
    long nowMs = System.currentTimeMillis();
    List<String> lines =
        List.of(formatLine("ttl:old", nowMs - 4_000_000), formatLine("ttl:new", nowMs - 600_000));

    Path file = Files.write(directory.resolve("ttl"), lines);
    assertThat(runWeir("import", file.toString(), "--ttl", "3600")).isZero();

    assertThat(output.toString()).contains("Imported 1 values", "1 expired");
    assertThat(readSiblings("ttl:old")).isEmpty();
    assertThat(readExpiryMs("ttl:new") - nowMs).isBetween(2_990_000L, 3_060_000L);
  }

  /** The first line is malformed, so the first run passes it without a quorum. */
  @Test
  @Order(Integer.MAX_VALUE)
  void resumesAfterAnOutageAndRetriesUntilItEnds() throws Exception {
    var lines = new ArrayList<>(List.of("malformed"));
    IntStream.range(0, 3_000).forEach(index -> lines.add(formatLine("resumed" + index, 0)));
    Path file = Files.write(directory.resolve("resumed"), lines);
    cluster.stopMajority();
    assertThat(runWeir("import", file.toString(), "--timeout", "3")).isOne();
    assertThat(output.toString()).contains("line 1: malformed", "line 2: not stored within 3 s");

    try (var writer = new RetryingWriter(client)) {
      var write = writer.write(new byte[] {'r'}, new byte[1], WriteOptions.ofWriter("w", 1));
      while (writer.getLastTemporaryFailure() == null) {
        Thread.sleep(10);
      }
      cluster.startMajority();
      assertThat(write.join()).isEqualTo(RetryingWriter.Result.STORED);
    }
    assertThat(runWeir("import", file.toString())).isOne();

    assertThat(output.toString())
        .contains("resuming after 1 lines", "Imported 3,000 values", "Failed lines: 1")
        .doesNotContain("malformed");
  }

  private static String formatLine(String key, long timestampMs) {
    return "{\"key\":\"%s\",\"siblings\":[{\"value\":\"v\",\"writer\":\"w\",\"sequence\":\"1\",\"timestamp_ms\":%d}]}"
        .formatted(key, timestampMs);
  }

  private List<Sibling> readSiblings(String key) {
    return client.get(key.getBytes(UTF_8)).join().siblings();
  }

  private long readExpiryMs(String key) {
    ScanQuery query = ScanQuery.ALL.match(key).withExpiry();
    RangePage page = client.scan(query).join();
    while (page.entries().isEmpty()) {
      page = client.scan(query.after(page.cursor())).join();
    }
    return page.entries().get(0).result().siblings().get(0).expiresAtMs();
  }

  private int runWeir(String... arguments) {
    output.getBuffer().setLength(0);
    var line = new ArrayList<>(List.of(arguments));
    line.addAll(List.of("--host", cluster.getAddress(0)));
    return Main.createCommandLine(arguments)
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(output, true))
        .execute(line.toArray(String[]::new));
  }
}
