package dev.weir.sim.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.weir.protocol.WriteOutcome;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The contract of docs/data-model.md. A write replaces every lower sequence of its writer that is
 * written before its period ends, whether or not it was acknowledged, and what its context has
 * seen. A replaced write can stay replaced for the rest of its own period.
 *
 * <p>A client knows only an interval for the time of a write. So one attempt <em>may</em> replace
 * another, which explains an absent value, or <em>must</em> replace it, which forbids a visible
 * one.
 */
final class ReplacementRule {
  /** A period is rounded up by at most a sixteenth, plus this time. */
  private static final long PERIOD_ROUNDING_NANOS = SECONDS.toNanos(5);

  /** A write that is answered in this time has reached its replicas before repair could. */
  private static final long PROMPT_ANSWER_NANOS = MILLISECONDS.toNanos(20);

  private final KeyHistory history;
  private final Set<Relaxation> relaxations;
  private final StampOrder stamps;

  ReplacementRule(KeyHistory history, Set<Relaxation> relaxations) {
    this.history = history;
    this.relaxations = relaxations;
    this.stamps = new StampOrder(relaxations);
  }

  boolean mayReplace(WriteAttempt replacer, WriteAttempt attempt) {
    return mayReplaceBySequence(replacer, attempt) || mayReplaceByContext(replacer, attempt);
  }

  /** No node stores a write with a context that gets {@code SUPERSEDED}. */
  private boolean mayReplaceBySequence(WriteAttempt replacer, WriteAttempt attempt) {
    if (!replacer.write.followsInSequence(attempt.write)
        || (replacer.isSuperseded && replacer.write.context() != null)) {
      return false;
    }
    if (!relaxations.contains(Relaxation.UNACKNOWLEDGED_HIGHER_SEQUENCE)
        && !replacer.isAcknowledged()
        && attempt.interval.startNanos - replacer.interval.endNanos > history.graceNanos) {
      return false;
    }
    return (mayCover(replacer, attempt) && !isProvenUncovered(attempt, replacer))
        || history.listEqualAttempts(attempt.write).stream()
            .anyMatch(
                original ->
                    original != attempt
                        && stamps.computeMinAdvanceNanos(replacer, original)
                            <= PERIOD_ROUNDING_NANOS
                        && mayCover(original, attempt));
  }

  /** A context also covers the deletes that its read saw, which the read does not return. */
  private boolean mayReplaceByContext(WriteAttempt replacer, WriteAttempt attempt) {
    WriteRecord.ContextRead context = replacer.write.context();
    if (context == null
        || replacer.isSuperseded
        || !(attempt.write.isDelete() || context.values().contains(attempt.write.name()))) {
      return false;
    }
    return history.listEqualAttempts(attempt.write).stream()
        .anyMatch(
            seen -> seen.interval.startNanos <= context.endNanos() && mayCover(seen, attempt));
  }

  /** Returns whether {@code attempt} may be stamped before the period of {@code covering} ends. */
  private boolean mayCover(WriteAttempt covering, WriteAttempt attempt) {
    return covering.write.hasInfinitePeriod()
        || stamps.computeMinAdvanceNanos(covering, attempt)
            <= history.getPeriodNanos(covering.write) * 17 / 16 + PERIOD_ROUNDING_NANOS;
  }

  /**
   * After the {@code OK} of {@code replacer}, a lower sequence that gets {@code OK} or that a
   * quorum read shows proves that the period had ended at that write, and so at every later one.
   */
  private boolean isProvenUncovered(WriteAttempt attempt, WriteAttempt replacer) {
    if (!replacer.isOkBefore(attempt.interval.startNanos)) {
      return false;
    }
    if (attempt.outcome == WriteOutcome.OK && !attempt.isForLatestKey) {
      return true;
    }
    for (Map.Entry<String, Long> shown : history.lastShownNanos.entrySet()) {
      if (replacer.isOkBefore(shown.getValue())
          && replacer.write.followsInSequence(history.getWrite(shown.getKey()))
          && history.getAttempts(shown.getKey()).stream()
              .allMatch(
                  it ->
                      it == attempt
                          || stamps.computeMinAdvanceNanos(it, attempt) >= PERIOD_ROUNDING_NANOS)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether no {@code read} that reflects {@code replacer} may show {@code attempt}. */
  boolean mustReplace(WriteAttempt replacer, WriteAttempt attempt, RequestInterval read) {
    if (mustReplaceBySequence(replacer, attempt, read.endNanos)
        && !mayOutliveCollection(attempt, replacer, read)) {
      return true;
    }
    WriteRecord.ContextRead context = replacer.write.context();
    if (context == null) {
      return false;
    }
    for (String value : context.values()) {
      if ((value.equals(attempt.write.name())
              || history.getWrite(value).followsInSequence(attempt.write))
          && history.getAttempts(value).stream()
              .filter(seen -> seen.interval.startNanos <= context.endNanos())
              .allMatch(
                  seen ->
                      seen == attempt
                          || (mustCover(seen, attempt, read.endNanos)
                              && !mayOutliveCollection(attempt, seen, read)))) {
        return true;
      }
    }
    return false;
  }

  /** Holds for any state that has joined both attempts by {@code limitNanos}. */
  boolean mustReplaceBySequence(WriteAttempt replacer, WriteAttempt attempt, long limitNanos) {
    return replacer.write.followsInSequence(attempt.write)
        && mustCover(replacer, attempt, limitNanos);
  }

  /**
   * Returns whether {@code retry} repeats a write within its period, after a replica has replaced
   * that write by the next higher sequence. The other replicas learn of that by repair.
   */
  boolean isRetryOfReplacedWrite(WriteAttempt retry, RequestInterval read, boolean isConverged) {
    WriteAttempt original = history.getAttempts(retry.write.name()).get(0);
    if (original == retry
        || (!isConverged && retry.interval.clusterHealthySinceNanos > original.interval.startNanos)
        || read.replicasUnchangedSinceNanos > original.interval.startNanos
        || !mustCover(original, retry, read.endNanos)) {
      return false;
    }
    List<WriteAttempt> successors =
        history.attempts.stream()
            .filter(it -> it.write.followsInSequence(retry.write))
            .limit(2)
            .toList();
    if (successors.isEmpty()) {
      return false;
    }
    RequestInterval first = successors.get(0).interval;
    return original.isOkBefore(first.startNanos)
        && successors.get(0).isOkBefore(retry.interval.startNanos)
        && first.endNanos - first.startNanos <= PROMPT_ANSWER_NANOS
        && first.clocks.lagNanos() == 0
        && StampOrder.computeMaxJumpNanos(first, original.interval) == 0
        && (successors.size() == 1 || successors.get(1).interval.startNanos > first.endNanos);
  }

  private boolean mustCover(WriteAttempt covering, WriteAttempt attempt, long limitNanos) {
    return covering.write.hasInfinitePeriod()
        || stamps.computeMaxAdvanceNanos(covering, attempt, limitNanos)
            <= history.getPeriodNanos(covering.write);
  }

  /**
   * The watermark does not wait for the writes of an old directory or an overdue member, so they
   * can arrive after the key has forgotten {@code covering}. An attempt of the same write that the
   * replicas still remember keeps the replacement.
   */
  private boolean mayOutliveCollection(
      WriteAttempt attempt, WriteAttempt covering, RequestInterval read) {
    if (covering.write.hasInfinitePeriod()) {
      return false;
    }
    long periodEndNanos = covering.interval.startNanos + history.getPeriodNanos(covering.write);
    boolean mayReturnWithOldDirectory =
        relaxations.contains(Relaxation.OLD_DIRECTORY)
            && attempt.wasOnOldDisk
            && read.endNanos > periodEndNanos
            && listRememberedAttempts(attempt, covering, read).stream()
                .noneMatch(WriteAttempt::isAcknowledged);
    return mayReturnWithOldDirectory
        || (relaxations.contains(Relaxation.PURGE)
            && attempt.precedesPurge
            && Math.min(read.endNanos, history.purgeEndNanos)
                > periodEndNanos + history.absenceTimeoutNanos
            && listRememberedAttempts(attempt, covering, read).stream()
                .noneMatch(it -> it.outcome == WriteOutcome.OK));
  }

  /**
   * Returns {@code attempt}, and the others of its write that are covered and not yet forgotten.
   */
  private List<WriteAttempt> listRememberedAttempts(
      WriteAttempt attempt, WriteAttempt covering, RequestInterval read) {
    return history.getAttempts(attempt.write.name()).stream()
        .filter(
            it ->
                it == attempt
                    || (mustCover(covering, it, read.endNanos)
                        && (it.write.hasInfinitePeriod()
                            || read.endNanos - it.interval.startNanos
                                < history.getPeriodNanos(it.write))))
        .toList();
  }
}
