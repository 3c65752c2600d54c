package dev.weir.core.repair.catchup;

import dev.weir.core.store.LogPosition;
import java.util.List;
import java.util.stream.Stream;

/**
 * The log positions that a directory's processes have recovered since all peers last checked it.
 * Each start raises the position above the peers' records, which would hide an earlier rollback.
 *
 * @param starts in order; the last is that of the running process
 */
public record RecoveredPositions(List<Start> starts) {
  private static final int MAX_EARLIER_START_COUNT = 100;

  /** The directory has no position between {@code recovered} and {@code incarnation}. */
  public record Start(LogPosition recovered, long incarnation) {}

  RecoveredPositions withStart(Start start) {
    return new RecoveredPositions(
        Stream.concat(starts.stream().limit(MAX_EARLIER_START_COUNT), Stream.of(start)).toList());
  }

  /** Returns whether the directory lacks a position that a process with its name has reported. */
  public boolean lacksPosition(LogPosition reported) {
    return reported.compareTo(getLatest()) > 0
        || starts.stream()
            .anyMatch(
                it ->
                    reported.compareTo(it.recovered()) > 0
                        && reported.incarnation() < it.incarnation());
  }

  LogPosition getLatest() {
    return starts.get(starts.size() - 1).recovered();
  }

  public boolean hasStartedEmpty() {
    return starts.get(0).recovered().equals(LogPosition.EMPTY);
  }
}
