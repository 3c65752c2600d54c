package dev.weir.cli.command;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.backup.BackupReader;
import dev.weir.cli.backup.BackupResult;
import dev.weir.cli.backup.BackupWriter;
import dev.weir.cli.backup.CollectionHold;
import dev.weir.cli.backup.PageClient;
import dev.weir.cli.backup.ParallelPass;
import dev.weir.cli.backup.RestoreTarget;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.server.backup.SlotRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir backup} and {@code weir restore}. */
public final class BackupCommands {
  /** Outlasts the restart and catch-up of a replica. */
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_PARALLEL_COUNT = 256;

  private BackupCommands() {}

  /** What both commands take. */
  abstract static class BackupOptions {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The backup.")
    Path directory;

    @Option(
        names = "--slots",
        defaultValue = "0-16383",
        paramLabel = "FIRST-LAST",
        description = "This machine's share of the keys. Default: ${DEFAULT-VALUE}.")
    String slots;

    @Option(
        names = "--parallel",
        defaultValue = "8",
        paramLabel = "COUNT",
        description = "Partitions at a time. Default: ${DEFAULT-VALUE}.")
    int parallelCount;

    @Mixin HostOptions host;

    ParallelPass createPass() {
      if (parallelCount < 1 || parallelCount > MAX_PARALLEL_COUNT) {
        throw new IllegalArgumentException(
            "--parallel must be from 1 to %d, got %d".formatted(MAX_PARALLEL_COUNT, parallelCount));
      }
      return new ParallelPass(parallelCount, host.spec.commandLine().getErr());
    }

    PageClient connectToCluster() {
      return new PageClient(host.createClient(PAGE_TIMEOUT));
    }

    void printResult(String verb, BackupResult result) {
      host.printMessage(describeResult(verb, result));
    }

    ObjectNode describeResult(String verb, BackupResult result) {
      ParallelPass.Totals totals = result.totals();
      return JsonNodeFactory.instance
          .objectNode()
          .put("started_at", result.startedAt().toString())
          .put("slots", slots)
          .put("partition_count", totals.partitionCount())
          .put("key_count", totals.keyCount())
          .put("byte_count", totals.byteCount())
          .put(
              "message",
              "%s %,d keys (%,.1f MB) of slots %s, as of %s"
                  .formatted(
                      verb,
                      totals.keyCount(),
                      totals.byteCount() / 1e6,
                      slots,
                      result.startedAt()));
    }
  }

  /** {@code weir backup}. */
  @Command(
      name = "backup",
      description = "Copy every key of a running cluster to a directory on this machine.",
      footer = "--timeout limits the time without progress, and is 120 s by default.")
  public static final class Backup extends BackupOptions implements Runnable {
    @Option(names = "--resume", description = "Continue an incomplete backup in DIR.")
    boolean resumes;

    @Option(
        names = "--since",
        paramLabel = "PREVIOUS",
        description = "Copy only the keys that have changed since the backup in this directory.")
    @Nullable Path previousDirectory;

    @Override
    public void run() {
      SlotRange range = SlotRange.parse(slots);
      ParallelPass pass = createPass();
      printResult(
          "backed up",
          new BackupWriter(connectToCluster(), pass)
              .writeBackup(directory, range, resumes, previousDirectory));
    }
  }

  /** {@code weir restore}. */
  @Command(
      name = "restore",
      description = "Check a backup, then merge it into a running cluster of any size.",
      footer = "--timeout limits the time without progress, and is 120 s by default.")
  public static final class Restore extends BackupOptions implements Runnable {
    @Option(names = "--dry-run", description = "Only check the files. Needs no cluster.")
    boolean isDryRun;

    @Option(
        names = "--new-origin",
        description =
            "Treat the backup as another cluster's, after a loss that raised no DATA_LOSS. Replaced values can return.")
    boolean hasNewOrigin;

    @Option(
        names = "--save-dir",
        paramLabel = "DIR",
        description =
            "Where values that are presumed replaced are saved before their removal. Default: --dir.")
    @Nullable Path saveDirectory;

    @Mixin ClockJumpOption clockJump;

    @Override
    public void run() {
      ParallelPass pass = createPass();
      var reader = new BackupReader(directory, SlotRange.parse(slots));
      if (isDryRun) {
        printResult("the backup is intact:", reader.verifyFiles(pass));
        return;
      }
      PageClient cluster = connectToCluster();
      Set<BackupSource.Flag> flags = clockJump.toFlags();
      if (hasNewOrigin) {
        flags.add(BackupSource.Flag.NEW_ORIGIN);
      }
      var target =
          new RestoreTarget(
              cluster,
              flags,
              saveDirectory == null ? directory : saveDirectory,
              pass.progressOutput());

      var hold = new CollectionHold(cluster);
      try (hold) {
        reader.verifyFiles(pass);
        printRestoreResult(reader.restoreFiles(pass, target), target);
      }
    }

    private void printRestoreResult(BackupResult result, RestoreTarget target) {
      long count = target.getPresumedReplacedCount();
      Path savedDirectory = target.findSavedDirectory();
      ObjectNode json =
          describeResult("restored", result)
              .put("presumed_replaced_count", count)
              .put("saved_directory", savedDirectory == null ? null : savedDirectory.toString());
      String message = json.path("message").asText();
      if (count > 0) {
        message +=
            "; skipped or removed %,d values that are presumed replaced. After a loss that raised no DATA_LOSS, restore the last backup before it with --new-origin"
                .formatted(count);
      }
      if (savedDirectory != null) {
        message +=
            "; `weir restore --dir %s` brings the removed values back".formatted(savedDirectory);
      }
      json.put("message", message);
      host.printMessage(json);
    }
  }
}
