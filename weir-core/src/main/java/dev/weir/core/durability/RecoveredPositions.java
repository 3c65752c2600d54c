package dev.weir.core.durability;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.store.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The log positions that a directory has had. Those of any other directory fall between or after
 * its incarnations, whatever the wall clocks showed.
 *
 * @param starts in order; the last is that of the running process
 * @param lostPositions those of other directories whose loss this one has already recorded
 */
public record RecoveredPositions(
    List<Start> starts, @JsonSetter(nulls = Nulls.AS_EMPTY) List<LogPosition> lostPositions) {
  static final RecoveredPositions NONE = new RecoveredPositions(List.of(), List.of());

  private static final int MAX_LIST_SIZE = 64;

  /** The directory has no position between {@code recovered} and {@code incarnation}. */
  public record Start(LogPosition recovered, long incarnation) {
    boolean skipsPosition(LogPosition position) {
      return position.compareTo(recovered) > 0 && position.incarnation() < incarnation;
    }
  }

  /** Keeps the first start, which shows whether the directory began empty. */
  RecoveredPositions withStart(Start start) {
    List<Start> updated = new ArrayList<>(starts);
    updated.add(start);
    if (updated.size() > MAX_LIST_SIZE) {
      updated.remove(1);
    }
    return new RecoveredPositions(updated, lostPositions);
  }

  RecoveredPositions withLostPositions(List<LogPosition> positions) {
    return new RecoveredPositions(
        starts,
        Stream.concat(positions.stream(), lostPositions.stream()).limit(MAX_LIST_SIZE).toList());
  }

  /**
   * Returns whether the directory lacks a position that another process with its name has reported,
   * and has not recorded that loss.
   */
  public boolean lacksPosition(LogPosition reported) {
    if (reported.incarnation() == starts.get(starts.size() - 1).incarnation()
        || hasRecordedLoss(reported)) {
      return false;
    }
    return reported.compareTo(getLatest()) > 0
        || starts.stream().anyMatch(it -> it.skipsPosition(reported));
  }

  boolean hasRecordedLoss(LogPosition position) {
    return lostPositions.stream()
        .anyMatch(
            it -> it.incarnation() == position.incarnation() && it.offset() >= position.offset());
  }

  /** Returns the processes that started without one of the lost positions before them. */
  List<Long> listRolledBackIncarnations() {
    return streamRolledBackStarts().map(Start::incarnation).toList();
  }

  /**
   * Returns whether all that the directory lacks of a peer's {@code history} was lost in a known
   * rollback. A later loss under a slow clock differs: the peer has then also seen the process that
   * followed that rollback.
   */
  boolean showsOnlyKnownRollbacks(List<LogPosition> history) {
    long latestIncarnation = history.stream().mapToLong(LogPosition::incarnation).max().orElse(0);
    return history.stream()
        .filter(this::lacksPosition)
        .allMatch(
            position ->
                streamRolledBackStarts()
                    .anyMatch(
                        it -> it.incarnation() > latestIncarnation && it.skipsPosition(position)));
  }

  private Stream<Start> streamRolledBackStarts() {
    return starts.stream().filter(start -> lostPositions.stream().anyMatch(start::skipsPosition));
  }

  LogPosition getLatest() {
    return starts.get(starts.size() - 1).recovered();
  }

  boolean hasStartedEmpty() {
    return starts.get(0).recovered().equals(LogPosition.EMPTY);
  }
}
