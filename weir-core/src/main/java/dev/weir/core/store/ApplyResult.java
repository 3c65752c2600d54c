package dev.weir.core.store;

/**
 * The outcome of {@link Store#apply}.
 *
 * @param currentSequence for {@link Status#SUPERSEDED}, the highest known sequence of the writer
 */
public record ApplyResult(Status status, long currentSequence) {
  public static final ApplyResult DURABLE = new ApplyResult(Status.DURABLE, 0);
  public static final ApplyResult TOO_MANY_SIBLINGS = new ApplyResult(Status.TOO_MANY_SIBLINGS, 0);
  public static final ApplyResult FAILED = new ApplyResult(Status.FAILED, 0);

  /** The ordinal is part of the peer format. */
  public enum Status {
    /** The store durably holds the delta, or what replaced it. */
    DURABLE,
    /** Something already replaced this writer's sequence. Nothing was stored. */
    SUPERSEDED,
    /** The write would exceed the sibling limit. Nothing was stored. */
    TOO_MANY_SIBLINGS,
    /** Disk error, full disk, full queue or a timestamp below the watermark. */
    FAILED
  }
}
