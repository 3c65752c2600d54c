package dev.weir.cli.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.Polling;
import dev.weir.cli.local.LocalNode;
import dev.weir.client.ReadResult;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirException;
import dev.weir.client.WriteOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Writes and reads the keys that a scenario checks itself, beside the load. Thread-safe. */
final class Keys implements AutoCloseable {
  static final WriteOptions FIRST_REPORT = WriteOptions.ofWriter("vehicle", 1);
  private static final int BATCH_SIZE = 250;
  private static final int SWEEP_MARGIN_SECONDS = 15;
  private static final int VALUE_BYTES = 1024;
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * One node's own reply to a write.
   *
   * @param code {@code OK}, {@code HINTED} or an error code
   * @param body the whole reply, so that a failed assertion shows the error text
   */
  record Outcome(String code, long elapsedMs, String body) {
    boolean isAcknowledged() {
      return code.equals("OK") || code.equals("HINTED");
    }
  }

  final WeirClient client;
  private final Nodes nodes;
  private final Map<String, InetSocketAddress> addressesByName = new ConcurrentHashMap<>();
  private final List<String> storedKeys = new CopyOnWriteArrayList<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  Keys(String seeds, Nodes nodes) {
    this.nodes = nodes;
    client =
        Waits.waitForResult(
            Waits.TIMEOUT, WeirClient.builder().seeds(seeds).eventLoopThreadCount(1)::build);
    warmUpHttpClient();
  }

  /** The first request loads this JVM's HTTP classes, which must not count as a node's time. */
  private void warmUpHttpClient() {
    int httpPort = nodes.cluster.getNode(nodes.listNames().get(0)).httpPort();
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + httpPort + "/v1/node"));
    http.sendAsync(request.timeout(Waits.TIMEOUT).build(), HttpResponse.BodyHandlers.ofString())
        .join();
    parseCode("{}");
  }

  static List<String> createKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + ":" + index).toList();
  }

  /** The 1 KB value that {@link #writeAll} stores. It starts with a text that no other has. */
  static String getValue(String key) {
    String marker = "<value of " + key + ">";
    return marker + ".".repeat(VALUE_BYTES - marker.length());
  }

  static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }

  static List<String> getValues(ReadResult result) {
    return result.siblings().stream().map(sibling -> new String(sibling.value(), UTF_8)).toList();
  }

  static List<String> selectAcknowledged(List<String> keys, List<Outcome> outcomes) {
    return IntStream.range(0, keys.size())
        .filter(index -> outcomes.get(index).isAcknowledged())
        .mapToObj(keys::get)
        .toList();
  }

  /** Returns the first key with {@code prefix} whose replicas satisfy {@code condition}. */
  String findKey(String prefix, Predicate<List<String>> condition) {
    return createKeys(prefix, 1_000).stream()
        .filter(key -> condition.test(nodes.listReplicas(key)))
        .findFirst()
        .orElseThrow();
  }

  /** Writes keys that never change again, which {@link #waitForAllCopies} then expects. */
  List<String> writeAll(String prefix, int count) {
    List<String> keys = createKeys(prefix, count);
    writeAll(keys, FIRST_REPORT);
    storedKeys.addAll(keys);
    return keys;
  }

  /** Repeats each write until it is acknowledged, so {@code options} must name a writer. */
  void writeAll(List<String> keys, WriteOptions options) {
    callAll(keys, key -> client.put(encode(key), encode(getValue(key)), options));
  }

  ReadResult read(String key) {
    return readAll(List.of(key)).get(0);
  }

  List<ReadResult> readAll(List<String> keys) {
    return callAll(keys, key -> client.get(encode(key)));
  }

  List<ReadResult> readLocal(String name, List<String> keys) {
    return callAll(keys, key -> readCopy(name, key));
  }

  private CompletableFuture<ReadResult> readCopy(String name, String key) {
    return client.getLocal(addressesByName.computeIfAbsent(name, this::getAddress), encode(key));
  }

  private InetSocketAddress getAddress(String name) {
    return new InetSocketAddress(
        InetAddress.getLoopbackAddress(), nodes.cluster.getNode(name).clientPort());
  }

  /** Asserts the values in each preferred replica's own copy of {@code key}. */
  void assertReplicasHold(String key, String... expectedValues) {
    for (String name : nodes.listReplicas(key)) {
      assertThat(getValues(readLocal(name, List.of(key)).get(0)))
          .as("%s on %s", key, name)
          .containsExactlyInAnyOrder(expectedValues);
    }
  }

  /** Asserts that the node holds exactly the written value of each key that it replicates. */
  void assertNodeHolds(String name, List<String> keys) {
    List<List<String>> replicas = callAll(keys, key -> client.getReplicas(encode(key)));
    List<String> ownedKeys =
        IntStream.range(0, keys.size())
            .filter(index -> replicas.get(index).contains(name))
            .mapToObj(keys::get)
            .toList();
    assertThat(ownedKeys).as("keys that %s replicates", name).isNotEmpty();
    assertValues("copy on " + name, ownedKeys, readLocal(name, ownedKeys));
  }

  /**
   * Waits until each replica holds each key of {@link #writeAll(String, int)} and each acknowledged
   * key of {@link #putAllThrough}, and fails if that is not confirmed by {@code deadlineNanos}.
   */
  void waitForAllCopies(long deadlineNanos) {
    List<String> keys = List.copyOf(storedKeys);
    for (int start = 0; start < keys.size(); start += BATCH_SIZE) {
      long startNanos = System.nanoTime();
      List<String> batch = keys.subList(start, Math.min(keys.size(), start + BATCH_SIZE));
      Waits.waitForAssertion(
          Duration.ofNanos(deadlineNanos - startNanos), () -> assertCopies(batch));
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds left to confirm the copies of %d keys", keys.size() - start)
          .isPositive();
      double secondsLeft = Math.max(1, (deadlineNanos - startNanos) / 1e9 - SWEEP_MARGIN_SECONDS);
      double rate = Parameters.getSweepRate(keys.size() - start, secondsLeft);
      long batchNanos = (long) (1e9 * Parameters.REPLICA_COUNT * batch.size() / rate);
      Polling.sleep(Duration.ofNanos(Math.max(0, startNanos + batchNanos - System.nanoTime())));
    }
  }

  private void assertCopies(List<String> keys) {
    List<List<ReadResult>> copies = callAll(keys, this::readCopies);
    for (int index = 0; index < Parameters.REPLICA_COUNT; index++) {
      int replicaIndex = index;
      List<ReadResult> results = copies.stream().map(each -> each.get(replicaIndex)).toList();
      assertValues("copy on replica " + index, keys, results);
    }
  }

  private CompletableFuture<List<ReadResult>> readCopies(String key) {
    return client
        .getReplicas(encode(key))
        .thenApply(names -> names.stream().map(name -> readCopy(name, key)).toList())
        .thenCompose(
            reads ->
                CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                    .thenApply(unused -> reads.stream().map(CompletableFuture::join).toList()));
  }

  /** Asserts that a quorum read of each key returns exactly its written value. */
  void assertReadable(List<String> keys) {
    assertValues("quorum read", keys, readAll(keys));
  }

  private static void assertValues(String source, List<String> keys, List<ReadResult> results) {
    List<String> wrongKeys =
        IntStream.range(0, keys.size())
            .filter(i -> !getValues(results.get(i)).equals(List.of(getValue(keys.get(i)))))
            .mapToObj(i -> keys.get(i) + " with " + results.get(i).siblings().size() + " siblings")
            .toList();
    assertThat(wrongKeys.stream().limit(5))
        .as("%s: %d of %d keys lack their value", source, wrongKeys.size(), keys.size())
        .isEmpty();
  }

  /** Sends one write to the node {@code name}, with no hedge, retry or client deadline. */
  CompletableFuture<Outcome> putThrough(String name, String key, String value, String query) {
    LocalNode node = nodes.cluster.getNode(name);
    String path =
        "/v1/kv/" + AdminClient.encodeComponent(key) + (query.isEmpty() ? "" : "?") + query;
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.httpPort() + path))
            .timeout(Duration.ofSeconds(20))
            .PUT(HttpRequest.BodyPublishers.ofString(value))
            .build();
    long startNanos = System.nanoTime();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(
            reply ->
                new Outcome(
                    parseCode(reply.body()),
                    (System.nanoTime() - startNanos) / 1_000_000,
                    reply.body()));
  }

  /** Writes each key once through {@code name}, without a writer, and runs the deadline check. */
  List<Outcome> putAllThrough(String name, List<String> keys) {
    List<Outcome> outcomes = callAll(keys, key -> putThrough(name, key, getValue(key), ""));
    if (Parameters.CHECKS_TIMING) {
      assertThat(outcomes).as("replies of %s", name).allMatch(each -> each.elapsedMs <= 2_000);
    }
    storedKeys.addAll(selectAcknowledged(keys, outcomes));
    return outcomes;
  }

  private static String parseCode(String body) {
    try {
      JsonNode reply = JSON.readTree(body);
      return reply.path("outcome").asText(reply.path("error").asText());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs {@code call} for each key, in batches, and repeats it after a {@link WeirException}. */
  static <T> List<T> callAll(List<String> keys, Function<String, CompletableFuture<T>> call) {
    List<T> results = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += BATCH_SIZE) {
      List<String> batch = keys.subList(start, Math.min(keys.size(), start + BATCH_SIZE));
      List<CompletableFuture<T>> futures = batch.stream().map(call).toList();
      for (int i = 0; i < batch.size(); i++) {
        String key = batch.get(i);
        Optional<T> result = findResult(futures.get(i));
        if (result.isPresent()) {
          results.add(result.get());
        } else {
          Waits.waitUntil(
              "a reply for " + key,
              () -> findResult(call.apply(key)).map(results::add).isPresent());
        }
      }
    }
    return results;
  }

  private static <T> Optional<T> findResult(CompletableFuture<T> future) {
    try {
      return Optional.of(future.join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof WeirException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
