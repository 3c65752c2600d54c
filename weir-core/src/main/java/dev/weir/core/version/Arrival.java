package dev.weir.core.version;

/**
 * Packs when a write arrived at one of its recipients, by that node's stamp clock, into {@link
 * Version#arrival}: {@code periodId:u48 delay:u4 rank:u12}. It holds for every copy of the write,
 * and limits its lag once a {@link ClockProof} covers it.
 *
 * <p>Only a {@link Version#forwardedArrival} has a rank, which is higher for a shorter lag.
 */
public final class Arrival {
  public static final long NONE = 0;

  /** The exclusive upper bound of a period id. The lowest is 1. */
  public static final long PERIOD_ID_LIMIT = 1L << 48;

  /** Nearly all writes then have the same arrival, which compresses well. */
  private static final long DELAY_STEP_MS = 250;

  private static final int PERIOD_ID_SHIFT = 16;
  private static final int DELAY_SHIFT = 12;
  private static final int MAX_DELAY_STEP_COUNT = 15;
  private static final long MAX_RANK = (1 << DELAY_SHIFT) - 1;

  /** A write that arrives this long after its stamp gets {@link #NONE}. */
  public static final long MAX_DELAY_MS = MAX_DELAY_STEP_COUNT * DELAY_STEP_MS;

  private Arrival() {}

  /** {@code delayMs} is the recipient's stamp clock minus the write's stamp. */
  public static long encodeArrival(long periodId, long delayMs) {
    long stepCount = Math.max(0, delayMs) / DELAY_STEP_MS + 1;
    return stepCount > MAX_DELAY_STEP_COUNT
        ? NONE
        : (periodId << PERIOD_ID_SHIFT) | (stepCount << DELAY_SHIFT);
  }

  static long getPeriodId(long arrival) {
    return arrival >>> PERIOD_ID_SHIFT;
  }

  /** Returns an upper bound. */
  static long getDelayMs(long arrival) {
    return ((arrival >>> DELAY_SHIFT) & MAX_DELAY_STEP_COUNT) * DELAY_STEP_MS;
  }

  public static long getRank(long arrival) {
    return arrival & MAX_RANK;
  }

  /** Returns {@code left} on a tie. */
  static long selectByRank(long left, long right) {
    return getRank(left) >= getRank(right) ? left : right;
  }

  /** Returns {@code arrival} with the rank of one that limits the lag to {@code lagMs}. */
  public static long assignRank(long arrival, long lagMs) {
    return (arrival & ~MAX_RANK) | Math.max(1, MAX_RANK - lagMs / 1_000);
  }
}
