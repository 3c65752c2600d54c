package dev.weir.server.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.server.http.Router;
import dev.weir.server.load.ProxyReport;
import dev.weir.server.load.ProxyReports;
import dev.weir.server.load.RequestLog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The clients and the slow requests of this node, and of the proxies that have reported to it. */
public record LoadRoutes(RequestLog log, ProxyReports proxyReports) {
  private record ProxyBody(String proxy, String processId, long sequence, List<?> entries) {}

  public void registerRoutes(Router router) {
    var routes = new OperatorRouter(router);
    routes.addStatusQuery(
        "/v1/clients",
        Set.of(),
        call -> completedFuture(createBody(log.listClients(), ProxyReport::clients)));
    routes.addQuery(
        "/v1/slow-log",
        call ->
            completedFuture(
                createBody(log.getSlowLog().listRequests(), ProxyReport::slowRequests)));
  }

  private Map<String, ?> createBody(List<?> entries, Function<ProxyReport, List<?>> selectEntries) {
    return Map.of(
        "entries",
        entries,
        "proxies",
        proxyReports.listReports().stream()
            .map(
                it ->
                    new ProxyBody(
                        it.proxy(), it.processId(), it.sequence(), selectEntries.apply(it)))
            .toList());
  }
}
