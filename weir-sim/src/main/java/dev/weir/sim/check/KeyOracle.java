package dev.weir.sim.check;

import static dev.weir.sim.check.RequestInterval.ClockFault.EARLIER_WRONG_WALL_TIME;
import static dev.weir.sim.check.RequestInterval.ClockFault.REPEATED_INTERRUPTION;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.weir.protocol.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Judges the answers for one key against the client history and docs/data-model.md alone. It knows
 * nothing of dots, markers or merges, so it cannot share a bug with them.
 *
 * <p>A client knows only an interval for the time of a write. So one attempt <em>may</em> replace
 * another, which explains an absent value, or <em>must</em> replace it, which forbids a visible
 * one.
 *
 * <p>Each {@code check} method returns the violation that it found, if any.
 */
public final class KeyOracle {
  /** The key's durable values on one host, and when that host last lost data, or -1. */
  public record DiskContent(String hostName, Set<String> values, long lastLossNanos) {}

  /** The wall clocks of a write and a read may each be 2 s off before their peers overrule them. */
  private static final long EXPIRY_TOLERANCE_NANOS = SECONDS.toNanos(5);

  /** How far apart the cluster clocks of two nodes may be. */
  private static final long CLOCK_TOLERANCE_NANOS = SECONDS.toNanos(2);

  /**
   * How long a healthy cluster may take to agree that a time has passed: two floors of 2.5 s, one
   * watermark step of 1 s, and twelve saves, reports and syncs that wait for a timer of 0.5 s.
   */
  private static final long WATERMARK_LAG_NANOS = SECONDS.toNanos(12);

  /** A horizon trails its node's clock by 2.5 s, and a client may use it for as long again. */
  private static final long HORIZON_LAG_NANOS = SECONDS.toNanos(5);

  /** A restarted sequence that got {@code OK}, and the first quorum read that then returned it. */
  private record ShownWrite(WriteRecord write, RequestInterval read) {}

  private final long graceNanos;
  private final long absenceTimeoutNanos;
  private final boolean hasPermanentDeletes;
  private final List<ShownWrite> shownWrites = new ArrayList<>();
  private final List<WriteAttempt> attempts = new ArrayList<>();
  private final Map<String, List<WriteAttempt>> attemptsByName = new HashMap<>();

  /** By value, the latest start of a quorum read that returned it. */
  private final Map<String, Long> lastShownNanos = new HashMap<>();

  /** By value, the first quorum read that lacked it between its {@code OK} and its expiry. */
  private final Map<String, RequestInterval> firstMisses = new HashMap<>();

  /** The writes that were unacknowledged when a disk that may hold them returned to service. */
  private final Set<String> orphanCandidates = new HashSet<>();

  /** The values that such a disk was seen to hold. */
  private final Set<String> orphans = new HashSet<>();

  /** The writes that had no {@code OK} while a member was overdue. */
  private final Set<String> writesBeforePurge = new HashSet<>();

  /** The end of the last period in which a replica may have known of an overdue member. */
  private long purgeEndNanos;

  /** The values that Weir has written again, to keep them from a late higher sequence. */
  private final Set<String> preservedValues = new HashSet<>();

  private final Set<String> valuesSeenAsOriginal = new HashSet<>();

  /** {@code hasPermanentDeletes} is false for the deletes of release 0.2.0. */
  public KeyOracle(Duration gracePeriod, Duration absenceTimeout, boolean hasPermanentDeletes) {
    this.graceNanos = gracePeriod.toNanos();
    this.absenceTimeoutNanos = absenceTimeout.toNanos();
    this.hasPermanentDeletes = hasPermanentDeletes;
  }

  public WriteAttempt addAttempt(WriteRecord write, RequestInterval interval) {
    var attempt = new WriteAttempt(write, interval);
    attempts.add(attempt);
    attemptsByName.computeIfAbsent(write.name(), name -> new ArrayList<>()).add(attempt);
    return attempt;
  }

  /** Records that an old disk with {@code values}, among other writes, has returned to service. */
  public void recordOldDisk(Set<String> values) {
    attemptsByName.forEach(
        (name, sends) -> {
          if (sends.stream().allMatch(it -> it.outcome == null)) {
            orphanCandidates.add(name);
          }
        });
    values.stream().filter(orphanCandidates::contains).forEach(orphans::add);
  }

  public void recordOriginalValues(Set<String> values) {
    valuesSeenAsOriginal.addAll(values);
  }

  /** No value loses its writer. */
  public Optional<String> checkValueWithoutWriter(String value) {
    return getAttempts(value).isEmpty() || getWrite(value).writer() == null
        ? Optional.empty()
        : Optional.of("value " + value + " has lost its writer");
  }

  /**
   * Weir keeps a value beside a higher sequence only if an old disk has brought one of them, or if
   * the period of an expiring one had ended.
   */
  public Optional<String> checkPreservedValue(String value) {
    List<WriteAttempt> sends = getAttempts(value);
    WriteAttempt last = sends.get(sends.size() - 1);
    if (attempts.stream()
        .filter(it -> it.write.followsInSequence(last.write))
        .filter(it -> getEarliestStampNanos(it) < last.interval.endNanos)
        .noneMatch(
            it ->
                orphanCandidates.contains(it.write.name())
                    || (orphans.contains(value) && !isPermanent(it.write))
                    || !mustBeRemembered(it.write, last, last.interval))) {
      return Optional.of("value " + value + " was preserved without a late sequence");
    }
    preservedValues.add(value);
    return Optional.empty();
  }

  /** An old disk's unacknowledged write with a lagging stamp equals an earlier one (VE-53). */
  private long getEarliestStampNanos(WriteAttempt attempt) {
    return attempt.interval.startNanos
        - (orphanCandidates.contains(attempt.write.name())
            ? attempt.interval.pairDowntimeNanos
            : 0);
  }

  /**
   * Records that a member is overdue, so that replicas may purge the key without its writes until
   * {@code endNanos}.
   */
  public void recordOverdueMember(long endNanos) {
    purgeEndNanos = endNanos;
    attemptsByName.forEach(
        (name, sends) -> {
          if (sends.stream().noneMatch(it -> it.outcome == WriteOutcome.OK)) {
            writesBeforePurge.add(name);
          }
        });
  }

  /**
   * An old disk brings back an unacknowledged value once the key has forgotten its successor. So
   * does an overdue member once the key is purged, for a value that no quorum has.
   */
  private boolean mayOutlast(WriteAttempt attempt, WriteRecord successor, RequestInterval read) {
    if (!successor.followsInSequence(attempt.write) || isPermanent(successor)) {
      return false;
    }
    String name = attempt.write.name();
    long retentionEndNanos =
        getAttempts(successor.name()).get(0).interval.startNanos + getRetentionNanos(successor);
    // Both sets include writes that were still in flight. A later retry can be a new write.
    List<WriteAttempt> sends =
        getAttempts(name).stream()
            .filter(it -> it == attempt || it.interval.endNanos < retentionEndNanos)
            .toList();
    boolean mayReturnWithOldDisk =
        orphans.contains(name)
            && sends.stream().allMatch(it -> it.outcome == null)
            && read.endNanos > retentionEndNanos;
    return mayReturnWithOldDisk
        || (writesBeforePurge.contains(name)
            && sends.stream().noneMatch(it -> it.outcome == WriteOutcome.OK)
            && Math.min(read.endNanos, purgeEndNanos) > retentionEndNanos + absenceTimeoutNanos);
  }

  /** The second limit of docs/guarantees.md#absent-nodes. */
  private boolean mayLagBeyondItsBound(WriteAttempt successor, WriteAttempt attempt) {
    long gapNanos = Math.max(0, successor.interval.startNanos - attempt.interval.endNanos);
    return !isPermanent(successor.write)
        && successor.interval.pairDowntimeNanos - gapNanos > getRetentionNanos(successor.write);
  }

  /** Any read returns only values that were written, and none beside one that replaces it. */
  public Optional<String> checkRead(Set<String> values, RequestInterval read) {
    for (String value : values) {
      if (getAttempts(value).isEmpty() || getWrite(value).isDelete()) {
        return Optional.of("value " + value + " was never written");
      }
    }
    for (String value : values) {
      for (String sibling : values) {
        if (getWrite(sibling).followsInSequence(getWrite(value))
            && getAttempts(sibling).stream().allMatch(it -> mustReplaceAll(it, value, read))) {
          return Optional.of(
              "(%s) is a sibling of its successor (%s)"
                  .formatted(getWrite(value), getWrite(sibling)));
        }
      }
    }
    return Optional.empty();
  }

  /** A quorum read also reflects every write that was answered {@code OK} before it started. */
  public Optional<String> checkQuorumRead(Set<String> values, RequestInterval read) {
    Optional<String> violation = checkReflects(values, read, it -> it.isOkBefore(read.startNanos));
    for (String value : values) {
      if (violation.isEmpty()
          && getAttempts(value).stream().anyMatch(it -> it.isOkBefore(read.startNanos))
          && showsRestartedSequence(Set.of(value))
          && shownWrites.stream().noneMatch(it -> it.write.name().equals(value))) {
        shownWrites.add(new ShownWrite(getWrite(value), read));
      }
    }
    values.forEach(value -> lastShownNanos.merge(value, read.startNanos, Math::max));
    attempts.stream()
        .filter(it -> it.isOkBefore(read.startNanos) && !values.contains(it.write.name()))
        .filter(it -> !mayHaveExpired(it, read))
        .forEach(it -> firstMisses.putIfAbsent(it.write.name(), read));
    return violation;
  }

  /** A consumer that is caught up has every value that got {@code OK} before its last page. */
  public Optional<String> checkDelivered(Set<String> values, RequestInterval page) {
    return findMissingWrite(
        values, page, attempts.stream().filter(it -> it.isOkBefore(page.startNanos)).toList());
  }

  public boolean mayValueHaveExpired(String value, RequestInterval read) {
    return getAttempts(value).stream().anyMatch(it -> mayHaveExpired(it, read));
  }

  /** After convergence, a replica reflects every acknowledged write. */
  public Optional<String> checkConverged(Set<String> values, RequestInterval read) {
    return checkReflects(values, read, attempt -> attempt.outcome != null)
        .or(() -> values.stream().flatMap(it -> checkEarlierMiss(it).stream()).findFirst());
  }

  /** A value that remains was never replaced, except by an unacknowledged write that was lost. */
  private Optional<String> checkEarlierMiss(String value) {
    RequestInterval miss = firstMisses.get(value);
    if (miss == null || getAttempts(value).size() > 1) {
      return Optional.empty();
    }
    WriteAttempt attempt = getAttempts(value).get(0);
    return attempts.stream()
            .filter(it -> it.outcome == null && it.interval.startNanos <= miss.endNanos)
            .filter(
                it ->
                    !preservedValues.contains(value)
                        || it.interval.endNanos > attempt.interval.startNanos)
            .anyMatch(it -> mayRemove(it, attempt))
        ? Optional.empty()
        : Optional.of("a quorum read with %s hid (%s)".formatted(miss, attempt));
  }

  /** The answer {@code SUPERSEDED} needs a replacer of {@code attempt}, or of its original. */
  public Optional<String> checkSuperseded(WriteAttempt attempt) {
    return checkRefusal(attempt, this::mayReplace);
  }

  /** One replica also needs a replacer, but may have missed a restart that a quorum has shown. */
  public Optional<String> checkSingleRefusal(WriteAttempt attempt) {
    return checkRefusal(
        attempt,
        (replacer, original) ->
            mayReplaceBySequence(replacer, original) || mayReplace(replacer, original));
  }

  private Optional<String> checkRefusal(
      WriteAttempt attempt, BiPredicate<WriteAttempt, WriteAttempt> isReplacer) {
    if (!attempt.isSuperseded && lastShownNanos.containsKey(attempt.write.name())) {
      return Optional.empty(); // The refusal said that the write may take effect, and it did.
    }
    for (WriteAttempt original : attempts) {
      if ((isSameWrite(original, attempt) || original.write.mayEqualDelete(attempt.write))
          && mayBeRemembered(original, attempt)
          && attempts.stream()
              .anyMatch(it -> !isSameWrite(it, original) && isReplacer.test(it, original))) {
        return Optional.empty();
      }
    }
    return Optional.of("nothing replaces a write that got SUPERSEDED: " + attempt);
  }

  /**
   * No node stores a write with a context if a higher sequence got {@code OK} before it. {@code
   * attempt} may have been stored.
   */
  public Optional<String> checkPossiblyStored(WriteAttempt attempt) {
    return attempts.stream()
        .filter(it -> attempt.write.hasContext() && it.isOkBefore(attempt.interval.startNanos))
        .filter(it -> it.write.followsInSequence(attempt.write))
        .filter(it -> mustBeRemembered(it.write, attempt, attempt.interval))
        .findFirst()
        .map(
            it ->
                "the context of (%s) may apply although (%s) supersedes it".formatted(attempt, it));
  }

  /** Returns whether another writer than that of {@code attempt} may have a write on no quorum. */
  public boolean mayHaveUnreplicatedWrite(WriteAttempt attempt) {
    return attempts.stream()
        .filter(
            it -> it.write.writer() != null && !it.write.writer().equals(attempt.write.writer()))
        .filter(it -> it.interval.startNanos < attempt.interval.startNanos)
        .anyMatch(
            it ->
                it.outcome != WriteOutcome.OK
                    || attempt.interval.clusterHealthySinceNanos > it.interval.startNanos);
  }

  /**
   * Promise 1: at any time, two disks hold each acknowledged write, or held it until their loss.
   */
  public Optional<String> checkDurability(List<DiskContent> disks, long nowNanos) {

    List<Accounting> accountings =
        disks.stream()
            .map(disk -> new Accounting(disk.values(), it -> mayBeFreed(it, nowNanos)))
            .toList();
    for (int i = attempts.size() - 1; i >= 0; i--) {
      WriteAttempt attempt = attempts.get(i);
      int missingCount = attempt.outcome == null ? 0 : 2;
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

  /** Returns whether one of {@code values} follows an {@code OK} for a higher sequence. */
  public boolean showsRestartedSequence(Set<String> values) {
    for (String value : values) {
      WriteAttempt visible = getAttempts(value).get(0);
      for (WriteAttempt other : attempts) {
        if (other.isOkBefore(visible.interval.startNanos)
            && other.write.followsInSequence(visible.write)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether every put has expired {@code maxTtlSeconds} after its send. */
  public boolean expiresWithin(long maxTtlSeconds) {
    return attempts.stream()
        .allMatch(it -> !isPermanent(it.write) && it.write.ttlSeconds() <= maxTtlSeconds);
  }

  private Optional<String> checkReflects(
      Set<String> values, RequestInterval read, Predicate<WriteAttempt> isRequired) {
    List<WriteAttempt> required = attempts.stream().filter(isRequired).toList();
    return checkRead(values, read)
        .or(() -> findMissingWrite(values, read, required))
        .or(
            () ->
                values.stream()
                    .flatMap(it -> checkVisibleValue(it, read, required).stream())
                    .findFirst());
  }

  private Optional<String> findMissingWrite(
      Set<String> values, RequestInterval read, List<WriteAttempt> required) {
    var accounting = new Accounting(values, it -> mayHaveExpired(it, read));
    for (int i = required.size() - 1; i >= 0; i--) {
      if (!accounting.isAccountedFor(required.get(i))) {
        return Optional.of("acknowledged write is missing: " + required.get(i));
      }
    }
    return Optional.empty();
  }

  /** A visible value needs an attempt that is neither expired nor replaced. */
  private Optional<String> checkVisibleValue(
      String value, RequestInterval read, List<WriteAttempt> required) {
    Optional<String> violation = Optional.empty();
    boolean hasLiveAttempt = false;
    for (WriteAttempt attempt : getAttempts(value)) {
      violation =
          mustHaveExpired(attempt, read)
              ? Optional.of("expired value is visible: " + attempt)
              : required.stream()
                  .filter(other -> mustReplace(other, attempt, read))
                  .findFirst()
                  .map(
                      other -> "(" + attempt + ") is visible although replaced by (" + other + ")");
      if (violation.isEmpty() && attempt.isSuperseded) {
        violation = Optional.of("superseded value is visible: " + attempt);
      }
      // No retry brings back a value without a TTL that was stored and replaced.
      if (violation.isPresent() && isPermanent(attempt.write) && required.contains(attempt)) {
        return violation;
      }
      hasLiveAttempt |= violation.isEmpty();
    }
    return hasLiveAttempt ? Optional.empty() : violation;
  }

  private boolean mustReplaceAll(WriteAttempt replacer, String value, RequestInterval read) {
    return getAttempts(value).stream().allMatch(attempt -> mustReplace(replacer, attempt, read));
  }

  private boolean mustReplace(WriteAttempt replacer, WriteAttempt attempt, RequestInterval read) {
    WriteRecord write = attempt.write;
    if (preservedValues.contains(write.name())) {
      // A context that has seen the original does not replace it.
      return getAttempts(write.name()).size() == 1
          && ((!valuesSeenAsOriginal.contains(write.name())
                  && replacer.write.contextValues().contains(write.name()))
              || (replacer.write.followsInSequence(write)
                  && replacer.outcome == WriteOutcome.OK
                  && attempt.interval.endNanos < replacer.interval.startNanos
                  && !mayOutlast(attempt, replacer.write, read)
                  && replacer.interval.pairDowntimeNanos == 0));
    }
    if (replacer.write.followsInSequence(write)
        && !mayOutlast(attempt, replacer.write, read)
        && !mayLagBeyondItsBound(replacer, attempt)
        && (attempt.interval.endNanos < replacer.interval.startNanos
            || mustBeRemembered(replacer.write, attempt, read))) {
      return true;
    }
    for (String seenValue : replacer.write.contextValues()) {
      WriteRecord seen = getWrite(seenValue);
      boolean isSeen = seenValue.equals(write.name());
      if ((isSeen && getAttempts(seenValue).size() == 1)
          || ((isSeen || seen.followsInSequence(write))
              && !mayOutlast(attempt, seen, read)
              && mustBeRemembered(seen, attempt, read))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code attempt} is within TTL plus grace of every attempt of {@code write}. */
  private boolean mustBeRemembered(WriteRecord write, WriteAttempt attempt, RequestInterval read) {
    long latestNanos = Math.min(attempt.interval.endNanos, read.endNanos) + CLOCK_TOLERANCE_NANOS;
    return isPermanent(write)
        || getAttempts(write.name()).stream()
            .allMatch(
                it ->
                    latestNanos - it.interval.startNanos + it.interval.getUnknownLagNanos()
                        <= getRetentionNanos(write));
  }

  /** An attempt also absorbs the retries of its own write, which keep its expiry time. */
  private boolean mayReplaceBySequence(WriteAttempt replacer, WriteAttempt attempt) {
    return (replacer.write.followsInSequence(attempt.write) || isSameWrite(replacer, attempt))
        && mayBeRemembered(replacer, attempt);
  }

  /** A fault can prolong the refusal of a lower sequence, but not the removal of a stored one. */
  private boolean mayRemove(WriteAttempt replacer, WriteAttempt attempt) {
    return (mayReplace(replacer, attempt) && isWithinPeriod(replacer, attempt, HORIZON_LAG_NANOS))
        || mayReplaceByContext(replacer, attempt);
  }

  private boolean mayReplace(WriteAttempt replacer, WriteAttempt attempt) {
    return (mayReplaceBySequence(replacer, attempt)
            && !wasShownAfter(attempt, replacer)
            && !followsShownRestart(attempt, replacer))
        || mayReplaceByContext(replacer, attempt);
  }

  private static boolean mayReplaceByContext(WriteAttempt replacer, WriteAttempt attempt) {
    return (!replacer.isSuperseded && replacer.write.contextValues().contains(attempt.write.name()))
        // A context also covers the deletes that its read saw, which the read does not return.
        || (attempt.write.isDelete()
            && replacer.write.hasContext()
            && attempt.interval.startNanos < replacer.interval.startNanos);
  }

  /** Such a read proves that {@code replacer} was forgotten, so it must not take effect later. */
  private boolean wasShownAfter(WriteAttempt attempt, WriteAttempt replacer) {
    String name = attempt.write.name();
    return replacer.isOkBefore(lastShownNanos.getOrDefault(name, 0L))
        && getAttempts(name).size() == 1;
  }

  /** Once a read has shown a restarted sequence, its successors are as safe as any write. */
  private boolean followsShownRestart(WriteAttempt attempt, WriteAttempt replacer) {
    return replacer.write.followsInSequence(attempt.write)
        && replacer.isOkBefore(attempt.interval.startNanos)
        && shownWrites.stream()
            .anyMatch(
                shown ->
                    attempt.write.followsInSequence(shown.write)
                        && replacer.isOkBefore(shown.read.startNanos)
                        && shown.read.endNanos
                            < getAttempts(attempt.write.name()).get(0).interval.startNanos);
  }

  /** Only a cluster whose members are all healthy has to forget a write in time. */
  private boolean mayBeRemembered(WriteAttempt replacer, WriteAttempt attempt) {
    return isWithinPeriod(replacer, attempt, WATERMARK_LAG_NANOS)
        || attempt.interval.clusterHealthySinceNanos
            > replacer.interval.startNanos - 2 * CLOCK_TOLERANCE_NANOS;
  }

  private boolean isWithinPeriod(WriteAttempt replacer, WriteAttempt attempt, long delayNanos) {
    long maxAgeNanos =
        getRetentionNanos(replacer.write) * 9 / 8 + delayNanos + attempt.interval.maxLagNanos;
    return isPermanent(replacer.write)
        || attempt.interval.startNanos - replacer.interval.endNanos <= maxAgeNanos;
  }

  /** Returns whether Weir must remember {@code write} for ever, also after its replacement. */
  private boolean isPermanent(WriteRecord write) {
    return write.isDelete()
        ? hasPermanentDeletes && write.writer() != null
        : write.ttlSeconds() == 0;
  }

  private long getRetentionNanos(WriteRecord write) {
    return SECONDS.toNanos(write.ttlSeconds()) + graceNanos;
  }

  /** Wrong wall time delays an expiry by at most an eighth of the TTL and any lag. */
  private static boolean mustHaveExpired(WriteAttempt attempt, RequestInterval read) {
    long ttlNanos = SECONDS.toNanos(attempt.write.ttlSeconds());
    boolean hadWrongWallTime = read.hasClockFault(EARLIER_WRONG_WALL_TIME);
    long maxDelayNanos =
        (hadWrongWallTime ? ttlNanos / 8 : 0)
            + ((hadWrongWallTime || read.hasClockFault(REPEATED_INTERRUPTION))
                    && attempt.interval.startNanos <= read.lagEndNanos
                ? read.maxLagNanos
                : 0);
    return ttlNanos > 0
        && read.standstillEndNanos < attempt.interval.startNanos
        && read.startNanos - attempt.interval.endNanos
            >= ttlNanos + maxDelayNanos + EXPIRY_TOLERANCE_NANOS;
  }

  /** No clock fault excuses a copy that leaves its disk before its TTL has passed. */
  private static boolean mayBeFreed(WriteAttempt attempt, long nowNanos) {
    long ttlNanos = SECONDS.toNanos(attempt.write.ttlSeconds());
    return ttlNanos > 0 && nowNanos - attempt.interval.startNanos >= ttlNanos;
  }

  /** Wrong wall time ends no TTL early, unless it measured an outage of all nodes. */
  private static boolean mayHaveExpired(WriteAttempt attempt, RequestInterval read) {
    long ttlNanos = SECONDS.toNanos(attempt.write.ttlSeconds());
    long maxErrorNanos =
        EXPIRY_TOLERANCE_NANOS
            + attempt.interval.getUnknownLagNanos()
            + attempt.interval.getDowntimeErrorNanos(read);
    return ttlNanos > 0 && read.endNanos - attempt.interval.startNanos >= ttlNanos - maxErrorNanos;
  }

  private static boolean isSameWrite(WriteAttempt left, WriteAttempt right) {
    return left.write.name().equals(right.write.name());
  }

  private List<WriteAttempt> getAttempts(String name) {
    return attemptsByName.getOrDefault(name, List.of());
  }

  private WriteRecord getWrite(String name) {
    return getAttempts(name).get(0).write;
  }

  /** Explains the absent values of one observation. */
  private final class Accounting {
    private final Set<String> values;
    private final Predicate<WriteAttempt> mayHaveExpired;
    private final Set<WriteAttempt> accountedAttempts = new HashSet<>();
    private final Set<WriteAttempt> unaccountedAttempts = new HashSet<>();

    Accounting(Set<String> values, Predicate<WriteAttempt> mayHaveExpired) {
      this.values = values;
      this.mayHaveExpired = mayHaveExpired;
    }

    boolean isAccountedFor(WriteAttempt attempt) {
      Set<WriteAttempt> visited = new HashSet<>();
      boolean isAccountedFor = isAccountedFor(attempt, visited);
      if (!isAccountedFor) {
        unaccountedAttempts.addAll(visited);
      }
      return isAccountedFor;
    }

    /** Any attempt may be the replacer, acknowledged or not, but must be accounted for itself. */
    private boolean isAccountedFor(WriteAttempt attempt, Set<WriteAttempt> visited) {
      if (attempt.write.isDelete()
          || values.contains(attempt.write.name())
          || mayHaveExpired.test(attempt)
          || accountedAttempts.contains(attempt)) {
        return true;
      }
      if (!unaccountedAttempts.contains(attempt) && visited.add(attempt)) {
        for (int i = attempts.size() - 1; i >= 0; i--) {
          WriteAttempt replacer = attempts.get(i);
          if (!replacer.isSuperseded
              && mayRemove(replacer, attempt)
              && isAccountedFor(replacer, visited)) {
            accountedAttempts.add(attempt);
            return true;
          }
        }
      }
      return false;
    }
  }
}
