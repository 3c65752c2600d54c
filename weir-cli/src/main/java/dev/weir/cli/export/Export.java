package dev.weir.cli.export;

import dev.weir.cli.api.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Writes a scan to an {@link ExportFile}, from several slot ranges in parallel. */
public record Export(PageSource source, ScanSelection selection, PrintWriter progressOutput) {
  private static final int MAX_SHARD_COUNT = 8;
  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The size of the complete file. */
  public record Result(long keyCount, long byteCount) {}

  /** Resumes an interrupted export of the same selection to {@code file}. */
  public Result writeFile(Path file) throws IOException, InterruptedException {
    List<ScanSelection> shards = selection.splitSlots(MAX_SHARD_COUNT);
    ExecutorService threads = Executors.newFixedThreadPool(shards.size());
    try (var output = new ExportFile(file, selection, shards.size())) {
      output.loadCheckpoint();
      if (output.getProgress().keyCount() > 0) {
        printProgress("resuming after", output);
      }
      try {
        checkCluster(shards, output);
      } catch (ExecutionException e) {
        throw recordFailure(e, output);
      }
      var tasks = new ExecutorCompletionService<Integer>(threads);
      for (int index = 0; index < shards.size(); index++) {
        int shardIndex = index;
        var unused =
            tasks.submit(
                () -> {
                  exportShard(shardIndex, shards.get(shardIndex), output);
                  return shardIndex;
                });
      }
      try {
        waitForShards(tasks, shards.size(), output);
      } catch (ExecutionException e) {
        throw recordFailure(e, output);
      }
      output.publishFile();
      return new Result(output.getProgress().keyCount(), output.getProgress().byteCount());
    } finally {
      threads.shutdownNow();
    }
  }

  /** Another cluster refuses a saved cursor, but would serve the shards that have not started. */
  private void checkCluster(List<ScanSelection> shards, ExportFile output)
      throws ExecutionException, InterruptedException {
    for (int index = 0; index < shards.size(); index++) {
      String cursor = output.getProgress().positions().get(index).cursor();
      if (cursor != null) {
        source.readPage(shards.get(index), cursor, /* maxKeyCount= */ 1).get();
        return;
      }
    }
  }

  private void exportShard(int shardIndex, ScanSelection shard, ExportFile output)
      throws IOException, ExecutionException, InterruptedException {
    ExportFile.Position position = output.getProgress().positions().get(shardIndex);
    while (!position.finished()) {
      output.appendPage(
          shardIndex, source.readPage(shard, position.cursor(), Long.MAX_VALUE).get());
      position = output.getProgress().positions().get(shardIndex);
    }
  }

  private void waitForShards(CompletionService<Integer> tasks, int shardCount, ExportFile output)
      throws IOException, ExecutionException, InterruptedException {
    long checkpointNanos = System.nanoTime() + CHECKPOINT_INTERVAL_NANOS;
    for (int remainingCount = shardCount; remainingCount > 0; ) {
      Future<Integer> task = tasks.poll(checkpointNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (task == null) {
        output.saveCheckpoint();
        printProgress("exported", output);
        checkpointNanos = System.nanoTime() + CHECKPOINT_INTERVAL_NANOS;
      } else {
        task.get();
        remainingCount--;
      }
    }
  }

  /** An export without a key leaves no files, which would refuse a run with corrected options. */
  private static CommandException recordFailure(ExecutionException failure, ExportFile output)
      throws IOException {
    Throwable cause = failure;
    while (cause instanceof ExecutionException) {
      cause = Objects.requireNonNull(cause.getCause());
    }
    // An export has no cursor option, because a complete file must have every selected key.
    String message =
        String.valueOf(cause.getMessage())
            .replaceFirst(
                "; to skip it, use CURSOR \\S+$",
                "; an export skips no key, so reduce this one first");
    if (output.getProgress().keyCount() == 0) {
      output.deleteFiles();
      return new CommandException(message, cause);
    }
    output.saveCheckpoint();
    return new CommandException(message + "; repeat the command to resume", cause);
  }

  private void printProgress(String verb, ExportFile output) {
    ExportFile.Checkpoint progress = output.getProgress();
    progressOutput.printf(
        Locale.ROOT,
        "weir: %s %,d keys, %,d MiB%n",
        verb,
        progress.keyCount(),
        progress.byteCount() >> 20);
    progressOutput.flush();
  }
}
