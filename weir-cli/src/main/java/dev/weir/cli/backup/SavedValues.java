package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.request.restore.RestoreRule;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.PartitionFileWriter;
import dev.weir.server.backup.SlotRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The backup of the values that restores into one cluster presume replaced. It is created with the
 * first value, and several processes can add to it. Thread-safe.
 *
 * <p>Invariant: it can be restored at all times, because each page is a whole file.
 */
final class SavedValues {
  private static final SlotRange ALL_SLOTS = SlotRange.ofPartition(0, 1);

  private final Path directory;
  private final String clusterId;
  private final PrintWriter log;

  /** Separates the file names of concurrent processes. */
  private final long processSalt = ThreadLocalRandom.current().nextLong();

  private boolean isOpened;

  SavedValues(Path parentDirectory, String clusterId, PrintWriter log) {
    this.directory = parentDirectory.resolve("presumed-replaced-" + clusterId);
    this.clusterId = clusterId;
    this.log = log;
  }

  /** Returns null until this object has saved a value. */
  synchronized @Nullable Path findDirectory() {
    return isOpened ? directory : null;
  }

  /** Returns once {@code entries} are durable. A repeated call adds no file. */
  void saveEntries(List<KeyEntry> entries) {
    long holderId = HexFormat.fromHexDigitsToLong(clusterId);
    var page =
        new BackupPage(
            entries.stream()
                .map(it -> new KeyEntry(it.key(), RestoreRule.detachValues(it.state(), holderId)))
                .toList(),
            null);
    try {
      PartitionFile file =
          openShard().getAddedFile(Key.HASHER.hashBytesToLong(page.toBytes()) ^ processSalt);
      if (!Files.exists(file.path())) {
        PartitionFileWriter.writePages(file.path(), file.manifest(), 0, afterKey -> page);
      }
    } catch (IOException e) {
      throw new CommandException(
          "cannot save values in %s before their removal: %s; make it writable, or give `weir restore` another --save-dir"
              .formatted(directory, e),
          e);
    }
  }

  /** The operator may move or delete the directory while a replication link runs. */
  private synchronized Shard openShard() throws IOException {
    Path shardDirectory = BackupManifest.getDirectory(directory, ALL_SLOTS);
    Path manifestFile = shardDirectory.resolve(BackupManifest.FILE_NAME);
    if (isOpened && Files.exists(manifestFile)) {
      return Shard.read(shardDirectory, BackupManifest.FILE_NAME);
    }
    try (var lock = Shard.openLockFile(directory, ALL_SLOTS)) {
      lock.lock();
      if (!Files.exists(manifestFile)) {
        Shard created =
            Shard.create(
                shardDirectory,
                BackupManifest.create(
                    clusterId,
                    /* partitionCount= */ 1,
                    ALL_SLOTS,
                    BackupSource.NO_OFFSET,
                    BackupManifest.Previous.NONE));
        created.getFile(0).writePages(afterKey -> new BackupPage(List.of(), null));
        created.markComplete();
      }
    }
    isOpened = true;
    log.println("weir: saving the values that are presumed replaced in " + directory);
    log.flush();
    return Shard.read(shardDirectory, BackupManifest.FILE_NAME);
  }
}
