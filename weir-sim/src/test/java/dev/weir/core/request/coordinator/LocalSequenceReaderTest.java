package dev.weir.core.request.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.context.NodeContext;
import dev.weir.core.store.Store;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The simulated disk has no queue, so these tests have a store that serves lookups in turn. */
class LocalSequenceReaderTest {
  private static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final long LOOKUP_NANOS = 300_000;
  private static final List<Key> KEYS =
      IntStream.range(0, 512).mapToObj(index -> Key.of("{vehicle}:" + index)).toList();

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost host = cluster.getHost(0);
  private final NodeContext context = host.getNode().getContext();
  private final LocalSequenceReader reader = createReader();
  private final List<Key> lookedUpKeys = new ArrayList<>();
  private boolean hasQueue = true;
  private long idleNanos = context.loop().getNanos();

  @Test
  void answersOrRefusesEachRequestOfAnOverload() {
    List<Response<long[]>> responses = Stream.generate(this::submitRequest).limit(32).toList();
    cluster.runFor(TIMEOUT.multipliedBy(10));

    List<Response<long[]>> answered = responses.stream().filter(Response::isSuccess).toList();
    assertThat(answered).hasSizeGreaterThanOrEqualTo(4);
    assertThat(responses)
        .allMatch(it -> it.isSuccess() || it.getErrorCode() == ErrorCode.OVERLOADED);
    assertThat(lookedUpKeys).hasSize(answered.size() * KEYS.size());
    assertThat(cluster.waitForResponse(submitRequest()).isSuccess()).isTrue();
  }

  /** Two at a time would answer 10 of them. */
  @Test
  void runsMoreRequestsAtATimeIfTheyDoNotDelayEachOther() {
    hasQueue = false;
    List<Response<long[]>> responses = Stream.generate(this::submitRequest).limit(16).toList();
    cluster.runFor(TIMEOUT);

    assertThat(responses).allMatch(Response::isSuccess);
  }

  @Test
  void looksUpKeysInTheOrderOfTheStore() {
    cluster.waitForResponse(submitRequest());

    assertThat(lookedUpKeys).hasSameSizeAs(KEYS).isSorted();
  }

  private Response<long[]> submitRequest() {
    var response = new Response<long[]>();
    reader.readSequences(host.getNode().getTopology().getView(), KEYS, TIMEOUT.toNanos(), response);
    return response;
  }

  private CompletableFuture<List<KeyState>> readMetadata(List<?> keys) {
    keys.forEach(key -> lookedUpKeys.add((Key) key));
    long nowNanos = context.loop().getNanos();
    idleNanos = (hasQueue ? Math.max(idleNanos, nowNanos) : nowNanos) + keys.size() * LOOKUP_NANOS;
    var states = new CompletableFuture<List<KeyState>>();
    context
        .loop()
        .schedule(
            idleNanos - nowNanos,
            () -> states.complete(Collections.nCopies(keys.size(), KeyState.EMPTY)));
    return states;
  }

  private LocalSequenceReader createReader() {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            method.isDefault()
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : readMetadata((List<?>) arguments[1]);
    var store =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
    return new LocalSequenceReader(
        new NodeContext(
            context.self(),
            context.settings(),
            context.loop(),
            context.clock(),
            context.stamps(),
            context.network(),
            context.messenger(),
            context.rpc(),
            store,
            context.blobs(),
            context.lineage(),
            context.keyLimits(),
            context.pendingBlobs()));
  }
}
