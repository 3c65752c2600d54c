package dev.weir.server.http;

/** The credential that a route requires. */
public enum Access {
  /** None. Only for replies that reveal nothing about the data or the cluster. */
  PUBLIC,
  /** The client password or, for {@code GET}, the read-only password. */
  CLIENT,
  /** The operator password. */
  OPERATOR
}
