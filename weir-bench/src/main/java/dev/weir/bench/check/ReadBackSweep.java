package dev.weir.bench.check;

import dev.weir.bench.findings.Violations;
import dev.weir.bench.history.AcknowledgedWriteCursor;
import dev.weir.bench.history.Discrepancy;
import dev.weir.bench.history.History;
import dev.weir.bench.store.DataOperations.ReadResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Promise 1: a quorum read of each key returns its acknowledged writes or their successors. A
 * missing OK write is a violation at once; a HINTED write may appear until the timeout.
 */
public final class ReadBackSweep extends Sweep {
  /** The in-flight limit bounds the load; the read-back runs after the measured phases. */
  private static final double PROBE_RATE = 1e7;

  private final long startNanos = System.nanoTime();
  private final double maxScanSeconds;
  private boolean hasStarted;

  /** After {@code maxScanSeconds}, only the keys that were already read are read again. */
  public ReadBackSweep(CheckContext context, double timeoutSeconds, double maxScanSeconds) {
    super(context, System.nanoTime(), PROBE_RATE, timeoutSeconds);
    this.maxScanSeconds = maxScanSeconds;
  }

  @Override
  public boolean poll(long nowNanos) {
    if (hasStarted && (nowNanos - startNanos) / 1e9 > maxScanSeconds) {
      stopScan();
    }
    return super.poll(nowNanos);
  }

  @Override
  int getCopyCount(int vehicleIndex) {
    return 1;
  }

  @Override
  CompletableFuture<ReadResult> readCopy(History.Read read, String copyName) {
    return store.getForCheck(read.key());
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
  @Nullable AcknowledgedWriteCursor beginPass() {
    if (hasStarted) {
      return null;
    }
    hasStarted = true;
    int stratumCount = AcknowledgedWriteCursor.STRATUM_COUNT;
    return new AcknowledgedWriteCursor(
        history.log, history.log.getSize(), stratumCount, stratumCount, kind -> true);
  }
}
