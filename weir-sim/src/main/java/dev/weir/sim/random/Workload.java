package dev.weir.sim.random;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.coordinator.ReadResult;
import dev.weir.core.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ReadSource;
import dev.weir.sim.ConvergenceChecker;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.check.KeyOracle;
import dev.weir.sim.check.WriteRecord;
import dev.weir.sim.runtime.Simulator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Random clients on a few keys: puts and deletes with writers, contexts and TTLs, retries, late
 * sequences and reads. Every answer is checked when it arrives.
 */
final class Workload {
  private static final int WRITER_COUNT = 2;
  private static final int HOT_KEY_COUNT = 8;
  private static final int MAX_RETRY_COUNT = 2;

  /** A key with its history. */
  private static final class TrackedKey {
    final Key key;
    final KeyOracle oracle = new KeyOracle();
    final long[] sequences = new long[WRITER_COUNT];
    @Nullable ReadResult lastRead;

    TrackedKey(String name) {
      key = Key.of(name);
    }
  }

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final RequestSender sender;
  private final DataLossLog dataLosses;
  private final String keyPrefix;
  private final List<TrackedKey> keys = new ArrayList<>();
  private int writeCount;

  /** Rises on every start and stop, which ends the timers of the previous run. */
  private int generation;

  Workload(SimulatedCluster cluster, Counters counters, DataLossLog dataLosses, String keyPrefix) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom().split();
    this.sender = new RequestSender(cluster, random, counters);
    this.dataLosses = dataLosses;
    this.keyPrefix = keyPrefix;
    for (int i = random.nextInt(2, 12); i > 0; i--) {
      addKey();
    }
  }

  void start(long meanIntervalMs) {
    generation++;
    runClients(meanIntervalMs);
  }

  void stop() {
    generation++;
  }

  /** Reads within 100 ms, before repair can hide that a node answers from incomplete data. */
  void readRecentKeys() {
    for (TrackedKey tracked : keys.subList(Math.max(0, keys.size() - HOT_KEY_COUNT), keys.size())) {
      scheduleWhileRunning(random.nextInt(100), () -> sendRead(tracked));
    }
  }

  boolean usesKey(Key key) {
    return key.toString().startsWith(keyPrefix);
  }

  /** Checks every replica's copy of every key, and then a quorum read. */
  void checkConvergedState() {
    for (TrackedKey tracked : keys) {
      String name = tracked.key.toString();
      for (SimulatedHost replica : cluster.getReplicas(name)) {
        KeyState state =
            replica.getStore().getState(cluster.getPlacement(name).partitionIndex(), tracked.key);
        Set<String> values =
            new LinkedHashSet<>(
                SimulatedCluster.decodeValues(
                    ConvergenceChecker.getLiveVersions(state, simulator.getWallClockMillis())));
        reportViolation(
            tracked,
            "converged replica " + replica + " holds " + values,
            tracked.oracle.checkConverged(values, simulator.getNanos()));
      }
      Set<String> values =
          new LinkedHashSet<>(cluster.readValues(cluster.getReplicas(name).get(0), name));
      reportViolation(
          tracked,
          "read after convergence returned " + values,
          tracked.oracle.checkConverged(values, simulator.getNanos()));
    }
  }

  private TrackedKey addKey() {
    var tracked = new TrackedKey(keyPrefix + keys.size());
    keys.add(tracked);
    return tracked;
  }

  private void runClients(long meanIntervalMs) {
    // New keys keep arriving and old ones cool off, so that later writes do not hide a loss.
    int age = Math.min(random.nextInt(keys.size()), random.nextInt(HOT_KEY_COUNT));
    TrackedKey tracked =
        random.nextInt(20) == 0
            ? addKey()
            : keys.get(
                random.nextInt(10) == 0 ? random.nextInt(keys.size()) : keys.size() - 1 - age);
    if (random.nextBoolean()) {
      sendRead(tracked);
    } else {
      createWrite(tracked);
    }
    scheduleWhileRunning(random.nextLong(2 * meanIntervalMs), () -> runClients(meanIntervalMs));
  }

  private void createWrite(TrackedKey tracked) {
    int writerIndex = random.nextInt(-1, WRITER_COUNT);
    String writer = writerIndex < 0 ? null : "writer" + writerIndex;
    ReadResult context = random.nextInt(writer == null ? 2 : 6) == 0 ? tracked.lastRead : null;
    boolean isDelete = (writer != null || context != null) && random.nextInt(8) == 0;
    // An increment of 0 reuses the sequence with other bytes.
    long sequence = writer == null ? 0 : (tracked.sequences[writerIndex] += random.nextInt(10));
    long ttlSeconds = !isDelete && random.nextInt(8) == 0 ? random.nextInt(1, 30) : 0;
    String name = "v" + writeCount++;
    var write =
        new WriteRecord(
            name,
            isDelete,
            writer,
            sequence,
            context == null ? Set.of() : getValues(context),
            ttlSeconds);
    var request =
        new WriteRequest(
            tracked.key,
            isDelete ? null : name.getBytes(UTF_8),
            writer == null ? null : writer.getBytes(UTF_8),
            sequence,
            context == null ? null : context.context(),
            ttlSeconds);
    long delayMs = random.nextInt(20) == 0 ? random.nextInt(1_000) : 0;
    scheduleWhileRunning(delayMs, () -> sendWrite(tracked, write, request, 0));
  }

  private void sendWrite(
      TrackedKey tracked, WriteRecord write, WriteRequest request, int retryCount) {
    long sentNanos = simulator.getNanos();
    write.recordSend(sentNanos);
    tracked.oracle.addWrite(write);
    sender.sendWrite(
        write.toString(),
        request,
        outcome -> {
          write.recordAcknowledgement(outcome, simulator.getNanos());
          checkDurability(tracked, write, sentNanos);
          if (random.nextInt(4) == 0) {
            scheduleWhileRunning(random.nextInt(3), () -> sendRead(tracked));
          }
        },
        code -> {});
    if (request.writer() != null && retryCount < MAX_RETRY_COUNT && random.nextInt(10) == 0) {
      scheduleWhileRunning(
          random.nextInt(2_000), () -> sendWrite(tracked, write, request, retryCount + 1));
    }
  }

  /** Promise 1, at the instant of the acknowledgement. */
  private void checkDurability(TrackedKey tracked, WriteRecord write, long sentNanos) {
    List<SimulatedHost> holders = new ArrayList<>();
    for (SimulatedHost host : cluster.getHosts()) {
      var values = new LinkedHashSet<>(cluster.getDurableValues(host, tracked.key.toString()));
      if (dataLosses.hasLostDataSince(host, sentNanos)
          || tracked.oracle.isAccountedFor(write, values, simulator.getNanos())) {
        holders.add(host);
      }
    }
    if (holders.size() < 2) {
      simulator.fail(
          tracked.key + ": " + write + " is acknowledged but durable on " + holders, null);
    }
  }

  private void sendRead(TrackedKey tracked) {
    long sentNanos = simulator.getNanos();
    boolean allowsStale = random.nextInt(5) == 0;
    sender.sendRead(
        tracked.key,
        allowsStale,
        result -> {
          Set<String> values = getValues(result);
          reportViolation(
              tracked,
              result.source() + " read sent at " + sentNanos / 1_000_000 + " ms returned " + values,
              result.source() == ReadSource.QUORUM && !dataLosses.hasUndetectableLoss
                  ? tracked.oracle.checkQuorumRead(values, sentNanos, simulator.getNanos())
                  : tracked.oracle.checkRead(values));
          tracked.lastRead = result;
        });
  }

  private void scheduleWhileRunning(long delayMs, Runnable task) {
    int scheduledGeneration = generation;
    simulator.scheduleMillis(
        delayMs,
        () -> {
          if (generation == scheduledGeneration) {
            task.run();
          }
        });
  }

  private void reportViolation(TrackedKey tracked, String observation, Optional<String> violation) {
    violation.ifPresent(
        text -> simulator.fail(text + "; key " + tracked.key + ": " + observation, null));
  }

  private static Set<String> getValues(ReadResult result) {
    return new LinkedHashSet<>(SimulatedCluster.decodeValues(result.siblings()));
  }
}
