package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Selects keys from the whole cluster, in no particular order. Immutable.
 *
 * <pre>{@code
 * ScanQuery.ALL.match("vehicle:*:position").persistent().limit(500)
 * }</pre>
 */
public final class ScanQuery {
  /** Selects every key. */
  public static final ScanQuery ALL = new ScanQuery(PageOptions.NONE);

  private static final byte[] NAME = "KV.SCAN".getBytes(UTF_8);

  private final PageOptions options;

  private ScanQuery(PageOptions options) {
    this.options = options;
  }

  /** Selects only the slots from {@code first} to {@code last}, inclusive. */
  public ScanQuery slots(int first, int last) {
    return new ScanQuery(options.withSlots(first, last));
  }

  /** Selects only the keys that match {@code glob}, with {@code *}, {@code ?} and {@code [a-c]}. */
  public ScanQuery match(byte[] glob) {
    return new ScanQuery(options.withOption("MATCH", glob));
  }

  /** As {@link #match(byte[])}, in UTF-8. */
  public ScanQuery match(String glob) {
    return match(glob.getBytes(UTF_8));
  }

  /** Selects only the keys that have a value without a TTL. */
  public ScanQuery persistent() {
    return new ScanQuery(options.withOption("PERSISTENT"));
  }

  /**
   * Replaces each value with a JSON object that has only the fields at {@code paths}, such as
   * {@code "position.lat"}. A value that is not JSON becomes empty.
   */
  public ScanQuery fields(String... paths) {
    return new ScanQuery(options.withFields(paths));
  }

  /** Also returns each sibling's {@link Sibling#expiresAtMs}. */
  public ScanQuery withExpiry() {
    return new ScanQuery(options.withOption("WITHEXPIRY"));
  }

  /** Limits each page to {@code keyCount} keys. The server may end a page earlier. */
  public ScanQuery limit(long keyCount) {
    return new ScanQuery(options.withLimit(keyCount));
  }

  /** Continues after the page of this query that returned {@code cursor}. */
  public ScanQuery after(String cursor) {
    return new ScanQuery(options.withOption("CURSOR", cursor.getBytes(UTF_8)));
  }

  ClientCommand<RangePage> createCommand() {
    return options.createCommand(NAME);
  }
}
