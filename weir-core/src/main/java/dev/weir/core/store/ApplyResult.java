package dev.weir.core.store;

import dev.weir.core.version.Dot;
import dev.weir.protocol.SupersededTerm;

/**
 * The outcome of {@link Store#apply}.
 *
 * @param currentEpoch for {@link Status#SUPERSEDED}, the epoch of the replacing write
 * @param currentSequence for {@link Status#SUPERSEDED}, the sequence of the replacing write
 * @param term for {@link Status#SUPERSEDED}, how long the key remembers the replacing write
 * @param isOutlasted whether a copy on another node would leave an entry with a later bound. Such a
 *     refusal counts for no quorum. It is not part of the peer format.
 */
public record ApplyResult(
    Status status,
    long currentEpoch,
    long currentSequence,
    SupersededTerm term,
    boolean isOutlasted) {
  public static final ApplyResult DURABLE = new ApplyResult(Status.DURABLE);
  public static final ApplyResult TOO_MANY_SIBLINGS = new ApplyResult(Status.TOO_MANY_SIBLINGS);
  public static final ApplyResult TOO_MUCH_METADATA = new ApplyResult(Status.TOO_MUCH_METADATA);
  public static final ApplyResult METADATA_BUDGET_EXCEEDED =
      new ApplyResult(Status.METADATA_BUDGET_EXCEEDED);
  public static final ApplyResult NOT_ADMITTED = new ApplyResult(Status.NOT_ADMITTED);
  public static final ApplyResult FAILED = new ApplyResult(Status.FAILED);

  /** The store holds the write's generated dot with other times. */
  public static final ApplyResult DOT_EXISTS =
      new ApplyResult(Status.DURABLE, 0, 1, SupersededTerm.PERMANENT);

  public ApplyResult(Status status, long currentEpoch, long currentSequence, SupersededTerm term) {
    this(status, currentEpoch, currentSequence, term, /* isOutlasted= */ false);
  }

  private ApplyResult(Status status) {
    this(status, 0, 0, SupersededTerm.PERMANENT);
  }

  public static ApplyResult ofSuperseded(
      long currentEpoch, long currentSequence, SupersededTerm term) {
    return new ApplyResult(Status.SUPERSEDED, currentEpoch, currentSequence, term);
  }

  ApplyResult toOutlasted() {
    return new ApplyResult(status, currentEpoch, currentSequence, term, /* isOutlasted= */ true);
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
