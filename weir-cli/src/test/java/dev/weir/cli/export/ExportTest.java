package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.client.RangePage;
import dev.weir.client.ReadResult;
import dev.weir.client.Sibling;
import dev.weir.protocol.ReadSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest {
  private static final ScanSelection SELECTION = new ScanSelection(10, 109, "*", false);
  private static final int NO_SLOT = -1;

  @TempDir Path directory;

  private static RangePage createPage(byte[] key, byte[] value, String cursor) {
    var result = new ReadResult("c", List.of(new Sibling(value, null, -1, 5)), ReadSource.QUORUM);
    return new RangePage(List.of(new RangePage.Entry(key, result)), cursor);
  }

  /** Each slot has one key and one page. */
  private static PageSource createSource(int failingSlot) {
    return (shard, cursor, limit) -> {
      int slot = cursor == null ? shard.firstSlot() : Integer.parseInt(cursor);
      return slot == failingSlot
          ? CompletableFuture.failedFuture(new IOException("no quorum"))
          : CompletableFuture.completedFuture(
              createPage(
                  ("k" + slot).getBytes(UTF_8),
                  new byte[0],
                  slot == shard.lastSlot() ? null : Integer.toString(slot + 1)));
    };
  }

  private Export.Result runExport(String name, ScanSelection selection, PageSource source)
      throws Exception {
    return new Export(source, selection, new PrintWriter(Writer.nullWriter()))
        .writeFile(directory.resolve(name));
  }

  @Test
  void resumesWithoutLosingOrRepeatingKeys() throws Exception {
    runExport("expected", SELECTION, createSource(NO_SLOT));
    assertThatThrownBy(() -> runExport("out", SELECTION, createSource(15)))
        .hasMessage("no quorum; repeat the command to resume");
    assertThat(directory.resolve("out")).doesNotExist();
    Files.writeString(
        directory.resolve("out.partial"), "torn".repeat(9_000), StandardOpenOption.APPEND);

    // Slot 10 precedes the checkpoint, so only an export that starts again fails.
    assertThat(runExport("out", SELECTION, createSource(10)).keyCount()).isEqualTo(100);

    assertThat(Files.readAllLines(directory.resolve("out")))
        .hasSize(100)
        .doesNotHaveDuplicates()
        .hasSameElementsAs(Files.readAllLines(directory.resolve("expected")));
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("expected", "out");
    assertThatThrownBy(() -> runExport("out", SELECTION, createSource(NO_SLOT)))
        .hasMessageContaining("already exists");
  }

  /** The first shard has finished or has a cursor, and the others have not started. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedExportNeverMixesTwoClusters(boolean hasCursor) throws Exception {
    try (var output = new ExportFile(directory.resolve("out"), SELECTION, 8)) {
      output.loadCheckpoint();
      output.appendPage(
          0, createPage("first".getBytes(UTF_8), new byte[0], hasCursor ? "first" : null));
      output.saveCheckpoint();
    }
    PageSource otherCluster =
        (shard, cursor, limit) ->
            "first".equals(cursor)
                ? CompletableFuture.supplyAsync(
                    () -> {
                      throw new IllegalArgumentException("another cluster");
                    },
                    CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS))
                : createSource(NO_SLOT).readPage(shard, cursor, limit);

    if (hasCursor) {
      assertThatThrownBy(() -> runExport("out", SELECTION, otherCluster))
          .hasMessageContaining("another cluster");
      assertThat(Files.readAllLines(directory.resolve("out.partial"))).hasSize(1);
    } else {
      assertThat(runExport("out", SELECTION, otherCluster).keyCount()).isEqualTo(100);
      assertThat(Files.readString(directory.resolve("out"))).doesNotContain("first");
    }
  }

  @Test
  void advisesNoCursorAtAKeyThatIsTooLarge() {
    PageSource source =
        (shard, cursor, limit) ->
            CompletableFuture.failedFuture(
                new IOException("TOOLARGE key; to skip it, use CURSOR a1"));

    assertThatThrownBy(() -> runExport("out", SELECTION, source))
        .hasMessage("TOOLARGE key; an export skips no key, so reduce this one first");
  }

  @Test
  void refusesToResumeWithOtherOptionsOrDamagedFiles() throws Exception {
    PageSource source = createSource(15);
    assertThatThrownBy(() -> runExport("out", SELECTION, source)).hasMessageContaining("no quorum");

    assertThatThrownBy(() -> runExport("out", new ScanSelection(10, 109, "*", true), source))
        .hasMessageContaining("started with --slots 10-109");
    Files.writeString(directory.resolve("out.partial"), "x");
    assertThatThrownBy(() -> runExport("out", SELECTION, source))
        .hasMessageContaining("it has 1 of");
    Files.writeString(directory.resolve("out.checkpoint"), "{}");
    assertThatThrownBy(() -> runExport("out", SELECTION, source))
        .hasMessageContaining("is damaged");
  }

  @Test
  void failureBeforeTheFirstKeyLeavesNoFile() {
    assertThatThrownBy(() -> runExport("out", new ScanSelection(3, 3, "*", false), createSource(3)))
        .hasMessage("no quorum");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void keepsTextAsTextAndEncodesOtherBytes() throws IOException {
    String text = "é\"\\\n\0🚚";
    byte[] encodedSurrogate = {(byte) 0xED, (byte) 0xA0, (byte) 0x80};

    String line =
        new String(
            JsonLines.encodeEntries(
                createPage(text.getBytes(UTF_8), encodedSurrogate, null).entries()),
            UTF_8);

    JsonNode entry = new ObjectMapper().readTree(line);
    assertThat(line).hasLineCount(1).contains("é", "🚚");
    assertThat(entry.get("key").asText()).isEqualTo(text);
    assertThat(entry.at("/siblings/0/value_base64").binaryValue()).isEqualTo(encodedSurrogate);
  }

  @Test
  void onlyTheOwnerCanReadItsFiles() throws Exception {
    runExport("complete", SELECTION, createSource(NO_SLOT));
    assertThatThrownBy(() -> runExport("out", SELECTION, createSource(15)))
        .hasMessageContaining("no quorum");

    for (String name : List.of("complete", "out.partial", "out.checkpoint")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }
}
