package dev.weir.server.admin;

import static dev.weir.server.admin.OperatorRouter.getChangeFlags;
import static dev.weir.server.admin.OperatorRouter.getNumber;
import static dev.weir.server.admin.OperatorRouter.requireNumber;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.core.Node;
import dev.weir.core.admin.ClusterAdmin;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Settings;
import dev.weir.protocol.Slots;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpError;
import dev.weir.server.http.Router;
import dev.weir.storage.io.DiskFaults;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The operator API under {@code /v1}; docs/cli.md describes it. Handlers run on the event loop. */
public final class AdminRoutes {
  private static final String DRY_RUN = "dry_run";
  private static final String ACCEPT_DATA_LOSS = "accept_data_loss";
  private static final String ACCEPT_RISK = "accept_risk";
  private static final long DEFAULT_VERIFY_TIMEOUT_MS = 300_000;
  private static final long MAX_VERIFY_TIMEOUT_MS = 86_400_000;

  private final Node node;
  private final ClusterAdmin admin;
  private final ClusterOperations operations;
  private final OperatorRouter router;

  private AdminRoutes(Router router, Node node) {
    this.node = node;
    this.admin = node.getAdmin();
    this.operations = node.getOperations();
    this.router = new OperatorRouter(router);
  }

  public static void registerRoutes(
      Router router, Node node, Settings settings, DiskFaults diskFaults) {
    AdminRoutes routes = new AdminRoutes(router, node);
    routes.addStatusRoutes();
    routes.addRepairRoutes();
    routes.addMembershipRoutes();
    routes.addTransferRoutes();
    new HostRoutes(node, routes::requireView).addRoutes(routes.router);
    new BackupRoutes(
            node.getBackup(),
            node.getDeliveryCheck(),
            node.getChanges(),
            node.getRepair().getCollectionHolds(),
            routes::requireView)
        .addRoutes(routes.router);
    new FaultRoutes(settings, node.getOperations(), diskFaults).addRoutes(routes.router);
  }

  private void addStatusRoutes() {
    router.addStatusQuery("/v1/status", Set.of(), call -> admin.getClusterStatus());
    router.addStatusQuery("/v1/node", Set.of(), call -> completedFuture(admin.getNodeReport()));
    router.addStatusQuery(
        "/v1/ring",
        Set.of(),
        call -> completedFuture(RingReplies.describeRing(node.getTopology().getView())));
    router.addStatusQuery(
        "/v1/locate",
        Set.of("key"),
        call -> completedFuture(RingReplies.locateKey(requireView(), call.requireBytes("key"))));
  }

  private void addRepairRoutes() {
    router.addStatusQuery("/v1/repair/status", Set.of(), call -> admin.getRepairStatus());
    router.addAction(
        "/v1/repair/start", Set.of("full"), call -> admin.startRepair(call.getFlag("full")));
    router.addAction("/v1/repair/acknowledge-loss", Set.of(), call -> admin.acknowledgeDataLoss());
    router.addAction(
        "/v1/repair/verify",
        Set.of("timeout_ms"),
        call ->
            admin.verifyReplicas(
                requireView(),
                getNumber(
                    call, "timeout_ms", DEFAULT_VERIFY_TIMEOUT_MS, 1, MAX_VERIFY_TIMEOUT_MS)));
  }

  private void addMembershipRoutes() {
    router.addAction(
        "/v1/cluster/init",
        Set.of("expect_nodes", "partitions", DRY_RUN),
        call ->
            admin.initCluster(
                (int) getNumber(call, "expect_nodes", 0, 0, Slots.SLOT_COUNT),
                (int) getNumber(call, "partitions", 0, 0, Slots.SLOT_COUNT),
                call.getFlag(DRY_RUN)));
    router.addAction(
        "/v1/nodes/{name}/add",
        Set.of("name", ACCEPT_RISK, DRY_RUN),
        call -> operations.addNodes(getNodes(call, "name"), getChangeFlags(call)));
    router.addAction(
        "/v1/nodes/{name}/remove",
        Set.of("name", "force", ACCEPT_DATA_LOSS, ACCEPT_RISK, DRY_RUN),
        call -> operations.removeNodes(getNodes(call, "name"), getChangeFlags(call)));
    router.addAction(
        "/v1/nodes/{name}/replace",
        Set.of("name", "with", ACCEPT_DATA_LOSS, ACCEPT_RISK, DRY_RUN),
        this::replaceNodes);
  }

  private CompletableFuture<?> replaceNodes(HttpCall call) {
    List<NodeId> nodes = getNodes(call, "name");
    List<NodeId> replacements = call.getParameter("with") == null ? nodes : getNodes(call, "with");
    if (!replacements.equals(nodes)) {
      return operations.replaceNodes(nodes, replacements, getChangeFlags(call));
    }
    if (nodes.size() > 1) {
      throw HttpError.createBadRequest(
          "several nodes need their replacements in --with; record a new address for one node at a time");
    }
    return operations.replaceNode(
        nodes.get(0), null, call.getFlag(ACCEPT_DATA_LOSS), call.getFlag(DRY_RUN));
  }

  private void addTransferRoutes() {
    router.addStatusQuery(
        "/v1/transfers",
        Set.of(),
        call -> operations.listTransfers().thenApply(list -> Map.of("transfers", list)));
    router.addAction(
        "/v1/transfers/{id}/abort",
        Set.of("id", DRY_RUN),
        call -> operations.abortTransfer(getTransferId(call), call.getFlag(DRY_RUN)));
    router.addAction(
        "/v1/transfers/{id}/force",
        Set.of("id", DRY_RUN),
        call -> operations.forceTransfer(getTransferId(call), call.getFlag(DRY_RUN)));
  }

  private ClusterView requireView() {
    ClusterView view = node.getTopology().getView();
    if (view == null) {
      throw new HttpError(503, "NOT_JOINED", "this node has no ring yet; see `weir status`");
    }
    return view;
  }

  private static List<NodeId> getNodes(HttpCall call, String parameterName) {
    return OperatorRouter.requireList(call, parameterName).stream().map(NodeId::new).toList();
  }

  private static long getTransferId(HttpCall call) {
    return requireNumber(call, "id", 0, Long.MAX_VALUE);
  }
}
