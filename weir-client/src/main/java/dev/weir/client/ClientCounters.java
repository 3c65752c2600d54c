package dev.weir.client;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** The mutable form of {@link ClientStats}. Thread-safe. */
final class ClientCounters {
  final LongAdder hedges = new LongAdder();
  final LongAdder retries = new LongAdder();
  final LongAdder coolDowns = new LongAdder();
  final LongAdder timeouts = new LongAdder();
  final LongAdder flushes = new LongAdder();
  final LongAdder directResults = new LongAdder();
  final LongAdder sentBytes = new LongAdder();

  final LongAdder shedOperations = new LongAdder();
  private final Map<CoordinationReason, LongAdder> coordinated =
      new EnumMap<>(CoordinationReason.class);

  ClientCounters() {
    for (CoordinationReason reason : CoordinationReason.values()) {
      coordinated.put(reason, new LongAdder());
    }
  }

  void recordCoordination(CoordinationReason reason) {
    Objects.requireNonNull(coordinated.get(reason)).increment();
  }

  ClientStats takeSnapshot() {
    Map<CoordinationReason, Long> coordinatedCounts = new EnumMap<>(CoordinationReason.class);
    coordinated.forEach((reason, count) -> coordinatedCounts.put(reason, count.sum()));
    return new ClientStats(
        hedges.sum(),
        retries.sum(),
        coolDowns.sum(),
        timeouts.sum(),
        flushes.sum(),
        directResults.sum(),
        sentBytes.sum(),
        shedOperations.sum(),
        Collections.unmodifiableMap(coordinatedCounts));
  }
}
