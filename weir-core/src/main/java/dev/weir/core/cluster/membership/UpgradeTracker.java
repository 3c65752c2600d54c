package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.AddressRule;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.StampRule;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.net.VersionRange;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.ProtocolState;
import dev.weir.core.ring.ViewEditor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes a rolling upgrade, on the metadata leader, in two updates of the {@link ProtocolState}.
 *
 * <ol>
 *   <li>Once every member speaks the new version, the ring requires it.
 *   <li>Once every member has persisted that ring, the version becomes active.
 * </ol>
 *
 * <p>With one update, a member that has not received it yet could forward a new encoding to a
 * process of the previous release. Such a process can start at any time, on an old directory.
 */
final class UpgradeTracker {
  /** {@code requiredVersion} is that of the sender's durable view, or 0 if it has none. */
  record Report(int maxVersion, int requiredVersion) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(UpgradeTracker.class);
  private static final int TARGET_VERSION = VersionRange.SUPPORTED.max();
  private static final long REPORT_TIMEOUT_MS = 700;

  private static final RpcMethod<Boolean, Report> GET_REPORT =
      RpcMethod.ofJson(
          39,
          "get protocol versions",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          new MessageSafety(AddressRule.RECORDED_SENDER, StampRule.EXEMPT),
          Boolean.class,
          Report.class);

  private final NodeContext context;
  private Set<NodeId> askedNodes = Set.of();
  private Map<NodeId, Report> reports = Map.of();

  UpgradeTracker(NodeContext context) {
    this.context = context;
  }

  /** Makes this node answer the leader. */
  static void serveReports(NodeContext context, ViewStore views) {
    context
        .rpc()
        .register(
            GET_REPORT,
            (sender, unused) -> {
              ClusterView view = views.getDurableView();
              return CompletableFuture.completedFuture(
                  new Report(
                      context.network().getProtocolVersions().max(),
                      view == null ? 0 : view.getControl().protocol().requiredVersion()));
            });
  }

  /**
   * Asks the members that were not ready, or all if there are none. An update needs all reports
   * from one round, because a member can return to the previous release.
   */
  CompletableFuture<Void> collectReports(ClusterView view) {
    ProtocolState protocol = view.getControl().protocol();
    List<NodeId> members =
        protocol.isCurrent() ? List.of() : view.getMemberList().getSortedUnbannedIds();
    List<NodeId> pendingNodes =
        members.stream()
            .filter(node -> askedNodes.contains(node) && !isReady(node, protocol))
            .toList();
    List<NodeId> nodes = pendingNodes.isEmpty() ? members : pendingNodes;
    return context
        .rpc()
        .callAll(nodes, GET_REPORT, true, REPORT_TIMEOUT_MS)
        .thenAccept(
            answers -> {
              askedNodes = Set.copyOf(nodes);
              reports = answers;
            });
  }

  void advanceUpgrade(ViewEditor editor) {
    ProtocolState protocol = editor.getBase().getControl().protocol();
    if (protocol.isCurrent()
        || !editor.getMemberList().getSortedUnbannedIds().stream()
            .allMatch(node -> isReady(node, protocol))) {
      return;
    }
    ProtocolState next =
        protocol.requiredVersion() < TARGET_VERSION
            ? new ProtocolState(TARGET_VERSION, protocol.activeVersion())
            : ProtocolState.CURRENT;
    LOGGER.info("every member is ready for {}", next);
    editor.setProtocol(next);
  }

  private boolean isReady(NodeId node, ProtocolState protocol) {
    Report report = reports.get(node);
    return report != null
        && report.maxVersion() >= TARGET_VERSION
        && report.requiredVersion() >= protocol.requiredVersion();
  }
}
