package dev.weir.sim.random;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.coordinator.ReadResult;
import dev.weir.core.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writers that remove their value at a high sequence, and then restart at 1. Once a low sequence
 * was answered {@code OK} and a quorum read has shown it, the high one is collected: it must refuse
 * and replace no later write.
 */
final class RestartedWriters {
  private static final byte[] WRITER = "writer".getBytes(UTF_8);
  private static final long HIGH_SEQUENCE = 1L << 40;
  private static final long REMOVAL_INTERVAL_MS = 400;
  private static final long MEAN_WRITE_INTERVAL_MS = 15;

  /** A key whose high sequence was removed with {@code OK}. A value is its sequence, as text. */
  private static final class RestartedKey {
    final Key key;
    long sentSequence;
    long okSequence;
    boolean isCollected;

    RestartedKey(Key key) {
      this.key = key;
    }
  }

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final Counters counters;
  private final DataLossLog dataLosses;
  private final RequestSender sender;
  private final List<RestartedKey> keys = new ArrayList<>();
  private boolean isRunning;

  RestartedWriters(SimulatedCluster cluster, Counters counters, DataLossLog dataLosses) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom().split();
    this.counters = counters;
    this.dataLosses = dataLosses;
    this.sender = new RequestSender(cluster, random, counters);
  }

  /** Runs for 12 s, so that the collection of the keys overlaps the faults that follow. */
  void removeValues() {
    for (int i = 0; i < 30; i++) {
      removeValue(Key.of("restart" + i));
      cluster.runFor(Duration.ofMillis(REMOVAL_INTERVAL_MS));
    }
  }

  void start() {
    isRunning = !keys.isEmpty();
    runClients();
  }

  void stop() {
    isRunning = false;
  }

  private void removeValue(Key key) {
    Runnable addKey = () -> keys.add(new RestartedKey(key));
    byte[] value = encodeValue(HIGH_SEQUENCE);
    if (random.nextBoolean()) {
      sendHighSequence(key, value, HIGH_SEQUENCE, 1, addKey);
    } else {
      sendHighSequence(
          key,
          value,
          HIGH_SEQUENCE,
          0,
          () -> sendHighSequence(key, null, HIGH_SEQUENCE + 1, 0, addKey));
    }
  }

  private void sendHighSequence(
      Key key, byte @Nullable [] value, long sequence, long ttlSeconds, Runnable onOk) {
    sendWrite(new WriteRequest(key, value, WRITER, sequence, null, ttlSeconds), onOk, code -> {});
  }

  private void runClients() {
    if (isRunning) {
      sendLowSequence(RandomChoices.pickRandom(random, keys));
      simulator.scheduleMillis(random.nextLong(2 * MEAN_WRITE_INTERVAL_MS), this::runClients);
    }
  }

  private void sendLowSequence(RestartedKey restarted) {
    long sequence = ++restarted.sentSequence;
    boolean wasCollected = restarted.isCollected;
    sendWrite(
        new WriteRequest(restarted.key, encodeValue(sequence), WRITER, sequence, null, 0),
        () -> {
          restarted.okSequence = Math.max(restarted.okSequence, sequence);
          long requiredSequence = wasCollected ? restarted.okSequence : 0;
          sender.sendRead(
              restarted.key,
              false,
              result -> checkRead(restarted, sequence, requiredSequence, result));
        },
        code -> {
          if (code == ErrorCode.SUPERSEDED && wasCollected && sequence == restarted.sentSequence) {
            simulator.fail(
                "key %s: nothing replaces sequence %d, which got SUPERSEDED"
                    .formatted(restarted.key, sequence),
                null);
          }
        });
  }

  private void checkRead(
      RestartedKey restarted, long okSequence, long requiredSequence, ReadResult result) {
    if (result.source() != ReadSource.QUORUM || dataLosses.hasUndetectableLoss) {
      return;
    }
    List<String> values = SimulatedCluster.decodeValues(result.siblings());
    long readSequence = values.isEmpty() ? 0 : Long.parseLong(values.get(0));
    if (readSequence < requiredSequence || readSequence > restarted.sentSequence) {
      simulator.fail(
          "key %s: a quorum read returned %s after sequence %d got OK"
              .formatted(restarted.key, values, okSequence),
          null);
    }
    if (readSequence == okSequence && !restarted.isCollected) {
      restarted.isCollected = true;
      counters.increment("restarted writer");
    }
  }

  private void sendWrite(WriteRequest request, Runnable onOk, Consumer<ErrorCode> onError) {
    sender.sendWrite(
        "sequence " + request.sequence(),
        request,
        outcome -> {
          if (outcome == WriteOutcome.OK) {
            onOk.run();
          }
        },
        onError);
  }

  private static byte[] encodeValue(long sequence) {
    return Long.toString(sequence).getBytes(UTF_8);
  }
}
