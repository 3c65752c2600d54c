package dev.weir.core.net;

/** What a message needs from the sender's {@link FrameClock}. */
public enum StampRule {
  /** Never dropped. */
  EXEMPT,
  /** The message counts towards a quorum, so it is dropped if the sender's clock lags. */
  QUORUM,
  /**
   * As {@link #QUORUM}, for a control message without a deadline. Its connection's delay is no lag.
   */
  CONTROL_QUORUM
}
