package dev.weir.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.replication.RepairStatus;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * A cluster whose stores the test writes directly, which creates divergence that no hint covers.
 * With three nodes, each is a replica of every partition.
 */
public final class RepairFixture {
  public static final long GRACE_MS = 5_000;
  public static final int DESCRIBE_MESSAGE_ID = 50;
  public static final int SCAN_MESSAGE_ID = 51;
  public static final int FETCH_MESSAGE_ID = 54;
  public static final int SUMMARIZE_MESSAGE_ID = 56;
  public static final int HINT_OFFER_MESSAGE_ID = 80;

  public final SimulatedCluster cluster;
  public final SimulatedHost first;
  public final SimulatedHost second;
  public final SimulatedHost third;

  public RepairFixture(SimulatedCluster.Builder builder) {
    cluster = builder.build();
    first = cluster.getHost(0);
    second = cluster.getHost(1);
    third = cluster.getHost(2);
    waitUntilCaughtUp();
  }

  public static SimulatedCluster.Builder configureThreeNodes() {
    return SimulatedCluster.builder().nodeCount(3).partitionCount(2);
  }

  public static KeyState createWrite(String writer, long sequence, long timestampMs) {
    return createWrite(writer, sequence, timestampMs, VersionVector.EMPTY);
  }

  /** The value is {@code writer:sequence}. */
  public static KeyState createWrite(
      String writer, long sequence, long timestampMs, VersionVector context) {
    var dot = new Dot(new Actor(true, writer.getBytes(UTF_8)), sequence, 0);
    byte[] value = (writer + ":" + sequence).getBytes(UTF_8);
    return KeyState.ofWrite(
        Version.ofValue(dot, timestampMs, Version.NEVER_EXPIRES, value), context);
  }

  /** Drops the requests of the continuous exchange, so that only the sync under test repairs. */
  public void disableExchange() {
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != SUMMARIZE_MESSAGE_ID);
  }

  /** Deletes the versions of the writer {@code "writer"} below {@code sequence}. */
  public void deleteKey(SimulatedHost coordinator, String key, long sequence) {
    var request = new WriteRequest(Key.of(key), null, "writer".getBytes(UTF_8), sequence, null, 0);
    cluster.waitForResponse(cluster.submitWrite(coordinator, request)).getResult();
  }

  /** Stores a delete of release 0.2.0, which the key forgets, at the first host's time. */
  public void storeExpiringDelete(String key, long sequence, List<SimulatedHost> hosts) {
    NodeContext context = hosts.get(0).getNode().getContext();
    WriteTime time = context.stamps().getWriteTime();
    var dot = new Dot(new Actor(true, "writer".getBytes(UTF_8)), sequence, 0);
    Version delete =
        Version.ofTombstone(dot, time.wallMs()).withStamp(time.stampMs(), time.horizonMs());
    long boundMs =
        Bounds.computeBoundMs(
            delete, time.stampMs(), context.settings().get(ClusterMonotonicClock.GRACE));
    storeState(
        key,
        KeyState.ofWrite(delete, boundMs, VersionVector.EMPTY),
        hosts.toArray(SimulatedHost[]::new));
    runSeconds(0.01);
  }

  public static RepairStatus getStatus(SimulatedHost host) {
    return host.getNode().getRepair().getStatus();
  }

  public long getNowMs() {
    return cluster.getSimulator().getWallClockMillis();
  }

  public int getPartitionIndex(String key) {
    return cluster.getPlacement(key).partitionIndex();
  }

  public void storeState(String key, KeyState state, SimulatedHost... hosts) {
    for (SimulatedHost host : hosts) {
      host.getStore()
          .apply(getPartitionIndex(key), Key.of(key), state, Origin.REPAIR, result -> {});
    }
  }

  /** Stores keys named {@code prefix} plus an index, stamped 10 ms apart up to now. */
  public void storeKeys(String prefix, int keyCount, SimulatedHost... hosts) {
    for (int i = 0; i < keyCount; i++) {
      storeState(prefix + i, createWrite("writer", 1, getNowMs() - 10L * (keyCount - i)), hosts);
    }
    runSeconds(0.1);
  }

  public List<String> getValues(SimulatedHost host, String key) {
    return SimulatedCluster.decodeValues(
        host.getStore().getState(getPartitionIndex(key), Key.of(key)).versions());
  }

  public long getWatermarkMs(SimulatedHost host, String key) {
    return host.getStore().getWatermarkMs(getPartitionIndex(key));
  }

  public boolean isCaughtUp(SimulatedHost host, String key) {
    return host.getNode().getRepair().getCatchUp().isCaughtUp(getPartitionIndex(key));
  }

  public long sumStatus(ToLongFunction<RepairStatus> field) {
    return cluster.getHosts().stream()
        .filter(SimulatedHost::isRunning)
        .map(RepairFixture::getStatus)
        .mapToLong(field)
        .sum();
  }

  /** Polls {@code condition}, which is too costly to evaluate after every event. */
  public void waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineMs = getNowMs() + timeout.toMillis();
    while (!condition.getAsBoolean()) {
      assertThat(getNowMs()).as("time, with timeout=" + timeout).isLessThan(deadlineMs);
      runSeconds(0.02);
    }
  }

  public void waitUntilCaughtUp() {
    waitUntil(
        () ->
            cluster.getHosts().stream()
                    .allMatch(host -> !host.isRunning() || host.getView() != null)
                && sumStatus(RepairStatus::notCaughtUpPartitionCount) == 0,
        Duration.ofSeconds(60));
  }

  public void waitUntilWatermarkPasses(String key, long timeMs) {
    List<SimulatedHost> replicas = cluster.getReplicas(key);
    waitUntil(
        () -> replicas.stream().allMatch(host -> getWatermarkMs(host, key) > timeMs),
        Duration.ofSeconds(40));
  }

  public void runSeconds(double seconds) {
    cluster.runFor(Duration.ofMillis((long) (seconds * 1000)));
  }

  /** Runs {@code task} every {@code intervalMs} for the rest of the test. */
  public void repeatTask(long intervalMs, Runnable task) {
    cluster
        .getSimulator()
        .scheduleMillis(
            intervalMs,
            () -> {
              task.run();
              repeatTask(intervalMs, task);
            });
  }
}
