package dev.weir.server.http;

/** The permission that a route requires. */
public enum Access {
  /** None. Only for replies that reveal nothing about the data or the cluster. */
  PUBLIC,
  /** Some read pattern for {@code GET}, and else some write pattern. The route checks each key. */
  CLIENT,
  /** The operator password, or the role of a monitor. Only for replies that hold no key. */
  MONITOR,
  /** The operator password, or the role of an operator. */
  OPERATOR;

  /** Such requests have connections and memory that data clients cannot use up. */
  boolean isAdministrative() {
    return this == MONITOR || this == OPERATOR;
  }
}
