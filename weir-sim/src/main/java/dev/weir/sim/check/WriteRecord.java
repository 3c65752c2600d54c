package dev.weir.sim.check;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One client write, as the client knows it. Each send of it is a {@link WriteAttempt}.
 *
 * @param name unique for its key, and the value of a put
 * @param contextValues the values that the read behind its context returned
 * @param ttlSeconds 0 for no expiry
 */
public record WriteRecord(
    String name,
    boolean isDelete,
    @Nullable String writer,
    long epoch,
    long sequence,
    boolean hasContext,
    Set<String> contextValues,
    long ttlSeconds) {

  boolean followsInSequence(WriteRecord other) {
    return (epoch == other.epoch ? sequence > other.sequence : epoch > other.epoch)
        && writer != null
        && writer.equals(other.writer);
  }

  /** Two deletes with one sequence have no value that would tell them apart. */
  boolean mayEqualDelete(WriteRecord other) {
    return isDelete
        && other.isDelete
        && sequence == other.sequence
        && epoch == other.epoch
        && writer != null
        && writer.equals(other.writer);
  }

  @Override
  public String toString() {
    return (isDelete ? "delete " : "put ")
        + name
        + (writer == null ? "" : " writer=" + writer + " sequence=" + sequence)
        + (epoch == 0 ? "" : " epoch=" + epoch)
        + (hasContext ? " context=" + contextValues : "")
        + (ttlSeconds == 0 ? "" : " ttlSeconds=" + ttlSeconds);
  }
}
