package dev.weir.server.backup;

import dev.weir.core.backup.BackupPage;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.OrphanArchive;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.BackupSource;
import dev.weir.server.logging.DeduplicatingLog;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes each call's keys as a backup of one partition, which {@code weir restore} reads. */
public final class FileOrphanArchive implements OrphanArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileOrphanArchive.class);

  private final DeduplicatingLog failureLog = new DeduplicatingLog(FileOrphanArchive.class);
  private final Path directory;
  private final Executor loop;
  private final Executor ioThread;
  private final Supplier<Long> quotaBytes;
  private final LongConsumer chargeBytes;

  /** {@code quotaBytes} and {@code chargeBytes} are called on {@code loop}. */
  public FileOrphanArchive(
      Path directory,
      Executor loop,
      Executor ioThread,
      Supplier<Long> quotaBytes,
      LongConsumer chargeBytes) {
    this.chargeBytes = chargeBytes;
    this.quotaBytes = quotaBytes;
    this.directory = directory;
    this.loop = loop;
    this.ioThread = ioThread;
  }

  @Override
  public CompletableFuture<Void> savePages(
      long clusterId,
      int partitionCount,
      int partitionIndex,
      long expectedBytes,
      Supplier<CompletableFuture<KeyPage>> pages) {
    BackupManifest manifest =
        BackupManifest.create(
            HexFormat.of().toHexDigits(clusterId),
            partitionCount,
            SlotRange.ofPartition(partitionIndex, partitionCount),
            BackupSource.NO_OFFSET);
    return CompletableFuture.runAsync(
            () -> writeBackup(manifest, partitionIndex, expectedBytes, pages), ioThread)
        .whenCompleteAsync(
            (durable, failure) -> {
              if (failure != null) {
                failureLog.warn(
                    "cannot save the keys to discard in %s, so their partitions do not catch up: %s"
                        .formatted(directory, OperationException.unwrap(failure).getMessage()));
              }
            },
            loop);
  }

  /** A retry overwrites the hidden directory that a failed attempt has left. */
  private void writeBackup(
      BackupManifest manifest,
      int partitionIndex,
      long expectedBytes,
      Supplier<CompletableFuture<KeyPage>> pages) {
    CompletableFuture.runAsync(() -> checkQuota(expectedBytes), loop).join();
    Path incomplete = directory.resolve(".incomplete-" + partitionIndex);
    Path shard = BackupManifest.getDirectory(incomplete, manifest.slots());
    Path backup = directory.resolve(UUID.randomUUID().toString());
    try {
      DurableFiles.createDirectories(shard);
      DurableFiles.replaceFile(shard.resolve(BackupManifest.FILE_NAME), manifest.toBytes());
      PartitionFileWriter.writePages(
          BackupManifest.getFile(shard, partitionIndex),
          manifest.formatFileHeader(partitionIndex),
          afterKey -> loadPage(pages));
      Files.move(incomplete, backup, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncDirectory(directory);
    } catch (IOException e) {
      throw new StoreException(e.toString());
    }
    LOGGER.warn(
        "saved the keys to discard; if another node's disk was rolled back too, run `weir restore --dir {} --slots {}`",
        backup,
        manifest.slots());
  }

  private BackupPage loadPage(Supplier<CompletableFuture<KeyPage>> pages) {
    KeyPage page = CompletableFuture.supplyAsync(pages, loop).thenCompose(it -> it).join();
    long pageBytes = KeyPage.VALUES_CODEC.toBytes(page).length;
    // Clients and other partitions use the same space meanwhile.
    CompletableFuture.runAsync(
            () -> {
              checkQuota(pageBytes);
              chargeBytes.accept(pageBytes);
            },
            loop)
        .join();
    return new BackupPage(page.entries(), page.lastKey());
  }

  private void checkQuota(long expectedBytes) {
    if (expectedBytes > quotaBytes.get()) {
      throw new StoreException("the disk has no space for expectedBytes=" + expectedBytes);
    }
  }
}
