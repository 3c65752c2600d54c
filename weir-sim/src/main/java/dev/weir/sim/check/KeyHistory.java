package dev.weir.sim.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the clients of one key have sent and seen, and the settings that the contract names. */
final class KeyHistory {
  final long graceNanos;
  final long absenceTimeoutNanos;

  /** In the order of their starts. */
  final List<WriteAttempt> attempts = new ArrayList<>();

  /** By value, the latest start of a quorum read that returned it. */
  final Map<String, Long> lastShownNanos = new LinkedHashMap<>();

  /** The end of the last period in which a replica may have known of an overdue member. */
  long purgeEndNanos;

  private final Map<String, List<WriteAttempt>> attemptsByName = new HashMap<>();

  KeyHistory(Duration gracePeriod, Duration absenceTimeout) {
    this.graceNanos = gracePeriod.toNanos();
    this.absenceTimeoutNanos = absenceTimeout.toNanos();
  }

  void addAttempt(WriteAttempt attempt) {
    attempts.add(attempt);
    attemptsByName.computeIfAbsent(attempt.write.name(), name -> new ArrayList<>()).add(attempt);
  }

  List<WriteAttempt> getAttempts(String name) {
    return attemptsByName.getOrDefault(name, List.of());
  }

  /** Includes the deletes that a node cannot tell from {@code write}. */
  List<WriteAttempt> listEqualAttempts(WriteRecord write) {
    return write.isDelete()
        ? attempts.stream().filter(it -> it.write.mayBeSameWrite(write)).toList()
        : getAttempts(write.name());
  }

  WriteRecord getWrite(String name) {
    return getAttempts(name).get(0).write;
  }

  /** Has no meaning if {@code write.hasInfinitePeriod()}. */
  long getPeriodNanos(WriteRecord write) {
    return write.getTtlNanos() + graceNanos;
  }
}
