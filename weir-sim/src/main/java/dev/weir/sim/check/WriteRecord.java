package dev.weir.sim.check;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client write, as the client knows it. Each send of it is a {@link WriteAttempt}, and a retry
 * can have another TTL.
 *
 * @param name unique for its key, and the value of a put
 * @param ttlSeconds 0 for no expiry
 */
public record WriteRecord(
    String name,
    boolean isDelete,
    @Nullable String writer,
    long epoch,
    long sequence,
    @Nullable ContextRead context,
    long ttlSeconds) {

  /** The read that returned a context: its values, and the time of its answer. */
  public record ContextRead(Set<String> values, long endNanos) {}

  boolean followsInSequence(WriteRecord other) {
    return (epoch == other.epoch ? sequence > other.sequence : epoch > other.epoch)
        && writer != null
        && writer.equals(other.writer);
  }

  /** Two deletes with one sequence have no value that would tell them apart. */
  boolean mayBeSameWrite(WriteRecord other) {
    return name.equals(other.name)
        || (isDelete
            && other.isDelete
            && sequence == other.sequence
            && epoch == other.epoch
            && writer != null
            && writer.equals(other.writer));
  }

  Set<String> getContextValues() {
    return context == null ? Set.of() : context.values;
  }

  boolean hasInfinitePeriod() {
    return isDelete ? writer != null : ttlSeconds == 0;
  }

  boolean hasLongerTtl(WriteRecord other) {
    return other.ttlSeconds != 0 && (ttlSeconds == 0 || ttlSeconds > other.ttlSeconds);
  }

  long getTtlNanos() {
    return TimeUnit.SECONDS.toNanos(ttlSeconds);
  }

  @Override
  public String toString() {
    return (isDelete ? "delete " : "put ")
        + name
        + (writer == null ? "" : " writer=" + writer + " sequence=" + sequence)
        + (epoch == 0 ? "" : " epoch=" + epoch)
        + (context == null ? "" : " context=" + context.values)
        + (ttlSeconds == 0 ? "" : " ttlSeconds=" + ttlSeconds);
  }
}
