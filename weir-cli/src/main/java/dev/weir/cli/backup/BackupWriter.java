package dev.weir.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.cli.api.CommandException;
import dev.weir.core.backup.BackupPage;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.SlotRange;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.function.Consumer;

/** Writes one {@link Shard}, or continues an incomplete one. */
public record BackupWriter(PageClient cluster, ParallelPass pass) {
  private static final String LOCK_NAME = "lock";

  public BackupResult writeBackup(Path backupDirectory, SlotRange slots, boolean resumes) {
    // Refuses a bad range before anything is created.
    slots.listPartitions(cluster.getPartitionCount());
    Path directory = BackupManifest.getDirectory(backupDirectory, slots);
    try {
      if (!Files.isDirectory(directory)) {
        DurableFiles.createDirectories(backupDirectory);
        // The files hold every value in the clear.
        Files.createDirectory(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        DurableFiles.syncDirectory(backupDirectory);
      }
      try (FileChannel lock = FileChannel.open(directory.resolve(LOCK_NAME), CREATE, WRITE)) {
        if (lock.tryLock() == null) {
          throw new CommandException("another `weir backup` is writing " + directory);
        }
        return writeShard(openShard(directory, slots, resumes));
      }
    } catch (IOException e) {
      throw new CommandException("cannot write " + directory + ": " + e, e);
    }
  }

  /** A directory is never reused by default, so that an old backup cannot pass for a new one. */
  private Shard openShard(Path directory, SlotRange slots, boolean resumes) throws IOException {
    if (Files.exists(directory.resolve(BackupManifest.FILE_NAME))) {
      throw new CommandException(
          "%s already holds the backup of %s; use a new --dir"
              .formatted(
                  directory, Shard.read(directory, BackupManifest.FILE_NAME).getStartTime()));
    }
    if (!Files.exists(directory.resolve(Shard.INCOMPLETE_NAME))) {
      return Shard.create(
          directory,
          BackupManifest.create(
              cluster.getClusterId(),
              cluster.getPartitionCount(),
              slots,
              cluster.getStampOffsetMs()));
    }
    Shard shard = Shard.read(directory, Shard.INCOMPLETE_NAME);
    if (!shard.manifest().clusterId().equals(cluster.getClusterId())) {
      throw new CommandException(directory + " holds an incomplete backup of another cluster");
    }
    if (!resumes) {
      throw new CommandException(
          "%s holds the incomplete backup of %s; add --resume, or use a new --dir"
              .formatted(directory, shard.getStartTime()));
    }
    return shard;
  }

  private BackupResult writeShard(Shard shard) throws IOException {
    List<PartitionFile> files = shard.listPartitions().stream().map(shard::getFile).toList();
    ParallelPass.Totals totals;
    try {
      totals = pass.run("backed up", files, this::writeUnlessIntact);
    } catch (CommandException e) {
      throw new CommandException(
          "the backup is incomplete: " + e.getMessage() + "; repeat the command with --resume", e);
    }
    shard.markComplete();
    return new BackupResult(shard.getStartTime(), totals);
  }

  private void writeUnlessIntact(PartitionFile file, Consumer<BackupPage> counter) {
    if (Files.exists(file.path()) && isIntact(file)) {
      file.readPages(counter);
      return;
    }
    var source = new PartitionSource(cluster, file.partitionIndex());
    file.writePages(
        afterKey -> {
          BackupPage page = source.readPage(afterKey);
          counter.accept(page);
          return page;
        });
  }

  private boolean isIntact(PartitionFile file) {
    try {
      file.readPages(page -> {});
      return true;
    } catch (CommandException e) {
      pass.progressOutput().println(e.getMessage() + "; writing it again");
      return false;
    }
  }
}
