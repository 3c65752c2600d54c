import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.StoreStatus;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.server.backup.SlotRange;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.storage.LogStore;
import dev.weir.storage.io.DiskFaults;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;

/**
 * Writes {@link Reports} to a new store through the engine's path for client writes, with default
 * settings, as fast as its flushes and merges allow.
 */
public final class StoreLoader {
  private static final int BATCH_SIZE = 1000;
  private static final int MAX_PENDING_COUNT = 8 * BATCH_SIZE;
  private static final int PROGRESS_INTERVAL = 5_000_000;
  private static final double MAX_BACKLOG = 0.5;

  /** At the loader's rate, this gives about as many windows as the fleet's TTL at its rate. */
  private static final long TTL_MS = 8_000_000;

  /** MergePlanner starts the final merges after 3 checkpoints without a flush. */
  private static final int FINAL_CHECKPOINT_COUNT = 6;

  private record Write(Key key, KeyState delta) {}

  private final NettyEventLoop loop;
  private final LogStore store;
  private final Reports reports;
  private final int partitionCount;
  private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);

  private StoreLoader(NettyEventLoop loop, LogStore store, Reports reports, int partitionCount) {
    this.loop = loop;
    this.store = store;
    this.reports = reports;
    this.partitionCount = partitionCount;
  }

  /**
   * Arguments: the store's directory, the counts of partitions, vehicles and reports, and the free
   * bytes at which it stops early. Its last line is the number of stored reports.
   */
  public static void main(String[] arguments) throws Exception {
    var loop = new NettyEventLoop("loop", Settings.DEFAULTS);
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> exitWithError(error));
    loop.getFailure().thenAccept(StoreLoader::exitWithError);
    LogStore store =
        LogStore.open(Path.of(arguments[0]), Settings.DEFAULTS, loop, new DiskFaults());
    var reports = new Reports(Integer.parseInt(arguments[2]));
    var loader = new StoreLoader(loop, store, reports, Integer.parseInt(arguments[1]));
    loop.execute(loader::runMaintenance);
    loader.writeReports(Long.parseLong(arguments[3]), Long.parseLong(arguments[4]));
    loader.finishMerges();
    System.out.println("report_count=" + loader.getStatus().keyCount());
    System.exit(0);
  }

  private static void exitWithError(Throwable error) {
    error.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private StoreStatus getStatus() {
    return CompletableFuture.supplyAsync(store::getStatus, loop).join();
  }

  private void runMaintenance() {
    store
        .runMaintenance(1 << 20)
        .whenComplete(
            (byteCount, error) -> {
              if (error != null) {
                exitWithError(error);
              }
              loop.scheduleMillis(byteCount > 0 ? 0 : 20, this::runMaintenance);
            });
  }

  private void waitForBacklog(double maxBacklog) throws InterruptedException {
    while (getStatus().maintenanceBacklog() > maxBacklog) {
      Thread.sleep(10);
    }
  }

  private void writeReports(long reportCount, long minFreeBytes) throws InterruptedException {
    for (long index = 0;
        index < reportCount && getStatus().freeDiskBytes() > minFreeBytes;
        index += BATCH_SIZE) {
      if (index % PROGRESS_INTERVAL == 0) {
        System.out.printf("%tT %s%n", System.currentTimeMillis(), getStatus());
      }
      List<Write> writes =
          LongStream.range(index, Math.min(reportCount, index + BATCH_SIZE))
              .mapToObj(this::createWrite)
              .toList();
      waitForBacklog(MAX_BACKLOG);
      permits.acquire(writes.size());
      loop.execute(() -> writes.forEach(this::applyWrite));
    }
    permits.acquire(MAX_PENDING_COUNT);
  }

  private void finishMerges() throws InterruptedException {
    for (int i = 0; i < FINAL_CHECKPOINT_COUNT; i++) {
      Thread.sleep(2000);
      waitForBacklog(0);
      CompletableFuture.supplyAsync(store::writeCheckpoint, loop).join().join();
    }
  }

  private Write createWrite(long writeIndex) {
    var writer = new Actor(true, ("v" + reports.getVehicleId(writeIndex)).getBytes(US_ASCII));
    var dot =
        new Dot(writer, writeIndex / reports.vehicleCount(), HashCommon.murmurHash3(~writeIndex));
    long nowMs = System.currentTimeMillis();
    Version version = Version.ofValue(dot, nowMs, nowMs + TTL_MS, reports.createValue(writeIndex));
    long boundMs = Bounds.computeBoundMs(version, nowMs, Bounds.DEFAULT_GRACE_MS);
    return new Write(
        new Key(reports.formatKey(writeIndex)),
        KeyState.ofWrite(version, boundMs, VersionVector.EMPTY));
  }

  private void applyWrite(Write write) {
    store.apply(
        SlotRange.getPartitionIndex(write.key().getSlot(), partitionCount),
        write.key(),
        write.delta(),
        Origin.CLIENT,
        result -> {
          if (result.status() != ApplyResult.Status.DURABLE) {
            exitWithError(new IllegalStateException(result + ", " + store.getStatus()));
          }
          permits.release();
        });
  }
}
