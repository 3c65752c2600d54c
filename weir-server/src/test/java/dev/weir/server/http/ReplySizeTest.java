package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.Node;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ValueBudget;
import dev.weir.server.auth.AuditLog;
import dev.weir.server.auth.Caller;
import dev.weir.server.auth.Principal;
import dev.weir.server.data.DataService;
import dev.weir.server.load.RequestLog;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reply's reservation covers its body, also if that is mostly metadata. */
class ReplySizeTest {
  @AutoClose private final NettyEventLoop loop = new NettyEventLoop("test", Settings.DEFAULTS);
  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost host = cluster.getHost(0);
  private final Router router = new Router();

  ReplySizeTest() {
    Node node = host.getNode();
    var service =
        new DataService(
            loop, node.getCoordinator(), node.getDirect(), node.getRanges(), node.getChanges());
    DataRoutes.register(
        router,
        service,
        new ValueBudget(1 << 30),
        new RouteTracer(host.getLoop(), new RequestLog(host.getLoop(), new Settings(Map.of()))));
  }

  private HttpReply sendRequest(String method, String uri) {
    CompletableFuture<HttpReply> reply = submitRequest(method, uri);
    cluster.runUntil(reply::isDone, SimulatedCluster.REQUEST_TIMEOUT);
    return reply.join();
  }

  private CompletableFuture<HttpReply> submitRequest(String method, String uri) {
    Router.Match match = router.findRoute(method, uri);
    long nowNanos = host.getLoop().getNanos();
    var call =
        new HttpCall(
            match.parameters(),
            match.repeatedValues(),
            EmptyHttpHeaders.INSTANCE,
            new byte[1],
            "",
            Caller.of(Principal.CLIENT, null, new AuditLog()),
            nowNanos,
            nowNanos,
            () -> true,
            () -> true);
    return cluster.submitCall(host, node -> ((Route) match.route()).handle(call));
  }

  private void writeSiblings(String key) {
    for (int index = 0; index < 60; index++) {
      assertThat(
              sendRequest("PUT", "/v1/kv/" + key + "?seq=1&writer=" + "w".repeat(125) + index)
                  .status())
          .isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/kv/{t}k",
        "/v1/kv?key={t}k",
        "/v1/range/t",
        "/v1/scan",
        "/v1/changes?cursor=START"
      })
  void reservesTheMetadataOfSiblings(String uri) {
    writeSiblings("{t}k");

    HttpReply reply = sendRequest("GET", uri);

    assertThat((long) reply.body().get().length).isBetween(60L * 125, reply.resultBytes() * 4 / 3);
  }

  @Test
  void errorQuotesLittleOfTheRequest() {
    HttpError error =
        catchThrowableOfType(
            HttpError.class, () -> router.findRoute("GET", "/" + "x".repeat(80_000)));

    assertThat(error.toReply().body().get()).hasSizeLessThan((int) BodyBudget.GUARANTEED_BYTES);
  }

  @Test
  void feedPageEndsAtItsMetadataLimit() throws IOException {
    String cursor =
        HttpReply.JSON
            .readTree(sendRequest("GET", "/v1/changes?cursor=NOW").body().get())
            .path("cursor")
            .asText();
    int keyCount = 100;
    for (int index = 0; index < keyCount; index++) {
      writeSiblings("k" + index);
    }

    Set<String> keys = new HashSet<>();
    for (int pageCount = 0; pageCount < 20; pageCount++) {
      byte[] body = sendRequest("GET", "/v1/changes?cursor=" + cursor).body().get();
      assertThat(body.length).isLessThan(3 << 19);
      JsonNode page = HttpReply.JSON.readTree(body);
      keys.addAll(page.findValuesAsText("key"));
      cursor = page.path("cursor").asText();
    }
    assertThat(keys).hasSize(keyCount);
  }

  @Test
  void batchReadsWaitOutsideTheCoordinatorDuringABacklog() {
    String uri = "/v1/kv?" + "key=k&".repeat(256);
    List<CompletableFuture<HttpReply>> replies =
        Stream.generate(() -> submitRequest("GET", uri)).limit(20).toList();
    int[] maxCount = {0};

    cluster.runUntil(
        () -> {
          maxCount[0] =
              Math.max(
                  maxCount[0], host.getNode().getCoordinator().getStatus().reads().inFlightCount());
          return replies.stream().allMatch(CompletableFuture::isDone);
        },
        SimulatedCluster.REQUEST_TIMEOUT);

    assertThat(maxCount[0]).isBetween(256, 20 * 256 / 2);
    assertThat(replies)
        .noneMatch(it -> new String(it.join().body().get(), US_ASCII).contains("error"));
  }
}
