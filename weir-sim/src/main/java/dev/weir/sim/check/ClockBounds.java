package dev.weir.sim.check;

/**
 * Upper bounds, derived from the injected faults alone, for the errors of the clocks that a request
 * may use. The <em>reference clock</em> runs in real time from the cluster clock's value at the
 * last time that all nodes agreed on it.
 *
 * @param lagNanos how far the request's cluster clock is behind the reference clock
 * @param pairLagNanos the same, for a write that two nodes accept
 * @param undetectedLagNanos the part of {@code lagNanos} that a confirmed clock can have
 * @param missedNanos the total by which the reference clock was set back to the nodes' value
 * @param jumpNanos the total of the forward jumps that any node has made
 * @param sharedJumpNanos the part of {@code jumpNanos} that every node has made, if any has
 * @param unmeasuredNanos the total time that the uptime of some node lacks
 * @param slowWallNanos how far the request's wall time is behind real time
 * @param fastWallNanos how far it is ahead
 * @param mayBeUnconfirmed whether a write can be stored as unconfirmed
 */
public record ClockBounds(
    long lagNanos,
    long pairLagNanos,
    long undetectedLagNanos,
    long missedNanos,
    long jumpNanos,
    long sharedJumpNanos,
    long unmeasuredNanos,
    long slowWallNanos,
    long fastWallNanos,
    boolean mayBeUnconfirmed) {
  public static final ClockBounds EXACT = new ClockBounds(0, 0, 0, 0, 0, 0, 0, 0, 0, false);

  /** Returns the bounds that hold both for this instant and for {@code later}. */
  ClockBounds widen(ClockBounds later) {
    return new ClockBounds(
        Math.max(lagNanos, later.lagNanos),
        Math.max(pairLagNanos, later.pairLagNanos),
        Math.max(undetectedLagNanos, later.undetectedLagNanos),
        later.missedNanos,
        later.jumpNanos,
        sharedJumpNanos,
        later.unmeasuredNanos,
        Math.max(slowWallNanos, later.slowWallNanos),
        Math.max(fastWallNanos, later.fastWallNanos),
        mayBeUnconfirmed || later.mayBeUnconfirmed);
  }

  /** Lists the components that are not 0, each after a space. */
  @Override
  public String toString() {
    return formatMillis("lag", lagNanos)
        + formatMillis("pairLag", pairLagNanos)
        + formatMillis("undetectedLag", undetectedLagNanos)
        + formatMillis("missed", missedNanos)
        + formatMillis("jump", jumpNanos)
        + formatMillis("sharedJump", sharedJumpNanos)
        + formatMillis("unmeasured", unmeasuredNanos)
        + formatMillis("slowWall", slowWallNanos)
        + formatMillis("fastWall", fastWallNanos)
        + (mayBeUnconfirmed ? " mayBeUnconfirmed" : "");
  }

  private static String formatMillis(String name, long nanos) {
    return nanos == 0 ? "" : " " + name + "Ms=" + nanos / 1_000_000;
  }
}
