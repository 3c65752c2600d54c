package dev.weir.server.load;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * The latest slow requests. It keeps only the slowest write and the slowest other request of each
 * 100 ms, so that an incident costs little and does not overwrite its own start at once.
 *
 * <p>Thread ownership: the event loop only.
 */
public final class SlowLog {
  static final int MAX_ENTRY_COUNT_PER_KIND = 128;
  private static final long INTERVAL_MS = 100;

  private final ArrayDeque<SlowRequest> writes = new ArrayDeque<>();
  private final ArrayDeque<SlowRequest> others = new ArrayDeque<>();
  private long nextId;

  /** Calls {@code factory} with an id, if the request is kept. */
  void offerRequest(
      boolean isWrite, long timeMs, double totalMs, LongFunction<SlowRequest> factory) {
    ArrayDeque<SlowRequest> entries = isWrite ? writes : others;
    SlowRequest latest = entries.peekLast();
    if (latest != null && latest.timeMs() / INTERVAL_MS == timeMs / INTERVAL_MS) {
      if (latest.totalMs() >= totalMs) {
        return;
      }
      entries.removeLast();
    } else if (entries.size() == MAX_ENTRY_COUNT_PER_KIND) {
      entries.removeFirst();
    }
    entries.add(factory.apply(nextId++));
  }

  /** Returns the newest first. */
  public List<SlowRequest> listRequests() {
    return Stream.concat(writes.stream(), others.stream())
        .sorted(Comparator.comparingLong(SlowRequest::id).reversed())
        .toList();
  }

  public void clearRequests() {
    writes.clear();
    others.clear();
  }
}
