package dev.weir.protocol;

/**
 * How long the reason for a {@link ErrorCode#SUPERSEDED} lasts. The error always holds for the
 * attempt that got it. Another attempt of the same write takes effect if it is stamped after the
 * key has forgotten the replacing write. The ordinal is part of the peer format.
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

  public static SupersededTerm parseMessage(String message) {
    if (message.endsWith(ENDING.messageSuffix)) {
      return ENDING;
    }
    return message.endsWith(TEMPORARY.messageSuffix) ? TEMPORARY : PERMANENT;
  }

  public String getMessageSuffix() {
    return messageSuffix;
  }

  /**
   * Returns whether the write's other attempts cannot take effect either.
   *
   * @param hasDirectAttempt whether a direct attempt, which carries its stamp, came before
   * @param hasCoordinatedAttempt whether another coordinator has the write and has not refused it.
   *     A paused one can stamp it at any later time.
   */
  public boolean coversAttempts(boolean hasDirectAttempt, boolean hasCoordinatedAttempt) {
    return this == PERMANENT
        || (!hasCoordinatedAttempt && (this == TEMPORARY || !hasDirectAttempt));
  }
}
