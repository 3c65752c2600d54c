package dev.weir.core.net;

/** What a message needs from the {@link FrameTrailer}, which has the sender's stamp clock. */
public enum StampRule {
  /** Never dropped: it delivers no stored version, and a client request may wait for it. */
  EXEMPT,
  /** Dropped if the sender does not know the lag of its clock yet. */
  CHECKED,
  /** As {@link #CHECKED}, and the receiver must learn the sender's clock before it answers. */
  REQUIRED,
  /** The message also counts towards a quorum, so it is dropped if the sender's clock lags. */
  QUORUM,
  /**
   * As {@link #QUORUM}, for a control message without a deadline. Its connection's delay is no lag.
   */
  CONTROL_QUORUM
}
