package dev.weir.core.clock;

import dev.weir.core.version.Arrival;
import dev.weir.core.version.ClockProof;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.WriteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The <i>periods</i> of this node's stamp clock, each of which ends with a jump or a reboot. Within
 * one the clock can only fall behind, so a correct reading shows that all earlier ones were.
 *
 * <p>Invariant: a reading is <i>verified</i> only if it does not lag behind the present clock: it
 * is of the current period, or preceded an equal reading that is verified, here or at a peer with
 * an equal clock. Only a period's own node verifies it, because a memory snapshot repeats readings
 * that peers have seen.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ClockPeriods {
  /** The reading {@code ownMs} was not taken after {@code otherMs} of another period. */
  record Comparison(long ownMs, long otherMs) {}

  /** {@code comparisonsByPeriodId} has the latest one with each other period. */
  public record Period(long id, long startMs, Map<Long, Comparison> comparisonsByPeriodId) {}

  /** {@code verifiedMsById} has the last verified reading of each period, also the current one. */
  public record Readings(long currentId, Map<Long, Long> verifiedMsById) {}

  /** How long a lag may take to arrive after the horizon has passed its stamps. */
  private static final long RETENTION_MS = 60_000;

  /** The last is the current one. */
  private final List<Period> periods;

  /** The last verified reading of each period that has ended. */
  private final Map<Long, Long> verifiedMsById = new TreeMap<>();

  ClockPeriods(List<Period> savedPeriods) {
    periods = new ArrayList<>(savedPeriods);
  }

  List<Period> listPeriods() {
    return List.copyOf(periods);
  }

  long getCurrentId() {
    return periods.get(periods.size() - 1).id;
  }

  void startPeriod(long id, long startMs) {
    verifiedMsById.clear();
    periods.removeIf(period -> period.comparisonsByPeriodId.isEmpty());
    periods.add(new Period(id, startMs, new TreeMap<>()));
  }

  Readings getReadings(long nowMs) {
    Map<Long, Long> readingsMs = new TreeMap<>(verifiedMsById);
    readingsMs.put(getCurrentId(), nowMs);
    return new Readings(getCurrentId(), readingsMs);
  }

  /**
   * Records a timely sample of a peer whose clock equals this one.
   *
   * @return the proofs for the jumps of {@code peerLag}, whose clocks this one has thus reached
   */
  List<ClockProof> recordSample(Readings peer, StampLag peerLag, long requestMs) {
    Period current = periods.get(periods.size() - 1);
    if (requestMs < current.startMs) {
      return List.of();
    }
    Map<Long, Long> readingsMs = new TreeMap<>(peer.verifiedMsById);
    readingsMs.put(current.id, requestMs);
    for (int i = periods.size() - 2; i >= 0; i--) {
      Period period = periods.get(i);
      long verifiedMs = findVerifiedReading(period, readingsMs);
      if (verifiedMs != 0) {
        readingsMs.put(period.id, verifiedMs);
        verifiedMsById.put(period.id, verifiedMs);
        period.comparisonsByPeriodId.merge(
            current.id,
            new Comparison(verifiedMs, requestMs),
            (earlier, later) -> later.ownMs > earlier.ownMs ? later : earlier);
      }
    }
    long peerMs = peer.verifiedMsById.getOrDefault(peer.currentId, Long.MAX_VALUE);
    current.comparisonsByPeriodId.put(peer.currentId, new Comparison(requestMs, peerMs));
    return listProofs(peerLag, getReadings(requestMs).verifiedMsById);
  }

  private static long findVerifiedReading(Period period, Map<Long, Long> verifiedReadingsMs) {
    return period.comparisonsByPeriodId.entrySet().stream()
        .filter(it -> it.getValue().otherMs <= verifiedReadingsMs.getOrDefault(it.getKey(), 0L))
        .mapToLong(it -> it.getValue().ownMs)
        .max()
        .orElse(0);
  }

  private List<ClockProof> listProofs(StampLag lag, Map<Long, Long> verifiedReadingsMs) {
    List<ClockProof> proofs = new ArrayList<>();
    for (Map.Entry<Long, WriteRange> jump : lag.groupWritesByJump().entrySet()) {
      long firstArrivalMs = jump.getValue().minStampMs();
      long lastArrivalMs = jump.getValue().maxStampMs() + Arrival.MAX_DELAY_MS;
      for (Period period : periods) {
        long verifiedMs = verifiedReadingsMs.getOrDefault(period.id, 0L);
        if (period.startMs <= lastArrivalMs && verifiedMs >= firstArrivalMs) {
          proofs.add(new ClockProof(jump.getKey(), period.id, Math.min(verifiedMs, lastArrivalMs)));
        }
      }
    }
    return proofs;
  }

  /** Forgets the comparisons that can date no write of {@code lag}, or of a later one. */
  void dropPassedComparisons(long horizonMs, StampLag lag) {
    long cutoffMs = Math.min(horizonMs - RETENTION_MS, lag.writes().minStampMs());
    long currentId = getCurrentId();
    for (Period period : periods) {
      period.comparisonsByPeriodId.values().removeIf(it -> it.ownMs < cutoffMs);
      if (period.comparisonsByPeriodId.isEmpty()) {
        verifiedMsById.remove(period.id);
      }
    }
    periods.removeIf(period -> period.id != currentId && period.comparisonsByPeriodId.isEmpty());
  }
}
