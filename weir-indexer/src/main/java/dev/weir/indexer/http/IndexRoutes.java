package dev.weir.indexer.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.indexer.feed.FeedFollower;
import dev.weir.indexer.feed.IndexDefinition;
import dev.weir.indexer.feed.LiveIndex;
import dev.weir.indexer.index.SpatialIndex;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.admin.DashboardRoutes;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.data.Arguments;
import dev.weir.server.http.Access;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpError;
import dev.weir.server.http.HttpReply;
import dev.weir.server.http.RequestGuard;
import dev.weir.server.http.Router;
import dev.weir.server.metrics.MetricSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP port of an indexer.
 *
 * @param densityExecutor runs the queries that read most of the index, so that they delay no other
 */
public record IndexRoutes(
    LiveIndex live, Authenticator authenticator, Executor queryExecutor, Executor densityExecutor) {
  private static final int DEFAULT_LIMIT = ViewportStream.MAX_KEY_COUNT;

  private record Description(String name, List<String> fields, boolean loaded, long lagMs) {}

  public Router createRouter() {
    String path = "/v1/indexes/" + live.definition().name();
    Router router =
        new Router()
            .addRoute("GET", path, Access.CLIENT, this::queryBox)
            .addRoute("GET", path + "/density", Access.CLIENT, this::queryDensity)
            .addRoute("GET", "/v1/indexes", Access.CLIENT, this::listIndexes)
            .addRoute("GET", "/metrics", Access.MONITOR, this::readMetrics);
    for (String method : List.of("GET", "HEAD", "OPTIONS")) {
      router
          .addRoute(method, "/healthz", Access.PUBLIC, call -> replyStatus("alive", null))
          .addRoute(
              method,
              "/readyz",
              Access.PUBLIC,
              call -> replyStatus("ready", live.findUnreadyMessage()));
    }
    DashboardRoutes.addFile(router, "/", IndexRoutes.class, "map/index.html");
    for (String name :
        List.of(
            "style.css",
            "icon.svg",
            "main.js",
            "view.js",
            "layers.js",
            "source.js",
            "countries-50m.json")) {
      DashboardRoutes.addFile(router, "/map/" + name, IndexRoutes.class, "map/" + name);
    }
    return router;
  }

  private static void requireAvailable(@Nullable String problem) {
    if (problem != null) {
      throw HttpError.of(ErrorCode.UNAVAILABLE, problem);
    }
  }

  private static CompletableFuture<HttpReply> replyStatus(String status, @Nullable String problem) {
    requireAvailable(problem);
    return completedFuture(HttpReply.ofJson(200, Map.of("status", status)));
  }

  private CompletableFuture<HttpReply> listIndexes(HttpCall call) {
    call.checkParameterNames(Set.of());
    FeedFollower.Status status = live.feedStatus().get();
    IndexDefinition definition = live.definition();
    var description =
        new Description(
            definition.name(), definition.fieldPaths(), status.isLoaded(), status.lagMs());
    return completedFuture(HttpReply.ofJson(200, Map.of("indexes", List.of(description))));
  }

  private CompletableFuture<HttpReply> queryBox(HttpCall call) {
    BoxQuery query = BoxQuery.parseCall(call, live.definition(), "limit");
    boolean isStream = HttpReply.acceptsEvents(call.headers());
    int limit =
        parseLimit(call, isStream ? ViewportStream.MAX_KEY_COUNT : LiveIndex.MAX_RESULT_COUNT);
    Function<HttpCall, Viewport> viewport = next -> Viewport.runQuery(live, query, next, limit);
    return startQuery(
        call,
        queryExecutor,
        () ->
            isStream
                ? new ViewportStream(viewport, queryExecutor).createFirstEvent(call)
                : viewport.apply(call).toReply());
  }

  private static int parseLimit(HttpCall call, int maxLimit) {
    byte[] text = call.parameters().get("limit");
    long limit = text == null ? DEFAULT_LIMIT : Arguments.parseInteger("limit", text, 1);
    if (limit > maxLimit) {
      throw HttpError.createBadRequest("limit must be at most " + maxLimit + ", but is " + limit);
    }
    return (int) limit;
  }

  private CompletableFuture<HttpReply> queryDensity(HttpCall call) {
    BoxQuery query = BoxQuery.parseCall(call, live.definition(), "grid");
    String size = call.requireParameter("grid");
    return startQuery(
        call,
        densityExecutor,
        () ->
            DensityGrid.countKeys(live, query.toSelection(call, System.currentTimeMillis()), size)
                .toReply());
  }

  /** A map that is dragged abandons many queries, which must not delay the current one. */
  private CompletableFuture<HttpReply> startQuery(
      HttpCall call, Executor executor, Supplier<HttpReply> query) {
    requireAvailable(live.findLoadingMessage());
    return CompletableFuture.supplyAsync(
        () -> {
          requireAvailable(call.isConnected().getAsBoolean() ? null : "the connection is closed");
          return query.get();
        },
        executor);
  }

  private CompletableFuture<HttpReply> readMetrics(HttpCall call) {
    RequestGuard.refuseAnonymousMonitor(call, authenticator);
    return completedFuture(encodeMetrics());
  }

  private HttpReply encodeMetrics() {
    FeedFollower.Status feed = live.feedStatus().get();
    SpatialIndex.Status index = live.index().getStatus();
    String[] labels = {"index", live.definition().name()};
    byte[] text =
        new MetricSet()
            .addGauge(
                "weir_index_loaded",
                "1 once the index has been complete.",
                feed.isLoaded() ? 1 : 0,
                labels)
            .addGauge(
                "weir_index_lag_seconds",
                "The index has every write that got OK longer ago.",
                feed.lagMs() / 1e3,
                labels)
            .addGauge("weir_index_keys", "Keys with a position.", index.keyCount(), labels)
            .addCounter(
                "weir_index_updates",
                "Entries received from the change feed.",
                index.updateCount(),
                labels)
            .addCounter(
                "weir_index_invalid_values",
                "Entries without a valid position.",
                index.invalidCount(),
                labels)
            .addCounter(
                "weir_index_outdated_updates",
                "Entries ignored because the index had a later report.",
                index.outdatedCount(),
                labels)
            .addCounter(
                "weir_index_feed_errors",
                "Failed reads of the change feed.",
                feed.errorCount(),
                labels)
            .addCounter(
                "weir_index_rebuilds",
                "Ranges of slots that were read again from the start.",
                feed.rebuildCount(),
                labels)
            .addGauge(
                "weir_index_heap_used_bytes",
                "Heap in use, including garbage.",
                Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory(),
                labels)
            .addGauge(
                "weir_index_heap_max_bytes",
                "The limit of the heap.",
                Runtime.getRuntime().maxMemory(),
                labels)
            .encodeText();
    return HttpReply.ofBytes(200, "text/plain; version=0.0.4; charset=utf-8", text);
  }
}
