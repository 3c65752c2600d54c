package dev.weir.client;

/** How long a request may wait to share a socket write (journal/flush-window.md). */
enum Urgency {
  /** Until the end of the event loop's pass. Such requests are rare. */
  IMMEDIATE,
  /** Until the {@link FlushScheduler} selects its connection. */
  BATCHED,
  /** As {@link #BATCHED} from the next tick on. No result waits for it yet. */
  DEFERRED
}
