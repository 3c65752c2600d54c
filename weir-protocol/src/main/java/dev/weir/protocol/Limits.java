package dev.weir.protocol;

/** Inclusive limits of the client protocol. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_VALUE_BYTES = 1024 * 1024;
  public static final int MAX_WRITER_BYTES = 128;

  /** Applies to client writes only, never to a merge between replicas. */
  public static final int MAX_SIBLING_COUNT = 64;

  /**
   * Bounds the versions, markers and ranges of one key, and with them the cost of an operation on
   * it. Applies to client writes only.
   */
  public static final int MAX_METADATA_ENTRY_COUNT = 1024;

  /** A key with this many entries, as for 64 writers' siblings, can be written at any rate. */
  public static final int UNMETERED_METADATA_ENTRY_COUNT = 2 * MAX_SIBLING_COUNT;

  /** One node's rate for the further entries, summed over all client writes. */
  public static final int METADATA_ENTRIES_PER_SECOND = 400_000;

  /** Exceeds a key's limit, which merges between replicas can pass. */
  public static final int MAX_CONTEXT_ENTRY_COUNT = 4 * MAX_METADATA_ENTRY_COUNT;

  public static final int MAX_MGET_KEY_COUNT = 10_000;

  /** A larger {@code LIMIT} of a range read has the effect of this one. */
  public static final int MAX_RANGE_KEY_COUNT = 1_000;

  private Limits() {}
}
