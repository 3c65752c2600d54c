package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Selects keys that share a hash tag, in the order of their unsigned bytes. Immutable.
 *
 * <pre>{@code
 * RangeQuery.ofTag("17").from("{17}:1800000000000").descending().limit(120)
 * }</pre>
 */
public final class RangeQuery {
  private static final byte[] NAME = "KV.RANGE".getBytes(UTF_8);

  final byte[] tag;
  private final PageOptions options;

  private RangeQuery(byte[] tag, PageOptions options) {
    this.tag = tag;
    this.options = options;
  }

  /** Selects all keys with the hash tag {@code tag}, which may be given with its braces. */
  public static RangeQuery ofTag(byte[] tag) {
    return new RangeQuery(tag.clone(), PageOptions.NONE);
  }

  /** As {@link #ofTag(byte[])}, in UTF-8. */
  public static RangeQuery ofTag(String tag) {
    return ofTag(tag.getBytes(UTF_8));
  }

  /** Selects only the keys that start with {@code prefix}. */
  public RangeQuery prefix(byte[] prefix) {
    return withOption("PREFIX", prefix);
  }

  /** As {@link #prefix(byte[])}, in UTF-8. */
  public RangeQuery prefix(String prefix) {
    return prefix(prefix.getBytes(UTF_8));
  }

  /** Sets the inclusive lower bound, in either direction. {@code key} must have the tag. */
  public RangeQuery from(byte[] key) {
    return withOption("FROM", key);
  }

  /** As {@link #from(byte[])}, in UTF-8. */
  public RangeQuery from(String key) {
    return from(key.getBytes(UTF_8));
  }

  /** Sets the inclusive upper bound, in either direction. {@code key} must have the tag. */
  public RangeQuery to(byte[] key) {
    return withOption("TO", key);
  }

  /** As {@link #to(byte[])}, in UTF-8. */
  public RangeQuery to(String key) {
    return to(key.getBytes(UTF_8));
  }

  /** Reads the highest key first. */
  public RangeQuery descending() {
    return withOption("ORDER", "DESC".getBytes(UTF_8));
  }

  /** As {@link ScanQuery#fields}. */
  public RangeQuery fields(String... paths) {
    return new RangeQuery(tag, options.withFields(paths));
  }

  /** Limits each page to {@code keyCount} keys. The server may end a page earlier. */
  public RangeQuery limit(long keyCount) {
    return new RangeQuery(tag, options.withLimit(keyCount));
  }

  /** Continues after the page of this query that returned {@code cursor}. */
  public RangeQuery after(String cursor) {
    return withOption("CURSOR", cursor.getBytes(UTF_8));
  }

  private RangeQuery withOption(String name, byte[] value) {
    return new RangeQuery(tag, options.withOption(name, value));
  }

  ClientCommand<RangePage> createCommand() {
    return options.createCommand(NAME, tag);
  }
}
