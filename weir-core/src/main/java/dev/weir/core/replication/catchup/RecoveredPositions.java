package dev.weir.core.replication.catchup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.store.LogPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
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
    public boolean skipsPosition(LogPosition position) {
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

  /** Keeps the highest offset of each of the most recently recorded processes. */
  RecoveredPositions withLostPositions(List<LogPosition> positions) {
    Map<Long, LogPosition> positionsByIncarnation = new LinkedHashMap<>();
    Stream.concat(positions.stream(), lostPositions.stream())
        .forEach(
            it ->
                positionsByIncarnation.merge(
                    it.incarnation(), it, BinaryOperator.maxBy(LogPosition::compareTo)));
    return new RecoveredPositions(
        starts, positionsByIncarnation.values().stream().limit(MAX_LIST_SIZE).toList());
  }

  private long getCurrentIncarnation() {
    return starts.get(starts.size() - 1).incarnation();
  }

  /**
   * Returns whether the directory lacks a position that another process with its name has reported,
   * and has not recorded that loss.
   */
  public boolean lacksPosition(LogPosition reported) {
    if (reported.incarnation() == getCurrentIncarnation() || hasRecordedLoss(reported)) {
      return false;
    }
    return !includesPosition(reported);
  }

  /** Returns whether the directory has all commits up to {@code position} of an earlier process. */
  boolean includesPosition(LogPosition position) {
    return position.compareTo(getLatest()) <= 0
        && starts.stream().noneMatch(it -> it.skipsPosition(position));
  }

  /** Returns whether the process of {@code position} runs or has run on this directory. */
  boolean hasProcess(LogPosition position) {
    return starts.stream().anyMatch(it -> it.incarnation() == position.incarnation());
  }

  /** Returns whether {@code position} has a lower incarnation than all processes that ran here. */
  boolean precedesFirstStart(LogPosition position) {
    return position.incarnation() < starts.get(0).incarnation();
  }

  /** Returns whether a later process has recovered what the process of {@code position} wrote. */
  boolean hasEarlierProcess(LogPosition position) {
    return starts.stream().anyMatch(it -> it.recovered().incarnation() == position.incarnation());
  }

  boolean hasRecordedLoss(LogPosition position) {
    return lostPositions.stream().anyMatch(it -> it.coversPosition(position));
  }

  /** As {@link #lacksPosition}, and no loss is recorded for any offset of that process. */
  boolean lacksProcess(LogPosition reported) {
    return lacksPosition(reported) && !hasRecordedLoss(new LogPosition(reported.incarnation(), 0));
  }

  LogPosition getLatest() {
    return starts.get(starts.size() - 1).recovered();
  }

  boolean hasStartedEmptyAfter(LogPosition position) {
    return hasStartedEmpty() && starts.get(0).skipsPosition(position);
  }

  boolean hasStartedEmpty() {
    return starts.get(0).recovered().equals(LogPosition.EMPTY);
  }
}
