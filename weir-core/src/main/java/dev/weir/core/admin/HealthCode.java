package dev.weir.core.admin;

/** The stable codes of {@code weir status}, most urgent first. */
public enum HealthCode {
  NOT_JOINED,
  DATA_LOSS,
  WRITES_FAILING,
  READS_FAILING,
  PARTITIONS_UNAVAILABLE,
  NODE_DOWN,
  NODE_UNKNOWN,
  DISK_ERROR,
  DISK_FULL,
  DISK_SLOW,
  NODE_SLOW,
  METADATA_QUORUM_LOST,
  TRANSFER_STALLED,
  HANDOFF_FAILING,
  CLOCK_SKEW,
  CATCHING_UP,
  COPIES_MISSING
}
