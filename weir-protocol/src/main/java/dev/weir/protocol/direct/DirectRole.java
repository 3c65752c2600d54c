package dev.weir.protocol.direct;

/** What one recipient of a direct request does. A constant's name is its wire form. */
public enum DirectRole {
  /** Counts the request in its metrics, returns a read's values, and forwards a write's copies. */
  PRIMARY,
  /** A read's primary on a connection for writes. It returns the values only if they are small. */
  BOUNDED,
  /** Stores the write, or summarizes its state. */
  SECONDARY,
  /** Returns a read's values if they are small, in case those of the primary are late or old. */
  FETCH,
  /** Stores a write as a hint, in place of a replica that is missing or late. */
  FALLBACK
}
