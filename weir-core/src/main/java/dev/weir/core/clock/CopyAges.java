package dev.weir.core.clock;

import dev.weir.core.store.AgeProof;
import dev.weir.core.store.ExpiryTime;
import java.util.function.LongSupplier;

/**
 * Measures the two ages by which {@link ExpiryTime} frees a value (journal/copy-age.md). A stamp is
 * only a label here: no reading or jump of the stamp clock counts as elapsed time.
 *
 * <p>Invariant: an age is the monotonic time since an event that followed the start of the write.
 *
 * <ul>
 *   <li>This directory stored the copy. Its uptime measures that age, and needs no other node.
 *   <li>A node learned a horizon above the stamp. That holds for every copy, so nodes share it. It
 *       covers the time for which a node was down, or did not have the copy yet.
 * </ul>
 *
 * <p>Thread ownership: the event loop.
 */
public final class CopyAges implements AgeProof {
  /** A stored copy age has the uptime at age 0 in its 32 low bits, which last 17 years. */
  private static final long UPTIME_UNIT_MS = 250;

  private final LongSupplier monotonicMs;
  private final AgeMap sinceHorizon = new AgeMap();

  /** Uptime minus monotonic time. */
  private final long uptimeOffsetMs;

  /** Keeps a copy that arrives in another directory's file from using that one's uptime. */
  private final int uptimeId;

  CopyAges(LongSupplier monotonicMs, long savedUptimeMs, int uptimeId) {
    this.uptimeId = uptimeId;
    this.monotonicMs = monotonicMs;
    uptimeOffsetMs = savedUptimeMs - monotonicMs.getAsLong();
  }

  long getUptimeMs() {
    return monotonicMs.getAsLong() + uptimeOffsetMs;
  }

  int getUptimeId() {
    return uptimeId;
  }

  @Override
  public long encodeCopyAge(long ageMs) {
    long startUnits =
        Math.max(Integer.MIN_VALUE, Math.floorDiv(getUptimeMs() - ageMs, UPTIME_UNIT_MS) + 1);
    return startUnits > Integer.MAX_VALUE
        ? 0
        : ((long) uptimeId << Integer.SIZE) | Integer.toUnsignedLong((int) startUnits);
  }

  @Override
  public long decodeCopyAgeMs(long copyAge) {
    return copyAge >> Integer.SIZE == uptimeId
        ? Math.max(0, getUptimeMs() - (int) copyAge * UPTIME_UNIT_MS)
        : 0;
  }

  public ExpiryTime createExpiryTime(long wallMs, long stampMs) {
    return new ExpiryTime(wallMs, stampMs, getUptimeMs(), this);
  }

  /** Starts the ages of the writes below {@code horizonMs}. */
  public void recordHorizon(long horizonMs) {
    sinceHorizon.extendTo(horizonMs, monotonicMs.getAsLong());
  }

  @Override
  public long getProvenStampMs(long minStampMs, long maxStampMs) {
    return sinceHorizon.getProvenStampMs(minStampMs, maxStampMs, monotonicMs.getAsLong());
  }

  public AgeSnapshot takeSnapshot() {
    return sinceHorizon.takeSnapshot(monotonicMs.getAsLong());
  }

  /** {@code snapshot} was taken at least {@code elapsedMs} ago, by any node of this cluster. */
  public void adoptSnapshot(AgeSnapshot snapshot, long elapsedMs) {
    if (snapshot.isPlausible()) {
      sinceHorizon.mergeSnapshot(snapshot, monotonicMs.getAsLong() - elapsedMs);
    }
  }
}
