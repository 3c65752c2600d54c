package dev.weir.sim.check;

import dev.weir.protocol.WriteOutcome;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One client write and its retries, as the client knows them. Times are true simulated times. */
public final class WriteRecord {
  static final long NEVER = Long.MAX_VALUE;

  /** Unique in a run, and the value of a put. */
  final String name;

  final boolean isDelete;
  final @Nullable String writer;
  final long sequence;

  /** The values that the read behind its context returned. */
  final Set<String> contextValues;

  final long ttlSeconds;
  long firstSentNanos = NEVER;
  long lastSentNanos;

  /** When it was first answered {@code OK}. */
  long okNanos = NEVER;

  /** When it was first answered {@code OK} or {@code HINTED}. */
  long acknowledgedNanos = NEVER;

  public WriteRecord(
      String name,
      boolean isDelete,
      @Nullable String writer,
      long sequence,
      Set<String> contextValues,
      long ttlSeconds) {
    this.name = name;
    this.isDelete = isDelete;
    this.writer = writer;
    this.sequence = sequence;
    this.contextValues = contextValues;
    this.ttlSeconds = ttlSeconds;
  }

  public void recordSend(long nowNanos) {
    firstSentNanos = Math.min(firstSentNanos, nowNanos);
    lastSentNanos = nowNanos;
  }

  public void recordAcknowledgement(WriteOutcome outcome, long nowNanos) {
    acknowledgedNanos = Math.min(acknowledgedNanos, nowNanos);
    if (outcome == WriteOutcome.OK) {
      okNanos = Math.min(okNanos, nowNanos);
    }
  }

  /** The interface's rule: a write replaces its writer's earlier sequences and what it had read. */
  boolean replaces(WriteRecord other) {
    return followsInSequence(other) || contextValues.contains(other.name);
  }

  boolean followsInSequence(WriteRecord other) {
    return writer != null && writer.equals(other.writer) && sequence > other.sequence;
  }

  @Override
  public String toString() {
    return (isDelete ? "delete " : "put ")
        + name
        + (writer == null ? "" : " writer=" + writer + " sequence=" + sequence)
        + (contextValues.isEmpty() ? "" : " context=" + contextValues)
        + (ttlSeconds == 0 ? "" : " ttlSeconds=" + ttlSeconds)
        + (firstSentNanos == NEVER ? "" : " sentMs=" + firstSentNanos / 1_000_000);
  }
}
