package dev.weir.storage;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.io.Closeable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What {@link StoreBenchmark} drives. Calls and callbacks are on the event loop. */
interface BenchmarkEngine extends Closeable {
  int PARTITION_COUNT = 64;

  record Totals(long keyCount, long syncCount, long diskBytes) {}

  static int getPartitionIndex(Key key) {
    return (int) (key.getOrderHash() >>> 40) % PARTITION_COUNT;
  }

  void applyWrite(Key key, KeyState delta, Consumer<ApplyResult> callback);

  void readState(Key key, Consumer<KeyState> callback);

  Totals getTotals();

  /** Returns why writes are refused now, or null if the engine names no cause. */
  default String getError() {
    return null;
  }

  default long getWatermarkMs() {
    return 0;
  }

  /** Completes when the new watermark is durable. */
  default CompletableFuture<Void> advanceTime(long nowMs, long watermarkMs) {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns the bytes processed, or 0 if there was nothing to do. */
  default CompletableFuture<Long> runMaintenance() {
    return CompletableFuture.completedFuture(0L);
  }
}
