package dev.weir.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.io.ReadErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

/** Starts from the files that an ingestion leaves when the sync of its MANIFEST record fails. */
class IndexDatabaseTest {
  private static final long CACHE_BYTES = 1 << 20;

  @TempDir Path dataDirectory;

  private Path directory;
  private List<Path> tables;

  @BeforeEach
  void ingestTwoTables() throws IOException {
    directory = dataDirectory.resolve("index");
    try (var database = openDatabase()) {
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
    try (var database = openDatabase()) {
      assertThat(database.readValue(new byte[] {1})).containsExactly(10);
      assertThat(database.readValue(new byte[] {2})).containsExactly(20);
      database.ingestRows(writer -> writer.put(new byte[] {3}, new byte[] {30}), () -> {});
    }
  }

  @Test
  void refusesToSubstituteIngestedFileForAnotherTable() throws IOException {
    Files.delete(tables.get(0));
    assertThatThrownBy(() -> openDatabase().close())
        .isInstanceOf(IndexDatabase.CorruptIndexException.class);
  }

  /** A directory stands in for the bad sector: it can be opened, and every read of it fails. */
  @Test
  void reportsCorruptionOnlyForReadErrorThatRepeats() throws IOException {
    Path unreadable = Files.createDirectory(dataDirectory.resolve("000099.sst"));
    try (var database = openDatabase()) {
      assertThat(database.translateException(createReadError(unreadable)))
          .isInstanceOf(IndexDatabase.CorruptIndexException.class)
          .hasMessageContaining("000099.sst");
      assertThat(database.translateException(createReadError(tables.get(0))))
          .isExactlyInstanceOf(IOException.class);
    }
  }

  /** The first instance's lock stands in for a full disk: both prevent opening for writing. */
  @Test
  void servesReadsUntilItCanBeOpenedForWriting() throws IOException {
    IndexDatabase lockOwner = openDatabase();
    IndexDatabase.RowSource row = writer -> writer.put(new byte[] {3}, new byte[] {30});
    try (var database = openDatabase()) {
      assertThatThrownBy(() -> database.ingestRows(row, () -> {}))
          .hasMessageContaining("read-only");
      assertThat(database.readValue(new byte[] {2})).containsExactly(20);
      lockOwner.close();
      database.ingestRows(row, () -> {});
      assertThat(database.readValue(new byte[] {3})).containsExactly(30);
    }
  }

  @Test
  void compactsOnlyTheNewestRunsThatFit() throws IOException {
    try (var database = openDatabase()) {
      database.setAutomaticCompaction(false);
      database.adjustCompactionRate();
      byte[] largeValue = new byte[1 << 20];
      new Random(1).nextBytes(largeValue);
      database.ingestRows(writer -> writer.put(new byte[] {1}, largeValue), () -> {});
      for (int runCount = 0; runCount < 24; runCount++) {
        database.ingestRows(writer -> writer.delete(new byte[] {1}), () -> {});
      }
      for (long maxBytes : new long[] {4 << 10, 1 << 19, 2 << 20}) {
        SortedRuns runs = database.selectNewestRuns(maxBytes);
        assertThat(runs.byteCount()).isLessThanOrEqualTo(maxBytes);
        assertThat(runs.fileNames()).hasSizeGreaterThan(1);
        assertThat(runs.isWholeIndex()).isEqualTo(maxBytes > 1 << 20);
        database.compactRuns(runs);
        assertThat(database.readValue(new byte[] {1})).isNull();
      }
      assertThat(database.selectNewestRuns(Long.MAX_VALUE).byteCount()).isLessThan(4 << 10);
    }
  }

  /** An ingested file goes to the deepest free level, so level 0 stays empty for 19 files. */
  @Test
  void doublesCompactionRateForEachSortedRunBeyondTen() throws IOException {
    try (var database = openDatabase()) {
      database.setAutomaticCompaction(false);
      for (int runCount = 1; runCount < 16; runCount++) {
        database.ingestRows(writer -> writer.put(new byte[] {1}, new byte[] {10}), () -> {});
      }
      database.adjustCompactionRate();

      assertThat(database.getCompactionBytesPerSecond()).isEqualTo((16L << 20) << 6);
    }
  }

  private static RocksDBException createReadError(Path file) {
    return new RocksDBException("While pread offset 0 len 100: " + file + ": Input/output error");
  }

  private IndexDatabase openDatabase() throws IOException {
    return new IndexDatabase(directory, CACHE_BYTES, new ReadErrors(() -> List.of(() -> true)));
  }
}
