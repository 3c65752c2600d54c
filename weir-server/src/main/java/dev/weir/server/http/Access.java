package dev.weir.server.http;

/** The credential that a route requires. */
public enum Access {
  /** None. Only for replies that reveal nothing about the data or the cluster. */
  PUBLIC,
  /** The client password. */
  CLIENT,
  /** The operator password. */
  OPERATOR
}
