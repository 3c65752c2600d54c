package dev.weir.core.request.replica;

/** The last byte of a replica's page. */
public final class PageFlags {
  private static final int OMITS_LAST_KEY = 1;
  private static final int NEEDS_ALL_REPLICAS = 2;

  private PageFlags() {}

  public static int encode(boolean omitsLastKey, boolean needsAllReplicas) {
    return (omitsLastKey ? OMITS_LAST_KEY : 0) | (needsAllReplicas ? NEEDS_ALL_REPLICAS : 0);
  }

  public static boolean omitsLastKey(int flags) {
    return (flags & OMITS_LAST_KEY) != 0;
  }

  public static boolean needsAllReplicas(int flags) {
    return (flags & NEEDS_ALL_REPLICAS) != 0;
  }
}
