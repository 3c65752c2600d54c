package dev.weir.core.replication.catchup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.store.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The log positions that a directory has had. Those of any other directory fall between or after
 * its incarnations, whatever the wall clocks showed.
 *
 * @param starts in order; the last is that of the running process
 * @param lostPositions those of other directories whose loss this one has already recorded
 */
public record RecoveredPositions(
    List<Start> starts, @JsonSetter(nulls = Nulls.AS_EMPTY) List<LostPosition> lostPositions) {
  static final RecoveredPositions NONE = new RecoveredPositions(List.of(), List.of());

  private static final int MAX_LIST_SIZE = 64;

  /** The directory has no position between {@code recovered} and {@code incarnation}. */
  public record Start(LogPosition recovered, long incarnation) {
    public boolean skipsPosition(LogPosition position) {
      return position.compareTo(recovered) > 0 && position.incarnation() < incarnation;
    }
  }

  /**
   * A {@link LogPosition} that the directory lacks.
   *
   * @param startIncarnation the first process of this directory after it; 0 from directory format 3
   */
  public record LostPosition(long incarnation, long offset, long startIncarnation) {}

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
        Stream.concat(
                positions.stream()
                    .map(
                        it ->
                            new LostPosition(
                                it.incarnation(),
                                it.offset(),
                                findSkippingStart(it).orElse(getCurrentIncarnation()))),
                lostPositions.stream())
            .limit(MAX_LIST_SIZE)
            .toList());
  }

  /**
   * Corrects the start of each lost position by a peer's {@code history}, most recent report first.
   * Incarnations order the processes of two directories only under correct clocks.
   */
  RecoveredPositions withReportOrder(List<LogPosition> history) {
    if (lostPositions.isEmpty()) {
      return this;
    }
    List<Long> incarnations = history.stream().map(LogPosition::incarnation).toList();
    return new RecoveredPositions(
        starts, lostPositions.stream().map(lost -> correctStart(lost, incarnations)).toList());
  }

  private LostPosition correctStart(LostPosition lost, List<Long> history) {
    int index = history.indexOf(lost.incarnation());
    // The history cannot tell a lost process from a successor that has reused its incarnation.
    if (index < 0 || lost.incarnation() == lost.startIncarnation()) {
      return lost;
    }
    List<Long> later = history.subList(0, index);
    List<Long> earlier = history.subList(index, history.size());
    long minIncarnation = getCurrentIncarnation();
    long maxIncarnation = minIncarnation;
    for (int i = starts.size() - 2; i >= 0 && !earlier.contains(starts.get(i).incarnation()); i--) {
      minIncarnation = starts.get(i).incarnation();
      maxIncarnation = later.contains(minIncarnation) ? minIncarnation : maxIncarnation;
    }
    long startIncarnation =
        Math.max(minIncarnation, Math.min(maxIncarnation, getStartIncarnation(lost)));
    return new LostPosition(lost.incarnation(), lost.offset(), startIncarnation);
  }

  private long getStartIncarnation(LostPosition lost) {
    return lost.startIncarnation() != 0
        ? lost.startIncarnation()
        : findSkippingStart(new LogPosition(lost.incarnation(), lost.offset())).orElse(0L);
  }

  private Optional<Long> findSkippingStart(LogPosition position) {
    return starts.stream()
        .filter(it -> it.skipsPosition(position))
        .map(Start::incarnation)
        .findFirst();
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

  boolean hasRecordedLoss(LogPosition position) {
    return lostPositions.stream()
        .anyMatch(
            it -> it.incarnation() == position.incarnation() && it.offset() >= position.offset());
  }

  /** As {@link #lacksPosition}, and no loss is recorded for any offset of that process. */
  boolean lacksProcess(LogPosition reported) {
    return lacksPosition(reported) && !hasRecordedLoss(new LogPosition(reported.incarnation(), 0));
  }

  /** Returns the processes that started without one of the lost positions before them. */
  List<Long> listRolledBackIncarnations() {
    return streamRolledBackStarts().map(Start::incarnation).toList();
  }

  /**
   * Returns the processes that started without one of {@code predecessors}, which have no report
   * order. A start that skips a lost position is left to {@link #withReportOrder}, unless it has
   * recovered a lower offset of the predecessor, which no clock affects.
   */
  List<Long> listStartsWithout(List<LogPosition> predecessors) {
    return starts.stream()
        .filter(
            start ->
                predecessors.stream()
                    .filter(start::skipsPosition)
                    .anyMatch(it -> it.coversPosition(start.recovered()) || !skipsLoss(start)))
        .map(Start::incarnation)
        .toList();
  }

  private boolean skipsLoss(Start start) {
    return lostPositions.stream()
        .anyMatch(it -> start.skipsPosition(new LogPosition(it.incarnation(), it.offset())));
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
    List<Long> incarnations = lostPositions.stream().map(this::getStartIncarnation).toList();
    return starts.stream().filter(start -> incarnations.contains(start.incarnation()));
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
