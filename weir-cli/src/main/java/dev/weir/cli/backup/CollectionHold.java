package dev.weir.cli.backup;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Keeps a cluster from collecting metadata until it is closed, or this process has ended. */
public final class CollectionHold implements AutoCloseable {
  private static final long DURATION_MS = 120_000;

  /** A node that restarts forgets its holds. */
  private static final long RENEWAL_INTERVAL_MS = 1_000;

  private final PageClient cluster;
  private final long holdId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final ScheduledFuture<?> renewals;

  public CollectionHold(PageClient cluster) {
    this.cluster = cluster;
    renewals =
        executor.scheduleWithFixedDelay(
            this::renewHold, 0, RENEWAL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private synchronized void renewHold() {
    if (!executor.isShutdown()) {
      cluster.setHold(holdId, DURATION_MS);
    }
  }

  @Override
  public synchronized void close() {
    renewals.cancel(/* mayInterruptIfRunning= */ false);
    executor.shutdown();
    cluster.setHold(holdId, 0);
  }
}
