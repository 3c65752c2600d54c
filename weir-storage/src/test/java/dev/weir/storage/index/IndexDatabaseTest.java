package dev.weir.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts from the files that an ingestion leaves when the sync of its MANIFEST record fails. */
class IndexDatabaseTest {
  private static final long CACHE_BYTES = 1 << 20;

  @TempDir Path dataDirectory;

  private Path directory;
  private List<Path> tables;

  @BeforeEach
  void ingestTwoTables() throws IOException {
    directory = dataDirectory.resolve("index");
    try (var database = new IndexDatabase(directory, CACHE_BYTES)) {
      database.ingestRows(writer -> writer.put(new byte[] {1}, new byte[] {10}), () -> {});
      database.ingestRows(writer -> writer.put(new byte[] {2}, new byte[] {20}), () -> {});
    }
    tables =
        DurableFiles.listFiles(directory).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .sorted()
            .toList();
    Files.createLink(directory.resolve("ingesting"), tables.get(1));
  }

  @Test
  void restoresTableThatFailedIngestionDeleted() throws IOException {
    Files.delete(tables.get(1));
    try (var database = new IndexDatabase(directory, CACHE_BYTES)) {
      assertThat(database.readValue(new byte[] {1})).containsExactly(10);
      assertThat(database.readValue(new byte[] {2})).containsExactly(20);
      database.ingestRows(writer -> writer.put(new byte[] {3}, new byte[] {30}), () -> {});
    }
  }

  @Test
  void refusesToSubstituteIngestedFileForAnotherTable() throws IOException {
    Files.delete(tables.get(0));
    assertThatThrownBy(() -> new IndexDatabase(directory, CACHE_BYTES).close())
        .isInstanceOf(IndexDatabase.CorruptIndexException.class);
  }
}
