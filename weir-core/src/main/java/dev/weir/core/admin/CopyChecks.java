package dev.weir.core.admin;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.cluster.dataloss.CopyStatus;
import dev.weir.core.cluster.dataloss.DataLossSummary;
import dev.weir.core.cluster.health.DiskCondition;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The health checks that fail until every write has its 3 copies, so that a node can be stopped.
 */
final class CopyChecks {

  private final Collection<NodeReport> reports;
  private final List<HealthCheck> checks = new ArrayList<>();

  CopyChecks(Collection<NodeReport> reports) {
    this.reports = reports;
  }

  /**
   * While {@code hasImpairedNode}, copies lag as a consequence, and that node's check names the
   * cause.
   */
  List<HealthCheck> listFailedChecks(ClusterView view, boolean hasImpairedNode) {
    long bannedCount =
        view.getPlacements().stream()
            .filter(it -> it.replicas().stream().anyMatch(view::isBanned))
            .count();
    if (bannedCount > 0) {
      addCheck(
          "%d of %d partitions lack a copy, because its node was removed by force"
              .formatted(bannedCount, view.getPartitionCount()),
          "transfer list");
    }
    if (!hasImpairedNode) {
      listLagCauses().forEach(cause -> addCheck(cause, "repair status"));
    }
    return checks;
  }

  List<String> listLagCauses() {
    List<String> causes = new ArrayList<>();
    checkNodes(
        causes,
        it -> it.copies().unsyncedOutage() || CopyStatus.isLagging(it.copies().syncLagMs()),
        "%s may lack writes that other replicas have");
    checkNodes(
        causes,
        it -> CopyStatus.isLagging(it.copies().hintAgeMs()),
        "the hints on %s have not reached all replicas");
    checkNodes(
        causes,
        it -> it.copies().unconfirmedNodeCount() > 0,
        "%s recorded a possible loss of copies, and not every related node has replicated its writes since then");
    return causes;
  }

  /**
   * Returns the age beyond which every acknowledged write has 3 copies, if the reports prove one.
   */
  Optional<Long> findReplicationLagMs(ClusterView view) {
    long lagMs = 0;
    for (NodeReport report : reports) {
      Long syncLagMs = report.copies().syncLagMs();
      Long hintAgeMs = report.copies().hintAgeMs();
      if (syncLagMs == null
          || hintAgeMs == null
          || report.problem() != null
          || DiskCondition.of(report.store()) != DiskCondition.WORKING
          || report.copies().unconfirmedNodeCount() > 0
          || report.repair().notCaughtUpPartitionCount() > 0
          || !report.dataLosses().isEmpty()) {
        return Optional.empty();
      }
      lagMs = Math.max(lagMs, Math.max(syncLagMs, hintAgeMs));
    }
    Set<NodeId> coveredNodes = new HashSet<>(view.getFences().fencedNodes());
    reports.forEach(report -> coveredNodes.add(new NodeId(report.name())));
    return coveredNodes.size() == view.getMembers().size() ? Optional.of(lagMs) : Optional.empty();
  }

  private void checkNodes(List<String> causes, Predicate<NodeReport> fails, String causeFormat) {
    List<String> names = reports.stream().filter(fails).map(NodeReport::name).toList();
    if (!names.isEmpty()) {
      causes.add(causeFormat.formatted(DataLossSummary.formatList(names)));
    }
  }

  private void addCheck(String cause, String progressCommand) {
    checks.add(
        new HealthCheck(
            HealthCode.COPIES_MISSING,
            "%s. Next: stop no node until this check passes; `weir %s` shows the progress"
                .formatted(cause, progressCommand)));
  }
}
