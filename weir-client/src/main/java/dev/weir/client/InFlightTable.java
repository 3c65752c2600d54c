package dev.weir.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One connection's unanswered requests by command index: a ring that spans the oldest unanswered
 * index to the newest. Event loop only.
 */
final class InFlightTable {
  private static final int INITIAL_CAPACITY = 64;

  private @Nullable OutboundRequest[] requests = new OutboundRequest[INITIAL_CAPACITY];
  private long[] sendTimesNanos = new long[INITIAL_CAPACITY];
  private long oldestIndex;
  private long nextIndex;
  private long highestAnsweredIndex = -1;

  boolean isEmpty() {
    return oldestIndex == nextIndex;
  }

  /** Returns the lowest unanswered index, or {@link #getNextIndex} if there is none. */
  long getOldestIndex() {
    return oldestIndex;
  }

  long getNextIndex() {
    return nextIndex;
  }

  long getHighestAnsweredIndex() {
    return highestAnsweredIndex;
  }

  void add(OutboundRequest request, long nowNanos) {
    if (nextIndex - oldestIndex == requests.length) {
      growRing();
    }
    int position = getPosition(nextIndex++);
    requests[position] = request;
    sendTimesNanos[position] = nowNanos;
  }

  /** Returns null if {@code index} is answered or was never sent. */
  @Nullable OutboundRequest get(long index) {
    return index >= oldestIndex && index < nextIndex ? requests[getPosition(index)] : null;
  }

  long getSendNanos(long index) {
    return sendTimesNanos[getPosition(index)];
  }

  /** A request's time is that of {@link #add} until it is flushed. */
  void setSendNanosFrom(long firstIndex, long nowNanos) {
    for (long index = firstIndex; index < nextIndex; index++) {
      sendTimesNanos[getPosition(index)] = nowNanos;
    }
  }

  void remove(long index) {
    highestAnsweredIndex = Math.max(highestAnsweredIndex, index);
    requests[getPosition(index)] = null;
    while (oldestIndex < nextIndex && requests[getPosition(oldestIndex)] == null) {
      oldestIndex++;
    }
  }

  private int getPosition(long index) {
    return (int) index & (requests.length - 1);
  }

  /** Two copies of the ring in sequence hold each entry at its position under the wider mask. */
  private void growRing() {
    int capacity = requests.length;
    requests = Arrays.copyOf(requests, 2 * capacity);
    sendTimesNanos = Arrays.copyOf(sendTimesNanos, 2 * capacity);
    System.arraycopy(requests, 0, requests, capacity, capacity);
    System.arraycopy(sendTimesNanos, 0, sendTimesNanos, capacity, capacity);
    for (long index = nextIndex; index < nextIndex + capacity; index++) {
      requests[getPosition(index)] = null;
    }
  }
}
