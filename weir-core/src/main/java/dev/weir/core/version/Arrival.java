package dev.weir.core.version;

/**
 * Packs when a write arrived at one of its recipients, by that node's stamp clock, into {@link
 * Version#arrival}: {@code periodId:u56 0:u3 delay:u4 isForwarded:u1}. It holds for every copy of
 * the write, and limits its lag once a {@link ClockProof} covers it.
 */
public final class Arrival {
  public static final long NONE = 0;

  /** The exclusive upper bound of a period id. The lowest is 1. */
  public static final long PERIOD_ID_LIMIT = 1L << 56;

  /** Nearly all writes then have the same arrival, which costs no space in a compressed block. */
  private static final long DELAY_STEP_MS = 250;

  private static final int MAX_DELAY_STEP_COUNT = 15;

  /** A write that arrives later than this after its stamp gets {@link #NONE}. */
  public static final long MAX_DELAY_MS = MAX_DELAY_STEP_COUNT * DELAY_STEP_MS;

  private Arrival() {}

  /** {@code delayMs} is the recipient's stamp clock minus the write's stamp. */
  public static long encodeArrival(long periodId, long delayMs) {
    long stepCount = Math.max(0, delayMs) / DELAY_STEP_MS + 1;
    return stepCount > MAX_DELAY_STEP_COUNT ? NONE : (periodId << Byte.SIZE) | (stepCount << 1);
  }

  static long getPeriodId(long arrival) {
    return arrival >>> Byte.SIZE;
  }

  /** Returns an upper bound. */
  static long getDelayMs(long arrival) {
    return ((arrival >>> 1) & MAX_DELAY_STEP_COUNT) * DELAY_STEP_MS;
  }

  /** A forwarded arrival replaces one that is not, when two copies are merged. */
  public static long markForwarded(long arrival) {
    return arrival | 1;
  }

  public static boolean isForwarded(long arrival) {
    return (arrival & 1) != 0;
  }
}
