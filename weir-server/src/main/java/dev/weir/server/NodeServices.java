package dev.weir.server;

import dev.weir.core.Node;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberState;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ValueBudget;
import dev.weir.server.admin.AdminRoutes;
import dev.weir.server.admin.DashboardRoutes;
import dev.weir.server.config.CredentialStore;
import dev.weir.server.data.DataService;
import dev.weir.server.http.Access;
import dev.weir.server.http.DataRoutes;
import dev.weir.server.http.HttpError;
import dev.weir.server.http.HttpReply;
import dev.weir.server.http.Router;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.server.metrics.ClusterMetricsRoute;
import dev.weir.server.metrics.MetricsRoute;
import dev.weir.server.peer.PeerNetwork;
import dev.weir.server.resp.RespServer;
import dev.weir.storage.io.DiskFaults;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Starts the core {@link Node} and its endpoints. Thread ownership: the event loop only. */
final class NodeServices {
  /** Longer than any request's deadline. */
  static final long DRAIN_TIMEOUT_MS = 2_500;

  private static final long DRAIN_POLL_MS = 10;

  final Node node;
  final RespServer respServer;
  final ValueBudget valueBudget;
  final Router router = new Router();
  private final NodeContext context;
  private final DataService service;

  NodeServices(
      NodeContext context,
      CredentialStore credentials,
      NettyEventLoop loop,
      PeerNetwork network,
      DiskFaults diskFaults,
      Executor worker) {
    this.context = context;
    node = new Node(context);
    valueBudget = context.store().getValueBudget();
    service = new DataService(loop, node.getCoordinator(), node.getDirect(), node.getRanges());
    respServer =
        new RespServer(
            context.self(),
            context.settings(),
            credentials.getAuthenticator(),
            loop,
            service,
            valueBudget,
            node.getTopology(),
            this::isUsable,
            this::hasDeparted,
            worker);
    node.getActivityMonitor().setShedCounter(() -> respServer.getStatus().shedRequestCount());
    node.getAdmin().setCredentialSource(credentials::getStatus);
    DataRoutes.register(router, service);
    AdminRoutes.registerRoutes(router, node, context.settings(), diskFaults);
    DashboardRoutes.registerRoutes(router);
    router
        .addRoute(
            "GET",
            "/metrics",
            Access.OPERATOR,
            new MetricsRoute(node, loop, network, respServer, service, credentials))
        .addRoute(
            "GET", "/metrics/cluster", Access.OPERATOR, new ClusterMetricsRoute(node.getAdmin()))
        .addRoute("GET", "/healthz", Access.PUBLIC, call -> replyStatus("alive"))
        .addRoute("GET", "/readyz", Access.PUBLIC, call -> checkReadiness(network));
  }

  private boolean isUsable(NodeId id) {
    return node.getHealth().isUsableForClients(id)
        && !(service.isDraining() && id.equals(context.selfId()));
  }

  /** A leaving node counts once it is empty, so that no request is in flight at its ban. */
  private boolean hasDeparted() {
    ClusterView view = node.getTopology().getView();
    NodeId selfId = context.selfId();
    return view != null
        && (view.isBanned(selfId)
            || (view.getMemberList().hasState(selfId, MemberState.LEAVING)
                && view.getOwnedPartitions(selfId).isEmpty()
                && context.store().getPartitionsWithData().isEmpty()));
  }

  private CompletableFuture<HttpReply> checkReadiness(PeerNetwork network) {
    ClusterView view = node.getTopology().getView();
    if (service.isDraining()) {
      throw new HttpError(503, "UNAVAILABLE", "this node is shutting down");
    }
    if (view == null || hasDeparted()) {
      throw new HttpError(503, "UNAVAILABLE", "this node is not a member of a cluster");
    }
    if (node.getTopology().isSurroundedByForeignNodes()
        || (network.hasRecentRefusal() && !isAnyPeerReachable(view))) {
      throw new HttpError(
          503,
          "UNAVAILABLE",
          "other nodes refuse this one, and it reaches no peer; their logs have the cause");
    }
    return replyStatus("ready");
  }

  private boolean isAnyPeerReachable(ClusterView view) {
    return view.getPeers(context.selfId()).stream().anyMatch(node.getHealth()::isReachable);
  }

  private static CompletableFuture<HttpReply> replyStatus(String status) {
    return CompletableFuture.completedFuture(HttpReply.ofJson(200, Map.of("status", status)));
  }

  /** Refuses new requests, and completes when the admitted ones are answered or time is up. */
  CompletableFuture<Void> drainRequests() {
    service.startDrain();
    return awaitIdle(context.loop().getNanos() + TimeUnit.MILLISECONDS.toNanos(DRAIN_TIMEOUT_MS))
        // Closing the blob store waits for this save. A reboot then does not set the clock back.
        .thenRun(() -> Futures.detachFuture(context.loop(), context.stamps().saveState()));
  }

  private CompletableFuture<Void> awaitIdle(long deadlineNanos) {
    boolean isFinished =
        (service.isIdle() && respServer.isIdle()) || context.loop().getNanos() - deadlineNanos > 0;
    // One more delay lets the last replies reach their sockets.
    CompletableFuture<Void> delay = context.loop().delayMillis(DRAIN_POLL_MS);
    return isFinished ? delay : delay.thenCompose(unused -> awaitIdle(deadlineNanos));
  }
}
