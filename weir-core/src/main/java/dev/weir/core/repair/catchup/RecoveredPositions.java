package dev.weir.core.repair.catchup;

import dev.weir.core.store.LogPosition;

/**
 * The log positions that a directory's processes have recovered since all peers last checked it.
 * Each start raises the position above the peers' records, which would hide an earlier rollback.
 *
 * @param first recovered by the first of those processes, which ran as {@code firstIncarnation}
 * @param latest recovered by the running process
 */
public record RecoveredPositions(LogPosition first, long firstIncarnation, LogPosition latest) {
  /** Returns whether the directory lacks a position that a process with its name has reported. */
  public boolean lacksPosition(LogPosition reported) {
    return reported.compareTo(reported.incarnation() < firstIncarnation ? first : latest) > 0;
  }

  boolean hasStartedEmpty() {
    return first.equals(LogPosition.EMPTY);
  }
}
