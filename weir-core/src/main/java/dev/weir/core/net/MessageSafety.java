package dev.weir.core.net;

/** The guards that apply to a message. It has no default, so that each new type selects them. */
public record MessageSafety(AddressRule address, StampRule stamps) {
  /** Says nothing about the data that a member holds. */
  public static final MessageSafety CONTROL = new MessageSafety(AddressRule.ANY, StampRule.EXEMPT);

  /** As {@link #CONTROL}, and a displaced process takes part. */
  public static final MessageSafety DISPLACED_CONTROL =
      new MessageSafety(AddressRule.ANY_OR_DISPLACED, StampRule.EXEMPT);

  /** Repair, catch-up, the watermark and handoff, where both sides stand for a member's copy. */
  public static final MessageSafety REPAIR =
      new MessageSafety(AddressRule.RECORDED_BOTH, StampRule.EXEMPT);

  /** A coordinator's message on the path of a client request. Any process may coordinate. */
  public static final MessageSafety CLIENT_REQUEST =
      new MessageSafety(AddressRule.ANY, StampRule.EXEMPT);

  /** A replica's reply acknowledgement that counts for its copy. */
  public static final MessageSafety REPLICA_ACKNOWLEDGEMENT =
      new MessageSafety(AddressRule.RECORDED_SENDER, StampRule.EXEMPT);

  /** A replica's reply that counts for its copy, outside the quorum of a client's read. */
  public static final MessageSafety REPLICA_DATA =
      new MessageSafety(AddressRule.RECORDED_SENDER, StampRule.EXEMPT);

  /** A replica's reply that counts for the quorum of a client's read. */
  public static final MessageSafety READ_QUORUM =
      new MessageSafety(AddressRule.RECORDED_SENDER, StampRule.QUORUM);
}
