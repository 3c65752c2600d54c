package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import java.util.Comparator;

/**
 * The history that an {@link Actor}'s writes belong to. A bound, horizon or floor is compared only
 * within one origin. See journal/origins.md.
 *
 * @param clusterId the cluster that accepted the writes, or {@link #THIS_CLUSTER}
 * @param lossEpoch for a generated actor, the latest acknowledged data loss of that cluster, or 0
 * @param format1BackupMs for a writer from a backup of format 1, the start of that backup, or 0.
 *     That format forgot permanent entries, so two of its backups are not one history.
 * @param branch for a writer, negative if a restore brought back sequences that the cluster had
 *     lost, positive if they restarted below an entry of branch 0, or else 0. See {@link
 *     WriterBranches}.
 */
public record ClusterOrigin(long clusterId, long lossEpoch, long format1BackupMs, int branch)
    implements Comparable<ClusterOrigin> {
  /** No cluster has this id. A state names the cluster that stores it by this value. */
  public static final long THIS_CLUSTER = 0;

  /** The origin of all writes of a cluster that has had neither a restore nor a data loss. */
  public static final ClusterOrigin LOCAL = new ClusterOrigin(THIS_CLUSTER, 0, 0);

  static final Codec<ClusterOrigin> CODEC =
      Codec.of(
          (origin, output) -> {
            output.writeLong(origin.clusterId);
            Wire.writeVarLong(output, origin.lossEpoch);
            Wire.writeVarLong(output, origin.format1BackupMs);
            Wire.writeVarLong(output, Integer.toUnsignedLong(origin.branch));
          },
          input ->
              new ClusterOrigin(
                  input.readLong(),
                  Wire.readVarLong(input),
                  Wire.readVarLong(input),
                  (int) Wire.readVarLong(input)));

  private static final Comparator<ClusterOrigin> ORDER =
      Comparator.comparing(ClusterOrigin::clusterId, Long::compareUnsigned)
          .thenComparingLong(ClusterOrigin::lossEpoch)
          .thenComparingLong(ClusterOrigin::format1BackupMs)
          .thenComparing(ClusterOrigin::branch, Integer::compareUnsigned);

  public ClusterOrigin(long clusterId, long lossEpoch, long format1BackupMs) {
    this(clusterId, lossEpoch, format1BackupMs, /* branch= */ 0);
  }

  public static ClusterOrigin ofCluster(long clusterId) {
    return new ClusterOrigin(clusterId, 0, 0);
  }

  /** Returns the id of a history of {@code clusterId} that must not be compared with its others. */
  public static long deriveClusterId(long clusterId, long salt) {
    return Key.HASHER.hashLongLongToLong(clusterId, ~salt) | 1;
  }

  public ClusterOrigin withClusterId(long newClusterId) {
    return new ClusterOrigin(newClusterId, lossEpoch, format1BackupMs, branch);
  }

  public ClusterOrigin withBranch(int newBranch) {
    return newBranch == branch
        ? this
        : new ClusterOrigin(clusterId, lossEpoch, format1BackupMs, newBranch);
  }

  /** {@code holderId} is the cluster whose state has this origin. */
  public long resolveClusterId(long holderId) {
    return clusterId == THIS_CLUSTER ? holderId : clusterId;
  }

  public ClusterOrigin withLossEpoch(long newLossEpoch) {
    return newLossEpoch == lossEpoch
        ? this
        : new ClusterOrigin(clusterId, newLossEpoch, format1BackupMs, branch);
  }

  public boolean isLocal() {
    return (clusterId | lossEpoch | format1BackupMs | branch) == 0;
  }

  /** Returns whether this cluster's watermark says nothing about the origin's times. */
  public boolean isForeign() {
    return (clusterId | format1BackupMs) != 0;
  }

  public boolean isFormat1() {
    return format1BackupMs != 0;
  }

  /** Is 0 for {@link #LOCAL}, whose hashes are those of release 0.3.0. */
  long getHash() {
    return isLocal()
        ? 0
        : Key.HASHER.hashLongLongLongToLong(
            clusterId, lossEpoch + Long.reverse(branch), format1BackupMs);
  }

  @Override
  public int compareTo(ClusterOrigin other) {
    return equals(other) ? 0 : ORDER.compare(this, other);
  }
}
