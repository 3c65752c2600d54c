package dev.weir.sim.check;

import dev.weir.protocol.WriteOutcome;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Judges the answers for one key by the contract alone: from the clients' requests, their answers,
 * real time and the injected faults. It knows nothing of dots, entries or joins, so it cannot share
 * a bug with them.
 *
 * <p>Each {@code check} method returns the violation that it found, if any. It first applies no
 * {@link Relaxation}, and reports those without which the answer would be a violation.
 */
public final class KeyOracle {
  /** The key's durable values on one host, and when that host last lost data, or -1. */
  public record DiskContent(String hostName, Set<String> values, long lastLossNanos) {}

  private record Rules(ReplacementRule replacements, ExpiryRule expiry) {}

  private final KeyHistory history;
  private final Consumer<Relaxation> relaxationListener;
  private final Rules strictRules;
  private final Rules relaxedRules;

  /** By value, the first quorum read that lacked it between its {@code OK} and its expiry. */
  private final Map<String, RequestInterval> firstMisses = new HashMap<>();

  public KeyOracle(
      Duration gracePeriod, Duration absenceTimeout, Consumer<Relaxation> relaxationListener) {
    this.history = new KeyHistory(gracePeriod, absenceTimeout);
    this.relaxationListener = relaxationListener;
    this.strictRules = createRules(EnumSet.noneOf(Relaxation.class));
    this.relaxedRules = createRules(EnumSet.allOf(Relaxation.class));
  }

  public WriteAttempt addAttempt(WriteRecord write, RequestInterval interval) {
    var attempt = new WriteAttempt(write, interval);
    history.addAttempt(attempt);
    return attempt;
  }

  public WriteAttempt addLatestAttempt(WriteRecord write, RequestInterval interval) {
    WriteAttempt attempt = addAttempt(write, interval);
    attempt.isForLatestKey = true;
    return attempt;
  }

  /** Records that an old disk with {@code values} has returned to service. */
  public void recordOldDisk(Set<String> values) {
    for (String value : values) {
      history.getAttempts(value).forEach(it -> it.wasOnOldDisk |= !it.isAcknowledged());
    }
  }

  /** Records that a restore of {@code values} into their own cluster has started. */
  public void recordRestore(Set<String> values, long nowNanos) {
    recordOldDisk(values);
    values.forEach(value -> history.getAttempts(value).forEach(it -> it.restoreNanos = nowNanos));
  }

  /** Records that replicas may purge the key without an overdue member until {@code endNanos}. */
  public void recordOverdueMember(long endNanos) {
    history.purgeEndNanos = endNanos;
    history.attempts.forEach(it -> it.precedesPurge = true);
  }

  /** No value loses its writer. */
  public Optional<String> checkValueWithoutWriter(String value) {
    return history.getAttempts(value).isEmpty() || history.getWrite(value).writer() == null
        ? Optional.empty()
        : Optional.of("value " + value + " has lost its writer");
  }

  /** Any read returns only values that were written, and none beside one that replaces it. */
  public Optional<String> checkRead(Set<String> values, RequestInterval read) {
    return applyRules(rules -> findInvalidValue(rules, values, read));
  }

  /** A quorum read also reflects every write that was answered {@code OK} before it started. */
  public Optional<String> checkQuorumRead(Set<String> values, RequestInterval read) {
    List<WriteAttempt> required = listAttempts(it -> it.isOkBefore(read.startNanos));
    Optional<String> violation =
        applyRules(rules -> checkReflects(rules, values, read, required, /* isConverged= */ false));
    if (violation.isEmpty()) {
      values.forEach(value -> history.lastShownNanos.merge(value, read.startNanos, Math::max));
      required.stream()
          .filter(it -> !values.contains(it.write.name()))
          .filter(it -> !firstMisses.containsKey(it.write.name()))
          .filter(it -> !relaxedRules.expiry.mayBeHidden(it, read))
          .forEach(it -> firstMisses.put(it.write.name(), read));
    }
    return violation;
  }

  /** A backup, or a consumer that is caught up, has every value that got {@code OK} before it. */
  public Optional<String> checkDelivered(Set<String> values, RequestInterval page) {
    List<WriteAttempt> required = listAttempts(it -> it.isOkBefore(page.startNanos));
    return applyRules(rules -> findMissingWrite(rules, values, page, required));
  }

  /** After convergence, a replica reflects every acknowledged write. */
  public Optional<String> checkConverged(Set<String> values, RequestInterval read) {
    List<WriteAttempt> required = listAttempts(WriteAttempt::isAcknowledged);
    return applyRules(
        rules ->
            checkReflects(rules, values, read, required, /* isConverged= */ true)
                .or(() -> findFirst(values, value -> checkEarlierMiss(rules, value))));
  }

  /** A refusal as replaced needs a write that may replace {@code attempt}. */
  public Optional<String> checkSuperseded(WriteAttempt attempt) {
    return applyRules(
        rules ->
            history.attempts.stream().anyMatch(it -> rules.replacements.mayReplace(it, attempt))
                ? Optional.empty()
                : Optional.of("nothing replaces a write that got SUPERSEDED: " + attempt));
  }

  /**
   * No node stores a write with a context if a higher sequence that replaces it got {@code OK}
   * before it. {@code attempt} has ended, and may have been stored.
   */
  public Optional<String> checkPossiblyStored(WriteAttempt attempt) {
    if (attempt.write.context() == null) {
      return Optional.empty();
    }
    RequestInterval write = attempt.interval;
    return applyRules(
        rules ->
            listAttempts(it -> it.isOkBefore(write.startNanos)).stream()
                .filter(it -> rules.replacements.mustReplaceBySequence(it, attempt, write.endNanos))
                .findFirst()
                .map(
                    it ->
                        "the context of (%s) may apply although (%s) supersedes it"
                            .formatted(attempt, it)));
  }

  /** At any time, two disks hold each acknowledged write, or held it until their loss. */
  public Optional<String> checkDurability(List<DiskContent> disks, long nowNanos) {
    return applyRules(rules -> findUnderReplicatedWrite(rules, disks, nowNanos));
  }

  public boolean mayValueHaveExpired(String value, RequestInterval read) {
    return history.getAttempts(value).stream()
        .anyMatch(it -> relaxedRules.expiry.mayBeHidden(it, read));
  }

  /** Returns whether another writer than that of {@code attempt} may have a write on no quorum. */
  public boolean mayHaveUnreplicatedWrite(WriteAttempt attempt) {
    return history.attempts.stream()
        .filter(
            it -> it.write.writer() != null && !it.write.writer().equals(attempt.write.writer()))
        .filter(it -> it.interval.startNanos < attempt.interval.startNanos)
        .anyMatch(
            it ->
                it.outcome != WriteOutcome.OK
                    || attempt.interval.clusterHealthySinceNanos > it.interval.startNanos);
  }

  /** Returns whether one of {@code values} follows an {@code OK} for a higher sequence. */
  public boolean showsRestartedSequence(Set<String> values) {
    for (String value : values) {
      WriteAttempt visible = history.getAttempts(value).get(0);
      for (WriteAttempt other : history.attempts) {
        if (other.isOkBefore(visible.interval.startNanos)
            && other.write.followsInSequence(visible.write)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether every write has a finite period, and a TTL of at most {@code maxTtlSeconds}.
   */
  public boolean expiresWithin(long maxTtlSeconds) {
    return history.attempts.stream()
        .allMatch(it -> !it.write.hasInfinitePeriod() && it.write.ttlSeconds() <= maxTtlSeconds);
  }

  /** Reports a minimal set of relaxations under which {@code check} passes, if there is one. */
  private Optional<String> applyRules(Function<Rules, Optional<String>> check) {
    if (check.apply(strictRules).isEmpty()) {
      return Optional.empty();
    }
    Optional<String> violation = check.apply(relaxedRules);
    if (violation.isEmpty()) {
      Set<Relaxation> needed = EnumSet.allOf(Relaxation.class);
      for (Relaxation relaxation : Relaxation.values()) {
        needed.remove(relaxation);
        if (check.apply(createRules(needed)).isPresent()) {
          needed.add(relaxation);
          relaxationListener.accept(relaxation);
        }
      }
    }
    return violation;
  }

  private Rules createRules(Set<Relaxation> relaxations) {
    return new Rules(
        new ReplacementRule(history, relaxations), new ExpiryRule(history, relaxations));
  }

  private Optional<String> checkReflects(
      Rules rules,
      Set<String> values,
      RequestInterval read,
      List<WriteAttempt> required,
      boolean isConverged) {
    return findInvalidValue(rules, values, read)
        .or(() -> findMissingWrite(rules, values, read, required))
        .or(
            () ->
                findFirst(values, it -> checkVisibleValue(rules, it, read, required, isConverged)));
  }

  private Optional<String> findInvalidValue(Rules rules, Set<String> values, RequestInterval read) {
    for (String value : values) {
      if (history.getAttempts(value).isEmpty() || history.getWrite(value).isDelete()) {
        return Optional.of("value " + value + " was never written");
      }
    }
    for (String value : values) {
      for (String sibling : values) {
        if (history.getAttempts(sibling).stream()
            .allMatch(it -> mustReplaceAllAttempts(rules, it, value, read))) {
          return Optional.of(
              "(%s) is a sibling of its successor (%s)"
                  .formatted(history.getWrite(value), history.getWrite(sibling)));
        }
      }
    }
    return Optional.empty();
  }

  private boolean mustReplaceAllAttempts(
      Rules rules, WriteAttempt replacer, String value, RequestInterval read) {
    return history.getAttempts(value).stream()
        .allMatch(it -> rules.replacements.mustReplaceBySequence(replacer, it, read.endNanos));
  }

  private Optional<String> findMissingWrite(
      Rules rules, Set<String> values, RequestInterval read, List<WriteAttempt> required) {
    Accounting accounting =
        createAccounting(rules, values, it -> rules.expiry.mayBeHidden(it, read));
    for (int i = required.size() - 1; i >= 0; i--) {
      if (!accounting.isAccountedFor(required.get(i))) {
        return Optional.of("acknowledged write is missing: " + required.get(i));
      }
    }
    return Optional.empty();
  }

  /** A visible value needs an attempt that is neither expired, replaced nor refused. */
  private Optional<String> checkVisibleValue(
      Rules rules,
      String value,
      RequestInterval read,
      List<WriteAttempt> required,
      boolean isConverged) {
    Optional<String> violation = Optional.empty();
    for (WriteAttempt attempt : history.getAttempts(value)) {
      violation = checkVisibleAttempt(rules, attempt, read, required, isConverged);
      if (violation.isEmpty()) {
        break;
      }
    }
    return violation;
  }

  private Optional<String> checkVisibleAttempt(
      Rules rules,
      WriteAttempt attempt,
      RequestInterval read,
      List<WriteAttempt> required,
      boolean isConverged) {
    if (rules.expiry.mustBeHidden(attempt, read, /* isQuorum= */ !isConverged)) {
      return Optional.of("expired value is visible: " + attempt);
    }
    for (WriteAttempt other : required) {
      if (rules.replacements.mustReplace(other, attempt, read)) {
        return Optional.of("(" + attempt + ") is visible although replaced by (" + other + ")");
      }
    }
    if (rules.replacements.isRetryOfReplacedWrite(attempt, read, isConverged)) {
      return Optional.of("a retry has returned a replaced value: " + attempt);
    }
    return attempt.isSuperseded
        ? Optional.of("superseded value is visible: " + attempt)
        : Optional.empty();
  }

  /** A value that remains was never replaced, except by an unacknowledged write that was lost. */
  private Optional<String> checkEarlierMiss(Rules rules, String value) {
    RequestInterval miss = firstMisses.get(value);
    if (miss == null || history.getAttempts(value).size() > 1) {
      return Optional.empty();
    }
    WriteAttempt attempt = history.getAttempts(value).get(0);
    return history.attempts.stream()
            .filter(it -> !it.isAcknowledged() && it.interval.startNanos <= miss.endNanos)
            .anyMatch(it -> rules.replacements.mayReplace(it, attempt))
        ? Optional.empty()
        : Optional.of("a quorum read with %s hid (%s)".formatted(miss, attempt));
  }

  private Optional<String> findUnderReplicatedWrite(
      Rules rules, List<DiskContent> disks, long nowNanos) {
    List<Accounting> accountings =
        disks.stream()
            .map(
                disk ->
                    createAccounting(
                        rules, disk.values(), it -> rules.expiry.mayBeFreed(it, nowNanos)))
            .toList();
    for (int i = history.attempts.size() - 1; i >= 0; i--) {
      WriteAttempt attempt = history.attempts.get(i);
      int missingCount = attempt.isAcknowledged() ? 2 : 0;
      for (int j = 0; j < disks.size() && missingCount > 0; j++) {
        if (disks.get(j).lastLossNanos() >= attempt.interval.startNanos
            || accountings.get(j).isAccountedFor(attempt)) {
          missingCount--;
        }
      }
      if (missingCount > 0) {
        return Optional.of("acknowledged write is on fewer than two disks: " + attempt);
      }
    }
    return Optional.empty();
  }

  private Accounting createAccounting(
      Rules rules, Set<String> values, Predicate<WriteAttempt> mayHaveExpired) {
    return new Accounting(history.attempts, rules.replacements, values, mayHaveExpired);
  }

  private List<WriteAttempt> listAttempts(Predicate<WriteAttempt> filter) {
    return history.attempts.stream().filter(filter).toList();
  }

  private static Optional<String> findFirst(
      Set<String> values, Function<String, Optional<String>> check) {
    return values.stream().flatMap(value -> check.apply(value).stream()).findFirst();
  }
}
