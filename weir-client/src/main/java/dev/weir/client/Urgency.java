package dev.weir.client;

/** How long a request may wait to share a socket write (journal/flush-policy.md). */
enum Urgency {
  /** Until the end of the event loop's pass. */
  IMMEDIATE,
  /** As {@link #IMMEDIATE} while such requests are rare. It needs a further round trip. */
  PREFERRED,
  /** Until the flush interval has passed. */
  BATCHED,
  /** Until the connection's next flush, for a few milliseconds. No result waits for it yet. */
  DEFERRED
}
