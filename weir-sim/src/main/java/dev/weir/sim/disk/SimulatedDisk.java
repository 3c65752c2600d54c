package dev.weir.sim.disk;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.KeyLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A host's disk, which outlives its processes: a {@link DiskImage}, a latency and faults. */
public final class SimulatedDisk {
  /** A fault that lasts until the condition is set again. */
  public enum Condition {
    HEALTHY,
    /** No read or sync completes. */
    STALLED,
    /** Appends are refused. Reads, syncs and blobs work. */
    FULL,
    /** Every read and sync fails. */
    FAILING
  }

  /** Which values the free space admits. A change without a value always has room. */
  public enum Space {
    AMPLE,
    /** Those of clients, and the repairs that pass {@code Store.setCatchUpCheck}. */
    LOW,
    EXHAUSTED
  }

  /** Behaviour that the {@code Store} contract allows. It affects a random part of the calls. */
  public enum Anomaly {
    /** A read of keys fails, while appends work. */
    READ_ERROR(0.3),
    /**
     * A run is merged during its pull, a page lacks its values, or an import or a removal declines.
     */
    RUN_FAULT(0.1),
    /** A scan page has fewer entries than its limit, or none. */
    SHORT_SCAN_PAGE(0.5);

    private final double probability;

    Anomaly(double probability) {
      this.probability = probability;
    }
  }

  public static final Duration HEALTHY_SYNC_LATENCY = Duration.ofMillis(1);

  private final SplittableRandom random;
  private final List<Runnable> stalledOperations = new ArrayList<>();
  private final List<Log> logs = new ArrayList<>();
  private final Set<Anomaly> anomalies = EnumSet.noneOf(Anomaly.class);
  private final Set<Anomaly> forcedAnomalies = EnumSet.noneOf(Anomaly.class);
  private final SimulatedEvidence evidence = new SimulatedEvidence();
  private DiskImage image = new DiskImage();
  private KeyLimits keyLimits = KeyLimits.DEFAULT;
  private @Nullable String stalledBlobPrefix;
  @Nullable String fault;
  BadSector badSector = BadSector.NONE;
  Space space = Space.AMPLE;
  long usedBytes;
  long freeBytes = 1L << 40;
  long indexBytes;
  private boolean hasRefusedWrites;
  private Condition condition = Condition.HEALTHY;
  private long syncLatencyNanos = HEALTHY_SYNC_LATENCY.toNanos();

  public SimulatedDisk(SplittableRandom random) {
    this.random = random;
  }

  /** Returns the host's record of this disk, which is no part of an image. */
  public SimulatedEvidence getEvidence() {
    return evidence;
  }

  public void setSpace(Space newSpace) {
    space = newSpace;
  }

  public KeyLimits getKeyLimits() {
    return keyLimits;
  }

  /** Precedes the start of a process on this disk. */
  public void setKeyLimits(KeyLimits limits) {
    keyLimits = limits;
  }

  public DiskImage getImage() {
    return image;
  }

  /** Swaps the content, as a new disk or a restored backup does. No process may be running. */
  public void setImage(DiskImage newImage) {
    image = newImage;
  }

  public Condition getCondition() {
    return condition;
  }

  /** Returns whether the disk has ever been full or failing. */
  public boolean hasRefusedWrites() {
    return hasRefusedWrites;
  }

  public void setCondition(Condition newCondition) {
    condition = newCondition;
    hasRefusedWrites |= condition == Condition.FULL || condition == Condition.FAILING;
    List<Runnable> resumedOperations = List.copyOf(stalledOperations);
    stalledOperations.clear();
    resumedOperations.forEach(Runnable::run);
  }

  public void setBadSector(BadSector newBadSector) {
    badSector = newBadSector;
  }

  /** Sets the fault that the store reports although appends succeed, or none if it is null. */
  public void setFault(@Nullable String newFault) {
    fault = newFault;
  }

  public void enableAnomaly(Anomaly anomaly) {
    anomalies.add(anomaly);
  }

  /** Affects every later call, for a test that must not depend on a random draw. */
  public void forceAnomaly(Anomaly anomaly) {
    forcedAnomalies.add(anomaly);
  }

  public void disableAnomaly(Anomaly anomaly) {
    anomalies.remove(anomaly);
  }

  public boolean hasAnomaly(Anomaly anomaly) {
    return anomalies.contains(anomaly);
  }

  boolean drawAnomaly(Anomaly anomaly) {
    return forcedAnomalies.contains(anomaly)
        || (hasAnomaly(anomaly) && random.nextDouble() < anomaly.probability);
  }

  /** Returns whether every append and blob write becomes durable at the healthy latency. */
  /** Sets the space that the store reports while the disk is not full. */
  /** Reports that 70% of the space is used. */
  public void makeSpaceScarce() {
    setSpace(700L << 30, 300L << 30);
  }

  public void setSpace(long newUsedBytes, long newFreeBytes) {
    usedBytes = newUsedBytes;
    freeBytes = newFreeBytes;
  }

  /** Sets the part of the free space that the store keeps for a rewrite of its index. */
  public void setIndexBytes(long newIndexBytes) {
    indexBytes = newIndexBytes;
  }

  public boolean isHealthy() {
    return condition == Condition.HEALTHY
        && stalledBlobPrefix == null
        && syncLatencyNanos == HEALTHY_SYNC_LATENCY.toNanos();
  }

  /** Stalls only the blobs whose name starts with {@code prefix}, or none if it is null. */
  public void setStalledBlobPrefix(@Nullable String prefix) {
    stalledBlobPrefix = prefix;
  }

  boolean isBlobStalled(String name) {
    return stalledBlobPrefix != null && name.startsWith(stalledBlobPrefix);
  }

  /** Sets the mean latency of a sync. A read takes a tenth of it. */
  public void setSyncLatency(Duration latency) {
    syncLatencyNanos = latency.toNanos();
  }

  /**
   * Ends the process's use of the disk. Of each log's unsynced records, a random prefix survives: a
   * torn record fails its checksum, which cuts it and all later ones.
   */
  public void dropUnsyncedRecords() {
    for (Log log : logs) {
      log.persistRecords(random.nextBoolean() ? 0 : random.nextInt(log.records.size() + 1));
    }
    logs.clear();
    stalledOperations.clear();
  }

  Log openLog(EventLoop loop) {
    var log = new Log(loop);
    logs.add(log);
    return log;
  }

  /** Evaluates {@code reader} on {@code loop} after the read latency. */
  <T> CompletableFuture<T> read(EventLoop loop, boolean hasReadError, Supplier<T> reader) {
    var result = new CompletableFuture<T>();
    scheduleOperation(
        loop,
        syncLatencyNanos / 10,
        () -> {
          if (hasReadError || condition == Condition.FAILING) {
            result.completeExceptionally(new StoreException("read failed: simulated I/O error"));
          } else {
            result.complete(reader.get());
          }
        });
    return result;
  }

  private void scheduleOperation(EventLoop loop, long meanLatencyNanos, Runnable completion) {
    loop.schedule(
        meanLatencyNanos / 2 + random.nextLong(meanLatencyNanos + 1),
        () -> {
          if (condition == Condition.STALLED) {
            stalledOperations.add(() -> scheduleOperation(loop, meanLatencyNanos, completion));
          } else {
            completion.run();
          }
        });
  }

  /** Told whether a sync succeeded. */
  @FunctionalInterface
  interface SyncCallback {
    void onSynced(boolean isDurable);
  }

  private record Waiter(long sinceNanos, SyncCallback callback) {}

  /** A group-committed file. A record is a change to the image, made when it becomes durable. */
  final class Log {
    private final EventLoop loop;
    private final Queue<Runnable> records = new ArrayDeque<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private boolean isSyncing;
    private long syncCount;

    private Log(EventLoop loop) {
      this.loop = loop;
    }

    void append(Runnable record) {
      records.add(record);
    }

    /** Calls back after a sync that starts no earlier than now. */
    void sync(SyncCallback callback) {
      waiters.add(new Waiter(loop.getNanos(), callback));
      if (!isSyncing) {
        startSync();
      }
    }

    CompletableFuture<Void> sync() {
      var result = new CompletableFuture<Void>();
      sync(
          isDurable -> {
            if (isDurable) {
              result.complete(null);
            } else {
              result.completeExceptionally(new StoreException("sync failed: simulated I/O error"));
            }
          });
      return result;
    }

    boolean isEmpty() {
      return records.isEmpty();
    }

    long getSyncCount() {
      return syncCount;
    }

    long getOldestPendingSyncMs() {
      @Nullable Waiter oldest = waiters.peek();
      return oldest == null ? 0 : (loop.getNanos() - oldest.sinceNanos()) / 1_000_000;
    }

    private void startSync() {
      isSyncing = true;
      int recordCount = records.size();
      int waiterCount = waiters.size();
      scheduleOperation(loop, syncLatencyNanos, () -> finishSync(recordCount, waiterCount));
    }

    /** The records of a failed sync stay queued, and the next sync writes them again. */
    private void finishSync(int recordCount, int waiterCount) {
      boolean isDurable = condition != Condition.FAILING;
      persistRecords(isDurable ? recordCount : 0);
      syncCount++;
      for (int i = 0; i < waiterCount; i++) {
        waiters.remove().callback().onSynced(isDurable);
      }
      isSyncing = false;
      if (!waiters.isEmpty()) {
        startSync();
      }
    }

    private void persistRecords(int recordCount) {
      for (int i = 0; i < recordCount; i++) {
        records.remove().run();
      }
    }
  }
}
