package dev.weir.server.health;

/**
 * What {@code CLUSTER INFO} and {@code INFO} report.
 *
 * @param partitionCount 0 before the cluster is known
 * @param quorumSlotCount the slots of which at most one replica has failed
 */
public record ClusterStatus(
    int nodeCount, long epoch, int partitionCount, int quorumSlotCount, String fingerprint) {
  public static final ClusterStatus UNKNOWN = new ClusterStatus(1, 0, 0, 0, "");

  public boolean isKnown() {
    return partitionCount > 0;
  }
}
