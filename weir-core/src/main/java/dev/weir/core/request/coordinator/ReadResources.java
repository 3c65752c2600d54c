package dev.weir.core.request.coordinator;

/**
 * What the reads of one node share.
 *
 * @param running admits reads
 * @param stalled takes over the reads that wait for unresponsive replicas. When it is full, its
 *     oldest reads fail.
 */
record ReadResources(
    Admission running,
    Admission stalled,
    ReadConcurrencyLimit concurrency,
    ReadBudget budget,
    ReadRepair repair) {
  /** Returns whether more work would only lengthen the replicas' queues. */
  boolean isSaturated() {
    return running.getActiveCount() >= concurrency.getCountLimit();
  }

  int getInFlightCount() {
    return running.getActiveCount() + stalled.getActiveCount();
  }
}
