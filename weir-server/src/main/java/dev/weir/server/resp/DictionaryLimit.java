package dev.weir.server.resp;

import dev.weir.core.runtime.EventLoop;

/** Bounds the heap of the connections' dictionaries. Thread ownership: the event loop only. */
final class DictionaryLimit {
  /** Together they take at most 16 MiB. Further connections send uncompressed values. */
  static final int MAX_COUNT = 1024;

  /** Writes in flight still refer to a dictionary that their connection has dropped. */
  private static final long RELEASE_DELAY_MS = 2_000;

  private final EventLoop loop;
  private int count;

  DictionaryLimit(EventLoop loop) {
    this.loop = loop;
  }

  boolean isReached() {
    return count >= MAX_COUNT;
  }

  /** Counts a dictionary, and returns the task that releases it. */
  Runnable addDictionary() {
    count++;
    return () -> loop.scheduleMillis(RELEASE_DELAY_MS, () -> count--);
  }
}
