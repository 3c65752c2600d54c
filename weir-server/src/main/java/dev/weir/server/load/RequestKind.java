package dev.weir.server.load;

/** What the counts of a request mean. */
public enum RequestKind {
  /** Counts keys. */
  WRITE,
  /** Counts keys. */
  READ,
  /** A page of a range read or of a scan. */
  PAGE,
  /** Counts as a page, but is never slow, because it may wait for changes. */
  FEED_PAGE
}
