package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs a task on each file of a backup, several at a time, and prints the progress. */
public record ParallelPass(int threadCount, PrintWriter progressOutput) {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * {@code byteCount} counts keys and values. A key whose versions are all tombstones counts too.
   */
  public record Totals(int partitionCount, long keyCount, long byteCount) {}

  /** Gives {@code task} a file and a consumer of its finished pages. The first failure ends all. */
  Totals run(
      String verb,
      List<PartitionFile> files,
      BiConsumer<PartitionFile, Consumer<BackupPage>> task) {
    var keyCount = new AtomicLong();
    var byteCount = new AtomicLong();
    // Neighbouring partitions share their replicas; in bit-reversed order the tasks spread out.
    List<PartitionFile> orderedFiles = new ArrayList<>(files);
    orderedFiles.sort(Comparator.comparingInt(file -> Integer.reverse(file.partitionIndex())));
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    try {
      CompletionService<?> tasks = new ExecutorCompletionService<>(threads);
      orderedFiles.forEach(
          file -> tasks.submit(() -> task.accept(file, createCounter(keyCount, byteCount)), null));
      long reportNanos = System.nanoTime();
      long reportedByteCount = 0;
      for (int finishedCount = 0; finishedCount < files.size(); ) {
        Future<?> finished = tasks.poll(1, TimeUnit.SECONDS);
        if (finished != null) {
          finished.get();
          finishedCount++;
        }
        long elapsedNanos = System.nanoTime() - reportNanos;
        if (elapsedNanos >= PROGRESS_INTERVAL_NANOS) {
          long bytes = byteCount.get();
          progressOutput.printf(
              "%s %d of %d files, %,d keys, %,d MB, %.1f MB/s%n",
              verb,
              finishedCount,
              files.size(),
              keyCount.get(),
              bytes / 1_000_000,
              (bytes - reportedByteCount) * 1e3 / elapsedNanos);
          progressOutput.flush();
          reportNanos += elapsedNanos;
          reportedByteCount = bytes;
        }
      }
      long partitionCount = files.stream().map(PartitionFile::partitionIndex).distinct().count();
      return new Totals((int) partitionCount, keyCount.get(), byteCount.get());
    } catch (ExecutionException e) {
      throw e.getCause() instanceof CommandException expected
          ? expected
          : new IllegalStateException(e.getCause());
    } catch (InterruptedException e) {
      throw new CommandException("interrupted", e);
    } finally {
      threads.shutdownNow();
    }
  }

  /** Counts the pages of one file, in which the parts of a large key follow each other. */
  private static Consumer<BackupPage> createCounter(AtomicLong keyCount, AtomicLong byteCount) {
    var previousKey = new AtomicReference<Key>();
    return page -> {
      for (KeyEntry entry : page.entries()) {
        if (!entry.key().equals(previousKey.getAndSet(entry.key()))) {
          keyCount.incrementAndGet();
          byteCount.addAndGet(entry.key().getBytes().length);
        }
        byteCount.addAndGet(entry.state().getValueBytes());
      }
    };
  }
}
