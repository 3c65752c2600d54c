package dev.weir.sim.random;

import dev.weir.core.Node;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.RefusalCause;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyLimits;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.SupersededTerm;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.check.RequestInterval;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sends each request through a random node, and checks that it is answered, and when accepted. */
final class RequestSender {
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final Counters counters;
  private final HealthHistory health;
  private final ClockHistory clocks;
  private final DirectRouting direct;

  RequestSender(
      SimulatedCluster cluster, Counters counters, HealthHistory health, ClockHistory clocks) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom().split();
    this.counters = counters;
    this.health = health;
    this.clocks = clocks;
    this.direct = new DirectRouting(cluster);
  }

  /** Returns a request that the caller sends at once, unless no node is responsive. */
  Optional<Request> openRequest() {
    List<SimulatedHost> hosts =
        cluster.getHostsAndClones().stream().filter(SimulatedHost::isResponsive).toList();
    return hosts.isEmpty()
        ? Optional.empty()
        : Optional.of(new Request(RandomChoices.pickRandom(random, hosts)));
  }

  /** Returns the present as the clocks of {@code host} may show it. */
  RequestInterval createInstant(SimulatedHost host) {
    RequestInterval interval = clocks.openInterval(host);
    clocks.closeInterval(interval);
    return interval;
  }

  /** One request to one coordinator, or to the replicas. */
  final class Request {
    final RequestInterval interval;
    private final SimulatedHost host;
    private final SimulatedLoop loop;
    private final Node node;
    private List<SimulatedHost> initialTargets = List.of();

    private Request(SimulatedHost host) {
      this.host = host;
      this.loop = host.getLoop();
      this.node = host.getNode();
      this.interval = clocks.openInterval(host);
    }

    private boolean trySendDirectWrite(
        Object description, WriteRequest request, Consumer<Response<WriteOutcome>> onResponse) {
      return request.writer() != null
          && request.context() == null
          && trySendDirect(
              request.key(),
              description,
              (recipients, callback) -> {
                SimulatedHost fallback = direct.selectFallback(recipients);
                if (fallback != null) {
                  clocks.setClockHosts(
                      interval, Stream.concat(recipients.stream(), Stream.of(fallback)).toList());
                }
                direct.client.write(recipients, fallback, request, callback);
              },
              onResponse);
    }

    private boolean trySendDirectRead(Key key, Consumer<ReadResult> onResult) {
      return this.<ReadResult>trySendDirect(
          key,
          "read",
          (recipients, callback) -> direct.client.read(recipients, key, callback),
          response -> {
            if (response.isSuccess()) {
              onResult.accept(response.getResult());
            }
          });
    }

    private <T> boolean trySendDirect(
        Key key,
        Object description,
        BiConsumer<List<SimulatedHost>, ResultCallback<T>> call,
        Consumer<Response<T>> onResponse) {
      List<SimulatedHost> recipients = direct.selectRecipients(key);
      if (recipients.isEmpty()) {
        return false;
      }
      clocks.setClockHosts(interval, recipients);
      call.accept(
          recipients,
          Response.createCallback(
              response -> {
                counters.increment("direct " + getOutcome(response));
                simulator.trace(
                    () ->
                        key
                            + ": "
                            + description
                            + " to "
                            + recipients
                            + " -> "
                            + describeResponse(response));
                clocks.closeInterval(interval);
                onResponse.accept(response);
              }));
      return true;
    }

    /** Returns another request to the same coordinator. */
    Request openPipelinedRequest() {
      return new Request(host);
    }

    void sendWrite(
        Object description,
        WriteRequest request,
        BooleanSupplier mayHaveUnreplicatedContext,
        Consumer<Response<WriteOutcome>> onResponse) {
      if (trySendDirectWrite(description, request, onResponse)) {
        return;
      }
      initialTargets = health.listWriteTargets(host, request.key());
      boolean needsCheck = request.writer() != null && request.context() != null;
      List<SimulatedHost> readTargets =
          needsCheck ? health.listReadTargets(host, request.key()) : List.of();
      boolean hadReadQuorum = needsCheck && health.hasReadQuorum(host, request.key(), readTargets);
      Predicate<Response<?>> isValidCheckFailure =
          response ->
              needsCheck
                  && response.getErrorCode() == ErrorCode.OVERLOADED
                  && (!hadReadQuorum
                      || !health.hasReadQuorum(host, request.key(), readTargets)
                      || (response.getRefusalCause() == RefusalCause.UNREPLICATED_CONTEXT
                          && mayHaveUnreplicatedContext.getAsBoolean()));
      this.<WriteOutcome>send(
          () -> request.key() + ": " + description,
          callback -> node.getCoordinator().write(request, loop.getNanos(), callback),
          response -> {
            if (response.isSuccess()) {
              counters.increment("write " + response.getResult());
            } else if (isValidCheckFailure.test(response)) {
              counters.increment(
                  "write check failed " + (hadReadQuorum ? "with" : "without") + " read quorum");
            } else if (!isSuperseded(response) && !hasTooManySiblings(response)) {
              checkLiveness(request.key(), response);
            }
            onResponse.accept(response);
          });
    }

    void sendRead(Key key, boolean allowsStale, Consumer<ReadResult> onResult) {
      if (trySendDirectRead(key, onResult)) {
        return;
      }
      this.<ReadResult>send(
          () -> key + ": read",
          callback -> node.getCoordinator().read(key, allowsStale, loop.getNanos(), callback),
          response -> {
            if (response.isSuccess()) {
              counters.increment("read " + response.getResult().source());
              onResult.accept(response.getResult());
            }
          });
    }

    void sendRangeRead(RangeQuery query, Consumer<RangeResult> onResult) {
      this.<RangeResult>send(
          () -> query.tagKey() + ": range read",
          callback -> node.getRanges().readRange(query, loop.getNanos(), callback),
          response -> {
            if (response.isSuccess()) {
              counters.increment("range read");
              onResult.accept(response.getResult());
            }
          });
    }

    void sendChangeRead(ChangeQuery query, Consumer<Response<ChangeResult>> onResponse) {
      send(
          () -> "change feed from " + query.cursor(),
          callback -> node.getChanges().readChanges(query, loop.getNanos(), callback),
          onResponse);
    }

    private List<SimulatedHost> listHealthyTargets(Key key) {
      return health.listWriteTargets(host, key).stream().filter(initialTargets::contains).toList();
    }

    /** A write whose coordinator could reach two healthy nodes throughout is acknowledged. */
    private void checkLiveness(Key key, Response<?> response) {
      List<SimulatedHost> targets = listHealthyTargets(key);
      if (targets.size() >= 2) {
        simulator.fail(
            "a write of %s via %s failed although %s are healthy: %s"
                .formatted(key, host, targets, response.getErrorMessage()),
            null);
      }
    }

    private <T> void send(
        Supplier<String> description,
        Consumer<ResultCallback<T>> call,
        Consumer<Response<T>> onResponse) {
      var response = new Response<T>();
      var callback =
          new ResultCallback<T>() {
            @Override
            public void onSuccess(T result) {
              response.onSuccess(result);
              finishRequest();
            }

            @Override
            public void onFailure(ErrorCode code, String message) {
              response.onFailure(code, message);
              counters.increment("error " + code);
              finishRequest();
            }

            @Override
            public void onRefusal(ErrorCode code, RefusalCause cause, String message) {
              response.onRefusal(code, cause, message);
              counters.increment("error " + code);
              finishRequest();
            }

            void finishRequest() {
              simulator.trace(
                  () -> description.get() + " via " + host + " -> " + describeResponse(response));
              clocks.closeInterval(interval);
              onResponse.accept(response);
            }
          };
      loop.execute(() -> call.accept(callback));
      scheduleTimeout(description, response, loop.getPauseCount());
    }

    /** Promise 5: a coordinator that is neither paused nor killed answers within 2 s. */
    private void scheduleTimeout(
        Supplier<String> description, Response<?> response, long pauseCount) {
      simulator.schedule(
          SimulatedCluster.REQUEST_TIMEOUT.toNanos(),
          () -> {
            if (response.isDone()) {
              return;
            }
            if (loop.isKilled()) {
              simulator.trace(() -> description.get() + " via " + host + " -> no answer");
              clocks.closeInterval(interval);
            } else if (loop.getPauseCount() == pauseCount) {
              simulator.fail(
                  description.get() + " via " + host + " got no answer within 2 s", null);
            } else {
              scheduleTimeout(description, response, pauseCount);
            }
          });
    }
  }

  /** An error that begins with a node's name comes from a coordinator that serves no request. */
  static boolean mayBeStored(Response<?> response) {
    return response.isSuccess()
        || (response.getErrorCode() == ErrorCode.UNAVAILABLE
            && !response.getErrorMessage().startsWith("UNAVAILABLE node "));
  }

  /** A refused write whose context may still take effect has the code {@code UNAVAILABLE}. */
  static boolean isSuperseded(Response<?> response) {
    return response.getErrorCode() == ErrorCode.SUPERSEDED
        || response.getRefusalCause() == RefusalCause.REPLACED;
  }

  /** Returns whether the Java client would report {@code SUPERSEDED} after a direct attempt. */
  static boolean coversDirectAttempt(Response<?> response) {
    String message = response.getErrorMessage();
    return message.startsWith(ErrorCode.SUPERSEDED + " " + SupersededTerm.QUORUM_PREFIX)
        && SupersededTerm.parseMessage(message) != SupersededTerm.ENDING;
  }

  private static String getOutcome(Response<?> response) {
    if (!response.isSuccess()) {
      return String.valueOf(response.getErrorCode());
    }
    return response.getResult() instanceof ReadResult ? "read" : "write";
  }

  /** Only keys with tiny limits can have too many metadata entries. */
  private boolean hasTooManySiblings(Response<?> response) {
    return response.getRefusalCause() == RefusalCause.SIBLING_LIMIT
        || (cluster.getKeyLimits().maxEntryCount() < KeyLimits.DEFAULT.maxEntryCount()
            && response.getRefusalCause() == RefusalCause.METADATA_LIMIT);
  }

  private static String describeResponse(Response<?> response) {
    if (!response.isSuccess()) {
      return response.getErrorMessage();
    }
    if (response.getResult() instanceof ChangeResult page) {
      return page.entries().stream()
          .map(it -> it.key() + "=" + KeyClients.getValueNames(it.result().siblings()))
          .toList()
          .toString();
    }
    if (response.getResult() instanceof RangeResult page) {
      return page.entries().stream()
              .map(it -> KeyClients.getValueNames(it.result().siblings()))
              .toList()
          + " lastKey="
          + page.lastKey();
    }
    return response.getResult() instanceof ReadResult read
        ? read.source() + " " + KeyClients.getValueNames(read.siblings())
        : response.getResult().toString();
  }
}
