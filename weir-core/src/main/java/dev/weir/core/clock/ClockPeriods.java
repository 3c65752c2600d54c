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

  /**
   * One period.
   *
   * @param totalJumpMs the sum of the clock's jumps up to its start
   * @param comparisonsByPeriodId the latest comparison with each other period
   */
  public record Period(
      long id, long startMs, long totalJumpMs, Map<Long, Comparison> comparisonsByPeriodId) {}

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

  /** {@code jumpMs} is {@code startMs} minus the last known reading of the previous period. */
  void startPeriod(long id, long startMs, long jumpMs) {
    verifiedMsById.clear();
    long totalJumpMs = periods.isEmpty() ? 0 : periods.get(periods.size() - 1).totalJumpMs + jumpMs;
    periods.add(new Period(id, startMs, totalJumpMs, new TreeMap<>()));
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

  /** A period lagged by at most the jumps until the next one with a verified reading. */
  private List<ClockProof> listProofs(StampLag lag, Map<Long, Long> verifiedReadingsMs) {
    List<ClockProof> proofs = new ArrayList<>();
    for (Map.Entry<Long, WriteRange> jump : lag.groupWritesByJump().entrySet()) {
      long lastArrivalMs = jump.getValue().maxStampMs() + Arrival.MAX_DELAY_MS;
      Period nextVerified = null;
      for (int i = periods.size() - 1; i >= countPeriodsBefore(jump.getValue().minStampMs()); i--) {
        Period period = periods.get(i);
        long verifiedMs = verifiedReadingsMs.getOrDefault(period.id, 0L);
        long maxLagMs =
            nextVerified == null
                ? ClockProof.UNKNOWN_LAG_MS
                : nextVerified.totalJumpMs - period.totalJumpMs;
        if (period.startMs <= lastArrivalMs) {
          proofs.add(
              new ClockProof(
                  jump.getKey(), period.id, Math.min(verifiedMs, lastArrivalMs), maxLagMs));
        }
        nextVerified = verifiedMs == 0 ? nextVerified : period;
      }
    }
    return proofs;
  }

  /** Counts the periods that had no reading of {@code stampMs} or more. */
  private int countPeriodsBefore(long stampMs) {
    int count = 0;
    while (count + 1 < periods.size()
        && periods.get(count + 1).startMs + SavedClock.MAX_UNSAVED_MS < stampMs) {
      count++;
    }
    return count;
  }

  /** Forgets what can date no write of {@code lag}, or of a later one. */
  void dropPassedPeriods(long horizonMs, StampLag lag) {
    long cutoffMs = Math.min(horizonMs - RETENTION_MS, lag.writes().minStampMs());
    periods.subList(0, countPeriodsBefore(cutoffMs)).clear();
    periods.forEach(
        it ->
            it.comparisonsByPeriodId.values().removeIf(comparison -> comparison.ownMs < cutoffMs));
    verifiedMsById.values().removeIf(verifiedMs -> verifiedMs < cutoffMs);
  }
}
