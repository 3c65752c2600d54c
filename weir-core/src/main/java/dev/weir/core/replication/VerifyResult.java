package dev.weir.core.replication;

import java.util.List;

/** The comparison of one node's {@code partitionCount} partitions with their other replicas. */
public record VerifyResult(int partitionCount, List<Failure> failures) {
  /** This node lacks a write that {@code peer} holds, or the comparison could not be completed. */
  public record Failure(int partitionIndex, String peer, String reason) {}
}
