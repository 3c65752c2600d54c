package dev.weir.sim.random;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.runtime.Simulator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;

/**
 * Overwrites keys through their first running replica, as a sharded client does. Every write must
 * succeed, and no quorum read may return a value older than the last {@code OK} before it.
 */
final class ChurnWorkload {
  private static final int KEYS_PER_NODE = 20;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final Counters counters;
  private final long intervalNanos;
  private final long[] okSequences;
  private final long[] acknowledgedSequences;
  private long lastSequence;
  private boolean isStopped;

  /** Starts one write and one read per node and second. */
  ChurnWorkload(SimulatedCluster cluster, Counters counters) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom().split();
    this.counters = counters;
    int nodeCount = cluster.getHosts().size();
    intervalNanos = TimeUnit.SECONDS.toNanos(1) / nodeCount;
    okSequences = new long[KEYS_PER_NODE * nodeCount];
    acknowledgedSequences = new long[okSequences.length];
    sendRequests();
  }

  void stop() {
    isStopped = true;
  }

  /** Checks that every replica has each key's last acknowledged write, or a later one. */
  void checkConvergedState() {
    for (int index = 0; index < okSequences.length; index++) {
      for (SimulatedHost replica : cluster.getReplicas(getKey(index))) {
        checkValues(
            replica,
            index,
            cluster.getDurableValues(replica, getKey(index)),
            acknowledgedSequences[index]);
      }
    }
  }

  private void sendRequests() {
    if (!isStopped) {
      sendRequest((int) (lastSequence % okSequences.length), this::writeKey);
      sendRequest(random.nextInt(okSequences.length), this::readKey);
      simulator.schedule(intervalNanos, this::sendRequests);
    }
  }

  private void sendRequest(int index, ObjIntConsumer<SimulatedHost> request) {
    cluster.getReplicas(getKey(index)).stream()
        .filter(SimulatedHost::isRunning)
        .findFirst()
        .ifPresent(host -> host.getLoop().execute(() -> request.accept(host, index)));
  }

  private void writeKey(SimulatedHost host, int index) {
    long sequence = ++lastSequence;
    var request =
        new WriteRequest(
            Key.of(getKey(index)),
            Long.toString(sequence).getBytes(UTF_8),
            "writer".getBytes(UTF_8),
            sequence,
            null,
            0);
    ResultCallback<WriteOutcome> callback =
        Response.createCallback(
            response -> {
              if (!response.isSuccess()) {
                simulator.fail(
                    "a write through " + host + " failed: " + response.getErrorMessage(), null);
                return;
              }
              counters.increment("write " + response.getResult());
              acknowledgedSequences[index] = Math.max(acknowledgedSequences[index], sequence);
              if (response.getResult() == WriteOutcome.OK) {
                okSequences[index] = Math.max(okSequences[index], sequence);
              }
            });
    host.getNode().getCoordinator().write(request, host.getLoop().getNanos(), callback);
  }

  private void readKey(SimulatedHost host, int index) {
    long minSequence = okSequences[index];
    ResultCallback<ReadResult> callback =
        Response.createCallback(
            response -> {
              counters.increment(
                  response.isSuccess() ? "read QUORUM" : "read " + response.getErrorCode());
              if (response.isSuccess()) {
                checkValues(
                    host,
                    index,
                    SimulatedCluster.decodeValues(response.getResult().siblings()),
                    minSequence);
              }
            });
    host.getNode()
        .getCoordinator()
        .read(Key.of(getKey(index)), false, host.getLoop().getNanos(), callback);
  }

  private void checkValues(SimulatedHost host, int index, List<String> values, long minSequence) {
    if (values.size() > 1 || values.stream().mapToLong(Long::parseLong).sum() < minSequence) {
      simulator.fail(
          "node %s has values=%s for %s, with minSequence=%d"
              .formatted(host, values, getKey(index), minSequence),
          null);
    }
  }

  private static String getKey(int index) {
    return "key" + index;
  }
}
