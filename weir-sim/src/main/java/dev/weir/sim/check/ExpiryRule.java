package dev.weir.sim.check;

import static dev.weir.sim.check.StampOrder.TOLERANCE_NANOS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.weir.protocol.WriteOutcome;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The contract of docs/time.md. Each acknowledged attempt gets its whole TTL. A read hides a value
 * once its measured age has reached the TTL, or both clocks have. Only the measured age frees it.
 */
final class ExpiryRule {
  /** A write is unconfirmed if wall time is further behind the cluster clock. */
  private static final long MAX_CONFIRMED_OFFSET_NANOS = SECONDS.toNanos(2);

  /** How long a healthy cluster may take to deliver a write, and to start measuring its age. */
  private static final long DELIVERY_NANOS = SECONDS.toNanos(12);

  private final KeyHistory history;
  private final Set<Relaxation> relaxations;
  private final StampOrder stamps;

  ExpiryRule(KeyHistory history, Set<Relaxation> relaxations) {
    this.history = history;
    this.relaxations = relaxations;
    this.stamps = new StampOrder(relaxations);
  }

  /** No clock fault excuses a copy that leaves its disk before the TTL has passed. */
  boolean mayBeFreed(WriteAttempt attempt, long nowNanos) {
    return streamDecisiveAttempts(attempt)
        .anyMatch(it -> nowNanos - it.interval.startNanos >= it.write.getTtlNanos());
  }

  boolean mayBeHidden(WriteAttempt attempt, RequestInterval read) {
    return streamDecisiveAttempts(attempt)
        .anyMatch(
            it ->
                read.endNanos - it.interval.startNanos + computeMaxEarlyNanos(it, read)
                    >= it.write.getTtlNanos() - TOLERANCE_NANOS);
  }

  /** Of a write's attempts, the key keeps the TTL that ends last on the cluster clock. */
  private Stream<WriteAttempt> streamDecisiveAttempts(WriteAttempt attempt) {
    long ttlNanos = attempt.write.getTtlNanos();
    return ttlNanos == 0
        ? Stream.empty()
        : history.getAttempts(attempt.write.name()).stream()
            .filter(it -> it.write.getTtlNanos() > 0)
            .filter(
                it ->
                    stamps.computeMinAdvanceNanos(it, attempt)
                        <= it.write.getTtlNanos() - ttlNanos);
  }

  /**
   * Both clocks must gain on real time between the write and the read. A restored copy is never
   * unconfirmed, so any error of both clocks at its write counts.
   */
  private long computeMaxEarlyNanos(WriteAttempt attempt, RequestInterval read) {
    RequestInterval write = attempt.interval;
    ClockBounds clocks = write.clocks;
    boolean isRestored = attempt.restoreNanos >= 0;
    long lagNanos = isRestored ? clocks.lagNanos() : clocks.undetectedLagNanos();
    long wallGainNanos = 0;
    if (relaxations.contains(Relaxation.SLOW_CLOCKS_AT_WRITE)) {
      long maxConfirmedNanos = clocks.missedNanos() + lagNanos + MAX_CONFIRMED_OFFSET_NANOS;
      wallGainNanos +=
          isRestored ? clocks.slowWallNanos() : Math.min(clocks.slowWallNanos(), maxConfirmedNanos);
    }
    if (relaxations.contains(Relaxation.FAST_CLOCKS_AT_READ)) {
      wallGainNanos += read.clocks.fastWallNanos();
    }
    return Math.min(wallGainNanos, lagNanos + StampOrder.computeMaxJumpNanos(write, read));
  }

  /**
   * @param isQuorum whether {@code read} includes a replica that acknowledged each {@code OK}
   */
  boolean mustBeHidden(WriteAttempt attempt, RequestInterval read, boolean isQuorum) {
    List<WriteAttempt> attempts = history.getAttempts(attempt.write.name());
    if (!relaxations.contains(Relaxation.RETRY_EXTENDS_TTL)) {
      return mustHaveEnded(attempts.get(0), read, isQuorum);
    }
    // A retry with a shorter TTL keeps the longer one, even that of an attempt which was replaced.
    return attempts.stream()
        .filter(it -> it == attempt || it.write.hasLongerTtl(attempt.write))
        .allMatch(it -> mustHaveEnded(it, read, isQuorum));
  }

  private boolean mustHaveEnded(WriteAttempt attempt, RequestInterval read, boolean isQuorum) {
    long ttlNanos = attempt.write.getTtlNanos();
    if (ttlNanos == 0 || read.startNanos - attempt.interval.endNanos < ttlNanos + TOLERANCE_NANOS) {
      return false;
    }
    if (!relaxations.contains(Relaxation.EXPIRY_BY_MEASURED_AGE)) {
      return true;
    }
    long arrivalNanos = Math.max(attempt.interval.endNanos, attempt.restoreNanos);
    long healthyNanos = read.startNanos - Math.max(arrivalNanos, read.clusterHealthySinceNanos);
    return healthyNanos >= ttlNanos + DELIVERY_NANOS
        || (computeMinClockAgeNanos(attempt, read) >= ttlNanos
            && (!attempt.interval.clocks.mayBeUnconfirmed()
                || (isQuorum && computeMinCopyAgeNanos(attempt, read) >= ttlNanos)));
  }

  /** The lesser of the two clocks' advances hides a confirmed value. */
  private long computeMinClockAgeNanos(WriteAttempt attempt, RequestInterval read) {
    RequestInterval write = attempt.interval;
    long wallAgeNanos =
        read.startNanos
            - write.endNanos
            - write.clocks.fastWallNanos()
            - read.clocks.slowWallNanos()
            - TOLERANCE_NANOS;
    return Math.min(wallAgeNanos, stamps.computeMinAdvanceNanos(attempt, read));
  }

  /**
   * A replica measures the age of an unconfirmed copy from its arrival, but not while it is down.
   */
  private static long computeMinCopyAgeNanos(WriteAttempt attempt, RequestInterval read) {
    RequestInterval write = attempt.interval;
    if (attempt.outcome != WriteOutcome.OK
        || read.replicasUnchangedSinceNanos >= write.startNanos) {
      return 0;
    }
    long downtimeNanos = read.clocks.unmeasuredNanos() - write.initialClocks.unmeasuredNanos();
    return read.startNanos - write.endNanos - downtimeNanos - TOLERANCE_NANOS;
  }
}
