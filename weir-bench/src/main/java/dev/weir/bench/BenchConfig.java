package dev.weir.bench;

import dev.weir.bench.history.KeySpace;
import dev.weir.bench.history.WriteLog;
import dev.weir.bench.payload.JsonPayload;
import dev.weir.bench.payload.Payload;
import dev.weir.bench.payload.RandomPayload;
import dev.weir.protocol.Limits;
import dev.weir.protocol.Slots;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The parameters of a run. Rates, {@link #concurrency} and {@link #vehicleCount} are totals over
 * all generators. Fields must not change after {@link BenchRun#start}.
 */
public final class BenchConfig {
  /** Which keys vehicles write. */
  public enum Workload {
    /** Each report overwrites its vehicle's key. */
    LATEST(0),
    /** Each report is a new key with a TTL. */
    HISTORY(1),
    /** Half of each. */
    MIXED(0.5),
    /** Each report is a new key with a TTL, and overwrites its vehicle's key through LATEST. */
    REPORTS(1);

    final double historyShare;

    Workload(double historyShare) {
      this.historyShare = historyShare;
    }
  }

  /** How a write picks its vehicle. Dispatcher reads always follow {@link #ZIPF}. */
  public enum Distribution {
    UNIFORM,
    ZIPF
  }

  /** What the values are. */
  public enum PayloadFormat {
    /** Vehicle telemetry of about 1 KB, which compresses as real reports do. */
    JSON,
    /** Incompressible bytes. */
    RANDOM
  }

  private static final int WRITE_RATE_PER_THREAD = 300_000;
  private static final long MAX_START_DELAY_MS = 3_600_000;

  @Option(
      names = "--workload",
      description = "latest, history, mixed or reports (both keys in one write).")
  public Workload workload = Workload.MIXED;

  @Option(names = "--distribution", description = "Vehicle choice for writes: uniform or zipf.")
  public Distribution distribution = Distribution.UNIFORM;

  @Option(names = "--zipf-exponent", description = "Skew of Zipf writes and of all reads.")
  public double zipfExponent = 0.99;

  @Option(names = "--rate", description = "Open loop: writes per second.")
  public double writeRate = 10_000;

  @Option(
      names = "--concurrency",
      description = "Closed loop: writes in flight; replaces --rate. 0 selects the open loop.")
  public int concurrency = 0;

  @Option(names = "--read-rate", description = "Dispatcher reads, in keys per second.")
  public double readRate = 1_000;

  @Option(names = "--read-batch-size", description = "Keys per multi-key read.")
  public int readBatchSize = 20;

  @Option(names = "--single-read-share", description = "Share of read keys that are read alone.")
  public double singleReadShare = 0.1;

  @Option(names = "--vehicles", description = "Number of vehicles.")
  public int vehicleCount = 100_000;

  @Option(names = "--payload", description = "The values: json telemetry of 1 KB, or random bytes.")
  public PayloadFormat payload = PayloadFormat.RANDOM;

  @Option(names = "--value-size", description = "Bytes per random value.")
  public int valueSize = 1024;

  @Option(names = "--ttl", description = "TTL of history keys, in seconds.")
  public int ttlSeconds = 3600;

  @Option(names = "--duplicate-share", description = "Share of reports that are sent twice.")
  public double duplicateShare = 0.01;

  @Option(
      names = "--reorder-share",
      description = "Share of overwrites that are sent ahead of an earlier report.")
  public double reorderShare = 0.01;

  @Option(
      names = "--shared-share",
      description = "Share of writes to multi-writer keys, with contexts and deletes.")
  public double sharedShare = 0.005;

  @Option(
      names = "--feed-consumers",
      description =
          "Consumers of the change feed, each for a range of slots. Promise 1 checks them.")
  public int feedConsumerCount = 0;

  @Option(
      names = "--feed-phase",
      description = "The phase in which they start. Default: the first.")
  public @Nullable String feedPhase;

  @Option(names = "--seed", description = "Seed of the traffic. Keys are new in every run.")
  public long seed = 1;

  @Option(names = "--threads", description = "Generator threads. 0: one per 300,000 writes/s.")
  public int threadCount = 0;

  @Option(names = "--generator-index", description = "This generator, from 0.")
  public int generatorIndex = 0;

  @Option(names = "--generator-count", description = "Generators that share the load.")
  public int generatorCount = 1;

  @Option(names = "--shard-by-slot", description = "Give each generator one range of slots.")
  public boolean shardBySlot = false;

  @Option(
      names = "--start-at",
      description = "Start of the first phase, in milliseconds since the epoch. 0: at once.")
  public long startAtEpochMs = 0;

  @Option(names = "--watch-node", description = "Also report the keys that this node replicates.")
  public @Nullable String watchedNode;

  @Option(names = "--baseline-phase", description = "Promise 4: the phase without faults.")
  public String baselinePhase = "healthy";

  @Option(names = "--fault-phase", description = "Promise 4: the phase with faults.")
  public String faultPhase = "fault";

  @Option(names = "--convergence-timeout", description = "Promise 3: the limit, in seconds.")
  public double convergenceTimeoutSeconds = 60;

  @Option(names = "--convergence-rate", description = "Promise 3: values verified per second.")
  public double convergenceRate = 100_000;

  @Option(
      names = "--convergence-share",
      description = "Promise 3: share of vehicles whose values are verified, in steps of 1/16.")
  public double convergenceShare = 1;

  @Option(
      names = "--convergence-node",
      description = "Promise 3: refuse to start unless this node has copies to check.")
  public @Nullable String convergenceNode;

  @Option(
      names = "--verify-timeout",
      description = "Promise 1: seconds to wait for a write that is not yet readable.")
  public double verifyTimeoutSeconds = 60;

  @Option(
      names = "--read-back-seconds",
      description = "Promise 1: read back only the sample of vehicles that takes this long.")
  public @Nullable Double readBackSeconds;

  @Option(
      names = "--convergence-deadline",
      description = "Promise 3: abandon the check after this many seconds, so that it cannot pass.")
  public @Nullable Double convergenceDeadlineSeconds;

  public int getWorkerCount() {
    if (threadCount > 0) {
      return threadCount;
    }
    return isClosedLoop()
        ? 1
        : Math.max(1, (int) Math.ceil(writeRate / generatorCount / WRITE_RATE_PER_THREAD));
  }

  /** The share of each total that one worker generates. */
  double getWorkerShare() {
    return 1.0 / generatorCount / getWorkerCount();
  }

  /** Selects the vehicles of one of this generator's workers. */
  KeySpace createKeySpace(String runId, int workerIndex) {
    int workerCount = getWorkerCount();
    IntArrayList ids = new IntArrayList();
    int ownedCount = 0;
    for (int id = 0; id < vehicleCount; id++) {
      int owner =
          shardBySlot
              ? KeySpace.computeSlot(id) * generatorCount / Slots.SLOT_COUNT
              : id % generatorCount;
      if (owner == generatorIndex && ownedCount++ % workerCount == workerIndex) {
        ids.add(id);
      }
    }
    if (ids.isEmpty()) {
      throw new IllegalArgumentException(
          "--vehicles=%d leaves no vehicle for thread %d of generator %d"
              .formatted(vehicleCount, workerIndex, generatorIndex));
    }
    return new KeySpace(
        runId, ids.toIntArray(), createPayload(runId, ids.size()), workload == Workload.REPORTS);
  }

  private Payload createPayload(String runId, int workerVehicleCount) {
    return switch (payload) {
      case JSON -> new JsonPayload((long) runId.hashCode() << Integer.SIZE, workerVehicleCount);
      case RANDOM -> new RandomPayload(valueSize);
    };
  }

  public boolean isClosedLoop() {
    return concurrency > 0;
  }

  /** Throws {@link IllegalArgumentException} for the first parameter that is out of range. */
  public void validate() {
    requireRange("--zipf-exponent", zipfExponent, 0.01, 10);
    requireWriteRate("--rate", writeRate);
    requireRange("--concurrency", concurrency, 0, 10_000_000);
    requireRange("--read-rate", readRate, 0, 100_000_000);
    requireRange("--read-batch-size", readBatchSize, 1, Limits.MAX_MGET_KEY_COUNT);
    requireRange("--single-read-share", singleReadShare, 0, 1);
    requireRange("--value-size", valueSize, RandomPayload.MIN_VALUE_SIZE, Limits.MAX_VALUE_BYTES);
    if (payload == PayloadFormat.JSON && valueSize != JsonPayload.NOMINAL_SIZE) {
      throw new IllegalArgumentException(
          "--value-size=%d needs --payload random; JSON reports have about 1 KB"
              .formatted(valueSize));
    }
    requireRange("--ttl", ttlSeconds, 1, Integer.MAX_VALUE);
    requireRange("--duplicate-share", duplicateShare, 0, 1);
    requireRange("--reorder-share", reorderShare, 0, 1);
    requireRange("--shared-share", sharedShare, 0, 1);
    requireRange("--feed-consumers", feedConsumerCount, 0, 256);
    requireRange("--threads", threadCount, 0, 256);
    requireRange("--generator-count", generatorCount, 1, 16_384);
    requireRange("--generator-index", generatorIndex, 0, generatorCount - 1);
    requireRange("--vehicles", vehicleCount, 1, WriteLog.MAX_VEHICLE_COUNT);
    if (startAtEpochMs != 0) {
      requireRange(
          "--start-at",
          (double) startAtEpochMs,
          1,
          (double) System.currentTimeMillis() + MAX_START_DELAY_MS);
    }
    requireRange("--convergence-timeout", convergenceTimeoutSeconds, 0.1, 86_400);
    requireRange("--convergence-rate", convergenceRate, 1, 100_000_000);
    requireRange("--convergence-share", convergenceShare, 0.01, 1);
    requireRange("--verify-timeout", verifyTimeoutSeconds, 0.1, 86_400);
    if (convergenceDeadlineSeconds != null) {
      requireRange(
          "--convergence-deadline", convergenceDeadlineSeconds, convergenceTimeoutSeconds, 86_400);
    }
    if (readBackSeconds != null) {
      requireRange("--read-back-seconds", readBackSeconds, 0.001, 86_400);
    }
  }

  public static void requireWriteRate(String name, double writeRate) {
    requireRange(name, writeRate, 0, 100_000_000);
  }

  public static void requireRange(String name, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          "%s must be between %s and %s, but is %s"
              .formatted(name, formatNumber(minimum), formatNumber(maximum), formatNumber(value)));
    }
  }

  private static String formatNumber(double value) {
    return value == (long) value ? Long.toString((long) value) : Double.toString(value);
  }
}
