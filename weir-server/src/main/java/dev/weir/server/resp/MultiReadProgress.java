package dev.weir.server.resp;

import dev.weir.protocol.ErrorCode;

/**
 * The window and the deadline of one {@code KV.MGET}. A slow node cannot read 10,000 keys within
 * one deadline, so each result renews the deadline of the keys that start later.
 *
 * <p>Thread ownership: the event loop only.
 */
final class MultiReadProgress {
  /** A batch of the Java client starts at once. */
  private static final int INITIAL_WINDOW = 256;

  /** Half of what the coordinator admits when it is congested. */
  private static final int WINDOW = 128;

  private final long receivedNanos;
  private long lastSuccessNanos;
  private boolean hasUnavailableKey;
  private int startedCount;
  private int highestFinishedIndex = -1;

  MultiReadProgress(long receivedNanos) {
    this.receivedNanos = receivedNanos;
    this.lastSuccessNanos = receivedNanos;
  }

  /** The window slides with the newest finished read, so reads without a quorum do not fill it. */
  boolean canStartRead() {
    return startedCount < INITIAL_WINDOW || startedCount - highestFinishedIndex <= WINDOW;
  }

  /** Returns the index to pass to {@link #recordSuccess} or {@link #recordFailure}. */
  int startRead() {
    return startedCount++;
  }

  /** Renewal ends at the first unavailable key, or each such window could add one deadline. */
  long getDeadlineStartNanos() {
    return hasUnavailableKey ? receivedNanos : lastSuccessNanos;
  }

  void recordSuccess(int readIndex, long nowNanos) {
    highestFinishedIndex = Math.max(highestFinishedIndex, readIndex);
    lastSuccessNanos = nowNanos;
  }

  void recordFailure(int readIndex, ErrorCode code) {
    highestFinishedIndex = Math.max(highestFinishedIndex, readIndex);
    hasUnavailableKey |= code == ErrorCode.UNAVAILABLE || code == ErrorCode.OVERLOADED;
  }
}
