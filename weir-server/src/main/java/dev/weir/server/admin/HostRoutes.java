package dev.weir.server.admin;

import static dev.weir.server.admin.OperatorRouter.getChangeFlags;
import static dev.weir.server.admin.OperatorRouter.requireList;

import dev.weir.core.Node;
import dev.weir.core.admin.StopCheck;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.membership.Hosts;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.ring.ClusterView;
import dev.weir.server.config.HostPort;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The operations on all nodes of one host, under {@code /v1/hosts}. */
record HostRoutes(Node node, Supplier<ClusterView> viewSource) {
  private static final String PATH = "/v1/hosts/{id}";

  void addRoutes(OperatorRouter router) {
    router.addStatusQuery(
        PATH + "/nodes", Set.of("id"), call -> describeHost(call.requireParameter("id")));
    router.addStatusQuery(
        PATH + "/can-stop", Set.of("id"), call -> checkStop(call.requireParameter("id")));
    ClusterOperations operations = node.getOperations();
    router.addAction(
        PATH + "/add",
        Set.of("id", "accept_risk", "dry_run"),
        call -> operations.addHosts(requireList(call, "id"), getChangeFlags(call)));
    router.addAction(
        PATH + "/remove",
        Set.of("id", "force", "accept_data_loss", "accept_risk", "dry_run"),
        call -> operations.removeHosts(requireList(call, "id"), getChangeFlags(call)));
    router.addAction(
        PATH + "/replace",
        Set.of("id", "with", "accept_data_loss", "accept_risk", "dry_run"),
        call ->
            operations.replaceHosts(
                requireList(call, "id"), requireList(call, "with"), getChangeFlags(call)));
  }

  private CompletableFuture<?> describeHost(String hostId) {
    Map<String, String> addresses = new TreeMap<>();
    for (NodeDescriptor member : Hosts.requireMembers(viewSource.get(), hostId)) {
      addresses.put(member.id().name(), HostPort.of(member).toString());
    }
    return CompletableFuture.completedFuture(Map.of("addresses", addresses));
  }

  private CompletableFuture<StopCheck> checkStop(String hostId) {
    ClusterView startView = viewSource.get();
    return node.getAdmin()
        .getClusterStatus()
        .thenApply(status -> StopCheck.evaluate(startView, viewSource.get(), status, hostId));
  }
}
