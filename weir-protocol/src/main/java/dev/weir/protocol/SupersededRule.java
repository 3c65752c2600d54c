package dev.weir.protocol;

/**
 * Decides whether a write that a node has refused may be reported as {@link ErrorCode#SUPERSEDED}.
 * Otherwise its outcome is unknown. Coordinators and the Java client both apply it.
 */
public final class SupersededRule {
  /** A quorum's refusal accounts for the reads of a write's attempts up to this age. */
  public static final long MAX_ATTEMPT_AGE_MS = 2_000;

  private SupersededRule() {}

  /**
   * Returns whether neither the value nor the context of any copy can take effect.
   *
   * @param possibleCopyCount the copies that were sent and that no node has refused
   * @param isReplacedOnQuorum whether a quorum of caught-up replicas in one epoch has refused the
   *     write for a higher sequence, and no read has returned a copy. Every later quorum read
   *     includes one of them, and the loss of one disk leaves the other. That hides a stored value,
   *     but does not undo a stored context.
   */
  public static boolean isFinal(
      int possibleCopyCount, boolean hasContext, boolean isReplacedOnQuorum) {
    return possibleCopyCount == 0 || (isReplacedOnQuorum && !hasContext);
  }
}
