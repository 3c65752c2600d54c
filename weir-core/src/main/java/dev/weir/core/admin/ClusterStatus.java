package dev.weir.core.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.cluster.membership.QuorumStatus;
import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.ring.AutomaticAction;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The reply of {@code weir status}.
 *
 * @param address the client address of the node that answers
 * @param hostCount from 3 on, the two acknowledged copies of a write are on distinct hosts
 * @param health empty for a healthy cluster
 * @param replicatedUntilMillis every write that was acknowledged before this wall time has 3
 *     copies; null if the reports prove no such time
 * @param unjoinedNodes started nodes that are not members
 * @param dataLosses one per partition, until an operator acknowledges them
 * @param rebalancing false only if the metadata leader has no replica left to move, and no removed
 *     node is listed
 * @param upgrade null unless an upgrade is unfinished
 */
public record ClusterStatus(
    String address,
    long epoch,
    int partitionCount,
    int hostCount,
    List<HealthCheck> health,
    @Nullable Long replicatedUntilMillis,
    List<NodeRow> nodes,
    List<String> unjoinedNodes,
    List<DataLoss> dataLosses,
    int transferCount,
    boolean rebalancing,
    List<TaskStatus> tasks,
    List<AbsenceStatus> absences,
    List<AutomaticAction> automaticActions,
    @Nullable QuorumStatus metadata,
    @Nullable UpgradeStatus upgrade) {

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public List<HostStatus> getHosts() {
    return HostStatus.listHosts(nodes);
  }

  /** A failed check. {@code message} names the cause and the next command. */
  public record HealthCheck(HealthCode code, String message) {}

  /** One member. {@code version} and {@code report} are null if it did not answer. */
  public record NodeRow(
      String name,
      NodeState state,
      String address,
      String hostId,
      String zone,
      @Nullable String version,
      int partitionCount,
      @Nullable NodeReport report) {}

  /** A node's most important condition. */
  public enum NodeState {
    /** In full service. */
    HEALTHY,
    /** Has no ring. */
    UNJOINED,
    /** A member that owns no partition yet. */
    JOINING,
    /** Accepts writes, but does not serve reads of some partitions yet. */
    CATCHING_UP,
    /** Answers, but its disk is slow or most of its peers avoid it. */
    SLOW,
    /** Answers, but cannot write to its disk or read from it. */
    FAILING,
    LEAVING,
    /** Does not answer, and most of its peers do not hear from it. */
    DOWN,
    /** Does not answer, and its copies have been restored on other nodes. */
    ABSENT,
    /** Its report did not arrive, but nothing shows that it is down. */
    UNKNOWN,
    /** Removed by force; its partitions are being copied from the other replicas. */
    LOST;

    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
