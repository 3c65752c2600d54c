package dev.weir.client;

import java.util.concurrent.TimeUnit;

/**
 * One event loop's view of one node's health.
 *
 * <pre>
 * any          to UNRESPONSIVE  the connection is lost, or is silent even to a PING
 * HEALTHY      to COOLING       other nodes keep answering its operations first, or it is leaving
 * UNRESPONSIVE to COOLING       any reply
 * COOLING      to HEALTHY       the cool-down has elapsed and a PING is answered in time
 * </pre>
 *
 * <p>Silence is counted in ticks, not in time, so that a pause of the client is not attributed to
 * the node. A cluster that is slow everywhere cools no node: each answers PING, and first attempts
 * finish before their hedges.
 */
final class NodeHealth {
  /** In ascending order of preference. */
  enum State {
    UNRESPONSIVE,
    COOLING,
    HEALTHY;

    boolean isBetterThan(State other) {
      return compareTo(other) > 0;
    }
  }

  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The minimum of no samples. */
  static final long NO_LATENCY = Long.MAX_VALUE;

  private static final int PING_TICK_COUNT = 3;

  /** 45 ms leaves half of a 100 ms latency target for the attempt on another node. */
  private static final int UNRESPONSIVE_TICK_COUNT = 9;

  /** A coordinator also waits a second for a silent replica. */
  private static final int MAX_PAUSE_TICK_COUNT = 200;

  private static final int MAX_LOSS_SCORE = 16;
  private static final long MIN_COOL_DOWN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_COOL_DOWN_NANOS = TimeUnit.SECONDS.toNanos(8);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A node that fails within this time after its return cools down for twice as long. */
  private static final long RECURRENCE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** About the time in which a restarted node compiles its code (journal/warm-up.md). */
  static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(15);

  static final int SLOW_START_STEP_COUNT = 64;

  private final Runnable coolDownListener;
  private State state = State.HEALTHY;
  private int silentTickCount;
  private long congestionTickCount;
  private long unresponsiveTickCount;
  private int lossScore;

  private long lowestLatencyNanos = NO_LATENCY;
  private long intervalLatencyNanos = NO_LATENCY;
  private long minRoundTripNanos;
  private long maxRoundTripNanos = Long.MAX_VALUE;

  private long coolDownNanos = MIN_COOL_DOWN_NANOS;
  private long coolDownEndNanos;
  private long nextProbeNanos;
  private long returnNanos;
  private boolean isInSlowStart;

  NodeHealth(long nowNanos, Runnable coolDownListener) {
    this.coolDownListener = coolDownListener;
    returnNanos = nowNanos - RECURRENCE_WINDOW_NANOS;
  }

  State getState() {
    return state;
  }

  /**
   * Returns whether the node has been unresponsive for less than a second. A coordinator that has
   * already given up on it may be cut off from it.
   */
  boolean mayBePaused() {
    return state == State.UNRESPONSIVE && unresponsiveTickCount < MAX_PAUSE_TICK_COUNT;
  }

  /**
   * Returns whether another replica should coordinate {@code slot}. A node whose connection was
   * lost may have restarted, so it gets its slots back gradually once it is healthy.
   */
  boolean isSlotDeferred(int slot, long nowNanos) {
    isInSlowStart &= state != State.HEALTHY || nowNanos - returnNanos < SLOW_START_NANOS;
    return isInSlowStart
        && nowNanos - returnNanos
            < (slot % SLOW_START_STEP_COUNT) * SLOW_START_NANOS / SLOW_START_STEP_COUNT;
  }

  /** Returns the lowest latency, within the range that the {@link RoundTripSampler} has set. */
  long getRoundTripNanos() {
    return Math.max(
        minRoundTripNanos,
        lowestLatencyNanos == NO_LATENCY ? 0 : Math.min(lowestLatencyNanos, maxRoundTripNanos));
  }

  void setRoundTripRange(long minNanos, long maxNanos) {
    minRoundTripNanos = minNanos;
    maxRoundTripNanos = maxNanos;
  }

  long getLowestLatencyNanos() {
    return lowestLatencyNanos;
  }

  /** Returns the lowest latency since the previous call. */
  long takeIntervalLatencyNanos() {
    long latencyNanos = intervalLatencyNanos;
    intervalLatencyNanos = NO_LATENCY;
    return latencyNanos;
  }

  boolean isInTime(long latencyNanos) {
    return latencyNanos < UNRESPONSIVE_TICK_COUNT * TICK_NANOS + 2 * getRoundTripNanos();
  }

  /**
   * Advances one tick and returns whether the node should be sent a PING.
   *
   * @param congestionNanos extends both limits, so that a congested path gets no further packets
   */
  boolean recordTick(boolean awaitingReply, long congestionNanos, long nowNanos) {
    congestionTickCount = silentTickCount == 0 ? congestionNanos / TICK_NANOS : congestionTickCount;
    silentTickCount = awaitingReply ? silentTickCount + 1 : 0;
    long excessTickCount = silentTickCount - congestionTickCount;
    unresponsiveTickCount += state == State.UNRESPONSIVE ? 1 : 0;
    long roundTripTickCount = getRoundTripNanos() / TICK_NANOS;
    if (excessTickCount >= UNRESPONSIVE_TICK_COUNT + 2 * roundTripTickCount) {
      recordUnresponsive(nowNanos);
    }
    if (state != State.HEALTHY && nowNanos - nextProbeNanos >= 0) {
      nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
      return true;
    }
    return excessTickCount == PING_TICK_COUNT + roundTripTickCount;
  }

  void recordUnresponsive(long nowNanos) {
    startCoolDown(nowNanos);
    state = State.UNRESPONSIVE;
  }

  void recordConnectionLoss(long nowNanos) {
    recordUnresponsive(nowNanos);
    isInSlowStart = true;
  }

  void recordBytesReceived() {
    silentTickCount = 0;
    unresponsiveTickCount = 0;
    if (state == State.UNRESPONSIVE) {
      state = State.COOLING;
    }
  }

  void recordLatency(long latencyNanos) {
    lowestLatencyNanos = Math.min(lowestLatencyNanos, latencyNanos);
    intervalLatencyNanos = Math.min(intervalLatencyNanos, latencyNanos);
  }

  void recordPingReply(long latencyNanos, long nowNanos) {
    if (state == State.COOLING && isInTime(latencyNanos) && nowNanos - coolDownEndNanos >= 0) {
      state = State.HEALTHY;
      lossScore = 0;
      returnNanos = nowNanos;
    }
  }

  /** Records that this node answered in time, or ahead of a hedge. */
  void recordWin() {
    lossScore = Math.max(0, lossScore - 1);
  }

  /** Records that another node completed an operation that this node received first. */
  void recordLoss(long nowNanos) {
    if (++lossScore >= MAX_LOSS_SCORE) {
      startCoolDown(nowNanos);
    }
  }

  void startCoolDown(long nowNanos) {
    if (state != State.HEALTHY) {
      return;
    }
    boolean isRecurrence = nowNanos - returnNanos < RECURRENCE_WINDOW_NANOS;
    coolDownNanos =
        isRecurrence ? Math.min(2 * coolDownNanos, MAX_COOL_DOWN_NANOS) : MIN_COOL_DOWN_NANOS;
    coolDownEndNanos = nowNanos + coolDownNanos;
    nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    state = State.COOLING;
    coolDownListener.run();
  }
}
