package dev.weir.bench.history;

/** The key families of the workload. Ordinals are stored in the {@link WriteLog}. */
public enum KeyKind {
  /** One key per vehicle, overwritten by that vehicle alone. */
  LATEST,
  /** One key per report, with a TTL. */
  HISTORY,
  /** A key with several writers, contexts and deletes. */
  SHARED;

  public boolean hasSingleWriter() {
    return this != SHARED;
  }
}
