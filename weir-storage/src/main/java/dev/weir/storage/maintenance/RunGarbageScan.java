package dev.weir.storage.maintenance;

import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyRange;
import dev.weir.storage.run.BlockReader;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.ShareUsage;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Measures the live bytes of the runs that may have new garbage, from their key blocks. Event loop
 * only; one step at a time.
 */
public final class RunGarbageScan {
  /** What an entry costs the scheduler. */
  private static final int BYTES_PER_ENTRY = 32;

  private record Job(StoredRun stored, RunCursor cursor, ShareUsage usage) {}

  private final StoreResources resources;
  private final DataLossTracker dataLoss;
  private @Nullable Job job;

  public RunGarbageScan(StoreResources resources, DataLossTracker dataLoss) {
    this.resources = resources;
    this.dataLoss = dataLoss;
  }

  boolean hasWork() {
    return job != null || resources.runs.hasUnmeasuredRun();
  }

  private @Nullable Job startJob() {
    StoredRun stored = resources.runs.startMeasurement();
    if (stored == null) {
      return null;
    }
    var blocks = new BlockReader(resources.files, resources.format, BlockReader.READ_AHEAD_BYTES);
    return new Job(
        stored,
        new RunCursor(stored.run, KeyRange.ALL, blocks),
        new ShareUsage(stored.getLayout()));
  }

  /** Returns the bytes processed, or 0 if no run is due. */
  CompletableFuture<Long> runStep(long maxBytes) {
    Job running = job != null && !job.stored().isRetired() ? job : startJob();
    job = running;
    if (running == null) {
      return CompletableFuture.completedFuture(0L);
    }
    long maxCount = maxBytes / BYTES_PER_ENTRY + 1;
    return resources
        .backgroundReaders
        .call(() -> addEntries(running, maxCount))
        .handle(
            (entryCount, failure) -> {
              if (failure != null) {
                job = null;
                resources.runs.requestMeasurement(running.stored());
                if (OperationException.unwrap(failure) instanceof LostEntriesException loss) {
                  dataLoss.dropEntries(loss);
                  return 1L;
                }
                throw new CompletionException(failure);
              }
              if (entryCount < maxCount) {
                job = null;
                resources.runs.finishMeasurement(running.stored(), running.usage());
              }
              return (entryCount + 1) * BYTES_PER_ENTRY;
            });
  }

  /** Blocks. */
  private static long addEntries(Job running, long maxCount) throws IOException {
    long entryCount = 0;
    for (; entryCount < maxCount && running.cursor().nextEntry(); entryCount++) {
      running.usage().addEntry(running.cursor());
    }
    return entryCount;
  }
}
