package dev.weir.sim.check;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Judges the values seen for one key against the client history alone. It knows nothing of dots,
 * vectors or merges, so it cannot share a bug with them.
 *
 * <p>Each method returns the violation that it found, if any.
 */
public final class KeyOracle {
  /**
   * The clocks that stamp and read a value may each be 2 s off before their peers overrule them.
   */
  private static final long EXPIRY_TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Map<String, WriteRecord> writes = new LinkedHashMap<>();

  public void addWrite(WriteRecord write) {
    writes.put(write.name, write);
  }

  /** Any read returns only values that were written, and one sequence per writer. */
  public Optional<String> checkRead(Set<String> values) {
    for (String value : values) {
      WriteRecord write = writes.get(value);
      if (write == null || write.isDelete) {
        return Optional.of("value " + value + " was never written");
      }
      for (String sibling : values) {
        WriteRecord other = writes.get(sibling);
        if (other != null && other.followsInSequence(write)) {
          return Optional.of("(" + write + ") is a sibling of its successor (" + other + ")");
        }
      }
    }
    return Optional.empty();
  }

  /** A quorum read also reflects every write that was answered {@code OK} before it started. */
  public Optional<String> checkQuorumRead(Set<String> values, long startNanos, long nowNanos) {
    return checkRead(values)
        .or(() -> checkExpiry(values, startNanos))
        .or(() -> checkReflects(values, write -> write.okNanos < startNanos, nowNanos));
  }

  /** After convergence, a replica reflects every acknowledged write. */
  public Optional<String> checkConverged(Set<String> values, long nowNanos) {
    return checkRead(values)
        .or(() -> checkExpiry(values, nowNanos))
        .or(
            () ->
                checkReflects(
                    values, write -> write.acknowledgedNanos != WriteRecord.NEVER, nowNanos));
  }

  /** Returns whether {@code values} contain {@code write}, or a reason for its absence exists. */
  public boolean isAccountedFor(WriteRecord write, Set<String> values, long nowNanos) {
    return isAccountedFor(write, values, nowNanos, new HashSet<>());
  }

  /**
   * Any write that was sent may have replaced {@code write}, acknowledged or not, but it must then
   * be accounted for itself. The workload never forms a cycle of replacements.
   */
  private boolean isAccountedFor(
      WriteRecord write, Set<String> values, long nowNanos, Set<WriteRecord> visited) {
    if (write.isDelete
        || values.contains(write.name)
        || hasExpired(write, write.firstSentNanos, nowNanos + EXPIRY_TOLERANCE_NANOS)) {
      return true;
    }
    if (visited.add(write)) {
      for (WriteRecord other : writes.values()) {
        if (other.replaces(write) && isAccountedFor(other, values, nowNanos, visited)) {
          return true;
        }
      }
    }
    return false;
  }

  private Optional<String> checkExpiry(Set<String> values, long nowNanos) {
    return values.stream()
        .map(writes::get)
        .filter(write -> hasExpired(write, write.lastSentNanos, nowNanos - EXPIRY_TOLERANCE_NANOS))
        .map(write -> "expired value is visible: " + write)
        .findFirst();
  }

  private Optional<String> checkReflects(
      Set<String> values, Predicate<WriteRecord> isRequired, long nowNanos) {
    for (WriteRecord write : writes.values()) {
      if (!isRequired.test(write)) {
        continue;
      }
      if (!isAccountedFor(write, values, nowNanos)) {
        return Optional.of("acknowledged write is missing: " + write);
      }
      for (String value : values) {
        // A value sent again after its successor may outlive that successor's collected tombstone.
        WriteRecord visible = writes.get(value);
        if (visible != null
            && write.replaces(visible)
            && visible.lastSentNanos < write.firstSentNanos) {
          return Optional.of("(" + visible + ") is visible although replaced by (" + write + ")");
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasExpired(WriteRecord write, long sentNanos, long nowNanos) {
    return write.ttlSeconds > 0
        && nowNanos - sentNanos >= TimeUnit.SECONDS.toNanos(write.ttlSeconds);
  }
}
