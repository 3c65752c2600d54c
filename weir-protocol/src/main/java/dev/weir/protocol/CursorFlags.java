package dev.weir.protocol;

/**
 * The first character of a change feed's cursor, which describes the page that returned it. RESP
 * consumers read it, so the letters are part of the API.
 */
public final class CursorFlags {
  private static final char FIRST_PREFIX = 'a';
  private static final int BACKLOG_FLAG = 1;
  private static final int CAUGHT_UP_FLAG = 2;

  private CursorFlags() {}

  public static char encodePrefix(boolean hasBacklog, boolean isCaughtUp) {
    return (char)
        (FIRST_PREFIX + (hasBacklog ? BACKLOG_FLAG : 0) + (isCaughtUp ? CAUGHT_UP_FLAG : 0));
  }

  /** Returns whether the feed has delivered every write that got {@code OK} before that page. */
  public static boolean isCaughtUp(String cursor) {
    return (getFlags(cursor) & CAUGHT_UP_FLAG) != 0;
  }

  /** Returns whether a blocking read should start at once, as for {@code NOW} and {@code START}. */
  public static boolean hasBacklog(String cursor) {
    return (getFlags(cursor) & BACKLOG_FLAG) != 0;
  }

  private static int getFlags(String cursor) {
    int flags = cursor.isEmpty() ? -1 : cursor.charAt(0) - FIRST_PREFIX;
    return flags >= 0 && flags <= BACKLOG_FLAG + CAUGHT_UP_FLAG ? flags : BACKLOG_FLAG;
  }
}
