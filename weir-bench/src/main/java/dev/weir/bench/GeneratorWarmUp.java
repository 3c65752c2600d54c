package dev.weir.bench;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.bench.history.History;
import dev.weir.bench.history.WriteLog;
import dev.weir.bench.store.DataOperations;
import dev.weir.bench.store.ReplicaMap;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs a generator whose requests are discarded. Latency counts from the scheduled send time, so a
 * generator that still runs in the interpreter would add its own lag to the store's.
 */
final class GeneratorWarmUp implements DataOperations {
  static final long DURATION_MS = 2_000;

  private static final ReadResult NO_VALUE = new ReadResult(OK, "", List.of());

  private GeneratorWarmUp() {}

  /** Blocks for {@link #DURATION_MS}, and sends nothing to {@code store}. */
  static void runGenerator(BenchConfig config, BenchmarkTarget store, ReplicaMap replicaMap) {
    var log = new WriteLog(System.currentTimeMillis());
    var history = new History(config.ttlSeconds, config.createKeySpace("warmup", 0), log);
    try (Worker worker = Worker.start(config, history, store)) {
      long startNanos = System.nanoTime();
      var recorder = new RequestRecorder(replicaMap, config.watchedNode);
      recorder.beginPhase("warmup", startNanos);
      worker.startGenerator(
          new LoadGenerator(config, worker, new GeneratorWarmUp(), 0, recorder, startNanos));
      BenchRun.waitUntil(startNanos + TimeUnit.MILLISECONDS.toNanos(DURATION_MS));
    }
  }

  @Override
  public void write(Write write, Consumer<String> onReply) {
    onReply.accept(OK);
  }

  @Override
  public CompletableFuture<ReadResult> get(byte[] key) {
    return completedFuture(NO_VALUE);
  }

  @Override
  public CompletableFuture<List<ReadResult>> getAll(List<byte[]> keys) {
    return completedFuture(Collections.nCopies(keys.size(), NO_VALUE));
  }

  @Override
  public CompletableFuture<ReadResult> getLocal(String nodeName, byte[] key) {
    throw new UnsupportedOperationException("the warm-up runs no check");
  }

  @Override
  public CompletableFuture<long[]> getLocalSequences(String nodeName, List<byte[]> keys) {
    throw new UnsupportedOperationException("the warm-up runs no check");
  }

  @Override
  public CompletableFuture<List<String>> getReplicaNames(byte[] key) {
    throw new UnsupportedOperationException("the warm-up runs no check");
  }
}
