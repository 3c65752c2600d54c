package dev.weir.sim.random;

import dev.weir.core.coordinator.ReadResult;
import dev.weir.core.coordinator.ResultCallback;
import dev.weir.core.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends each request through a random node, counts its answer, and checks promise 5 for it. */
record RequestSender(SimulatedCluster cluster, SplittableRandom random, Counters counters) {
  void sendWrite(
      String description,
      WriteRequest request,
      Consumer<WriteOutcome> onResult,
      Consumer<ErrorCode> onError) {
    this.<WriteOutcome>sendRequest(
        request.key() + ": " + description,
        (host, callback) ->
            host.getNode().getCoordinator().write(request, host.getLoop().getNanos(), callback),
        outcome -> {
          counters.increment("write " + outcome);
          onResult.accept(outcome);
        },
        onError);
  }

  void sendRead(Key key, boolean allowsStale, Consumer<ReadResult> onResult) {
    this.<ReadResult>sendRequest(
        key + ": read",
        (host, callback) ->
            host.getNode()
                .getCoordinator()
                .read(key, allowsStale, host.getLoop().getNanos(), callback),
        result -> {
          counters.increment("read " + result.source());
          onResult.accept(result);
        },
        code -> {});
  }

  private <T> void sendRequest(
      String description,
      BiConsumer<SimulatedHost, ResultCallback<T>> call,
      Consumer<T> onResult,
      Consumer<ErrorCode> onError) {
    Simulator simulator = cluster.getSimulator();
    List<SimulatedHost> hosts =
        cluster.getHosts().stream().filter(SimulatedHost::isResponsive).toList();
    if (hosts.isEmpty()) {
      return;
    }
    SimulatedHost host = RandomChoices.pickRandom(random, hosts);
    SimulatedLoop loop = host.getLoop();
    long pauseCount = loop.getPauseCount();
    var callback =
        new ResultCallback<T>() {
          boolean isAnswered;

          @Override
          public void onSuccess(T result) {
            recordAnswer(
                result instanceof ReadResult read
                    ? read.source() + " " + SimulatedCluster.decodeValues(read.siblings())
                    : result);
            onResult.accept(result);
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            recordAnswer(code + " " + message);
            counters.increment("error " + code);
            onError.accept(code);
          }

          void recordAnswer(Object answer) {
            simulator.trace(() -> description + " via " + host + " -> " + answer);
            isAnswered = true;
          }
        };
    loop.execute(() -> call.accept(host, callback));
    loop.schedule(
        SimulatedCluster.REQUEST_TIMEOUT.toNanos(),
        () -> {
          if (!callback.isAnswered && loop.getPauseCount() == pauseCount) {
            simulator.fail(description + " via " + host + " got no answer within 2 s", null);
          }
        });
  }
}
