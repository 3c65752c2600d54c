package dev.weir.sim.random;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.weir.sim.SimulatedHost;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** The injected errors of the hosts' wall clocks, and which of them a node may use. */
final class WallClockHistory {
  /** Two smaller errors together stay below the 2 s at which nodes overrule a clock. */
  static final long MIN_LARGE_ERROR_MS = 1_000;

  /** How long the samples of a wall clock may outlive its correction. */
  private static final long SAMPLE_LIFETIME_NANOS = SECONDS.toNanos(4);

  /** A node uses its own clock within 2 s of the median, which can have a small error too. */
  private static final long MAX_TOLERATED_ERROR_NANOS = SECONDS.toNanos(3);

  /** {@code endNanos} is the last time at which the host was seen to have the error. */
  private static final class ClockError {
    final SimulatedHost host;
    final long errorNanos;
    long endNanos;

    ClockError(SimulatedHost host) {
      this.host = host;
      this.errorNanos = MILLISECONDS.toNanos(host.getClockSkewMs());
    }

    boolean isLarge() {
      return Math.abs(errorNanos) >= MILLISECONDS.toNanos(MIN_LARGE_ERROR_MS);
    }
  }

  private final List<ClockError> errors = new ArrayList<>();
  private final Map<SimulatedHost, ClockError> currentErrors = new LinkedHashMap<>();

  /** Returns whether the clock of {@code host} has stepped forward since the previous call. */
  boolean recordClock(SimulatedHost host, long nowNanos) {
    ClockError previous = currentErrors.get(host);
    long previousNanos = previous == null ? 0 : previous.errorNanos;
    if (previous != null) {
      previous.endNanos = nowNanos;
    }
    long stepNanos = MILLISECONDS.toNanos(host.getClockSkewMs()) - previousNanos;
    if (stepNanos != 0) {
      currentErrors.remove(host);
      if (host.getClockSkewMs() != 0) {
        var error = new ClockError(host);
        error.endNanos = nowNanos;
        errors.add(error);
        currentErrors.put(host, error);
      }
    }
    return stepNanos > 0;
  }

  boolean hasHadError() {
    return !errors.isEmpty();
  }

  /** Returns the errors, 0 included, that any node may have used since {@code sinceNanos}. */
  LongSummaryStatistics summarizeErrors(long sinceNanos) {
    var summary = new LongSummaryStatistics();
    summary.accept(0);
    listErrors(sinceNanos).forEach(error -> summary.accept(error.errorNanos));
    return summary;
  }

  /**
   * Returns the errors, 0 included, that the wall time of {@code host} may have now. A single wrong
   * clock must affect only its own host, and not while two peers overrule it.
   */
  LongSummaryStatistics summarizeUsedErrors(
      SimulatedHost host, boolean hasTwoPeers, long nowNanos) {
    List<ClockError> recent = listErrors(nowNanos);
    if (recent.stream().filter(ClockError::isLarge).map(it -> it.host).distinct().count() > 1) {
      return summarizeErrors(nowNanos);
    }
    var summary = new LongSummaryStatistics();
    summary.accept(0);
    for (ClockError error : recent) {
      if (!error.isLarge() || (error.host == host && !hasTwoPeers)) {
        summary.accept(error.errorNanos);
      } else if (error.host == host) {
        summary.accept(
            Long.signum(error.errorNanos)
                * Math.min(Math.abs(error.errorNanos), MAX_TOLERATED_ERROR_NANOS));
      }
    }
    return summary;
  }

  private List<ClockError> listErrors(long sinceNanos) {
    return errors.stream().filter(it -> it.endNanos >= sinceNanos - SAMPLE_LIFETIME_NANOS).toList();
  }
}
