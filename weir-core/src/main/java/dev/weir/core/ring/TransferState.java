package dev.weir.core.ring;

/** The state of an unfinished transfer. A commit or an abort deletes the record. */
public enum TransferState {
  /** The old replica set is authoritative. The target receives new writes and a bulk copy. */
  COPYING,
  /** A quorum needs 2 of the old set and 2 of the new set. The target takes the last difference. */
  FENCED
}
