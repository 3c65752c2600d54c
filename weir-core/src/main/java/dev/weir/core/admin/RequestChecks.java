package dev.weir.core.admin;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.admin.NodeActivity.RequestCounts;
import dev.weir.core.cluster.dataloss.DataLossSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The health checks on what clients were answered, whatever the cause. */
final class RequestChecks {
  /** Equals the limit of the alert WeirRequestsFailing. */
  private static final double MAX_FAILED_FRACTION = 0.001;

  private RequestChecks() {}

  static List<HealthCheck> listFailedChecks(Collection<NodeReport> reports) {
    return Stream.of(
            checkRequests(
                reports,
                HealthCode.WRITES_FAILING,
                "writes and shed commands",
                it -> it.writeCount() + it.shedCount(),
                it -> it.failedWriteCount() + it.shedCount()),
            checkRequests(
                reports,
                HealthCode.READS_FAILING,
                "reads",
                RequestCounts::readCount,
                RequestCounts::failedReadCount),
            checkLatency(reports))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<HealthCheck> checkLatency(Collection<NodeReport> reports) {
    List<NodeReport> slowNodes =
        reports.stream()
            .filter(it -> it.activity().load().slowWrites() != null)
            .sorted(Comparator.comparingDouble(it -> -getSlowWrites(it).share()))
            .toList();
    if (slowNodes.isEmpty()) {
      return Optional.empty();
    }
    NodeReport slowest = slowNodes.get(0);
    RequestLoad load = slowest.activity().load();
    return Optional.of(
        new HealthCheck(
            HealthCode.WRITES_SLOW,
            ("the write p99 has been over %d ms for 30 s on %s. On %s, %.0f%% of the writes are slower, slow requests"
                    + " wait mostly %s, and the heaviest user is %s. Next: `weir clients` and `weir slow-log`")
                .formatted(
                    getSlowWrites(slowest).thresholdMs(),
                    DataLossSummary.formatList(slowNodes.stream().map(NodeReport::name).toList()),
                    slowest.name(),
                    100 * getSlowWrites(slowest).share(),
                    Objects.requireNonNull(load.slowestStage()).description,
                    load.topUsers().get(0).user())));
  }

  private static RequestLoad.SlowWrites getSlowWrites(NodeReport report) {
    return Objects.requireNonNull(report.activity().load().slowWrites());
  }

  private static Optional<HealthCheck> checkRequests(
      Collection<NodeReport> reports,
      HealthCode code,
      String requestName,
      ToLongFunction<RequestCounts> countAll,
      ToLongFunction<RequestCounts> countFailed) {
    long totalCount = 0;
    long failedCount = 0;
    List<String> failingNodes = new ArrayList<>();
    for (NodeReport report : reports) {
      RequestCounts counts = report.activity().recentRequests();
      totalCount += countAll.applyAsLong(counts);
      failedCount += countFailed.applyAsLong(counts);
      if (countFailed.applyAsLong(counts) > MAX_FAILED_FRACTION * countAll.applyAsLong(counts)) {
        failingNodes.add(report.name());
      }
    }
    if (failingNodes.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new HealthCheck(
            code,
            ("%d of the %d %s of the last %d s got UNAVAILABLE or OVERLOADED, on %s. Next: fix the"
                    + " other failed checks; if there are none, reduce the load or add nodes")
                .formatted(
                    failedCount,
                    totalCount,
                    requestName,
                    ActivityMonitor.WINDOW_SECONDS,
                    DataLossSummary.formatList(failingNodes))));
  }
}
