package dev.weir.core.version;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Exempts the ranges that survived a data loss from floors. Within a {@link LossPeriod}, only its
 * range tells a replaced version from a lost one.
 *
 * <p>A <em>pin</em> is a counter that no write has, with a time above all floors. A merge gives
 * that time to the actor's other ranges.
 */
public final class RangePins {
  /** Pinned ranges stay in every context of their key. */
  static final int MAX_RANGE_COUNT = 16;

  private static final long PIN_COUNTER = Long.MAX_VALUE - 3;

  /** Records that the key had more than {@link #MAX_RANGE_COUNT} ranges to pin. */
  private static final long OVERFLOW_COUNTER = Long.MAX_VALUE - 1;

  private RangePins() {}

  /**
   * Returns the pins for the ranges of {@code state} that may have a horizon from {@code fromMs}.
   * The result includes existing pins, which another replica may lack.
   */
  public static KeyState createDelta(KeyState state, long fromMs) {
    List<RangeCoverage> candidates =
        streamRanges(state)
            .filter(it -> it.latestTimeMs() >= fromMs && countWriteRanges(it) > 0)
            .toList();
    List<Coverage> pins =
        candidates.stream().mapToLong(RangePins::countWriteRanges).sum() <= MAX_RANGE_COUNT
            ? candidates.stream().map(it -> createPin(it, PIN_COUNTER)).toList()
            : List.of(
                createPin(
                    Collections.max(candidates, Comparator.comparingLong(RangeCoverage::boundMs)),
                    OVERFLOW_COUNTER));
    return new KeyState(new VersionVector(pins, Floors.NONE), List.of());
  }

  /** Returns whether {@code state} consists of pins, and so covers no write. */
  public static boolean isDelta(KeyState state) {
    return !state.isEmpty()
        && state.versions().isEmpty()
        && state.vector().floors.isEmpty()
        && state.vector().coverages.stream()
            .allMatch(
                it -> it instanceof RangeCoverage ranges && ranges.limits()[0] >= PIN_COUNTER);
  }

  /** Returns whether a floor may have dropped a surviving range of {@code state}. */
  static boolean hasOverflowed(KeyState state) {
    return streamRanges(state).anyMatch(it -> it.getLastCounter() == OVERFLOW_COUNTER);
  }

  private static Coverage createPin(RangeCoverage ranges, long counter) {
    return new RangeCoverage(
        ranges.actor(),
        new long[] {counter, counter},
        SourceEntries.ABOVE_ALL_FLOORS_MS,
        ranges.boundMs());
  }

  private static long countWriteRanges(RangeCoverage ranges) {
    return ranges.getEntryCount() - SourceEntries.countOriginRanges(ranges);
  }

  private static Stream<RangeCoverage> streamRanges(KeyState state) {
    return state.vector().coverages.stream()
        .filter(RangeCoverage.class::isInstance)
        .map(RangeCoverage.class::cast);
  }
}
