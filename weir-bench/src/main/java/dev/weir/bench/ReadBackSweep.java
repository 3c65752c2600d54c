package dev.weir.bench;

import dev.weir.bench.Store.ReadResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Promise 1: a quorum read of each key returns its acknowledged writes or their successors. A
 * missing OK write is a violation at once; a HINTED write may appear until the timeout.
 */
final class ReadBackSweep extends Sweep {
  /** Past the timeout, the sweep continues while it confirms a key at least this often. */
  private static final double MAX_IDLE_SECONDS = 10;

  /** The in-flight limit bounds the load; the read-back runs after the measured phases. */
  private static final double PROBE_RATE = 1e7;

  private final double timeoutSeconds;
  private boolean hasStarted;
  private double lastMismatchSeconds = -1;

  ReadBackSweep(Worker worker, BenchConfig config) {
    super(worker, config, System.nanoTime(), PROBE_RATE);
    timeoutSeconds = config.verifyTimeoutSeconds;
  }

  @Override
  int getCopyCount(int vehicleIndex) {
    return 1;
  }

  @Override
  CompletableFuture<ReadResult> readCopy(History.Read read, String copyName) {
    return store.get(read.key());
  }

  @Override
  String getCopyName(int vehicleIndex, int copyIndex) {
    return "quorum read";
  }

  @Override
  boolean recordViolation(
      History.Read read, ReadResult reply, @Nullable Discrepancy discrepancy, long nowMs) {
    return !history.checkQuorumRead(read, reply.siblings(), Violations.Type.LOST_WRITE, nowMs);
  }

  @Override
  void recordMismatch(History.Read read, String copyName, double seconds) {
    lastMismatchSeconds = Math.max(lastMismatchSeconds, seconds);
  }

  @Override
  double getLastMismatchSeconds() {
    return lastMismatchSeconds;
  }

  @Override
  boolean hasPendingMismatches() {
    return false;
  }

  @Override
  @Nullable AcknowledgedWriteCursor beginPass() {
    if (hasStarted) {
      return null;
    }
    hasStarted = true;
    return new AcknowledgedWriteCursor(
        history.log, endIndex, 0, AcknowledgedWriteCursor.STRATUM_COUNT, null);
  }

  @Override
  boolean shouldPauseScan(long unconfirmedCount, double elapsedSeconds) {
    return false;
  }

  @Override
  boolean hasTimedOut(double elapsedSeconds, double lastConfirmationSeconds) {
    return elapsedSeconds > timeoutSeconds
        && elapsedSeconds - lastConfirmationSeconds > Math.min(MAX_IDLE_SECONDS, timeoutSeconds);
  }
}
