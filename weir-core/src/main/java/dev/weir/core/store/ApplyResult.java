package dev.weir.core.store;

import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.protocol.SupersededTerm;

/**
 * The outcome of {@link Store#apply}.
 *
 * @param currentEpoch for {@link Status#SUPERSEDED}, the epoch of the replacing write
 * @param currentSequence for {@link Status#SUPERSEDED}, the sequence of the replacing write
 * @param term for {@link Status#SUPERSEDED}, how long the key remembers the replacing write
 * @param isOutlasted whether a copy on another node would leave a marker with a later bound. Such a
 *     refusal counts for no quorum. It is not part of the peer format.
 * @param restartBoundMs for {@link Status#DURABLE}, the bound of the writer's higher sequence if
 *     the store's watermark had not passed it, or else {@link Bounds#NONE}. It is not part of the
 *     peer format.
 */
public record ApplyResult(
    Status status,
    long currentEpoch,
    long currentSequence,
    SupersededTerm term,
    boolean isOutlasted,
    long restartBoundMs) {
  public static final ApplyResult DURABLE = new ApplyResult(Status.DURABLE);
  public static final ApplyResult TOO_MANY_SIBLINGS = new ApplyResult(Status.TOO_MANY_SIBLINGS);
  public static final ApplyResult TOO_MUCH_METADATA = new ApplyResult(Status.TOO_MUCH_METADATA);
  public static final ApplyResult METADATA_BUDGET_EXCEEDED =
      new ApplyResult(Status.METADATA_BUDGET_EXCEEDED);
  public static final ApplyResult NOT_ADMITTED = new ApplyResult(Status.NOT_ADMITTED);
  public static final ApplyResult FAILED = new ApplyResult(Status.FAILED);

  /**
   * The store holds the write's generated dot with other times. Release 0.2.0 reads it as {@link
   * #DURABLE}.
   */
  public static final ApplyResult DOT_EXISTS =
      new ApplyResult(Status.DURABLE, 0, 1, SupersededTerm.PERMANENT);

  public ApplyResult(Status status, long currentEpoch, long currentSequence, SupersededTerm term) {
    this(status, currentEpoch, currentSequence, term, /* isOutlasted= */ false, Bounds.NONE);
  }

  private ApplyResult(Status status) {
    this(status, 0, 0, SupersededTerm.PERMANENT);
  }

  public static ApplyResult ofSuperseded(
      long currentEpoch, long currentSequence, SupersededTerm term) {
    return new ApplyResult(Status.SUPERSEDED, currentEpoch, currentSequence, term);
  }

  ApplyResult toOutlasted() {
    return new ApplyResult(
        status, currentEpoch, currentSequence, term, /* isOutlasted= */ true, Bounds.NONE);
  }

  static ApplyResult ofRestart(long restartBoundMs) {
    return new ApplyResult(
        Status.DURABLE, 0, 0, SupersededTerm.PERMANENT, /* isOutlasted= */ false, restartBoundMs);
  }

  /**
   * Invariant: a restarted sequence gets {@code OK} only when no write that the higher sequence
   * covers can still arrive. The marker of such a write would replace it.
   */
  public boolean isQuorumEligible() {
    return restartBoundMs == Bounds.NONE;
  }

  /** Returns the result for a copy that held every write with a horizon below {@code timeMs}. */
  public ApplyResult withCompleteTime(long timeMs) {
    return restartBoundMs != Bounds.NONE && restartBoundMs < timeMs ? DURABLE : this;
  }

  /** Returns whether the replacing write follows {@code dot}, rather than having read it. */
  public boolean hasHigherPosition(Dot dot) {
    return new Dot(dot.actor(), currentEpoch, currentSequence, 0).comparePosition(dot) > 0;
  }

  /** The ordinal is part of the peer format. */
  public enum Status {
    /** The store durably holds the delta, or what replaced it. */
    DURABLE,
    /** Something already replaced this writer's sequence. Nothing was stored. */
    SUPERSEDED,
    /**
     * As {@link #SUPERSEDED}, but only until this store's watermark passes the replacing write's
     * bound. A copy that another node stores is a new write.
     */
    SUPERSEDED_UNTIL_WATERMARK,
    /** The write would exceed the sibling limit. Nothing was stored. */
    TOO_MANY_SIBLINGS,
    /** The write would exceed the limit of metadata entries. Nothing was stored. */
    TOO_MUCH_METADATA,
    /** Keys with much metadata are being written too often. Nothing was stored. */
    METADATA_BUDGET_EXCEEDED,
    /** The node did not pass the write to its store. */
    NOT_ADMITTED,
    /** Disk error, full disk, full queue or a horizon below the watermark. */
    FAILED
  }
}
