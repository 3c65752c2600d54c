package dev.weir.server.resp;

/** Limits the running reads of one {@code KV.MGET}. Thread ownership: the event loop only. */
final class MultiReadWindow {
  /** A batch of the Java client starts at once. */
  private static final int INITIAL_WINDOW = 256;

  /** Half of what the coordinator admits when it is congested. */
  private static final int WINDOW = 128;

  private int startedCount;
  private int highestReleasedIndex = -1;

  /** The window slides with the newest released read, so slow reads do not fill it. */
  boolean canStartRead() {
    return startedCount < INITIAL_WINDOW || startedCount - highestReleasedIndex <= WINDOW;
  }

  /** Returns the index to pass to {@link #releaseRead}. */
  int startRead() {
    return startedCount++;
  }

  /** Call when a read has finished or stalled. */
  void releaseRead(int readIndex) {
    highestReleasedIndex = Math.max(highestReleasedIndex, readIndex);
  }
}
