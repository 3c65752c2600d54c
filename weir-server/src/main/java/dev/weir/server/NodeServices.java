package dev.weir.server;

import dev.weir.core.Node;
import dev.weir.core.context.NodeContext;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ValueBudget;
import dev.weir.server.admin.AdminRoutes;
import dev.weir.server.admin.DashboardRoutes;
import dev.weir.server.admin.LoadRoutes;
import dev.weir.server.admin.UserRoutes;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.auth.UserDirectory;
import dev.weir.server.config.CredentialStore;
import dev.weir.server.data.DataService;
import dev.weir.server.health.CatchUpProbe;
import dev.weir.server.health.Readiness;
import dev.weir.server.health.ReadinessMonitor;
import dev.weir.server.http.Access;
import dev.weir.server.http.DataRoutes;
import dev.weir.server.http.HttpError;
import dev.weir.server.http.HttpReply;
import dev.weir.server.http.RouteTracer;
import dev.weir.server.http.Router;
import dev.weir.server.load.ProxyReports;
import dev.weir.server.load.RequestLog;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.server.metrics.ClusterMetricsRoute;
import dev.weir.server.metrics.MetricsRoute;
import dev.weir.server.metrics.PortMetrics;
import dev.weir.server.peer.PeerNetwork;
import dev.weir.server.resp.RespServer;
import dev.weir.storage.io.DiskFaults;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Starts the core {@link Node} and its endpoints. Thread ownership: the event loop only. */
final class NodeServices {
  /** Longer than any request's deadline. */
  static final long DRAIN_TIMEOUT_MS = 2_500;

  final Node node;
  final RespServer respServer;
  final ValueBudget valueBudget;
  final Router router = new Router();
  private final NodeContext context;
  private final DataService service;
  private final ReadinessMonitor readiness;
  private final CatchUpProbe catchUpProbe;

  NodeServices(
      NodeContext context,
      CredentialStore credentials,
      Authenticator authenticator,
      NettyEventLoop loop,
      PeerNetwork network,
      DiskFaults diskFaults,
      Executor worker) {
    this.context = context;
    node = new Node(context);
    valueBudget = context.store().getValueBudget();
    service =
        new DataService(
            loop, node.getCoordinator(), node.getDirect(), node.getRanges(), node.getChanges());
    readiness =
        new ReadinessMonitor(
            node, service::isDraining, network::hasRecentRefusal, network::isPortClosed);
    catchUpProbe = new CatchUpProbe(node.getAdmin(), loop);
    RequestLog requestLog = new RequestLog(loop, context.settings()).start();
    var proxyReports = new ProxyReports(loop::getNanos);
    respServer =
        RespServer.createForNode(
            new RespServer.Context(
                context.self(),
                context.settings(),
                authenticator,
                loop,
                valueBudget,
                worker,
                requestLog),
            service,
            node.getTopology(),
            readiness,
            proxyReports);
    node.getActivityMonitor().setShedCounter(() -> respServer.getStatus().shedRequestCount());
    node.getAdmin().setCredentialSource(credentials::getStatus);
    node.getActivityMonitor().setLoadSource(requestLog::summarizeLoad);
    DataRoutes.register(router, service, valueBudget, new RouteTracer(loop, requestLog));
    new LoadRoutes(requestLog, proxyReports).registerRoutes(router);
    AdminRoutes.registerRoutes(router, node, context.settings(), diskFaults);
    new UserRoutes(node.getOperations(), authenticator).registerRoutes(router);
    followUsers(node.getTopology(), authenticator.getUsers());
    DashboardRoutes.registerRoutes(router);
    router
        .addRoute(
            "GET",
            "/metrics",
            Access.MONITOR,
            new MetricsRoute(
                node,
                network,
                service,
                new PortMetrics(loop, respServer, requestLog, credentials, authenticator)))
        .addRoute(
            "GET", "/metrics/cluster", Access.MONITOR, new ClusterMetricsRoute(node.getAdmin()));
    // HAProxy's default check is OPTIONS, and many monitors send HEAD.
    for (String method : List.of("GET", "HEAD", "OPTIONS")) {
      router
          .addRoute(method, "/healthz", Access.PUBLIC, call -> replyStatus("alive"))
          .addRoute(method, "/readyz", Access.PUBLIC, call -> checkReadiness())
          .addRoute(method, "/readyz/caught-up", Access.PUBLIC, call -> checkCaughtUp());
    }
  }

  /** The stored view has the users, so a node that restarts alone authenticates them. */
  private static void followUsers(Topology topology, UserDirectory users) {
    Runnable listener =
        () -> {
          ClusterView view = topology.getView();
          if (view != null) {
            users.applyTable(view.getControl().users());
          }
        };
    topology.addListener(listener);
    listener.run();
  }

  /** For an orchestrator that stops the next node once this one counts for all its quorums. */
  private CompletableFuture<HttpReply> checkCaughtUp() {
    if (!catchUpProbe.isCaughtUp()) {
      throw new HttpError(503, "UNAVAILABLE", "this node has not caught up, or cannot write");
    }
    return checkReadiness();
  }

  private CompletableFuture<HttpReply> checkReadiness() {
    Readiness state = readiness.getReadiness();
    if (state != Readiness.READY) {
      throw new HttpError(503, "UNAVAILABLE", state.getDescription());
    }
    return replyStatus("ready");
  }

  private static CompletableFuture<HttpReply> replyStatus(String status) {
    return CompletableFuture.completedFuture(HttpReply.ofJson(200, Map.of("status", status)));
  }

  /** Refuses new requests, and completes when the admitted ones are answered or time is up. */
  CompletableFuture<Void> drainRequests() {
    service.startDrain();
    respServer.updateRoutingNotices();
    return respServer
        .awaitIdle(
            service::isIdle,
            context.loop().getNanos() + TimeUnit.MILLISECONDS.toNanos(DRAIN_TIMEOUT_MS))
        // Closing the blob store waits for this save. A reboot then does not set the clock back.
        .thenRun(() -> Futures.detachFuture(context.loop(), context.stamps().saveState()));
  }
}
