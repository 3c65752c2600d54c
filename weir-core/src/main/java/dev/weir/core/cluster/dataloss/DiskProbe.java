package dev.weir.core.cluster.dataloss;

import dev.weir.core.cluster.health.DiskCondition;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tests whether this node's disk still is a copy of what it has stored. */
final class DiskProbe {
  private static final long TIMEOUT_MS = 1_500;

  private DiskProbe() {}

  /**
   * Returns true if a sync and a read succeed within {@link #TIMEOUT_MS}, and the store knows of no
   * damage. A full disk only has to read.
   */
  static CompletableFuture<Boolean> probeDisk(EventLoop loop, Store store) {
    List<CompletableFuture<?>> operations = new ArrayList<>();
    operations.add(store.probeDevice());
    if (!store.getStatus().hasFullDisk()) {
      operations.add(store.sync());
    }
    store.getPartitionsWithData().stream()
        .findFirst()
        .ifPresent(index -> operations.add(store.scanByHash(index, 0, -1, null, 1)));
    var isWorking = new CompletableFuture<Boolean>();
    loop.scheduleMillis(TIMEOUT_MS, () -> isWorking.complete(false));
    Futures.handleOutcome(
        loop,
        Futures.awaitAll(operations),
        unused -> isWorking.complete(DiskCondition.of(store.getStatus()).holdsCopies()),
        failure -> isWorking.complete(false));
    return isWorking;
  }
}
