package dev.weir.indexer.feed;

import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import dev.weir.client.WeirException;
import dev.weir.core.runtime.OperationException;
import dev.weir.indexer.index.SpatialIndex;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Slots;
import dev.weir.server.logging.DeduplicatingLog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an index current, with one reader of the change feed for each range of slots. Thread-safe.
 */
public final class FeedFollower implements AutoCloseable {
  /** The readiness probe fails, and the map warns, from this lag on. */
  public static final long MAX_READY_LAG_MS = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(FeedFollower.class);
  private static final long EXPIRY_INTERVAL_MS = 500;

  /** At 3,333 changes/s for each node, a shard then keeps up while a page takes under 0.6 s. */
  private static final int SHARDS_PER_NODE = 2;

  /**
   * How current the index is.
   *
   * @param isLoaded whether the index has been complete once
   * @param lagMs the index has every write that got {@code OK} longer ago than this
   * @param error why some slots cannot be read at present
   */
  public record Status(
      boolean isLoaded,
      long lagMs,
      @Nullable ErrorCode error,
      long errorCount,
      long rebuildCount) {}

  /** What the followers of all shards share. */
  record Dependencies(
      IndexDefinition definition,
      SpatialIndex index,
      UpdateQueue updates,
      Function<ChangeQuery, CompletableFuture<ChangePage>> source,
      ScheduledExecutorService executor,
      Consumer<Throwable> bugHandler,
      DeduplicatingLog errorLog,
      LongAdder errorCount,
      LongAdder rebuildCount) {
    void recordError(WeirException cause) {
      errorCount.increment();
      errorLog.warn("cannot read the change feed: " + cause.getCode(), cause.getDetail());
    }

    @Nullable Void reportBug(Throwable failure) {
      if (!executor.isShutdown()) {
        bugHandler.accept(OperationException.unwrap(failure));
      }
      return null;
    }
  }

  private final Dependencies dependencies;
  private final List<ShardFollower> shards = new ArrayList<>();
  private boolean hasLoggedLoad;

  /**
   * Starts reading. Consecutive slots share their replicas, so each shard asks few of the {@code
   * nodeCount} nodes for a page.
   *
   * @param bugHandler must stop the process, because the index no longer follows the feed
   */
  public FeedFollower(
      IndexDefinition definition,
      SpatialIndex index,
      Function<ChangeQuery, CompletableFuture<ChangePage>> source,
      int nodeCount,
      Consumer<Throwable> bugHandler) {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("feed", true));
    dependencies =
        new Dependencies(
            definition,
            index,
            new UpdateQueue(index, executor),
            source,
            executor,
            bugHandler,
            new DeduplicatingLog(FeedFollower.class),
            new LongAdder(),
            new LongAdder());
    int shardCount = Integer.highestOneBit(2 * SHARDS_PER_NODE * nodeCount - 1);
    int slotCount = Slots.SLOT_COUNT / shardCount;
    for (int firstSlot = 0; firstSlot < Slots.SLOT_COUNT; firstSlot += slotCount) {
      shards.add(new ShardFollower(dependencies, firstSlot, firstSlot + slotCount - 1));
    }
    shards.forEach(ShardFollower::readPage);
    executor.scheduleWithFixedDelay(
        () ->
            CompletableFuture.runAsync(this::runTick, Runnable::run)
                .exceptionally(dependencies::reportBug),
        EXPIRY_INTERVAL_MS,
        EXPIRY_INTERVAL_MS,
        TimeUnit.MILLISECONDS);
  }

  /** A value has expired only if the feed has passed that time without replacing it. */
  private void runTick() {
    long nowMs = System.currentTimeMillis();
    Status status = getStatus();
    dependencies.index().removeExpired(nowMs - status.lagMs());
    if (status.isLoaded() && !hasLoggedLoad) {
      hasLoggedLoad = true;
      SpatialIndex.Status counts = dependencies.index().getStatus();
      LOG.info(
          "the index is loaded: it has {} keys, and has skipped {} values without a valid position in {}",
          counts.keyCount(),
          counts.invalidCount(),
          dependencies.definition().geoPaths());
    }
  }

  public Status getStatus() {
    long nowNanos = System.nanoTime();
    boolean isLoaded = true;
    long lagNanos = 0;
    ErrorCode error = null;
    for (ShardFollower shard : shards) {
      isLoaded &= shard.isLoaded();
      lagNanos = Math.max(lagNanos, nowNanos - shard.getCaughtUpNanos());
      error = error == null ? shard.findError() : error;
    }
    return new Status(
        isLoaded,
        TimeUnit.NANOSECONDS.toMillis(lagNanos),
        error,
        dependencies.errorCount().sum(),
        dependencies.rebuildCount().sum());
  }

  @Override
  public void close() {
    dependencies.executor().shutdownNow();
  }
}
