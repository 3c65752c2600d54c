package dev.weir.core.net;

/**
 * Which processes may exchange a message. A process whose name the ring lists at another address is
 * unrecorded, and may run on a copy of the member's directory.
 */
public enum AddressRule {
  /** No node concludes from the message what a member holds. */
  ANY,
  /**
   * As {@link #ANY}, and also from a displaced process that is connected beside its successor. See
   * {@link Network#setDisplacedProcesses}.
   */
  ANY_OR_DISPLACED,
  /** The receiver counts the message as its sender's copy, and drops an unrecorded sender's. */
  RECORDED_SENDER,
  /** An unrecorded process drops the request, because its response would stand for the member. */
  RECORDED_RECEIVER,
  /** Both of the above, and an unrecorded process does not send the message. */
  RECORDED_BOTH,
  /**
   * An unrecorded sender must have announced its move. A moved voter may be needed to record its
   * own address, but the log of a copied cluster is foreign.
   */
  ANNOUNCED_SENDER
}
