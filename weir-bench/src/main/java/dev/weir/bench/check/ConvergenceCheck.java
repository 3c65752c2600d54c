package dev.weir.bench.check;

import static dev.weir.bench.history.AcknowledgedWriteCursor.STRATUM_COUNT;

import dev.weir.bench.findings.SweepResult;
import dev.weir.bench.history.AcknowledgedWriteCursor;
import dev.weir.bench.history.KeyKind;
import dev.weir.bench.history.WriteLog;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Promise 3 for the writes that one worker logged before the check began. Owned by a thread that
 * sends no load.
 *
 * <p>The first stage is timed. It confirms every copy of every write: by its sequence, or on a
 * shared key by its siblings. The second stage verifies the bytes of those copies, which costs a
 * disk read each, so it waits until repair is done and reads for at most one further timeout. A
 * copy that either stage finds behind after the limit fails the check.
 */
public final class ConvergenceCheck implements WorkerCheck {
  /** A batched sequence lookup costs a node less than this fraction of a read with a value. */
  private static final int SEQUENCES_PER_VALUE_READ = 4;

  private final long startNanos;
  private final double timeoutSeconds;
  private final double deadlineSeconds;
  private final ReplicaTracker replicas;
  private final SequenceSweep sequences;
  private final Sweep sharedKeys;
  private final Sweep values;
  private OptionalDouble firstStageSeconds = OptionalDouble.empty();
  private boolean isAbandoned;

  /**
   * The second stage reads {@code readRate} values per second, of {@code vehicleShare} of the
   * vehicles. The check ends incomplete after {@code deadlineSeconds}.
   */
  public ConvergenceCheck(
      CheckContext context,
      double timeoutSeconds,
      double deadlineSeconds,
      long startNanos,
      double readRate,
      double vehicleShare,
      ReplicaTracker replicas) {
    this.startNanos = startNanos;
    this.replicas = replicas;
    this.timeoutSeconds = timeoutSeconds;
    this.deadlineSeconds = deadlineSeconds;
    WriteLog log = context.history().log;
    long endIndex = log.getSize();
    int sampledStratumCount = AcknowledgedWriteCursor.getStratumCount(vehicleShare);
    sequences =
        new SequenceSweep(
            context,
            timeoutSeconds,
            startNanos,
            readRate * SEQUENCES_PER_VALUE_READ,
            replicas,
            new AcknowledgedWriteCursor(log, endIndex, 1, 1, KeyKind::hasSingleWriter));
    Function<Supplier<AcknowledgedWriteCursor>, Sweep> sweepFactory =
        cursors ->
            new LocalValueSweep(context, timeoutSeconds, startNanos, readRate, replicas, cursors);
    sharedKeys =
        sweepFactory.apply(
            () ->
                new AcknowledgedWriteCursor(log, endIndex, 1, 1, kind -> !kind.hasSingleWriter()));
    values =
        sweepFactory.apply(
            () ->
                new AcknowledgedWriteCursor(
                    log, endIndex, STRATUM_COUNT, sampledStratumCount, KeyKind::hasSingleWriter));
  }

  @Override
  public boolean poll(long nowNanos) {
    replicas.poll(nowNanos);
    isAbandoned = (nowNanos - startNanos) / 1e9 > deadlineSeconds;
    if (isAbandoned || replicas.getLastMismatchSeconds() > timeoutSeconds) {
      return true;
    }
    // These continue in the second stage, for the replicas that a ring change adds.
    boolean haveSequencesEnded = sequences.poll(nowNanos);
    if (!sharedKeys.poll(nowNanos) || !haveSequencesEnded) {
      return false;
    }
    SweepResult copies = getCopyResult();
    return (copies.unconfirmedCount() > 0 || pollValues(copies, nowNanos))
        && !replicas.hasPendingMismatches();
  }

  private boolean pollValues(SweepResult copies, long nowNanos) {
    if (firstStageSeconds.isEmpty()) {
      firstStageSeconds = OptionalDouble.of(copies.elapsedSeconds());
    }
    if ((nowNanos - startNanos) / 1e9 > firstStageSeconds.getAsDouble() + timeoutSeconds) {
      values.stopScan();
    }
    return values.poll(nowNanos);
  }

  private SweepResult getCopyResult() {
    return SweepResult.add(sequences.getResult(), sharedKeys.getResult());
  }

  @Override
  public SweepResult getResult() {
    SweepResult copies = getCopyResult();
    SweepResult total = SweepResult.add(copies, values.getResult());
    return new SweepResult(
        copies.confirmedCount(),
        total.valueCount(),
        total.unconfirmedCount(),
        total.complete() && !isAbandoned,
        Math.max(
            firstStageSeconds.orElse(copies.elapsedSeconds()), replicas.getLastMismatchSeconds()),
        replicas.getLastMismatchSeconds(),
        total.examples());
  }
}
