package dev.weir.bench;

import dev.weir.bench.check.ConvergenceCheck;
import dev.weir.bench.check.ReadBackSweep;
import dev.weir.bench.check.ReplicaTracker;
import dev.weir.bench.check.WorkerCheck;
import dev.weir.bench.findings.CheckResults;
import dev.weir.bench.findings.SweepResult;
import dev.weir.bench.history.History;
import dev.weir.bench.store.ReplicaMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Runs the sweeps of one generator's workers, with or without load. Methods block. */
final class Verifier implements AutoCloseable {
  private static final long REPLICA_MAP_REFRESH_SECONDS = 3;
  private static final int REPLICA_MAP_ATTEMPT_COUNT = 5;

  final List<Worker> workers;

  private final BenchConfig config;
  private final BenchmarkTarget store;

  Verifier(BenchConfig config, BenchmarkTarget store, List<History> histories) {
    this.config = config;
    this.store = store;
    workers = histories.stream().map(history -> Worker.start(config, history, store)).toList();
  }

  /** Throws {@link IllegalStateException} if the cluster does not answer or has no ring. */
  static ReplicaMap loadReplicaMap(BenchmarkTarget store) {
    RuntimeException failure = new IllegalStateException("no node is known");
    for (int attempt = 0; attempt < REPLICA_MAP_ATTEMPT_COUNT; attempt++) {
      try {
        return ReplicaMap.loadFromStore(store, getPartitionCount(store)).join();
      } catch (CompletionException e) {
        failure = e;
      }
    }
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    throw new IllegalStateException("cannot read the ring: " + cause.getMessage(), cause);
  }

  /** Uses the first node that answers with a ring, so that a frozen node causes no delay. */
  private static int getPartitionCount(BenchmarkTarget store) {
    CompletableFuture<Integer> partitionCount = new CompletableFuture<>();
    CompletableFuture.allOf(
            store.getNodeInfos().stream()
                .map(
                    future ->
                        future.thenAccept(
                            info -> {
                              if (info.partitionCount() > 0) {
                                partitionCount.complete(info.partitionCount());
                              }
                            }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (unused, error) ->
                partitionCount.completeExceptionally(
                    error != null
                        ? error
                        : new IllegalStateException("no node has one; run 'weir cluster init'")));
    return partitionCount.join();
  }

  /**
   * Checks promise 3, with times measured from {@code startNanos}. The check has its own threads,
   * because its scans and its class loading would delay the load that it runs beside.
   */
  Verdict checkConvergence(long startNanos, double readRate) {
    // Each worker first records the acknowledgements in its queue, so that the check covers them.
    List<Worker> checkers =
        workers.stream()
            .map(worker -> Worker.start(config, worker.call(() -> worker.history).join(), store))
            .toList();
    try {
      return runConvergenceChecks(checkers, startNanos, readRate);
    } finally {
      checkers.forEach(Worker::close);
    }
  }

  private Verdict runConvergenceChecks(List<Worker> checkers, long startNanos, double readRate) {
    ReplicaMap replicaMap = loadReplicaMap(store);
    Map<ReplicaTracker, Worker> trackers = new ConcurrentHashMap<>();
    List<CompletableFuture<SweepResult>> results =
        startChecks(
            checkers,
            worker -> {
              var tracker = new ReplicaTracker(worker.createCheckContext(), replicaMap);
              trackers.put(tracker, worker);
              return new ConvergenceCheck(
                  worker.createCheckContext(),
                  config.convergenceTimeoutSeconds,
                  Objects.requireNonNullElse(
                      config.convergenceDeadlineSeconds, Double.POSITIVE_INFINITY),
                  startNanos,
                  readRate * config.getWorkerShare(),
                  config.convergenceShare,
                  tracker);
            });
    // A worker ends when the run is closed, or after an error.
    results.forEach(workers.get(0)::failOnTermination);
    CompletableFuture<Void> finished =
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    var highestEpoch = new AtomicLong();
    var loadedEpoch = new AtomicLong(-1);
    while (!waitUntilDone(finished)) {
      // INFO replies give the addresses of nodes that have joined or returned.
      List<CompletableFuture<BenchmarkTarget.NodeInfo>> infos = store.getNodeInfos();
      long previousEpoch = highestEpoch.get();
      infos.forEach(
          info -> info.thenAccept(node -> highestEpoch.accumulateAndGet(node.epoch(), Math::max)));
      // The map costs one request per partition, so it is loaded only after a ring change.
      if (loadedEpoch.get() == previousEpoch) {
        continue;
      }
      // A failed refresh leaves the previous map in use until the next one.
      ReplicaMap.loadFromStore(store, replicaMap.getPartitionCount())
          .thenAccept(
              newMap -> {
                loadedEpoch.set(previousEpoch);
                trackers.forEach(
                    (tracker, worker) -> worker.execute(() -> tracker.updateReplicaMap(newMap)));
              });
    }
    SweepResult total = null;
    for (int index = 0; index < workers.size(); index++) {
      SweepResult result = results.get(index).join();
      CheckResults checks = workers.get(index).history.results;
      workers
          .get(index)
          .run(() -> checks.convergence = SweepResult.merge(checks.convergence, result));
      total = SweepResult.merge(total, result);
    }
    return GuaranteeChecks.evaluateConvergence(config, total);
  }

  private static boolean waitUntilDone(CompletableFuture<Void> future) {
    return future
        .thenApply(unused -> true)
        .completeOnTimeout(false, REPLICA_MAP_REFRESH_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  /** Checks promise 1. The load must have stopped. */
  void readBack() {
    List<CompletableFuture<SweepResult>> results =
        startChecks(
            workers,
            worker ->
                new ReadBackSweep(
                    worker.createCheckContext(),
                    config.verifyTimeoutSeconds,
                    Objects.requireNonNullElse(config.readBackSeconds, Double.POSITIVE_INFINITY)));
    for (int index = 0; index < workers.size(); index++) {
      SweepResult result = results.get(index).join();
      CheckResults checks = workers.get(index).history.results;
      workers.get(index).run(() -> checks.readBack = SweepResult.merge(checks.readBack, result));
    }
  }

  /** Calls {@code factory} on each worker's thread, and returns one result per worker. */
  private static List<CompletableFuture<SweepResult>> startChecks(
      List<Worker> workers, Function<Worker, WorkerCheck> factory) {
    return workers.stream()
        .map(worker -> worker.call(() -> worker.startCheck(factory.apply(worker))).join())
        .toList();
  }

  void addTo(RunResults results) {
    results.generatorIndexes().add(config.generatorIndex);
    workers.forEach(worker -> worker.run(() -> worker.history.addResultsTo(results.checks())));
  }

  @Override
  public void close() {
    workers.forEach(Worker::close);
  }
}
