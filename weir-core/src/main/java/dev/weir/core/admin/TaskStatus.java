package dev.weir.core.admin;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.cluster.membership.QuorumStatus;
import dev.weir.core.replication.RepairStatus;
import dev.weir.core.runtime.WorkProgress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A running repair, catch-up or rebalance, or the latest repair if it failed.
 *
 * @param node null for work of the whole cluster
 * @param unit what {@code progress} counts
 * @param error the cause of one of the {@code failedCount} failures
 */
public record TaskStatus(
    Kind kind,
    @Nullable String node,
    boolean running,
    String unit,
    WorkProgress progress,
    long failedCount,
    @Nullable String error) {

  /** What started the work: an operator, missed writes, or a change of the members. */
  public enum Kind {
    REPAIR,
    CATCH_UP,
    REBALANCE;

    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static List<TaskStatus> listTasks(Collection<NodeReport> reports, QuorumStatus quorum) {
    List<TaskStatus> tasks = new ArrayList<>();
    describeRepair(reports).ifPresent(tasks::add);
    if (quorum.rebalance() != null) {
      tasks.add(new TaskStatus(Kind.REBALANCE, null, true, "copies", quorum.rebalance(), 0, null));
    }
    for (NodeReport report : reports) {
      WorkProgress progress = report.repair().catchUp();
      if (progress != null) {
        tasks.add(new TaskStatus(Kind.CATCH_UP, report.name(), true, "keys", progress, 0, null));
      }
    }
    return tasks;
  }

  private static Optional<TaskStatus> describeRepair(Collection<NodeReport> reports) {
    List<RepairStatus> repairs = reports.stream().map(NodeReport::repair).toList();
    boolean isRunning = repairs.stream().anyMatch(RepairStatus::running);
    long failedCount = repairs.stream().mapToLong(RepairStatus::failedPartitionCount).sum();
    String error =
        repairs.stream()
            .map(RepairStatus::lastError)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    return repairs.stream()
        .map(RepairStatus::progress)
        .reduce(WorkProgress::addParallel)
        .filter(progress -> isRunning || failedCount > 0)
        .map(
            progress ->
                new TaskStatus(
                    Kind.REPAIR, null, isRunning, "copies", progress, failedCount, error));
  }
}
