package dev.weir.protocol;

/**
 * How long the reason for a {@link ErrorCode#SUPERSEDED} lasts. The error always holds for the
 * attempt that got it. Another attempt of the same write takes effect if it is stamped after the
 * key has forgotten the replacing write. The Java client of release 0.2.0 reads the term from the
 * end of the message, and the ordinal is part of the peer format.
 */
public enum SupersededTerm {
  /** The key never forgets the replacing write. */
  PERMANENT(""),
  /** It covers every attempt that was stamped before the refused one. */
  TEMPORARY(", until the key forgets it"),
  /** It may not cover an earlier attempt. */
  ENDING(", which the key is about to forget");

  private final String messageSuffix;

  SupersededTerm(String messageSuffix) {
    this.messageSuffix = messageSuffix;
  }

  public String getMessageSuffix() {
    return messageSuffix;
  }
}
