package dev.weir.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.bench.findings.MissingReplies;
import dev.weir.bench.history.History;
import dev.weir.bench.history.KeyKind;
import dev.weir.bench.history.WriteLog;
import dev.weir.protocol.Slots;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Measures the generator's side of the convergence check. 120 simulated nodes answer after 5 ms,
 * and hold every history key except one copy of each worker's first write.
 *
 * <p>Arguments: the key count and the worker count.
 */
final class ConvergenceBenchmark implements BenchmarkTarget {
  private static final int NODE_COUNT = 120;
  private static final int PARTITION_COUNT = 4096;

  private final Executor network = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);
  private volatile long lastScanNanos;

  public static void main(String[] arguments) {
    BenchConfig config = new BenchConfig();
    config.vehicleCount = 4_000_000;
    config.threadCount = Integer.parseInt(arguments[1]);
    long keyCount = Long.parseLong(arguments[0]) / config.threadCount;
    List<History> histories =
        IntStream.range(0, config.threadCount)
            .mapToObj(index -> createHistory(config, index, keyCount))
            .toList();
    try (var store = new ConvergenceBenchmark();
        var verifier = new Verifier(config, store, histories)) {
      long startNanos = System.nanoTime();
      System.out.println(verifier.checkConvergence(startNanos, config.convergenceRate).format());
      System.out.printf(
          "the first pass ended after %.1f s%n", (store.lastScanNanos - startNanos) / 1e9);
    }
  }

  private static History createHistory(BenchConfig config, int workerIndex, long keyCount) {
    long nowMs = System.currentTimeMillis();
    var history =
        new History(
            config.ttlSeconds, config.createKeySpace("run", workerIndex), new WriteLog(nowMs));
    for (long count = 0; count < keyCount; count++) {
      int vehicleIndex = ThreadLocalRandom.current().nextInt(history.keySpace.getVehicleCount());
      history.recordWriteReply(history.log.append(KeyKind.HISTORY, vehicleIndex, nowMs), OK, nowMs);
    }
    return history;
  }

  @Override
  public CompletableFuture<long[]> getLocalSequences(String nodeName, List<byte[]> keys) {
    if (keys.size() > 1) {
      lastScanNanos = System.nanoTime();
    }
    boolean isFirstReplica = getReplicaNames(keys.get(0)).join().get(0).equals(nodeName);
    return CompletableFuture.supplyAsync(
        () ->
            keys.stream()
                .mapToLong(ConvergenceBenchmark::parseSequence)
                .map(sequence -> sequence == 0 && isFirstReplica ? -1 : sequence)
                .toArray(),
        network);
  }

  private static long parseSequence(byte[] key) {
    String text = new String(key, US_ASCII);
    return Long.parseLong(text, text.lastIndexOf(':') + 1, text.length(), 10);
  }

  @Override
  public CompletableFuture<List<String>> getReplicaNames(byte[] key) {
    int partition = Slots.getSlot(key) / (Slots.SLOT_COUNT / PARTITION_COUNT);
    return CompletableFuture.completedFuture(
        IntStream.range(partition, partition + 3)
            .mapToObj(index -> "n" + index % NODE_COUNT)
            .toList());
  }

  @Override
  public List<CompletableFuture<NodeInfo>> getNodeInfos() {
    return List.of(CompletableFuture.completedFuture(new NodeInfo("n0", 1, PARTITION_COUNT, 0, 0)));
  }

  @Override
  public void write(Write write, Consumer<String> onReply) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ReadResult> get(byte[] key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<ReadResult>> getAll(List<byte[]> keys) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ReadResult> getLocal(String nodeName, byte[] key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public MissingReplies getMissingReplies() {
    return MissingReplies.NONE;
  }

  @Override
  public void close() {}
}
