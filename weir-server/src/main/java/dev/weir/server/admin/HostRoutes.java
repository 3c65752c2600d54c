package dev.weir.server.admin;

import dev.weir.core.Node;
import dev.weir.core.admin.StopCheck;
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
    router.addAction(
        PATH + "/add",
        Set.of("id", "dry_run"),
        call -> node.getOperations().addHost(call.requireParameter("id"), call.getFlag("dry_run")));
    router.addAction(
        PATH + "/remove",
        Set.of("id", "force", "accept_data_loss", "dry_run"),
        call ->
            node.getOperations()
                .removeHost(
                    call.requireParameter("id"),
                    call.getFlag("force"),
                    call.getFlag("accept_data_loss"),
                    call.getFlag("dry_run")));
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
