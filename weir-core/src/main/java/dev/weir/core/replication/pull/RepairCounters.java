package dev.weir.core.replication.pull;

/** Totals since the process started. Thread ownership: the event loop. */
public final class RepairCounters {
  /** Trees rebuilt from the stored data. */
  public long treesRebuilt;

  /** Keys whose metadata was received and compared, or read by a tree rebuild. */
  public long keysScanned;

  /** Keys fetched from another node and applied, by exchange, catch-up, handoff or transfer. */
  public long keysRepaired;

  /** Value bytes of the repaired keys. */
  public long bytesReceived;

  /** Value bytes that other nodes fetched from this one. */
  public long bytesSent;
}
