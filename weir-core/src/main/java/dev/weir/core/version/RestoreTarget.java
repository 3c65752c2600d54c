package dev.weir.core.version;

import java.util.List;

/**
 * The cluster and partition that a page is restored into.
 *
 * @param time the same on all replicas
 */
public record RestoreTarget(long clusterId, WriteTime time, List<LossPeriod> lossPeriods) {
  /**
   * Returns the id of this cluster as the source of a backup that it took at {@code stampMs}.
   * Before a data loss it counts as another source, because later floors have not seen the lost
   * writes.
   */
  long deriveSourceId(long stampMs) {
    long earlierLossCount = lossPeriods.stream().filter(it -> it.untilMs() <= stampMs).count();
    return earlierLossCount == lossPeriods.size()
        ? clusterId
        : SourceEntries.deriveIdBeforeLoss(clusterId, earlierLossCount);
  }
}
