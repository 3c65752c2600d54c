package dev.weir.storage;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.StoreStatus;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The production store under {@link StoreBenchmark}. */
record LogStoreEngine(LogStore store) implements BenchmarkEngine {
  @Override
  public void applyWrite(Key key, KeyState delta, Consumer<ApplyResult> callback) {
    store.apply(BenchmarkEngine.getPartitionIndex(key), key, delta, Origin.CLIENT, callback);
  }

  @Override
  public void readState(Key key, Consumer<KeyState> callback) {
    store.read(BenchmarkEngine.getPartitionIndex(key), key, callback);
  }

  @Override
  public Totals getTotals() {
    StoreStatus status = store.getStatus();
    return new Totals(status.keyCount(), status.syncCount(), status.diskBytes());
  }

  @Override
  public String getError() {
    return store.getStatus().error();
  }

  @Override
  public long getWatermarkMs() {
    return store.getWatermarkMs(0);
  }

  @Override
  public CompletableFuture<Void> advanceTime(long nowMs, long watermarkMs) {
    store.setExpiryTime(StoreFixture.createExpiryTime(nowMs, nowMs));
    for (int i = 0; i < PARTITION_COUNT; i++) {
      store.setWatermarkMs(i, watermarkMs);
    }
    return store.sync();
  }

  @Override
  public CompletableFuture<Long> runMaintenance() {
    return store.runMaintenance(1 << 20);
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
