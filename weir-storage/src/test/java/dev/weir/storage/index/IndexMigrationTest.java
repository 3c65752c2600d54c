package dev.weir.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.storage.Writes;
import dev.weir.storage.io.ReadErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class IndexMigrationTest {
  private static final int PARTITION_COUNT = 2;
  private static final int KEY_COUNT = 120;
  private static final long WATERMARK_MS = 1_800_000_000_077L;

  private static Map<Key, KeyState> createStates() {
    var states = new TreeMap<Key, KeyState>();
    for (int number = 0; number < KEY_COUNT; number++) {
      states.put(
          Key.of(number % 4 == 0 ? "plain" + number : "{" + number % 4 + "}" + number),
          Writes.createPut("writer", number).mapVersions(version -> version.withLocation(1)));
    }
    return states;
  }

  /** Its summaries count a key that no row has, so they are right only if computed again. */
  private static void writeFormat1Index(IndexDatabase database) throws IOException {
    var rows = new RowBatch();
    for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
      for (Map.Entry<Key, KeyState> entry : createStates().entrySet()) {
        var position = new KeyBound(entry.getKey().getHash(), entry.getKey().getBytes());
        rows.put(
            Rows.encodeStateBound(partitionIndex, position),
            KeyStateCodec.WITH_LOCATIONS.toBytes(entry.getValue()));
      }
      var summary = new PartitionSummary();
      summary.setWatermarkMs(WATERMARK_MS);
      summary.updateKey(Key.of("absent"), KeyState.EMPTY, Writes.createPut("writer", 1));
      rows.putEncoded(Rows.encodePrefix(Rows.PARTITION, partitionIndex), summary::encode);
    }
    rows.putEncoded(Rows.MANIFEST_KEY, Manifest.loadFromDatabase(database)::encode);
    database.ingestRows(writer -> rows.writeRows(writer, () -> {}), () -> {});
  }

  /**
   * Opens the index as a new process, and stops it before it syncs more than {@code batchCount}
   * batches.
   */
  private static boolean tryMigrate(Path directory, int batchCount) throws IOException {
    var remainingCount = new AtomicInteger(batchCount);
    try (var database =
        new IndexDatabase(directory, 1 << 20, new ReadErrors(() -> List.of(() -> true)))) {
      new IndexMigration(
              database,
              Bounds.DEFAULT_GRACE_MS,
              1500,
              () -> {
                if (remainingCount.getAndDecrement() == 0) {
                  throw new CancellationException();
                }
              })
          .migrateIfDue();
      return true;
    } catch (CancellationException e) {
      return false;
    }
  }

  private static void verifyIndex(Path directory) throws IOException {
    var expectedTree = new HashTree();
    createStates().forEach((key, state) -> expectedTree.updateKey(key, KeyState.EMPTY, state));
    try (var database =
        new IndexDatabase(directory, 1 << 20, new ReadErrors(() -> List.of(() -> true)))) {
      for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
        var keys = new ArrayList<Key>();
        database.scanStates(
            partitionIndex, KeyRange.ALL, row -> keys.add(Rows.decodeStateKey(row.key())));
        assertThat(keys).containsExactlyElementsOf(createStates().keySet());
        for (Map.Entry<Key, KeyState> entry : createStates().entrySet()) {
          assertThat(database.readStates(List.of(new PartitionKey(partitionIndex, entry.getKey()))))
              .containsExactly(entry.getValue());
        }
        PartitionSummary summary = Manifest.loadSummaries(database).get(partitionIndex);
        assertThat(summary.getKeyCount()).isEqualTo(KEY_COUNT);
        assertThat(summary.getWatermarkMs()).isEqualTo(WATERMARK_MS);
        assertThat(summary.getTree().copyLeaves()).isEqualTo(expectedTree.copyLeaves());
      }
    }
  }

  @Test
  void completesAfterInterruptionAtEachBatch(@TempDir Path root) throws IOException {
    int batchCount = 0;
    for (boolean isFinished = false; !isFinished; batchCount++) {
      Path directory = root.resolve(batchCount + "/index");
      try (var database =
          new IndexDatabase(directory, 1 << 20, new ReadErrors(() -> List.of(() -> true)))) {
        writeFormat1Index(database);
      }
      isFinished = tryMigrate(directory, batchCount);
      assertThat(tryMigrate(directory, isFinished ? 0 : Integer.MAX_VALUE)).isTrue();
      verifyIndex(directory);
    }
    assertThat(batchCount).isGreaterThan(2 * PARTITION_COUNT);
  }

  /** Reopening waits for all scans, and the migration ingests its batches inside one. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void completesIfTheIndexWasFirstOpenedReadOnly(@TempDir Path root) throws IOException {
    Path directory = root.resolve("index");
    var lockOwner =
        new IndexDatabase(directory, 1 << 20, new ReadErrors(() -> List.of(() -> true)));
    writeFormat1Index(lockOwner);
    try (var database =
        new IndexDatabase(directory, 1 << 20, new ReadErrors(() -> List.of(() -> true)))) {
      lockOwner.close();
      new IndexMigration(database, Bounds.DEFAULT_GRACE_MS, 1500, () -> {}).migrateIfDue();
    }
    verifyIndex(directory);
  }
}
