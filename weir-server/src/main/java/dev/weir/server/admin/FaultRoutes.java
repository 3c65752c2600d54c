package dev.weir.server.admin;

import static dev.weir.server.admin.OperatorRouter.getNumber;
import static dev.weir.server.admin.OperatorRouter.requireNumber;

import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpError;
import dev.weir.storage.io.DiskFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Fault injection under {@code /v1/faults}. A disk fault applies to this node alone. */
public final class FaultRoutes {
  /** Off by default because it lets an operator stall a disk. Turn it on in test clusters only. */
  public static final Setting<Boolean> ENABLED =
      Setting.ofBoolean("fault_injection.enabled", false);

  public static final List<Setting<?>> SETTINGS = List.of(ENABLED);

  private static final long MAX_DELAY_MS = 3_600_000;

  private final boolean isEnabled;
  private final ClusterOperations operations;
  private final DiskFaults diskFaults;

  FaultRoutes(Settings settings, ClusterOperations operations, DiskFaults diskFaults) {
    this.isEnabled = settings.get(ENABLED);
    this.operations = operations;
    this.diskFaults = diskFaults;
  }

  void addRoutes(OperatorRouter router) {
    addFault(router, "disk-delay", Set.of("delay_ms"), this::delayDisk);
    addFault(router, "disk-stall", Set.of(), call -> stallDisk());
    addFault(router, "hang-transfer", Set.of("node", "count"), this::hangTransfers);
    addFault(router, "clear", Set.of(), call -> clearFaults());
  }

  private void addFault(
      OperatorRouter router, String name, Set<String> parameters, OperatorRouter.Handler handler) {
    router.addAction(
        "/v1/faults/" + name,
        parameters,
        call -> {
          if (!isEnabled) {
            throw new HttpError(
                403, "REFUSED", "this node does not run with " + ENABLED.name() + "=true");
          }
          return handler.apply(call);
        });
  }

  private CompletableFuture<?> delayDisk(HttpCall call) {
    long delayMs = requireNumber(call, "delay_ms", 0, MAX_DELAY_MS);
    diskFaults.setSyncDelay(Duration.ofMillis(delayMs));
    return CompletableFuture.completedFuture(
        createReply("every sync of this node is delayed by " + delayMs + " ms"));
  }

  private CompletableFuture<?> stallDisk() {
    diskFaults.stall();
    return CompletableFuture.completedFuture(
        createReply("every sync of this node blocks until `weir fault clear`"));
  }

  private CompletableFuture<?> hangTransfers(HttpCall call) {
    String node = call.getParameter("node");
    int count = (int) getNumber(call, "count", 1, 1, Integer.MAX_VALUE);
    return operations.hangTransfers(node == null ? null : new NodeId(node), count);
  }

  private CompletableFuture<?> clearFaults() {
    diskFaults.clear();
    return operations
        .healTransfers()
        .thenApply(
            result -> createReply("this node's disk fault and all transfer faults are cleared"));
  }

  private static Map<String, String> createReply(String message) {
    return Map.of("message", message);
  }
}
