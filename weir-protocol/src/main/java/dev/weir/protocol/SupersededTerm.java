package dev.weir.protocol;

/**
 * How long the reason for a {@link ErrorCode#SUPERSEDED} lasts. The error always holds for the
 * attempt that got it. Another attempt of the same write takes effect if it is stamped after the
 * key has forgotten the replacing write. The Java client reads the term from the end of the
 * message, and the ordinal is part of the peer format.
 */
public enum SupersededTerm {
  /** The key never forgets the replacing write. */
  PERMANENT(""),
  /** It covers every attempt that was stamped before the refused one. */
  TEMPORARY(", until the key forgets it"),
  /** It may not cover an earlier attempt. */
  ENDING(", which the key is about to forget");

  /** Begins a coordinator's message if a quorum holds a higher sequence for the message's term. */
  public static final String QUORUM_PREFIX = "on two replicas, ";

  private final String messageSuffix;

  SupersededTerm(String messageSuffix) {
    this.messageSuffix = messageSuffix;
  }

  public String getMessageSuffix() {
    return messageSuffix;
  }

  public static SupersededTerm parseMessage(String message) {
    if (message.endsWith(ENDING.messageSuffix)) {
      return ENDING;
    }
    return message.endsWith(TEMPORARY.messageSuffix) ? TEMPORARY : PERMANENT;
  }

  public SupersededTerm getShorterTerm(SupersededTerm other) {
    return compareTo(other) > 0 ? this : other;
  }
}
