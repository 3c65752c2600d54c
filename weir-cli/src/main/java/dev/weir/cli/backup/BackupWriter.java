package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.ChangedStates;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.PartitionFileWriter;
import dev.weir.server.backup.SlotRange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one {@link Shard}, or continues an incomplete one. */
public record BackupWriter(PageClient cluster, ParallelPass pass) {
  private static final Duration REPORT_DELAY = Duration.ofSeconds(5);

  /** With {@code previousDirectory}, it writes only the changes since that backup. */
  public BackupResult writeBackup(
      Path backupDirectory, SlotRange slots, boolean resumes, @Nullable Path previousDirectory) {
    // Refuses a bad range before anything is created.
    slots.listPartitions(cluster.getPartitionCount());
    Path directory = BackupManifest.getDirectory(backupDirectory, slots);
    try {
      Shard previous = previousDirectory == null ? null : readPrevious(previousDirectory, slots);
      try (FileChannel lock = Shard.openLockFile(backupDirectory, slots)) {
        if (lock.tryLock() == null) {
          throw new CommandException("another `weir backup` is writing " + directory);
        }
        return writeShard(openShard(directory, slots, resumes, previous), previous);
      }
    } catch (IOException e) {
      throw new CommandException("cannot write " + directory + ": " + e, e);
    }
  }

  private Shard readPrevious(Path previousDirectory, SlotRange slots) throws IOException {
    Path directory = BackupManifest.getDirectory(previousDirectory, slots);
    if (!Files.exists(directory.resolve(BackupManifest.FILE_NAME))) {
      throw new CommandException(
          "--since needs a complete backup of the same --slots, but %s is missing"
              .formatted(directory.resolve(BackupManifest.FILE_NAME)));
    }
    Shard previous = Shard.read(directory, BackupManifest.FILE_NAME);
    if (!previous.manifest().clusterId().equals(cluster.getClusterId())) {
      throw new CommandException("--since names a backup of another cluster: " + directory);
    }
    for (Shard shard : previous.readChain()) {
      for (int partitionIndex : shard.listPartitions()) {
        Path file = shard.getFile(partitionIndex).path();
        if (!Files.exists(file)) {
          throw new CommandException("the chain is incomplete: " + file + " is missing");
        }
      }
    }
    previous.listPartitions().forEach(index -> previous.getFile(index).readCursor());
    return previous;
  }

  /** A directory is never reused by default, so that an old backup cannot pass for a new one. */
  private Shard openShard(
      Path directory, SlotRange slots, boolean resumes, @Nullable Shard previous)
      throws IOException {
    BackupManifest.Previous link =
        previous == null
            ? BackupManifest.Previous.NONE
            : new BackupManifest.Previous(
                directory.toRealPath().relativize(previous.directory().toRealPath()).toString(),
                previous.manifest().startedAt());
    if (Files.exists(directory.resolve(BackupManifest.FILE_NAME))) {
      throw new CommandException(
          "%s already holds the backup of %s; use a new --dir"
              .formatted(
                  directory, Shard.read(directory, BackupManifest.FILE_NAME).getStartTime()));
    }
    if (!Files.exists(directory.resolve(Shard.INCOMPLETE_NAME))) {
      BackupManifest manifest =
          BackupManifest.create(
              cluster.getClusterId(),
              cluster.getPartitionCount(),
              slots,
              cluster.getClusterTime(),
              cluster.getStampOffsetMs(),
              link);
      return Shard.create(directory, manifest);
    }
    Shard shard = Shard.read(directory, Shard.INCOMPLETE_NAME);
    if (!shard.manifest().clusterId().equals(cluster.getClusterId())) {
      throw new CommandException(directory + " holds an incomplete backup of another cluster");
    }
    if (!shard.manifest().previous().equals(link)) {
      throw new CommandException(
          directory + " holds an incomplete backup with another --since; use a new --dir");
    }
    if (shard.manifest().formatVersion() != BackupManifest.FORMAT_VERSION) {
      throw new CommandException(
          directory + " holds an incomplete backup of an earlier release; use a new --dir");
    }
    if (!resumes) {
      throw new CommandException(
          "%s holds the incomplete backup of %s; add --resume, or use a new --dir"
              .formatted(directory, shard.getStartTime()));
    }
    return shard;
  }

  private BackupResult writeShard(Shard shard, @Nullable Shard previous) throws IOException {
    List<PartitionFile> files = shard.listPartitions().stream().map(shard::getFile).toList();
    ParallelPass.Totals totals;

    try {
      awaitHints(shard);
      totals =
          pass.run(
              "backed up", files, (file, counter) -> writeUnlessIntact(file, previous, counter));
    } catch (CursorExpiredException e) {
      throw new CommandException(
          previous == null
              ? "the cluster may have lost data or been rolled back during the backup; check `weir status`, then take a full backup in a new --dir"
              : e.getMessage()
                  + "; take a full backup in a new --dir. Unless the cluster lost a write or was rolled back, raise changes.retention_ms for later ones",
          e);
    } catch (CommandException e) {
      throw new CommandException(
          "the backup is incomplete: " + e.getMessage() + "; repeat the command with --resume", e);
    }
    shard.markComplete();
    String gap = shard.readGap();
    if (gap != null) {
      throw new CommandException(
          "%s can be restored, and has every write that got OK, but %s; once they are delivered, take a backup --since this one"
              .formatted(shard.directory(), gap));
    }
    return new BackupResult(shard.getStartTime(), totals);
  }

  /** Records a gap that outlasts the timeout, because a backup with it is better than none. */
  private void awaitHints(Shard shard) throws IOException {
    var delivery = new HintDelivery(cluster, shard.manifest().slots());
    long startNanos = System.nanoTime();
    boolean isReported = false;
    for (String gap = delivery.findGap(); gap != null; gap = delivery.findGap()) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(cluster.getTimeout()) >= 0) {
        shard.writeGap(gap);
        return;
      }
      if (!isReported && elapsed.compareTo(REPORT_DELAY) >= 0) {
        isReported = true;
        pass.progressOutput().println(gap + "; waiting for up to --timeout");
        pass.progressOutput().flush();
      }
      Polling.sleep(HintDelivery.POLL_INTERVAL);
    }
  }

  private void writeUnlessIntact(
      PartitionFile file, @Nullable Shard previous, Consumer<BackupPage> counter) {
    if (Files.exists(file.path()) && isIntact(file)) {
      file.readPages(counter);
      return;
    }
    PartitionFileWriter.PageSource source = openSource(file, previous);
    file.writePages(
        afterKey -> {
          BackupPage page = source.readPage(afterKey);
          counter.accept(page);
          return page;
        });
  }

  private PartitionFileWriter.PageSource openSource(PartitionFile file, @Nullable Shard previous) {
    int partitionIndex = file.partitionIndex();
    if (previous != null) {
      return new IncrementSource(cluster, file, previous.getFile(partitionIndex));
    }
    var source = new PartitionSource(cluster, partitionIndex);
    SlotRange slots = SlotRange.ofPartition(partitionIndex, cluster.getPartitionCount());
    ChangedStates first = cluster.readChanges(slots, PageClient.NOW_CURSOR, 0);

    return afterKey -> {
      BackupPage page = source.readPage(afterKey);
      if (page.lastKey() == null) {
        file.writeCursor(cluster.confirmExport(slots, first.cursor()));
      }
      return page;
    };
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
